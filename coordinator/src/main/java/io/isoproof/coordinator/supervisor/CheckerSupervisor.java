package io.isoproof.coordinator.supervisor;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.state.CheckerLag;
import io.isoproof.transport.Json;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the coordinator's requests to all live checkers, and takes the first answer. Owned by the
 * event loop.
 */
public final class CheckerSupervisor {
  private static final String NAME = TestConfiguration.CHECKER_NAME;
  private static final List<String> RESULT_PATHS =
      List.of("results.json", "report.html", "junit.xml", "proofs", "permitted-proofs");
  private static final int MAX_TRANSFER_COUNT = 5;
  private static final Duration TRANSFER_ABORT_TIMEOUT = Duration.ofSeconds(1);

  private final RunContext context;
  private final RecorderSupervisor recorders;
  private final CheckerPool pool;
  private final CheckerLagTracker lagTracker = new CheckerLagTracker();
  private final Set<String> anomalyTypes = new LinkedHashSet<>();
  private final Map<AgentSession, CheckerMessage.CheckFinished> resultsByAgent =
      new LinkedHashMap<>();
  private CheckerMessage.@Nullable IncompleteKeys incompleteKeys;
  private long keyRequestId;

  public CheckerSupervisor(
      RunContext context, RecorderSupervisor recorders, ExitMonitor exitMonitor) {
    this.context = context;
    this.recorders = recorders;
    pool = new CheckerPool(context, exitMonitor);
    context.fleet().addReportListener(this::processReport);
  }

  public List<String> listAnomalyTypes() {
    return List.copyOf(anomalyTypes);
  }

  public CheckerLag measureLag(long recordedTotal) {
    return lagTracker.measureLag(recordedTotal, pool.getAnalyzedCount(), context.getClockMillis());
  }

  /** Returns the agent of the checker that a fault hits. */
  public Optional<AgentSession> findReadyAgent() {
    return pool.listReadyAgents().stream().findFirst();
  }

  /** Returns why a checker has failed to start, if it has on every agent. */
  public Optional<String> findStartFailure() {
    return context
        .fleet()
        .findFailureOnAllAgents(_ -> true, agent -> agent.findRepeatedFailure(NAME));
  }

  private void recordAnomaly(String type) {
    if (anomalyTypes.add(type)) {
      context.printMessage("anomaly proven: " + type);
    }
  }

  private void processReport(AgentSession agent, CoordinatorRequest.Report report) {
    for (JsonNode line : report.checkerOutput()) {
      CheckerMessage message = Json.MAPPER.convertValue(line, CheckerMessage.class);
      if (message
          instanceof CheckerMessage.Progress(long analyzedCount, boolean cutOff, var types)) {
        types.forEach(this::recordAnomaly);
        pool.recordProgress(
            agent, analyzedCount, cutOff && recorders.hasMajority() && !context.log().isStalled());
      } else if (message instanceof CheckerMessage.AnomalyProven(String type)) {
        recordAnomaly(type);
      } else if (message instanceof CheckerMessage.IncompleteKeys page
          && page.requestId() == keyRequestId) {
        if (!hasGaplessKeys()) {
          incompleteKeys = page;
        }
        if (page.hasGaps()) {
          pool.disqualifyChecker(agent);
        }
      } else if (message instanceof CheckerMessage.CheckFinished result) {
        resultsByAgent.put(agent, result);
        if (result.gapCount() > 0) {
          pool.disqualifyChecker(agent);
        }
      }
    }
  }

