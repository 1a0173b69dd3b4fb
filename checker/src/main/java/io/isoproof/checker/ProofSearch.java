package io.isoproof.checker;

import io.isoproof.checker.evidence.ProofFactory;
import io.isoproof.checker.graph.ClusterMap;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.inference.Inference;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.checker.search.CycleSearch;
import io.isoproof.history.HistorySource;
import io.isoproof.history.PossibleLoss;
import io.isoproof.history.SupplementaryTimeline;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the cycle searches that the verdicts need, and collects their proofs: first in the whole
 * graph, and then without the clusters that have a proof, until a search finds nothing. The
 * pipeline's thread owns an instance.
 */
final class ProofSearch {
  /**
   * The proofs of a finished history.
   *
   * @param searchedClusters those in which a complete search has found no forbidden anomaly
   */
  record Result(List<Proof> proofs, BitSet searchedClusters) {}

  private record RemainderSearch(BitSet excludedClusters, CycleSearch search) {}

  private final HistorySource history;
  private final AnomalyPolicy policy;
  private final Tuning tuning;
  private final Inference inference;
  private final DependencyGraph graph;
  private final ClusterMap clusters;
  private final TimelineUnion mainTimeline;
  private final WorkerPool pool;
  private final CycleSearch search;
  private final ProofCollector collector;
  private final BitSet interimInvalidClusters = new BitSet();
  private @Nullable RemainderSearch remainder;
  private int reportedEvidence;
  private boolean hasLinkedCommittedWriters;

  /** {@code search} covers the whole graph on {@code mainTimeline}. The caller updates it. */
  ProofSearch(
      HistorySource history,
      AnomalyPolicy policy,
      Tuning tuning,
      Inference inference,
      DependencyGraph graph,
      TimelineUnion mainTimeline,
      WorkerPool pool,
      CycleSearch search) {
    this.history = history;
    this.policy = policy;
    this.tuning = tuning;
    this.inference = inference;
    this.graph = graph;
    this.mainTimeline = mainTimeline;
    this.pool = pool;
    this.search = search;
    clusters = graph.getClusters();
    collector = createCollector(policy, search, mainTimeline, List.of(), _ -> true);
  }

  /**
   * Returns proofs of forbidden types from a growing history, or none unless the evidence has
   * changed. It also keeps the search of the other clusters current, which the end would otherwise
   * have to run over the whole history.
   */
  List<Proof> findNewProofs() {
    int previousEvidence = reportedEvidence;
    reportedEvidence = collector.measureEvidence();
    List<Proof> proofs =
        reportedEvidence == previousEvidence
            ? List.of()
            : collector.collectInterimProofs(policy.forbiddenTypes());
    interimInvalidClusters.or(clusters.selectClusters(selectViolations(proofs)));
    if (clusters.isPartitioned() && hasOtherClusters(interimInvalidClusters)) {
      getRemainderSearch(interimInvalidClusters).updatePages();
    }
    return proofs;
  }

  /** Returns proofs of all searched types from a growing history. */
  List<Proof> collectInterimProofs() {
    return collector.collectInterimProofs(policy.searchedTypes());
  }

  Result collectFinalProofs(boolean hasGaps) {
    List<Proof> proofs = collectInAllClusters(hasGaps);
    BitSet excludedClusters = clusters.selectClusters(selectViolations(proofs));
    while (!hasGaps && hasOtherClusters(excludedClusters)) {
      List<Proof> found = collectInOtherClusters(excludedClusters);
      if (found.isEmpty()) {
        break;
      }
      proofs.addAll(selectViolations(found));
      // A proof that depends on a dirty read decides nothing, but the search has ended at it.
      BitSet foundClusters = clusters.selectClusters(found);
      foundClusters.andNot(excludedClusters);
      excludedClusters.or(foundClusters.isEmpty() ? clusters.selectClusters() : foundClusters);
    }
    BitSet searchedClusters = hasGaps ? new BitSet() : clusters.selectClusters();
    searchedClusters.andNot(excludedClusters);
    return new Result(proofs, searchedClusters);
  }

  private List<Proof> collectInAllClusters(boolean hasGaps) {
    linkCommittedWriters(search);
    List<Proof> proofs = removeRefutableProofs(collector.collectFinalProofs(hasGaps));
    addSupplementaryProofs(proofs);
    if (policy.searchedTypes().stream().anyMatch(policy::needsUncertainWriteCycles)) {
      graph.assumeCommittedReads();
      search.updateWriteCycles();
      proofs.addAll(collector.collectCycles(AnomalyType::isWriteCycle));
      addSupplementaryProofs(proofs);
    }
    return proofs;
  }

