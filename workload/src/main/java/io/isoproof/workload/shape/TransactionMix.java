package io.isoproof.workload.shape;

/**
 * The transactions of one turn of a shape. The read of a bucket counts as one operation.
 *
 * @param keySpaceIndex the run-wide index of their key space
 * @param liveKeyCount how many of a group's live keys they use: those that retire next
 */
public record TransactionMix(
    int keySpaceIndex,
    int minOperationCount,
    int maxOperationCount,
    double readFraction,
    int liveKeyCount) {
  public double computeAppendsPerTransaction() {
    return (minOperationCount + maxOperationCount) / 2.0 * (1 - readFraction);
  }
}
