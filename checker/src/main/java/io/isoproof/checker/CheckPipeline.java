package io.isoproof.checker;

import io.isoproof.checker.evidence.ProofFactory;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.inference.Inference;
import io.isoproof.checker.inference.KeyPage;
import io.isoproof.checker.inference.finding.Finding;
import io.isoproof.checker.inference.rules.InferenceSettings;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.checker.search.CycleSearch;
import io.isoproof.checker.storage.Storage;
import io.isoproof.history.Gap;
import io.isoproof.history.HistorySource;
import io.isoproof.history.PossibleLoss;
import io.isoproof.history.SupplementaryTimeline;
import io.isoproof.history.SweepKind;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.digest.DigestRead;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The stages of one check and their resources. A live check differs from a cold one only in running
 * them more than once. The thread that called {@link Checker} owns an instance.
 */
final class CheckPipeline implements AutoCloseable {
  private static final int MAX_PARTITION_COUNT = 256;
  private static final int SWEEP_PROBE_BLOCK_COUNT = 4;

  /** The direct anomalies that are found only in reads of a prefix of the version order. */
  private static final List<AnomalyType> VERSION_ORDER_TYPES =
      List.of(AnomalyType.G1B, AnomalyType.DIRTY_UPDATE, AnomalyType.LOST_UPDATE);

  private final HistorySource history;
  private final CheckOptions options;
  private final Tuning tuning;
  private final AnomalyPolicy policy;
  private final WorkerPool pool;
  private final Storage storage;

  private final DependencyGraph graph;
  private final Timeline timeline;
  private final Inference inference;
  private final CycleSearch search;
  private final ProofCollector collector;
  private int reportedEvidence;
  private boolean hasLinkedCommittedWriters;

  CheckPipeline(HistorySource history, CheckOptions options, Tuning tuning, boolean isLive) {
    this.history = history;
    this.options = options;
    this.tuning = tuning;
    policy = AnomalyPolicy.fromOptions(options);
    int partitionCount =
        history.isComplete()
            ? Math.clamp(
                history.getTransactionCount() / tuning.ranksPerPartition(), 1, MAX_PARTITION_COUNT)
            : MAX_PARTITION_COUNT;
    MemoryBudget budget =
        new MemoryBudget(options.memoryLimitBytes(), Runtime.getRuntime().maxMemory());
    storage = budget.createStorage(options.scratchDirectory(), history.getTransactionCount());
    pool =
        new WorkerPool(
            budget.limitThreadCount(Math.min(options.threadCount(), partitionCount)),
            storage.pageLimiter()::limitMappedPages);
    graph = new DependencyGraph(tuning.pageShift(), storage.pageLimiter(), storage.readAhead());
    timeline = new Timeline(graph);
    boolean expectsDigests = isLive || DigestRead.hasDigests(history);
    InferenceSettings settings =
        new InferenceSettings(
            policy.findWidestScope(),
            policy.permitsDirtyReads(),
            policy.mayPermitDirtyReads(),
            policy.mayForbidDirtyReads(),
            expectsDigests || expectsSweep(history, tuning),
            expectsDigests,
            partitionCount,
            budget.getInferenceHeapBytes(),
            budget.getActiveKeyBytes(pool.getWorkerCount()),
            tuning.maxIdleRanks(),
            tuning.buildLagRanks(),
            tuning.maxDirectFanOut(),
            tuning.minDistantEdgeCount(),
            tuning.maxBatchSize());
    inference = new Inference(history, settings, graph, timeline, pool, storage);
    TimelineUnion timelines = new TimelineUnion(timeline);
    search =
        new CycleSearch(graph, timelines, pool, policy.searchedTypes(), tuning.visitsPerPage());
    collector = createCollector(search, timelines, List.of());
  }

