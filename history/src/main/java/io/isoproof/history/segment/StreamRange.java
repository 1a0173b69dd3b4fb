package io.isoproof.history.segment;

/** The batches of one stream whose sequence numbers are in {@code [from, to)}. */
public record StreamRange(int stream, long from, long to) {
  public boolean contains(long sequence) {
    return from <= sequence && sequence < to;
  }
}
