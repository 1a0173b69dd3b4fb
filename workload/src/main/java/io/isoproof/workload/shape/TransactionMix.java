package io.isoproof.workload.shape;

import io.isoproof.api.ReadPattern;
import java.util.List;
import java.util.Set;

/**
 * The transactions of one turn of a shape. The read of a bucket counts as one operation.
 *
 * @param keySpaceIndex the run-wide index of their key space
 * @param liveKeyCount how many of a group's live keys they use: those that retire next
 * @param readMethods each read uses one of these, with equal probability
 */
public record TransactionMix(
    int keySpaceIndex,
    int minOperationCount,
    int maxOperationCount,
    double readFraction,
    int liveKeyCount,
    List<ReadMethod> readMethods) {
  /** Creates a mix that reads single keys. */
  public TransactionMix(
      int keySpaceIndex,
      int minOperationCount,
      int maxOperationCount,
      double readFraction,
      int liveKeyCount) {
    this(
        keySpaceIndex,
        minOperationCount,
        maxOperationCount,
        readFraction,
        liveKeyCount,
        List.of(ReadMethod.SINGLE_KEY));
  }

  /** Returns this mix with reads by key instead of the queries outside {@code patterns}. */
  public TransactionMix restrictQueries(Set<ReadPattern> patterns) {
    return new TransactionMix(
        keySpaceIndex,
        minOperationCount,
        maxOperationCount,
        readFraction,
        liveKeyCount,
        readMethods.stream().map(method -> method.restrictTo(patterns)).toList());
  }

  public double computeAppendsPerTransaction() {
    return (minOperationCount + maxOperationCount) / 2.0 * (1 - readFraction);
  }
}