  /** Returns proofs of the forbidden types, or none if the other clusters have no such anomaly. */
  private List<Proof> collectInOtherClusters(BitSet excludedClusters) {
    Set<AnomalyType> types = policy.forbiddenTypes();
    List<SupplementaryTimeline> supplements = listSupplements(types);
    return inference.applyToTimelines(
        supplements,
        timelines -> {
          CycleSearch cycleSearch =
              supplements.isEmpty()
                  ? getRemainderSearch(excludedClusters)
                  : search.createSearchOn(timelines, types, (BitSet) excludedClusters.clone());
          cycleSearch.updateWriteCycles();
          linkCommittedWriters(cycleSearch);
          return removeRefutableProofs(
              createCollector(
                      policy.withoutOtherModels(),
                      cycleSearch,
                      timelines,
                      supplements,
                      cluster -> !excludedClusters.get(cluster))
                  .collectFinalProofs(/* hasGaps= */ false));
        });
  }

  private CycleSearch getRemainderSearch(BitSet excludedClusters) {
    if (remainder == null || !remainder.excludedClusters().equals(excludedClusters)) {
      BitSet copy = (BitSet) excludedClusters.clone();
      remainder =
          new RemainderSearch(
              copy, search.createSearchOn(mainTimeline, policy.forbiddenTypes(), copy));
    }
    return remainder.search();
  }

  /** Returns whether {@code selected} has some of the clusters, but not all. */
  private boolean hasOtherClusters(BitSet selected) {
    return !selected.isEmpty() && !selected.equals(clusters.selectClusters());
  }

  private List<Proof> selectViolations(List<Proof> proofs) {
    return proofs.stream().filter(proof -> proof.violates(policy.forbiddenTypes())).toList();
  }

  /** Returns a mutable list without the proofs that a missing transaction could refute. */
  private List<Proof> removeRefutableProofs(List<Proof> proofs) {
    List<Proof> remaining = new ArrayList<>(proofs);
    remaining.removeIf(
        proof ->
            proof.type() == AnomalyType.GARBAGE_READ
                && PossibleLoss.findReason(history).isPresent());
    return remaining;
  }

  /** Calls {@link Inference#linkCommittedWriters} once, if that can reveal an anomaly. */
  private void linkCommittedWriters(CycleSearch cycleSearch) {
    if (hasLinkedCommittedWriters
        || !policy.mayPermitDirtyReads()
        || !(cycleSearch.mayHaveWriteCycles() || hasUnorderedKey())) {
      return;
    }
    hasLinkedCommittedWriters = true;
    inference.linkCommittedWriters();
    inference.publishGraph();
    // A derived search selects its pages by the results of this one.
    search.updatePages();
    cycleSearch.updateWriteCycles();
  }

  private boolean hasUnorderedKey() {
    return !inference.getFindings().selectClusters(AnomalyType.INCOMPATIBLE_ORDER).isEmpty();
  }

  /** Searches all timelines together, if real-time order can still change a verdict. */
  private void addSupplementaryProofs(List<Proof> proofs) {
    Set<AnomalyType> types = policy.selectDecisiveCycleTypes(proofs);
    List<SupplementaryTimeline> supplements = listSupplements(types);
    if (supplements.isEmpty()) {
      return;
    }
    proofs.addAll(
        inference.applyToTimelines(
            supplements,
            timelines -> {
              CycleSearch cycleSearch = search.createSearchOn(timelines, types, new BitSet());
              cycleSearch.updatePages();
              // Only a key without one order has conflicts, and those have been collected.
              linkCommittedWriters(cycleSearch);
              return createCollector(policy, cycleSearch, timelines, supplements, _ -> true)
                  .collectCycles(types::contains);
            }));
  }

  private List<SupplementaryTimeline> listSupplements(Set<AnomalyType> types) {
    return AnomalyPolicy.hasRealtimeType(types) ? history.listSupplementaryTimelines() : List.of();
  }

  private ProofCollector createCollector(
      AnomalyPolicy collectedPolicy,
      CycleSearch cycleSearch,
      TimelineUnion timelines,
      List<SupplementaryTimeline> supplements,
      IntPredicate clusterFilter) {
    return new ProofCollector(
        collectedPolicy,
        inference,
        cycleSearch,
        new ProofFactory(
            history, supplements, inference, graph, timelines, pool, tuning.getWalkSegmentLength()),
        clusterFilter);
  }
}
