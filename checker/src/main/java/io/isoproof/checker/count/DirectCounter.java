package io.isoproof.checker.count;

import io.isoproof.proof.AnomalyType;
import java.util.Set;

/** Counts the anomalies that are not cycles. One thread owns an instance. */
public final class DirectCounter {
  private final Set<AnomalyType> countedTypes;
  private final AnomalyHistograms histograms;

  public DirectCounter(Set<AnomalyType> countedTypes, TransactionOrigins origins) {
    this.countedTypes = countedTypes;
    histograms = new AnomalyHistograms(origins);
  }

  public boolean isCounted(AnomalyType type) {
    return countedTypes.contains(type);
  }

  /**
   * Counts one anomaly, if its type is counted.
   *
   * @param rank the writer that it affects, or its reader if no writer is known
   */
  public void countAnomaly(AnomalyType type, long rank) {
    if (isCounted(type)) {
      histograms.addAnomaly(new Category(type, 0, /* isLongCycle= */ false), rank);
    }
  }

  public AnomalyHistograms getHistograms() {
    return histograms;
  }
}
