package io.isoproof.history;

/**
 * When a transaction ran, as its client measured it.
 *
 * @param stream the stream whose clock gave the stamps; 0 in a Jepsen file
 * @param startStamp a reading of that clock before the transaction began, or {@link #NO_START}. The
 *     unit is microseconds in a run, and the operation index or {@code :time} in a Jepsen file
 * @param endStamp a reading after the client saw the outcome, or {@link #NO_END}
 * @param wallStartMicros start for display only, or {@link #UNKNOWN}: since the Unix epoch in a
 *     run, and since the start of the test in a Jepsen file
 * @param latencyMicros duration for display only, or {@link #UNKNOWN}
 */
public record Timing(
    int stream, long startStamp, long endStamp, long wallStartMicros, long latencyMicros) {
  /** A start that follows nothing. */
  public static final long NO_START = Long.MIN_VALUE;

  /** An end that precedes nothing. */
  public static final long NO_END = Long.MAX_VALUE;

  /** A wall time or latency that was not recorded. */
  public static final long UNKNOWN = -1;

  /** Returns a timing on stream 0 without wall times. */
  public static Timing of(long startStamp, long endStamp) {
    return new Timing(0, startStamp, endStamp, UNKNOWN, UNKNOWN);
  }

  /** Returns a timing whose stamps, in microseconds since the Unix epoch, give the wall times. */
  public static Timing ofEpochMicros(int stream, long startStamp, long endStamp) {
    return new Timing(stream, startStamp, endStamp, startStamp, endStamp - startStamp);
  }
}
