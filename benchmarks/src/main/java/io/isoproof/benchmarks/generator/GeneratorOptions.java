package io.isoproof.benchmarks.generator;

import io.isoproof.proof.AnomalyType;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.generator.KeyLayout;
import io.isoproof.workload.generator.KeySpace;
import io.isoproof.workload.shape.FixedShape;
import java.util.List;

/**
 * Everything that determines a generated history. Distances are counted in transactions.
 *
 * @param transactionCount excludes planted transactions and the final sweep
 * @param streamCount the number of worker processes
 */
public record GeneratorOptions(
    long seed,
    long transactionCount,
    int workerCount,
    int streamCount,
    FixedShape workload,
    Keys keys,
    FinalReads finalReads,
    Isolation isolation,
    DataLoss dataLoss,
    Delay staleSnapshots,
    double timeoutFraction,
    Delay lateCommits,
    Planting planting) {

  KeySpace createKeySpace() {
    return new KeyLayout(WorkloadOptions.of(workload), workerCount).getKeySpace(0);
  }

  ProcessIds getProcessIds() {
    return new ProcessIds(workerCount, streamCount);
  }

  /**
   * Deviations from the workload's key choice.
   *
   * @param permanentCount the number of additional keys that never retire
   * @param permanentFraction the fraction of micro-operations on those keys
   * @param sparse whether keys and elements are spread over all 64 bits
   */
  public record Keys(int permanentCount, double permanentFraction, boolean sparse) {}

  /**
   * The reads that follow a key's last append.
   *
   * @param retirementFraction the fraction of retired keys that get a retirement read
   * @param sweep whether the history ends with the final sweep
   */
  public record FinalReads(double retirementFraction, boolean sweep) {}

  /**
   * Delays {@code fraction} of the snapshots, or of the timed-out requests, by {@code distance}.
   */
  public record Delay(double fraction, long distance) {}

  /**
   * The anomalies to plant, one of each type, spread over the history.
   *
   * @param minCycleLength the least number of transactions in each planted cycle
   * @param spacing the distance between consecutive transactions of one anomaly
   */
  public record Planting(List<AnomalyType> types, int minCycleLength, long spacing) {}
}
