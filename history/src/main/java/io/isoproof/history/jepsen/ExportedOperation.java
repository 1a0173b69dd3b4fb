package io.isoproof.history.jepsen;

/**
 * One line of an export.
 *
 * @param time the earliest start for an invocation, and the latest end for a completion
 * @param process the ID that {@link ProcessAllocator} assigned
 */
record ExportedOperation(
    long time, boolean isCompletion, long process, ExportedTransaction transaction)
    implements Comparable<ExportedOperation> {
  @Override
  public int compareTo(ExportedOperation other) {
    return time != other.time
        ? Long.compare(time, other.time)
        : Long.compare(transaction.rank(), other.transaction.rank());
  }
}
