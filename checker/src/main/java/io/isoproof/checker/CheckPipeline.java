package io.isoproof.checker;

import io.isoproof.checker.count.AnomalyPattern;
import io.isoproof.checker.count.DirectCounter;
import io.isoproof.checker.count.TransactionOrigins;
import io.isoproof.checker.evidence.ProofFactory;
import io.isoproof.checker.graph.Adjacency;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.inference.Inference;
import io.isoproof.checker.inference.InferenceTotals;
import io.isoproof.checker.inference.KeyPage;
import io.isoproof.checker.inference.rules.InferenceSettings;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.checker.search.CycleCounter;
import io.isoproof.checker.search.CycleSearch;
import io.isoproof.checker.search.UncoveredCycleSearch;
import io.isoproof.checker.search.WindowSearch;
import io.isoproof.checker.storage.Storage;
import io.isoproof.history.Gap;
import io.isoproof.history.HistorySource;
import io.isoproof.history.SweepKind;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.digest.DigestRead;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The stages of one check and their resources. A live check differs from a cold one only in running
 * them more than once. The thread that called {@link Checker} owns an instance.
 */
final class CheckPipeline implements AutoCloseable {
  private static final int MAX_PARTITION_COUNT = 256;
  private static final int SWEEP_PROBE_BLOCK_COUNT = 4;

  /** Nearly all late edges arrive within this many of the longest idle periods of a key. */
  private static final int LATE_EDGE_IDLE_PERIODS = 3;

  private final long lateEdgeRanks;
  private final HistorySource history;
  private final AnomalyPolicy policy;
  private final WorkerPool pool;
  private final Storage storage;

  private final DependencyGraph graph;

  private final Inference inference;
  private final CycleSearch search;
  private final CycleCounter cycleCounter;
  private final AnomalyCounter counter;
  private final ProofSearch proofSearch;
  private final @Nullable KnownAnomalyCheck knownCheck;
  private final ResultFactory resultFactory;
  private final Supplier<ExampleProver> exampleProverFactory;

  CheckPipeline(HistorySource history, CheckOptions options, Tuning tuning, boolean isLive) {
    this.history = history;
    lateEdgeRanks = LATE_EDGE_IDLE_PERIODS * tuning.maxIdleRanks();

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
    Timeline timeline = new Timeline(graph);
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
    TransactionOrigins origins = new TransactionOrigins(history, graph.getClusters(), storage);
    inference =
        new Inference(
            history,
            settings,
            graph,
            timeline,
            pool,
            storage,
            () -> new DirectCounter(policy.forbiddenTypes(), origins));
    TimelineUnion timelines = new TimelineUnion(timeline);
    search =
        new CycleSearch(graph, timelines, pool, policy.searchedTypes(), tuning.visitsPerPage());
    cycleCounter =
        new CycleCounter(graph, timelines, search, policy.forbiddenTypes(), pool, origins, storage);
    knownCheck = createKnownCheck(options.knownPatterns(), tuning, timelines, origins);
    counter =
        new AnomalyCounter(
            history, inference, cycleCounter, origins, graph.getClusters(), knownCheck);
    proofSearch =
        new ProofSearch(history, policy, tuning, inference, graph, timelines, pool, search);
    resultFactory = new ResultFactory(options, policy, graph.getClusters(), counter);
    exampleProverFactory =
        () ->
            new ExampleProver(
                inference.getFindings(),
                cycleCounter,
                new WindowSearch(graph, timelines, search, pool, origins, tuning.visitsPerPage()),
                new ProofFactory(
                    history,
                    List.of(),
                    inference,
                    graph,
                    timelines,
                    pool,
                    tuning.getWalkSegmentLength()),
                origins,
                graph.getClusters());
  }

  /** Where reads may be dirty, a cycle's type depends on commits that no count reflects. */
  private @Nullable KnownAnomalyCheck createKnownCheck(
      List<AnomalyPattern> patterns,
      Tuning tuning,
      TimelineUnion timelines,
      TransactionOrigins origins) {
    if (patterns.isEmpty() || policy.permitsDirtyReads()) {
      return null;
    }
    Set<AnomalyType> types = policy.forbiddenTypes();
    return new KnownAnomalyCheck(
        history,
        types,
        patterns,
        inference,
        graph,
        timelines,
        new UncoveredCycleSearch(
            graph, timelines, search, pool, origins, types, patterns, tuning.visitsPerPage()),
        (supplements, union) ->
            new ProofFactory(
                history,
                supplements,
                inference,
                graph,
                union,
                pool,
                tuning.getWalkSegmentLength()));
  }

