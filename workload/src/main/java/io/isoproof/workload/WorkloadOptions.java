package io.isoproof.workload;

/**
 * The shape of a list-append workload. Every worker process of a run has the same options.
 *
 * @param liveKeyCount the number of key slots, each of which has one live key at a time
 * @param appendsPerKey the mean number of append attempts after which a key retires
 * @param lookahead how many invocations a worker records ahead of the one that it runs. 0 waits for
 *     the recorders before each transaction. {@link #ADAPTIVE_LOOKAHEAD} follows the measured
 *     latencies.
 * @param timeoutMillis the limit for one transaction
 */
public record WorkloadOptions(
    int minOperationCount,
    int maxOperationCount,
    double readFraction,
    int liveKeyCount,
    KeyDistribution keyDistribution,
    double keySkew,
    int appendsPerKey,
    int lookahead,
    long timeoutMillis) {
  public static final int ADAPTIVE_LOOKAHEAD = -1;
  public static final int MAX_LOOKAHEAD = 16;

  public WorkloadOptions {
    requireRange("minOperationCount", minOperationCount, 1, 1_000);
    requireRange("maxOperationCount", maxOperationCount, minOperationCount, 1_000);
    requireRange("readFraction", readFraction, 0, 1);
    requireRange("liveKeyCount", liveKeyCount, 1, 10_000_000);
    requireRange("keySkew", keySkew, keyDistribution == KeyDistribution.EXPONENTIAL ? 1 : 0, 100);
    requireRange("appendsPerKey", appendsPerKey, 1, 10_000);
    requireRange("lookahead", lookahead, ADAPTIVE_LOOKAHEAD, MAX_LOOKAHEAD);
    requireRange("timeoutMillis", timeoutMillis, 1, 3_600_000);
  }

  /** Returns the standard workload for a run of {@code workerCount} workers. */
  public static WorkloadOptions createStandard(int workerCount) {
    return new WorkloadOptions(
        1, 4, 0.5, 25 * workerCount, KeyDistribution.ZIPF, 0.8, 32, ADAPTIVE_LOOKAHEAD, 2_000);
  }

  public WorkloadOptions withLookahead(int newLookahead) {
    return new WorkloadOptions(
        minOperationCount,
        maxOperationCount,
        readFraction,
        liveKeyCount,
        keyDistribution,
        keySkew,
        appendsPerKey,
        newLookahead,
        timeoutMillis);
  }

  private static void requireRange(String name, Number value, long minimum, long maximum) {
    if (!(value.doubleValue() >= minimum && value.doubleValue() <= maximum)) {
      throw new IllegalArgumentException(
          name + " must be between " + minimum + " and " + maximum + ", but is " + value);
    }
  }
}
