package io.isoproof.checker;

import io.isoproof.checker.count.AnomalyHistograms;
import io.isoproof.checker.count.AnomalyPattern;
import io.isoproof.checker.count.Category;
import io.isoproof.checker.evidence.ProofFactory;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.inference.Inference;
import io.isoproof.checker.inference.finding.Finding;
import io.isoproof.checker.search.CycleCandidate;
import io.isoproof.checker.search.UncoveredCycleSearch;
import io.isoproof.history.HistorySource;
import io.isoproof.history.SupplementaryTimeline;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Looks for the anomalies that the known patterns do not cover. The other searches stop at their
 * first examples, which the known anomalies supply. The pipeline's thread owns an instance.
 */
final class KnownAnomalyCheck {
  /** A proof can be shorter than its cycle, and then have a covered shape. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  private static final List<AnomalyType> UNORDERED_KEY_TYPES =
      List.of(AnomalyType.DUPLICATE_ELEMENTS, AnomalyType.INCOMPATIBLE_ORDER);

  private final HistorySource history;
  private final Set<AnomalyType> types;
  private final List<AnomalyPattern> patterns;
  private final Inference inference;
  private final DependencyGraph graph;
  private final TimelineUnion mainTimeline;
  private final BiFunction<List<SupplementaryTimeline>, TimelineUnion, ProofFactory> factories;
  private final Set<List<?>> announcedTypesAndClusters = new HashSet<>();
  private final Set<CycleCandidate> attemptedCycles = new HashSet<>();
  private UncoveredCycleSearch search;

  /** {@code factories} creates the factory for some supplements and their union. */
  KnownAnomalyCheck(
      HistorySource history,
      Set<AnomalyType> types,
      List<AnomalyPattern> patterns,
      Inference inference,
      DependencyGraph graph,
      TimelineUnion mainTimeline,
      UncoveredCycleSearch search,
      BiFunction<List<SupplementaryTimeline>, TimelineUnion, ProofFactory> factories) {
    this.history = history;
    this.types = types;
    this.patterns = patterns;
    this.inference = inference;
    this.graph = graph;
    this.mainTimeline = mainTimeline;
    this.search = search;
    this.factories = factories;
  }

  boolean isCovered(Proof proof) {
    return AnomalyPattern.describeProof(proof).isIncludedIn(patterns);
  }

  boolean isCovered(Category category) {
    return AnomalyPattern.describeCategory(category).isIncludedIn(patterns);
  }

  /** Returns whether {@code result} counts an uncovered anomaly of the proof's type and cluster. */
  boolean hasUncoveredCount(Proof proof, CheckResult result) {
    BitSet clusters = graph.getClusters().selectClusters(List.of(proof));
    return result.anomalyCounts().stream()
        .filter(count -> count.type() == proof.type() && clusters.get(count.clusterIndex()))
        .anyMatch(count -> !count.describePattern().isIncludedIn(patterns));
  }

  /** Updates the search of a growing history, and proves each new type of uncovered cycle. */
  List<Proof> findInterimProofs() {
    // Each update would use the whole budget again, and delay the answers to the final sweep.
    if (!search.hasExceededTotalBudget()) {
      search.updatePages();
    }
    List<Proof> proofs = new ArrayList<>();
    for (List<CycleCandidate> cycles : search.listExamples(MAX_ATTEMPT_COUNT)) {
      CycleCandidate first = cycles.getFirst();
      List<?> key =
          List.of(first.type(), graph.getClusters().findCluster(first.ranks().getLong(0)));
      if (announcedTypesAndClusters.contains(key)) {
        continue;
      }
      // A cycle through a predicted order may turn out to be a covered one.
      List<CycleCandidate> settled =
          cycles.stream()
              .filter(
                  cycle -> cycle.ranks().longStream().noneMatch(graph.getGuessedRanks()::contains))
              .filter(attemptedCycles::add)
              .toList();
      if (!settled.isEmpty()) {
        proveUncovered(factories.apply(List.of(), mainTimeline), settled)
            .ifPresent(
                proof -> {
                  announcedTypesAndClusters.add(key);
                  proofs.add(proof);
                });
      }
    }
    return proofs;
  }

