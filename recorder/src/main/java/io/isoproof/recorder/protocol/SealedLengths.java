package io.isoproof.recorder.protocol;

/** The final length of each stream, as decided by the coordinator of {@code epoch}. */
public record SealedLengths(int epoch, StreamCounts lengths) {
  public static final SealedLengths NONE = new SealedLengths(0, StreamCounts.EMPTY);
}
