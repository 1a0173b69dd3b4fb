package io.isoproof.coordinator.supervisor;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.recorder.WorkerStreams;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.AnnouncedAnomaly;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.state.CheckerLag;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the coordinator's requests to all live checkers, and takes the first answer. Owned by the
 * event loop.
 */
public final class CheckerSupervisor {
  private static final String NAME = TestConfiguration.CHECKER_NAME;
  public static final List<String> RESULT_PATHS =
      List.of(
          "results.json",
          "report.html",
          "junit.xml",
          "proofs",
          "permitted-proofs",
          "timelines.json");

  /** Is in the summary of an invalid run that has only announced proofs. */
  public static final String NO_REPORT_MESSAGE = "No checker finished, so there is no report.";

  /** After this many failed transfers of its files, another checker must deliver. */
  private static final int MAX_TRANSFER_FAILURE_COUNT = 2;

  private static final Duration RESEND_INTERVAL = Duration.ofSeconds(1);
  private static final Duration TRANSFER_SILENCE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration TRANSFER_ABORT_TIMEOUT = Duration.ofSeconds(1);

  private final RunContext context;
  private final RecorderSupervisor recorders;
  private final CheckerPool pool;
  private final CheckerLagTracker lagTracker = new CheckerLagTracker();
  private final Set<AnnouncedAnomaly> anomalies = new LinkedHashSet<>();
  private Map<String, Long> anomalyCounts = Map.of();
  private final Map<AgentSession, CheckerMessage.CheckFinished> resultsByAgent =
      new LinkedHashMap<>();
  private final Map<AgentSession, Integer> transferFailureCountByAgent = new HashMap<>();
  private final Set<AgentSession> agentsWithProofFile = new LinkedHashSet<>();
  private @Nullable PendingQuery query;

  private record PendingQuery(
      long requestId,
      Runnable sender,
      Throttle resendThrottle,
      CompletableFuture<Optional<CheckerMessage>> answer) {}

  CheckerSupervisor(
      RunContext context,
      RecorderSupervisor recorders,
      ExitMonitor exitMonitor,
      List<AnnouncedAnomaly> provenAnomalies) {
    anomalies.addAll(provenAnomalies);
    this.context = context;
    this.recorders = recorders;
    pool = new CheckerPool(context, exitMonitor);
    context.fleet().addReportListener(this::processReport);
    context.loop().addPeriodicTask(Duration.ZERO, this::pollQuery);
  }

  public List<String> listAnomalyTypes() {
    return AnnouncedAnomaly.listTypes(anomalies);
  }

  /** Returns the counts of the most advanced checker, by type. */
  public Map<String, Long> getAnomalyCounts() {
    return anomalyCounts;
  }

  public CheckerLag measureLag(long recordedTotal) {
    return lagTracker.measureLag(recordedTotal, pool.getAnalyzedCount(), context.getClockMillis());
  }

  /** Returns the agent of the checker that a fault hits. */
  public Optional<AgentSession> findReadyAgent() {
    return pool.listReadyAgents().stream().findFirst();
  }

  /**
   * Replaces a checker that a stuck fault keeps suspended, if the run has no other.
   *
   * @param hasStuckFault tests the name of a process
   */
  void replaceStuckCheckers(Predicate<String> hasStuckFault) {
    if (hasStuckFault.test(TestConfiguration.CHECKER_NAME)) {
      pool.replacePausedCheckers();
    }
  }

  /** Returns why a checker has failed to start, if it has on every agent. */
  public Optional<String> findStartFailure() {
    return context
        .fleet()
        .findFailureOnAllAgents(_ -> true, agent -> agent.findRepeatedFailure(NAME));
  }