  /** Finishes the search, and returns proofs of what is uncovered in each cluster. */
  List<Proof> collectFinalProofs(boolean hasGaps) {
    search.updatePages();
    List<SupplementaryTimeline> supplements =
        AnomalyPolicy.hasRealtimeType(types) ? history.listSupplementaryTimelines() : List.of();
    return inference.applyToTimelines(
        supplements,
        union -> {
          search = search.finishSearch(union);
          ProofFactory factory = factories.apply(supplements, union);
          List<Proof> proofs =
              new ArrayList<>(factory.proveFindings(listUncoveredFindings(hasGaps)));
          for (List<CycleCandidate> cycles : search.listExamples(MAX_ATTEMPT_COUNT)) {
            proveUncovered(factory, cycles).ifPresent(proofs::add);
          }
          return proofs;
        });
  }

  /**
   * Returns {@code groups} with the long cycles of this search, which has no budget for counting,
   * instead of their own. It counts them in the empty {@code histograms}.
   */
  List<AnomalyHistograms.Group> replaceLongCycles(
      List<AnomalyHistograms.Group> groups, AnomalyHistograms histograms) {
    search.addCountsTo(histograms);
    return Stream.concat(
            groups.stream().filter(group -> !group.category().isLongCycle()),
            histograms.listGroups().stream())
        .toList();
  }

  /** Call this after {@link #collectFinalProofs}. */
  KnownCheckResult createResult(CheckResult result, UnknownReasons reasons) {
    Map<Integer, String> reasonsByCluster = new TreeMap<>();
    for (int cluster : result.clusterVerdicts().keySet()) {
      findUnknownReason(result, reasons, cluster)
          .ifPresent(reason -> reasonsByCluster.put(cluster, reason));
    }
    Map<AnomalyType, List<String>> keys = new EnumMap<>(AnomalyType.class);
    for (AnomalyType type : UNORDERED_KEY_TYPES) {
      keys.put(
          type,
          inference.getFindings().listFindings(type).stream()
              .map(Finding::key)
              .distinct()
              .map(history::formatKey)
              .toList());
    }
    return new KnownCheckResult(
        patterns, Collections.unmodifiableMap(reasonsByCluster), Collections.unmodifiableMap(keys));
  }

  private Optional<String> findUnknownReason(
      CheckResult result, UnknownReasons reasons, int cluster) {
    if (!result.gaps().isEmpty()) {
      return Optional.of("The operations in a gap could hide another anomaly.");
    }
    if (result.clusterVerdicts().get(cluster) == Verdict.VALID) {
      return Optional.empty();
    }
    if (!search.isComplete()) {
      return Optional.of(
          "The search for cycles that known-anomalies does not cover exceeded its budget, so the known ones could hide another. Lower the rate or the contention of the workload, or check a weaker model.");
    }
    boolean hasCountedLoss =
        result.anomalyCounts().stream()
            .anyMatch(
                count -> count.type() == AnomalyType.LOST_WRITE && count.clusterIndex() == cluster);
    return reasons.findReasonBesideProofs(types, cluster, hasCountedLoss);
  }

  /** The examples of a direct type are drawn from all clusters together, and may omit one. */
  private List<Finding> listUncoveredFindings(boolean hasGaps) {
    List<Finding> findings = new ArrayList<>();
    for (AnomalyType type : types) {
      if (!hasGaps
          && !type.isCycle()
          && type
              != AnomalyType.GARBAGE_READ // It needs a history that cannot have lost its writer.
          && !new AnomalyPattern(type, List.of()).isIncludedIn(patterns)) {
        for (int cluster : inference.getFindings().selectClusters(type).stream().toArray()) {
          inference.getFindings().listFindings(type, index -> index == cluster).stream()
              .limit(1)
              .forEach(findings::add);
        }
      }
    }
    return findings;
  }

  private Optional<Proof> proveUncovered(ProofFactory factory, List<CycleCandidate> cycles) {
    for (CycleCandidate cycle : cycles) {
      for (Proof proof : factory.proveInterimCycles(List.of(cycle))) {
        if (!isCovered(proof) && proof.violates(types)) {
          return Optional.of(proof);
        }
      }
    }
    return Optional.empty();
  }
}
