package io.isoproof.history;

import java.util.List;

/** Why transaction A ended before transaction B began, in terms of their {@link Timing} stamps. */
public sealed interface ClockEvidence {
  /** Stamps are positions in one totally ordered file: {@code A.endStamp < B.startStamp}. */
  record LineOrder() implements ClockEvidence {}

  /** Clocks differ by at most {@code bound}: {@code A.endStamp + bound < B.startStamp}. */
  record SkewBound(long bound) implements ClockEvidence {}

  /**
   * A chain of messages from A's end to B's start. It has an even, positive number of samples
   * {@code s[0..n)}, and every comparison is strict and between readings of one clock:
   *
   * <ul>
   *   <li>{@code s[0]} is on A's stream and {@code A.endStamp < s[0].sendStamp};
   *   <li>for even i, {@code s[i]} and {@code s[i+1]} have the same recorder and incarnation, and
   *       {@code s[i].reading < s[i+1].reading};
   *   <li>for odd i, {@code s[i]} and {@code s[i+1]} are on the same stream, and {@code
   *       s[i].receiveStamp < s[i+1].sendStamp};
   *   <li>{@code s[n-1]} is on B's stream and {@code s[n-1].receiveStamp < B.startStamp}.
   * </ul>
   */
  record MessageChain(List<ClockSample> samples) implements ClockEvidence {}
}