  private ProofCollector createCollector(
      CycleSearch cycleSearch, TimelineUnion timelines, List<SupplementaryTimeline> supplements) {
    return new ProofCollector(
        policy,
        inference,
        cycleSearch,
        new ProofFactory(
            history,
            supplements,
            inference,
            graph,
            timelines,
            pool,
            tuning.getWalkSegmentLength()));
  }

  /** Analyzes the remaining blocks and returns the result. */
  CheckResult finishCheck() {
    inference.consumeBlocks();
    Optional<String> digestMismatch = inference.finishHistory();
    searchGraph();
    List<Gap> gaps = history.getGaps();
    List<Proof> proofs = collectFinalProofs(!gaps.isEmpty());
    AppendOrderCheck appendOrder = new AppendOrderCheck(history, inference, graph, search, storage);
    return ResultFactory.createResult(
        options,
        policy,
        proofs,
        gaps,
        inference.computeStatistics(),
        types ->
            inference
                .getLostWriteDetector()
                .explainUnprovenLoss(AnomalyPolicy.permitsDirtyReads(types))
                .or(() -> digestMismatch)
                .or(() -> explainUnprovenGarbageRead(types))
                .or(() -> explainUndecidedType(types))
                .or(() -> explainUncertainCommit(types, proofs))
                .or(() -> appendOrder.explainConflict(types)));
  }

  private List<Proof> collectFinalProofs(boolean hasGaps) {
    List<Finding> conflicts = linkCommittedWriters(search);
    List<Proof> proofs = new ArrayList<>(collector.collectFinalProofs(hasGaps, conflicts));
    proofs.removeIf(
        proof ->
            proof.type() == AnomalyType.GARBAGE_READ
                && PossibleLoss.findReason(history).isPresent());
    addSupplementaryProofs(proofs);
    if (policy.searchedTypes().stream().anyMatch(policy::needsUncertainWriteCycles)) {
      graph.assumeCommittedReads();
      search.updateWriteCycles();
      proofs.addAll(collector.collectCycles(AnomalyType::isWriteCycle));
      addSupplementaryProofs(proofs);
    }
    return proofs;
  }

  /** Calls {@link Inference#linkCommittedWriters} once, if that can reveal an anomaly. */
  private List<Finding> linkCommittedWriters(CycleSearch cycleSearch) {
    if (hasLinkedCommittedWriters
        || !policy.mayPermitDirtyReads()
        || !(cycleSearch.mayHaveWriteCycles() || hasUnorderedKey())) {
      return List.of();
    }
    hasLinkedCommittedWriters = true;
    List<Finding> conflicts = inference.linkCommittedWriters();
    inference.publishGraph();
    // The search with supplementary timelines selects its pages by the results of this one.
    search.updatePages();
    cycleSearch.updateWriteCycles();
    return conflicts;
  }

  /** Searches all timelines together, if real-time order can still change a verdict. */
  private void addSupplementaryProofs(List<Proof> proofs) {
    Set<AnomalyType> types = policy.selectDecisiveCycleTypes(proofs);
    List<SupplementaryTimeline> supplements =
        AnomalyPolicy.hasRealtimeType(types) ? history.listSupplementaryTimelines() : List.of();
    if (supplements.isEmpty()) {
      return;
    }
    proofs.addAll(
        inference.applyToTimelines(
            supplements,
            timelines -> {
              CycleSearch cycleSearch = search.createSearchOn(timelines, types);
              cycleSearch.updatePages();
              // Only a key without one order has conflicts, and those have been collected.
              var _ = linkCommittedWriters(cycleSearch);
              return createCollector(cycleSearch, timelines, supplements)
                  .collectCycles(types::contains);
            }));
  }

  /** Returns why a garbage read has no proof. */
  private Optional<String> explainUnprovenGarbageRead(Set<AnomalyType> types) {
    return inference.getFindings().listFindings(AnomalyType.GARBAGE_READ).stream()
        .filter(finding -> types.contains(finding.type()))
        .findFirst()
        .flatMap(
            finding ->
                PossibleLoss.findReason(history)
                    .map(
                        reason ->
                            "Transaction %s read element %s of key %s, which no transaction in the history appends. %s"
                                .formatted(
                                    history.getTransaction(finding.reader()).id(),
                                    history.formatElement(finding.element()),
                                    history.formatKey(finding.key()),
                                    reason)));
  }

