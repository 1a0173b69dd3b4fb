package io.isoproof.history;

/**
 * A range of the history that is missing or cannot be shown to be present.
 *
 * @param location what the range is in, such as {@code stream 7} or {@code process 3}
 * @param first the first batch sequence or line number of the range
 * @param last the last one, inclusive, or {@link #UNBOUNDED}
 * @param description a sentence for the user that names the location, the range and the cause
 */
public record Gap(String location, long first, long last, String description) {
  /** The value of {@code last} when the end of the range is unknown. */
  public static final long UNBOUNDED = -1;
}
