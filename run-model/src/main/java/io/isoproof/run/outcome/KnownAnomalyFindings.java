package io.isoproof.run.outcome;

import static java.util.stream.Collectors.joining;

import io.isoproof.checker.CheckResult;
import io.isoproof.checker.KnownCheckResult;
import io.isoproof.checker.count.AnomalyPattern;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import io.isoproof.run.incident.ClusterAnomalies;
import io.isoproof.run.incident.CommitCounts;
import io.isoproof.run.incident.KnownAnomalyResult;
import io.isoproof.run.incident.KnownAnomalyResult.Status;
import io.isoproof.run.incident.SuggestedDeclarations;
import io.isoproof.run.incident.WorkloadPeriod;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.RunLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Judges one cluster's anomalies by the test's {@code known-anomalies}. */
final class KnownAnomalyFindings {
  private KnownAnomalyFindings() {}

  /**
   * Returns the anomalies that fail the cluster, or else its known ones and each reason why they
   * could hide another. Requires {@link ClusterAnomalies#listAppliedDeclarations}.
   */
  static List<Finding> listFindings(
      ClusterWorkload workload, CheckResult result, Optional<ClusterSwept> sweep) {
    RunLog log = workload.log();
    int clusterIndex = workload.clusterIndex();
    KnownCheckResult check = Objects.requireNonNull(result.knownCheck());
    ClusterAnomalies anomalies =
        new ClusterAnomalies(
            result,
            log,
            WorkloadPeriod.findPeriod(log).orElse(new WorkloadPeriod(0, 0)),
            clusterIndex,
            CommitCounts.countCommits(workload.counts(), workload.configuration(), result));
    List<KnownAnomalyResult> occurred =
        anomalies.listResults().stream().filter(part -> part.status() != Status.ABSENT).toList();

    List<AnomalyPattern> uncovered = new ArrayList<>(anomalies.listUncoveredPatterns());
    for (Proof proof : ProofClusters.listProofs(workload, result)) {
      AnomalyPattern pattern = AnomalyPattern.describeProof(proof);
      if (!pattern.isIncludedIn(check.patterns())) {
        uncovered.add(pattern);
      }
    }
    List<String> failures = describeFailures(uncovered, occurred);
    if (!failures.isEmpty()) {
      return List.of(
          (result.gaps().isEmpty() ? FindingKind.ANOMALY : FindingKind.GAP)
              .createFinding(String.join(" ", failures)));
    }

    List<Finding> findings = new ArrayList<>();
    if (occurred.stream().noneMatch(part -> part.declaration().type() == AnomalyType.LOST_WRITE)) {
      sweep.flatMap(ClusterOutcome::findUnprovenLoss).ifPresent(findings::add);
    }
    if (!occurred.isEmpty()) {
      Optional.ofNullable(check.unknownReasonsByCluster().get(clusterIndex))
          .map((result.gaps().isEmpty() ? FindingKind.UNDECIDED : FindingKind.GAP)::createFinding)
          .ifPresent(findings::add);
      ClusterOutcome.findUnprovenType(result, log, clusterIndex)
          .map(CheckOutcome.MISSING_PROOF_FORMAT::formatted)
          .map(FindingKind.UNPROVEN_ANOMALY::createFinding)
          .ifPresent(findings::add);
      findings.add(
          FindingKind.KNOWN_ANOMALY.createFinding(
              occurred.stream()
                  .map(part -> part.declaration().type().toString())
                  .distinct()
                  .collect(joining(", ", "Known anomalies: ", "."))));
    }
    return findings;
  }

  private static List<String> describeFailures(
      List<AnomalyPattern> uncovered, List<KnownAnomalyResult> occurred) {
    List<String> sentences = new ArrayList<>();
    if (!uncovered.isEmpty()) {
      sentences.add(
          SuggestedDeclarations.selectWidest(uncovered).stream()
              .map(AnomalyPattern::formatName)
              .collect(joining(", ", "Anomalies that known-anomalies does not cover: ", ".")));
    }
    for (KnownAnomalyResult part : occurred) {
      if (part.status() == Status.EXCEEDED) {
        sentences.add(
            "The known anomaly %s has a rate of %s."
                .formatted(part.declaration().formatSubject(), part.formatRate()));
      }
    }
    return sentences;
  }
}