  /** Analyzes the remaining blocks and returns the result. */
  CheckResult finishCheck() {
    inference.consumeBlocks();
    Optional<String> digestMismatch = inference.finishHistory();
    searchGraph();
    // The counts precede the edges that only some verdicts need, so no other model affects them.
    countCycles();
    List<Gap> gaps = history.getGaps();
    List<Proof> uncoveredProofs =
        knownCheck == null ? List.of() : knownCheck.collectFinalProofs(!gaps.isEmpty());
    ProofSearch.Result found = proofSearch.collectFinalProofs(!gaps.isEmpty());
    found.proofs().addAll(uncoveredProofs);
    UnknownReasons reasons =
        new UnknownReasons(
            history,
            inference,
            new AppendOrderCheck(history, inference, graph, search, storage),
            digestMismatch,
            found.proofs());
    CheckResult result =
        resultFactory.createFinalResult(
            found.proofs(),
            gaps,
            computeStatistics(),
            reasons::findReason,
            cluster ->
                found.searchedClusters().get(cluster)
                    && reasons.rulesOutTypes(policy.forbiddenTypes(), cluster));
    return knownCheck == null
        ? result
        : result.withKnownCheck(knownCheck.createResult(result, reasons));
  }

  /**
   * Returns the {@code result} of {@link #finishCheck} with the forbidden ones of {@code proofs}.
   */
  CheckResult addProofs(CheckResult result, List<Proof> proofs) {
    return resultFactory.addProofs(result, proofs);
  }

  /** Returns the {@code result} of {@link #finishCheck} with proofs from {@code windows}. */
  CheckResult addExamples(CheckResult result, List<ExampleWindow> windows) {
    if (windows.isEmpty()) {
      return result;
    }
    List<Proof> examples =
        exampleProverFactory.get().proveExamples(windows).stream()
            .filter(proof -> proof.violates(policy.forbiddenTypes()))
            .toList();
    // An example can be the first of an anomaly that is not known, which then needs a count.
    return addProofs(
            result,
            examples.stream()
                .filter(proof -> isUncovered(proof) && !hasUncoveredCount(proof, result))
                .toList())
        .withExamples(examples);
  }

  /** Returns whether there are known patterns, and none covers {@code proof}. */
  boolean isUncovered(Proof proof) {
    return knownCheck != null && !knownCheck.isCovered(proof);
  }

  /** Returns whether {@code result} counts an uncovered anomaly like {@code proof}. */
  boolean hasUncoveredCount(Proof proof, CheckResult result) {
    return knownCheck != null && knownCheck.hasUncoveredCount(proof, result);
  }

  /** Returns proofs of the cycles that no known pattern covers. Call this after a search. */
  List<Proof> findUncoveredCycles() {
    return knownCheck == null ? List.of() : knownCheck.findInterimProofs();
  }

  /**
   * Returns whether {@code result} has the type of {@code proof}, and passes none of its clusters.
   */
  boolean isRedundant(Proof proof, CheckResult result) {
    return result.proofs().containsKey(proof.type())
        && graph.getClusters().selectClusters(List.of(proof)).stream()
            .allMatch(cluster -> result.clusterVerdicts().get(cluster) != Verdict.VALID);
  }

  /** Analyzes new blocks and the new times of old ones. Returns false if there were none. */
  boolean consumeBlocks() {
    return inference.consumeBlocks();
  }

  long getPendingEdgeCount() {
    return graph.getPendingEdgeCount();
  }

  int countClusters() {
    return graph.getClusters().selectClusters().cardinality();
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
    return proofSearch.findNewProofs();
  }

  /**
   * As {@link #findInterimProofs}, without the edges of the most recent pages. Late edges would
   * make it build and search those again.
   */
  List<Proof> findProofsInBuiltPages() {
    inference.publishBuiltPages();
    search.updateNewAndOldPages(graph.getTransactionCount() - lateEdgeRanks);
    return proofSearch.findNewProofs();
  }

  /** Returns a clock that advances with real time, and also with the work of the other threads. */
  long readWorkNanos() {
    return System.nanoTime() + pool.getHelperNanos();
  }

  /** Returns the result for what was analyzed so far, without what needs the whole history. */
  CheckResult computeInterimResult() {
    searchGraph();
    countCycles();
    return resultFactory.createInterimResult(
        proofSearch.collectInterimProofs(), history.getGaps(), computeStatistics());
  }

  /** Updates the counts of cycles to the last search. */
  void countCycles() {
    cycleCounter.updatePages();
  }

  /** See {@link AnomalyCounter#sumByType}. */
  Map<AnomalyType, Long> countAnomalies() {
    return counter.sumByType();
  }

  @Override
  public void close() {
    pool.close();
    storage.close();
  }

  private CheckStatistics computeStatistics() {
    InferenceTotals totals = inference.computeTotals();
    return new CheckStatistics(
        totals.transactionCount(),
        totals.okCount(),
        totals.transactionCount() - totals.okCount() - totals.indeterminateCount(),
        totals.indeterminateCount(),
        graph.getObservedRanks().countRanks(),
        totals.sweepTransactionCount(),
        totals.keyCount(),
        totals.readCount(),
        totals.appendCount(),
        totals.unreadAppendCount(),
        graph.sumOverPages(Adjacency::dependencyCount),
        graph.sumOverPages(Adjacency::staleReadCount));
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
