package io.isoproof.checker;

import io.isoproof.checker.evidence.ProofFactory;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.inference.Inference;
import io.isoproof.checker.inference.InferenceSettings;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.checker.search.CycleSearch;
import io.isoproof.checker.storage.Storage;
import io.isoproof.history.Gap;
import io.isoproof.history.HistorySource;
import io.isoproof.proof.Claim;
import io.isoproof.proof.Proof;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The stages of one check and their resources. A live check differs from a cold one only in running
 * them more than once. The thread that called {@link Checker} owns an instance.
 */
final class CheckPipeline implements AutoCloseable {
  private static final int MAX_PARTITION_COUNT = 256;

  /** A live check waits this many times the duration of a search before it starts the next one. */
  private static final int SEARCH_PAUSE_FACTOR = 8;

  private final HistorySource history;
  private final CheckOptions options;
  private final Tuning tuning;
  private final AnomalyPolicy policy;
  private final WorkerPool pool;
  private final Storage storage;

  private final Inference inference;
  private final CycleSearch search;
  private final ProofCollector collector;
  private final Set<Claim> reportedClaims = new HashSet<>();
  private int reportedEvidence;

  CheckPipeline(HistorySource history, CheckOptions options, Tuning tuning) {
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
    storage = budget.createStorage(options.scratchDirectory());
    pool =
        new WorkerPool(
            budget.limitThreadCount(Math.min(options.threadCount(), partitionCount)),
            storage.pageLimiter()::limitMappedPages);
    DependencyGraph graph = new DependencyGraph(tuning.pageShift(), storage.pageLimiter());
    Timeline timeline = new Timeline(graph);
    InferenceSettings settings =
        new InferenceSettings(
            policy.findWidestScope(),
            partitionCount,
            budget.getInferenceHeapBytes(),
            tuning.idleRanks(),
            tuning.buildLagRanks(),
            tuning.maxDirectFanOut());
    inference = new Inference(history, settings, graph, timeline, pool, storage);
    search = new CycleSearch(graph, timeline, pool, policy.searchedTypes(), tuning.visitsPerPage());
    collector =
        new ProofCollector(
            policy, inference, search, new ProofFactory(history, inference, timeline, pool));
  }

  /** Analyzes the remaining blocks and returns the result. */
  CheckResult finishCheck() {
    inference.consumeBlocks();
    inference.finishHistory();
    searchGraph();
    List<Gap> gaps = history.getGaps();
    CheckResult result =
        ResultFactory.createResult(
            options,
            policy,
            collector.collectFinalProofs(!gaps.isEmpty()),
            gaps,
            inference.computeStatistics());
    return inference
        .getLostWriteDetector()
        .findUnprovenLoss()
        .filter(_ -> result.verdict() == Verdict.VALID)
        .map(loss -> result.withUnknownVerdict(ResultFactory.explainUnprovenLoss(history, loss)))
        .orElse(result);
  }

  /** Analyzes blocks as they appear, until the history is complete, and returns the result. */
  CheckResult followHistory() throws InterruptedException {
    int searchedBlockCount = 0;
    long nextSearchNanos = System.nanoTime();
    for (history.refresh(); !history.isComplete(); history.refresh()) {
      boolean hasNewBlocks = inference.consumeBlocks();
      long startNanos = System.nanoTime();
      if (searchedBlockCount < history.getBlockCount()
          && (startNanos - nextSearchNanos >= 0 || !pausesBetweenSearches())) {
        searchedBlockCount = history.getBlockCount();
        searchGraph();
        reportInterimProofs();
        nextSearchNanos =
            System.nanoTime() + (System.nanoTime() - startNanos) * SEARCH_PAUSE_FACTOR;
      }
      Thread.sleep(hasNewBlocks ? Duration.ZERO : tuning.pollInterval());
    }
    CheckResult result = finishCheck();
    result.proofs().values().forEach(this::reportProofs);
    return result;
  }

  @Override
  public void close() {
    pool.close();
    storage.close();
  }

  /** The final sweep changes old pages, and work that is put off then delays the verdict. */
  private boolean pausesBetweenSearches() {
    return !tuning.pollInterval().isZero()
        && inference.getBlockSummary(history.getBlockCount() - 1).sweepCount() == 0;
  }

  private void searchGraph() {
    inference.publishGraph();
    search.updatePages();
  }

  private void reportInterimProofs() {
    int evidence = collector.measureEvidence();
    if (evidence != reportedEvidence) {
      reportedEvidence = evidence;
      reportProofs(collector.collectInterimProofs());
    }
  }

  private void reportProofs(List<Proof> proofs) {
    for (Proof proof : proofs) {
      if (reportedClaims.add(proof.claim())) {
        options.anomalyListener().accept(proof);
      }
    }
  }
}