  private void recordAnomaly(AgentSession agent, AnnouncedAnomaly anomaly, boolean proofWritten) {
    if (proofWritten) {
      agentsWithProofFile.add(agent);
    }
    if (!anomalies.contains(anomaly)) {
      if (!listAnomalyTypes().contains(anomaly.type())) {
        context.printMessage("anomaly proven: " + anomaly.type());
      }
      anomalies.add(anomaly);
      context
          .log()
          .appendRecord(
              new ControlRecord.AnomalyAnnounced(
                  context.getWallTimeMillis(), anomaly.type(), anomaly.clusterIndex()));
    }
  }

  private void processReport(AgentSession agent, CoordinatorRequest.Report report) {
    for (JsonNode line : report.checkerOutput()) {
      CheckerMessage message = Json.MAPPER.convertValue(line, CheckerMessage.class);
      if (message
          instanceof
          CheckerMessage.Progress(
              long analyzedCount,
              boolean cutOff,
              var proven,
              var counts,
              boolean proofWritten)) {
        if (analyzedCount >= pool.getAnalyzedCount()) {
          anomalyCounts = counts;
        }
        proven.forEach(anomaly -> recordAnomaly(agent, anomaly, proofWritten));
        pool.recordProgress(
            agent, analyzedCount, cutOff && recorders.hasMajority() && !context.log().isStalled());
      } else if (message
          instanceof CheckerMessage.AnomalyProven(AnnouncedAnomaly anomaly, boolean proofWritten)) {
        recordAnomaly(agent, anomaly, proofWritten);
      } else if (message instanceof CheckerMessage.IncompleteKeys keys) {
        processAnswer(agent, keys.requestId(), keys, keys.hasGaps());
      } else if (message instanceof CheckerMessage.DigestsListed listed) {
        processAnswer(agent, listed.requestId(), listed, false);
      } else if (message instanceof CheckerMessage.CheckFinished result
          // An answer to a request from before the seal can arrive after it.
          && (result.sealed() || !context.log().isSealed())) {
        addResult(agent, result);
      }
    }
  }

  /**
   * Asks about the history recorded so far. Requires that there is no other query.
   *
   * @param queryFactory takes the request ID and the batch counts
   * @return the first answer without gaps, or empty once no checker can give one
   */
  public CompletableFuture<Optional<CheckerMessage>> startQuery(
      BiFunction<Long, Map<Integer, Long>, CheckerMessage.Query> queryFactory) {
    long requestId = context.log().allocateRequestId();
    var answer = new CompletableFuture<Optional<CheckerMessage>>();
    RecordedPrefix prefix = new RecordedPrefix();
    Consumer<WorkerStreams> sendIfPending =
        streams -> {
          if (!answer.isDone()) {
            sendMessage(
                queryFactory.apply(
                    requestId, context.log().addOwnLength(prefix.addReading(streams.lengths()))));
          }
        };
    query =
        new PendingQuery(
            requestId,
            () -> recorders.requestWorkerStreams(sendIfPending),
            context.createThrottle(RESEND_INTERVAL),
            answer);
    pool.startRequest();
    lagTracker.startRequest(context.getClockMillis());
    pollQuery();
    return answer;
  }

  public boolean hasQuery() {
    return query != null;
  }

  private void pollQuery() {
    if (query != null && pool.isExhausted()) {
      finishQuery(Optional.empty());
    } else if (query != null && query.resendThrottle().tryAcquire()) {
      query.sender().run();
    }
  }

  private void processAnswer(
      AgentSession agent, long requestId, CheckerMessage answer, boolean hasGaps) {
    if (query != null && query.requestId() == requestId) {
      if (hasGaps) {
        pool.markFailed(agent);
      } else {
        finishQuery(Optional.of(answer));
      }
    }
  }

  /** Ends the pending query, if there is one. */
  private void finishQuery(Optional<CheckerMessage> answer) {
    if (query != null) {
      query.answer().complete(answer);
      query = null;
      pool.finishRequest();
      lagTracker.finishRequest();
    }
  }

