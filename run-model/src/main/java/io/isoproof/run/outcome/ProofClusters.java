package io.isoproof.run.outcome;

import io.isoproof.checker.CheckResult;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import io.isoproof.run.log.RunLog;
import io.isoproof.workload.generator.KeySpace;
import java.util.List;
import java.util.stream.Stream;

/** Finds the clusters of an anomaly by the keys of its transactions. */
public final class ProofClusters {
  private ProofClusters() {}

  /**
   * Returns the ascending indexes of the clusters of {@code proofs}, or none unless the run has
   * several clusters.
   */
  public static List<Integer> listClusterIndexes(RunLog log, Stream<Proof> proofs) {
    return log.findRunStart()
            .filter(start -> start.configuration().database().countClusters() > 1)
            .isEmpty()
        ? List.of()
        : proofs
            .flatMap(proof -> proof.transactions().stream())
            .map(ProofClusters::computeClusterIndex)
            .distinct()
            .sorted()
            .toList();
  }

  /** Returns the forbidden anomalies of {@code result} that have a proof from the cluster. */
  static List<String> listAnomalyTypes(RunLog log, CheckResult result, int clusterIndex) {
    return result.proofs().entrySet().stream()
        .filter(
            entry -> {
              List<Integer> indexes = listClusterIndexes(log, entry.getValue().stream());
              return indexes.isEmpty() || indexes.contains(clusterIndex);
            })
        .map(entry -> entry.getKey().toString())
        .toList();
  }

  private static int computeClusterIndex(ProofTransaction transaction) {
    return KeySpace.computeClusterIndex(Long.parseLong(transaction.operations().getFirst().key()));
  }
}
