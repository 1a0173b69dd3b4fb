package io.isoproof.checker;

import io.isoproof.checker.inference.KeyPage;
import io.isoproof.history.HistorySource;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Claim;
import io.isoproof.proof.Proof;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A check of a growing history, for a caller that refreshes the history and has other work between
 * the steps. {@link Checker#follow} is the simpler form. One thread owns an instance.
 */
public final class LiveCheck implements AutoCloseable {
  private final HistorySource history;
  private final CheckOptions options;
  private final Duration pollInterval;
  private final CheckPipeline pipeline;
  private final Set<Claim> reportedClaims = new HashSet<>();
  private final List<Proof> reportedRealtimeProofs = new ArrayList<>();

  /** Later reads can leave one of their keys without edges, which only a known anomaly shows. */
  private final List<Proof> reportedUncoveredProofs = new ArrayList<>();

  private final SearchSchedule schedule;
  private boolean hasComputedDigests;
  private boolean isPreparedForEnd;

  private final Set<Integer> listedClusters = new HashSet<>();

  /** The seal usually follows the last cluster's query, after the nodes have stopped. */
  private boolean hasListedIncompleteKeys;

  public LiveCheck(HistorySource history, CheckOptions options) {
    this(history, options, Tuning.DEFAULT);
  }

  LiveCheck(HistorySource history, CheckOptions options, Tuning tuning) {
    this.history = history;
    this.options = options;
    pollInterval = tuning.pollInterval();
    schedule = new SearchSchedule(tuning.buildLagRanks(), System.nanoTime());
    pipeline = new CheckPipeline(history, options, tuning, /* isLive= */ true);
  }

  /**
   * Analyzes what the history has gained since the last call, and passes new proofs to the
   * listener. Returns how long to wait before the next refresh.
   */
  public Duration analyzeNewBlocks() {
    consumeBlocks();
    if (hasComputedDigests && !isPreparedForEnd) {
      isPreparedForEnd = true;
      pipeline.prepareForEnd();
      schedule.recordNewEdges(System.nanoTime());
    }
    if (pollInterval.isZero() || hasListedIncompleteKeys) {
      hasListedIncompleteKeys = false;
      schedule.skipPause();
    }
    SearchSchedule.Scope scope = schedule.selectScope(System.nanoTime(), hasWorkloadEnded());
    if (scope != SearchSchedule.Scope.NONE) {
      long startNanos = pipeline.readWorkNanos();
      List<Proof> proofs =
          scope == SearchSchedule.Scope.ALL_PAGES
              ? pipeline.findInterimProofs()
              : pipeline.findProofsInBuiltPages();
      // Beside known anomalies, only the search for uncovered cycles says that one is new.
      reportProofs(
          proofs.stream()
              .filter(proof -> !proof.type().isCycle() || !pipeline.isUncovered(proof))
              .toList());
      pipeline.countCycles();
      reportProofs(pipeline.findUncoveredCycles());
      schedule.recordSearch(scope, System.nanoTime(), pipeline.readWorkNanos() - startNanos);
    }
    return pollInterval;
  }

  /**
   * Lists the keys to reread, or returns empty if the history has gaps: the reads that a key seems
   * to lack may be in one. This records no anomaly.
   *
   * @param firstKeyByCluster the clusters to list, each with the lowest key of its page
   * @param pageSize the greatest number of keys for each cluster
   */
  public Optional<Map<Integer, KeyPage>> listIncompleteKeys(
      Map<Integer, Long> firstKeyByCluster, int pageSize) {
    listedClusters.addAll(firstKeyByCluster.keySet());
    hasListedIncompleteKeys = listedClusters.size() >= pipeline.countClusters();
    return queryUnlessGaps(() -> pipeline.listIncompleteKeys(firstKeyByCluster, pageSize));
  }

  /**
   * Returns the digests of the longest reads in all blocks, or empty if the history has gaps. Call
   * this when the workload has ended.
   *
   * @param recentKeys keys to leave out, beside those whose lists could reveal something new
   */
  public Optional<List<ListDigest>> computeDigests(LongStream recentKeys) {
    hasComputedDigests = true;
    return queryUnlessGaps(() -> pipeline.computeDigests(recentKeys));
  }

  /** Runs the code of {@link #computeDigests}, which is several times slower in its first call. */
  public void warmUpDigests() {
    var _ = queryUnlessGaps(() -> pipeline.computeDigests(LongStream.empty()));
  }

  private void consumeBlocks() {
    long edgeCount = pipeline.getPendingEdgeCount();
    schedule.recordStep(pipeline.consumeBlocks(), history.getTransactionCount());
    if (pipeline.getPendingEdgeCount() != edgeCount) {
      schedule.recordNewEdges(System.nanoTime());
    }
  }

  private <T> Optional<T> queryUnlessGaps(Supplier<T> query) {
    consumeBlocks();
    return history.getGaps().isEmpty() ? Optional.of(query.get()) : Optional.empty();
  }

  /** Returns whether {@link #computeInterimResult} would have to search the graph again. */
  public boolean hasUnsearchedBlocks() {
    return schedule.hasUnsearchedBlocks();
  }

  /** Returns whether the digests were requested or the final sweep has begun. */
  public boolean hasWorkloadEnded() {
    return hasComputedDigests || pipeline.hasSweepBegun();
  }

  /** Returns the anomalies and statistics so far. Later blocks can still change a valid verdict. */
  public CheckResult computeInterimResult() {
    consumeBlocks();
    return pipeline.computeInterimResult();
  }

  /**
   * Returns the number of anomalies of each forbidden type so far, without further work. Cycles are
   * counted without those that may rest on the predicted order of unread appends.
   */
  public Map<AnomalyType, Long> countAnomalies() {
    return pipeline.countAnomalies();
  }

  /** Refreshes and analyzes the history until it is complete, and returns the result. */
  public CheckResult awaitResult() throws InterruptedException {
    for (history.refresh(); !history.isComplete(); history.refresh()) {
      Thread.sleep(analyzeNewBlocks());
    }
    CheckResult result = pipeline.finishCheck();
    List<Proof> retainedProofs =
        Stream.concat(
                reportedRealtimeProofs.stream()
                    .filter(proof -> !pipeline.isRedundant(proof, result) && !isOnTimeline(proof)),
                reportedUncoveredProofs.stream()
                    .filter(proof -> !pipeline.hasUncoveredCount(proof, result)))
            .toList();
    result.proofs().values().forEach(this::reportProofs);
    return pipeline.addProofs(result, retainedProofs);
  }

  /**
   * Returns the {@code result} of {@link #awaitResult} with a proof from each of {@code windows},
   * where a bounded search finds one.
   */
  public CheckResult addExamples(CheckResult result, List<ExampleWindow> windows) {
    return pipeline.addExamples(result, windows);
  }

  /** A late stream can move the timeline to other clocks, which refutes no message chain. */
  private boolean isOnTimeline(Proof proof) {
    return proof.clockWitnesses().stream()
        .allMatch(witness -> history.findClockEvidence(witness.from(), witness.to()).isPresent());
  }

  /** Frees memory and scratch files, which can take seconds. */
  @Override
  public void close() {
    pipeline.close();
  }

  private void reportProofs(List<Proof> proofs) {
    for (Proof proof : proofs) {
      if (reportedClaims.add(proof.claim())) {
        if (!proof.clockWitnesses().isEmpty()) {
          reportedRealtimeProofs.add(proof);
        }
        if (pipeline.isUncovered(proof)) {
          reportedUncoveredProofs.add(proof);
        }
        options.anomalyListener().accept(proof);
      }
    }
  }
}