  private void addResult(AgentSession agent, CheckerMessage.CheckFinished result) {
    boolean fetchable =
        transferFailureCountByAgent.getOrDefault(agent, 0) < MAX_TRANSFER_FAILURE_COUNT;
    if (fetchable) {
      resultsByAgent.put(agent, result);
    }
    if (result.gapCount() > 0 || !result.filesWritten() || !fetchable) {
      pool.markFailed(agent);
    }
  }

  /** Replaces the checkers, because one that has finished an unsealed history accepts no seal. */
  public void restartCheckers() {
    pool.stopCheckers();
  }

  /**
   * Ends the check. Returns the first result that has no gaps and whose files are in the run
   * directory. If no checker can deliver that, returns the best result, or empty if none finished
   * or wrote a proof.
   *
   * @param sealedLengths null if the run has no seal
   * @param fetchesFiles false if the checker writes to the run directory itself
   */
  public Optional<CheckerMessage.CheckFinished> finishCheck(
      @Nullable Map<Integer, Long> sealedLengths, boolean fetchesFiles) {
    List<ControlRecord> unacknowledgedRecords = context.log().listUnacknowledgedRecords();
    // This list only grows, so its size identifies it.
    Supplier<List<ControlRecord>> extraRecords =
        () ->
            Stream.concat(
                    unacknowledgedRecords.stream(),
                    context.machines().listRecordsAfterSeal().stream())
                .toList();
    long deadlineMillis = context.getClockMillis() + context.getTimeouts().check().toMillis();
    finishQuery(Optional.empty());
    // An answer to a predecessor lacks this coordinator's records.
    resultsByAgent.clear();
    pool.startRequest();
    while (true) {
      awaitAnswer(
          () -> sendMessage(new CheckerMessage.FinishCheck(sealedLengths, extraRecords.get())),
          () ->
              resultsByAgent.values().stream()
                  .anyMatch(
                      result ->
                          result.filesWritten()
                              && (sealedLengths == null
                                  || (result.gapCount() == 0
                                      && result.extraRecordCount() >= extraRecords.get().size()))),
          Duration.ofMillis(deadlineMillis - context.getClockMillis()));
      if (sealedLengths != null && !agentsWithProofFile.isEmpty() && !hasResultWithoutGaps()) {
        addAnnouncedResults();
      }
      Optional<AgentSession> agent = findBestAgent(sealedLengths != null);
      Optional<CheckerMessage.CheckFinished> result = agent.map(resultsByAgent::get);
      if (!fetchesFiles
          || result.filter(CheckerMessage.CheckFinished::filesWritten).isEmpty()
          || fetchResults(agent.orElseThrow(), result.orElseThrow())) {
        pool.stopStarting();
        return result;
      }
    }
  }

  private boolean hasResultWithoutGaps() {
    return resultsByAgent.values().stream().anyMatch(result -> result.gapCount() == 0);
  }

  /** A proof decides a history without gaps, even if no checker has finished reading it. */
  private void addAnnouncedResults() {
    boolean historyComplete =
        context
            .loop()
            .runUntil(
                () -> !recorders.listRecorders(RecorderSupervisor::hasWholeHistory).isEmpty(),
                context.getTimeouts().agent());
    if (!historyComplete || hasResultWithoutGaps()) {
      return;
    }
    String directory = context.host().getRunDirectory().toString();
    String summary =
        ("Verdict: invalid. The history has forbidden anomalies: %1$s. The proofs are in %2$s/proofs.%n"
                + NO_REPORT_MESSAGE
                + " To write it, run %3$s'isoproof check %2$s --directory %2$s'.%n")
            .formatted(
                String.join(", ", listAnomalyTypes()),
                directory,
                context.host().getManifest().usesFleet() ? "'isoproof fetch' and " : "");
    var result =
        new CheckerMessage.CheckFinished(
            RunOutcome.Kind.INVALID, summary, directory, true, 0, true, 0);
    agentsWithProofFile.stream()
        .filter(agent -> agent.isReady() && !resultsByAgent.containsKey(agent))
        .forEach(agent -> addResult(agent, result));
  }

