package io.isoproof.history;

/**
 * A JSON document that a harness process recorded. The history does not interpret it.
 *
 * @param sequence the number of the batch that holds it
 */
public record ControlRecord(int stream, long sequence, String json) {
  /** The stream of the first coordinator, and of an imported history's records. */
  public static final int FIRST_STREAM = -1;
}
