package io.isoproof.checker.inference.finding;

import io.isoproof.proof.AnomalyType;
import java.util.Comparator;

/**
 * An anomaly that is not a cycle, before its proof is built. Fields that its type does not use are
 * zero.
 *
 * @param reader the rank of the transaction whose read of {@code key} shows the anomaly
 * @param other the rank of the writer of {@code element}, or of the second reader
 * @param element for an internal anomaly, the index of the read among the reader's appends to the
 *     key and reads of it
 * @param failedWriter for a dirty update, the rank of the failed transaction
 */
public record Finding(
    AnomalyType type, long key, long reader, long other, long element, long failedWriter) {
  /** A total order, so that samples do not depend on the order in which threads report. */
  public static final Comparator<Finding> ORDER =
      Comparator.comparingLong(Finding::getRank)
          .thenComparingLong(Finding::key)
          .thenComparingLong(Finding::reader)
          .thenComparingLong(Finding::other)
          .thenComparingLong(Finding::element)
          .thenComparingLong(Finding::failedWriter);

  /** Returns the rank that locates this finding in the run. */
  public long getRank() {
    return type == AnomalyType.LOST_WRITE ? other : reader;
  }

  /** Returns the rank of the affected writer, or else of the earliest reader that is known. */
  public long getWriteRank() {
    return switch (type) {
      case LOST_WRITE, G1A, G1B, DIRTY_UPDATE -> other;
      case INCOMPATIBLE_ORDER -> Math.min(reader, other);
      default -> reader;
    };
  }

  public Finding withReader(long newReader) {
    return new Finding(type, key, newReader, other, element, failedWriter);
  }
}
