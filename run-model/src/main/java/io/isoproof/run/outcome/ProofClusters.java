package io.isoproof.run.outcome;

import io.isoproof.checker.CheckResult;
import io.isoproof.proof.Proof;
import io.isoproof.run.config.TestConfiguration.DatabaseSection;
import io.isoproof.run.incident.ProofWrites;
import io.isoproof.run.log.AnnouncedAnomaly;
import io.isoproof.run.log.RunLog;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the clusters of an anomaly by the keys of its transactions. */
public final class ProofClusters {
  private ProofClusters() {}

  /**
   * Returns the ascending run-wide indexes of the clusters of {@code proofs}, or none unless the
   * run has several clusters.
   */
  public static List<Integer> listClusterIndexes(RunLog log, Stream<Proof> proofs) {
    Optional<DatabaseSection> database =
        log.findRunStart()
            .map(start -> start.configuration().database())
            .filter(DatabaseSection::namesClusters);
    return database.isEmpty()
        ? List.of()
        : proofs
            .flatMap(proof -> proof.transactions().stream())
            .map(ProofWrites::computeClusterIndex)
            .map(database.get()::computeRunWideIndex)
            .distinct()
            .sorted()
            .toList();
  }

  /** Returns the proofs of forbidden anomalies in the cluster of {@code workload}, by type. */
  static List<Proof> listProofs(ClusterWorkload workload, CheckResult result) {
    int clusterIndex =
        workload.configuration().database().computeRunWideIndex(workload.clusterIndex());
    return result.proofs().values().stream()
        .flatMap(List::stream)
        .filter(
            proof -> {
              List<Integer> indexes = listClusterIndexes(workload.log(), Stream.of(proof));
              return indexes.isEmpty() || indexes.contains(clusterIndex);
            })
        .toList();
  }

  /**
   * Returns the forbidden anomalies of {@code result} that have a proof from the cluster with the
   * run-wide {@code clusterIndex}.
   */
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

  /** Returns the type and the cluster of {@code proof}, which is from a run's history. */
  public static AnnouncedAnomaly createAnnouncement(Proof proof) {
    return new AnnouncedAnomaly(proof.type().toString(), computeClusterIndex(proof));
  }

  /** Returns the index of the proof's cluster among those of its run's history. */
  public static int computeClusterIndex(Proof proof) {
    return ProofWrites.computeClusterIndex(proof.transactions().getFirst());
  }
}