  /**
   * Returns a page of the keys that lack a committed append in the history recorded so far, or
   * empty if recording failed or no checker answered. The page has gaps only if every checker's
   * has.
   */
  public Optional<CheckerMessage.IncompleteKeys> listIncompleteKeys(
      int cursor, boolean beforeSweep) {
    long requestId = context.log().allocateRequestId();
    keyRequestId = requestId;
    incompleteKeys = null;
    RecordedPrefix prefix = new RecordedPrefix();
    Consumer<Map<Integer, Long>> sendIfPending =
        lengths -> {
          if (keyRequestId == requestId) {
            sendMessage(
                new CheckerMessage.ListIncompleteKeys(
                    requestId,
                    context.log().addOwnLength(prefix.addReading(lengths)),
                    cursor,
                    beforeSweep));
          }
        };
    pool.startRequest();
    awaitAnswer(
        () -> recorders.requestWorkerStreamLengths(sendIfPending),
        () -> hasGaplessKeys() || recorders.findRecordingFailure().isPresent(),
        context.getTimeouts().check());
    pool.finishRequest();
    keyRequestId = 0;
    return Optional.ofNullable(incompleteKeys);
  }

  private boolean hasGaplessKeys() {
    return incompleteKeys != null && !incompleteKeys.hasGaps();
  }

  /**
   * Ends the check. Returns the first result without gaps, or else any result, or empty if no
   * checker finished.
   *
   * @param sealedLengths null if the run has no seal
   * @param resultDirectory receives the result files; null if the checker writes them there itself
   */
  public Optional<CheckerMessage.CheckFinished> finishCheck(
      @Nullable Map<Integer, Long> sealedLengths, @Nullable Path resultDirectory) {
    CheckerMessage request =
        new CheckerMessage.FinishCheck(sealedLengths, context.log().listUnacknowledgedRecords());
    long deadlineMillis = context.getClockMillis() + context.getTimeouts().check().toMillis();
    // An answer to a predecessor lacks this coordinator's records.
    resultsByAgent.clear();
    pool.startRequest();
    CheckerMessage.CheckFinished result = null;
    for (int attempt = 0; result == null && attempt < MAX_TRANSFER_COUNT; attempt++) {
      awaitAnswer(
          () -> sendMessage(request),
          () ->
              resultsByAgent.values().stream()
                  .anyMatch(candidate -> candidate.gapCount() == 0 || sealedLengths == null),
          Duration.ofMillis(deadlineMillis - context.getClockMillis()));
      result = takeBestResult(resultDirectory).orElse(null);
    }
    pool.stopStarting();
    return Optional.ofNullable(result);
  }

  /** Removes the result with the fewest gaps, and returns it unless its files cannot be fetched. */
  private Optional<CheckerMessage.CheckFinished> takeBestResult(@Nullable Path resultDirectory) {
    return resultsByAgent.entrySet().stream()
        .min(Comparator.comparingInt(entry -> entry.getValue().gapCount()))
        .map(Map.Entry::getKey)
        .flatMap(
            agent ->
                Optional.ofNullable(resultsByAgent.remove(agent))
                    .filter(_ -> resultDirectory == null || fetchResults(agent, resultDirectory)));
  }

  /** Repeats {@code sendRequest} until {@code isFinished}, or until no answer can be expected. */
  private void awaitAnswer(Runnable sendRequest, BooleanSupplier isFinished, Duration timeout) {
    lagTracker.startRequest(context.getClockMillis());
    Throttle resendThrottle = context.createThrottle(Duration.ofSeconds(1));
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

  private boolean fetchResults(AgentSession agent, Path directory) {
    CompletableFuture<Void> transfer =
        CompletableFuture.allOf(
            RESULT_PATHS.stream()
                .map(path -> agent.fetchFiles(context.run().runId(), path, directory.resolve(path)))
                .toArray(CompletableFuture<?>[]::new));
    context
        .loop()
        .runUntil(
            () -> transfer.isDone() || !pool.isResponsive(agent), AgentSession.REQUEST_TIMEOUT);
    if (!transfer.isDone()) {
      // A transfer that resumed later would overwrite the files of another checker.
      agent.closeConnection();
    }
    try {
      context.loop().awaitResult(transfer, TRANSFER_ABORT_TIMEOUT);
      return true;
    } catch (ExecutionException e) {
      context.printMessage(
          "cannot fetch the checker's results from %s: %s"
              .formatted(agent.getName(), EventLoop.describeError(e)));
      return false;
    }
  }
}