  /** Returns why one of {@code types} may occur in reads that those types otherwise permit. */
  private Optional<String> explainUndecidedType(Set<AnomalyType> types) {
    if (types.contains(AnomalyType.INCOMPATIBLE_ORDER) || !hasUnorderedKey()) {
      return Optional.empty();
    }
    return VERSION_ORDER_TYPES.stream()
        .filter(types::contains)
        .findFirst()
        .map(
            "The reads of a key have no single order, so %s is not ruled out. Forbid incompatible-order too."
                ::formatted);
  }

  /** Unlike G1a, a dirty update does not follow from the rollback of every commit witness. */
  private static Optional<String> explainUncertainCommit(
      Set<AnomalyType> types, List<Proof> proofs) {
    return proofs.stream()
        .map(proof -> proof.claim().classifyAnomaly())
        .filter(
            type ->
                types.contains(type)
                    && types.contains(AnomalyType.DIRTY_UPDATE)
                    && type.isWriteCycle())
        .findFirst()
        .map(
            "The history has %s if its indeterminate transactions committed, and may have dirty-update otherwise. Forbid G1a too."
                ::formatted);
  }

  /** Analyzes new blocks and the new times of old ones. Returns false if there were none. */
  boolean consumeBlocks() {
    return inference.consumeBlocks();
  }

  boolean hasSweepBegun() {
    return inference.hasSweepBegun();
  }

  Map<Integer, KeyPage> listIncompleteKeys(Map<Integer, Long> firstKeyByCluster, int pageSize) {
    return inference.listIncompleteKeys(firstKeyByCluster, pageSize);
  }

  void prepareForEnd() {
    inference.prepareForEnd();
  }

  List<ListDigest> computeDigests(LongStream recentKeys) {
    return inference.computeDigests(recentKeys);
  }

  /** Searches what was analyzed so far. Returns no proofs unless the evidence has changed. */
  List<Proof> findInterimProofs() {
    searchGraph();
    int previousEvidence = reportedEvidence;
    reportedEvidence = collector.measureEvidence();
    return reportedEvidence == previousEvidence
        ? List.of()
        : collector.collectInterimProofs(policy.forbiddenTypes());
  }

  /** Returns the result for what was analyzed so far, without what needs the whole history. */
  CheckResult computeInterimResult() {
    searchGraph();
    return ResultFactory.createResult(
        options,
        policy,
        collector.collectInterimProofs(policy.searchedTypes()),
        history.getGaps(),
        inference.computeStatistics(),
        _ -> Optional.empty());
  }

  @Override
  public void close() {
    pool.close();
    storage.close();
  }

  private boolean hasUnorderedKey() {
    return !inference.getFindings().listFindings(AnomalyType.INCOMPATIBLE_ORDER).isEmpty();
  }

  /**
   * Guesses whether a final sweep ends the history. In a short one, a wrong guess costs nothing.
   */
  private static boolean expectsSweep(HistorySource history, Tuning tuning) {
    if (!history.isComplete() || history.getTransactionCount() <= tuning.buildLagRanks()) {
      return true;
    }
    TransactionBlock block = new TransactionBlock();
    int remainingCount = SWEEP_PROBE_BLOCK_COUNT;
    for (int index = history.getBlockCount() - 1; index >= 0 && remainingCount > 0; index--) {
      history.readOperations(index, block);
      if (IntStream.range(0, block.getRowCount())
          .anyMatch(row -> block.getSweepKind(row) != SweepKind.NONE)) {
        return true;
      }
      remainingCount -= Math.min(block.getRowCount(), 1);
    }
    return false;
  }

  private void searchGraph() {
    inference.publishGraph();
    search.updatePages();
  }
}