  /** Without a seal every result has gaps, so only its files make one better than another. */
  private Optional<AgentSession> findBestAgent(boolean sealed) {
    return resultsByAgent.entrySet().stream()
        .min(
            Map.Entry.comparingByValue(
                Comparator.comparing(
                        (CheckerMessage.CheckFinished result) -> sealed && result.gapCount() > 0)
                    .thenComparing(result -> !result.filesWritten())
                    .thenComparingInt(CheckerMessage.CheckFinished::gapCount)
                    .thenComparingInt(result -> -result.extraRecordCount())))
        .map(Map.Entry::getKey);
  }

  /** Repeats {@code sendRequest} until {@code isFinished}, or until no answer can be expected. */
  private void awaitAnswer(Runnable sendRequest, BooleanSupplier isFinished, Duration timeout) {
    lagTracker.startRequest(context.getClockMillis());
    Throttle resendThrottle = context.createThrottle(RESEND_INTERVAL);
    context
        .loop()
        .runUntil(
            () -> {
              if (isFinished.getAsBoolean() || pool.isExhausted()) {
                return true;
              }
              if (resendThrottle.tryAcquire()) {
                sendRequest.run();
              }
              return false;
            },
            timeout);
    lagTracker.finishRequest();
  }

  private void sendMessage(CheckerMessage message) {
    var request = new AgentRequest.SendToChecker(NAME, Json.MAPPER.valueToTree(message));
    pool.listReadyAgents().stream()
        .filter(agent -> agent.isRunning(NAME))
        .forEach(agent -> agent.postRequest(request));
  }

  /** Returns whether the files have arrived. Otherwise {@code result} remains, without them. */
  private boolean fetchResults(AgentSession agent, CheckerMessage.CheckFinished result) {
    try {
      Optional<String> failure = transferFiles(agent, context.host().createStagingDirectory());
      if (context.host().installResults(/* proofsOnly= */ failure.isPresent())) {
        context.printMessage("the earlier report is kept, because only it proves an anomaly");
      }
      failure.ifPresent(reason -> recordTransferFailure(agent, result, reason));
      return failure.isEmpty();
    } catch (IOException e) {
      recordTransferFailure(agent, result, e.toString());
      return false;
    }
  }

  /** Returns why the transfer failed, if it did. */
  private Optional<String> transferFiles(AgentSession agent, Path directory) {
    CompletableFuture<Void> transfer =
        CompletableFuture.allOf(
            RESULT_PATHS.stream()
                .map(path -> agent.fetchFiles(context.run().runId(), path, directory.resolve(path)))
                .toArray(CompletableFuture<?>[]::new));
    // The agent serves the files, so the transfer does not depend on a responsive checker.
    long silenceTimeoutMillis =
        TRANSFER_SILENCE_TIMEOUT.toMillis() + context.fleet().getReportDelayMillis();
    context
        .loop()
        .runUntil(
            () ->
                transfer.isDone()
                    || context.fleet().measureAbsenceMillis(agent.getName()) > silenceTimeoutMillis,
            AgentSession.REQUEST_TIMEOUT);
    if (!transfer.isDone()) {
      // A transfer that resumed later would overwrite the files of another checker.
      agent.closeConnection();
    }
    try {
      context.loop().awaitResult(transfer, TRANSFER_ABORT_TIMEOUT);
      return Optional.empty();
    } catch (ExecutionException e) {
      return Optional.of(EventLoop.describeError(e));
    }
  }

  private void recordTransferFailure(
      AgentSession agent, CheckerMessage.CheckFinished result, String reason) {
    context.printMessage(
        "cannot fetch the checker's results from %s: %s".formatted(agent.getName(), reason));
    resultsByAgent.put(agent, result.withoutFiles("they are on " + agent.getName()));
    if (transferFailureCountByAgent.merge(agent, 1, Integer::sum) >= MAX_TRANSFER_FAILURE_COUNT) {
      pool.markFailed(agent);
    }
  }
}
