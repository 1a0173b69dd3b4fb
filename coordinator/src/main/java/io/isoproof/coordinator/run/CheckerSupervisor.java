package io.isoproof.coordinator.run;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.CheckerLag;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one live checker running beside a recorder, and moves it beside another when it dies. Owned
 * by the event loop.
 */
final class CheckerSupervisor {
  private static final String NAME = TestConfiguration.CHECKER_NAME;
  private static final List<String> RESULT_PATHS =
      List.of("results.json", "report.html", "junit.xml", "proofs");
  private static final int MAX_FINAL_ATTEMPT_COUNT = 5;

  /** How long the checker's recorder may lag behind a request. Moving repeats the whole check. */
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(45);

  private final RunContext context;
  private final RecorderSupervisor recorders;
  private final ExitMonitor exitMonitor;
  private final Throttle restartThrottle;
  private final Map<String, Integer> startCountByAgent = new HashMap<>();
  private final Set<String> anomalyTypes = new LinkedHashSet<>();
  private Supplier<List<Placement.Location>> eligibleRecorders;
  private @Nullable String agentName;
  private CheckerMessage.@Nullable CheckFinished result;
  private CheckerMessage.@Nullable IncompleteKeys incompleteKeys;
  private long keyRequestId;
  private int startCount;
  private long analyzedCount;
  private final CheckerLagTracker lagTracker = new CheckerLagTracker();

  CheckerSupervisor(RunContext context, RecorderSupervisor recorders, ExitMonitor exitMonitor) {
    this.context = context;
    restartThrottle = context.createThrottle(RunContext.RESTART_INTERVAL);
    this.recorders = recorders;
    this.exitMonitor = exitMonitor;
    eligibleRecorders = () -> recorders.listRecorders(RecorderSupervisor::isActive);
    context.fleet().addReportListener(this::processReport);
    context.loop().addPeriodicTask(RunContext.RECONCILE_PERIOD, this::reconcileChecker);
  }

  List<String> listAnomalyTypes() {
    return List.copyOf(anomalyTypes);
  }

  CheckerLag measureLag(long recordedTotal) {
    return lagTracker.measureLag(recordedTotal, analyzedCount, context.getClockMillis());
  }

  Optional<AgentSession> findReadyAgent() {
    return Optional.ofNullable(agentName).flatMap(context.fleet()::findReadyAgent);
  }

  private void reconcileChecker() {
    if (agentName != null
        && (context.isAgentLost(agentName)
            || findReadyAgent().filter(agent -> agent.needsStart(NAME)).isPresent())) {
      agentName = null;
    }
    if (agentName == null) {
      // A checker that a predecessor started is adopted.
      eligibleRecorders.get().stream()
          .flatMap(recorder -> context.fleet().findReadyAgent(recorder.agent()).stream())
          .filter(agent -> agent.getDescription().roles().contains(Role.CHECKER))
          .min(
              Comparator.comparingInt(
                  agent ->
                      agent.isRunning(NAME)
                          ? -1
                          : startCountByAgent.getOrDefault(agent.getName(), 0)))
          .filter(_ -> restartThrottle.tryAcquire())
          .ifPresent(this::startChecker);
    }
  }

  private void startChecker(AgentSession agent) {
    agentName = agent.getName();
    startCountByAgent.merge(agent.getName(), 1, Integer::sum);
    if (startCount++ > 0) {
      context.printMessage("restarting the checker on " + agent.getName());
    }
    exitMonitor.startProcess(
        agent,
        new AgentRequest.StartChecker(NAME, Json.MAPPER.valueToTree(context.getConfiguration())));
  }

  private void processReport(AgentSession agent, CoordinatorRequest.Report report) {
    if (agentName != null && !agent.getName().equals(agentName) && agent.isRunning(NAME)) {
      agent.postRequest(new AgentRequest.StopProcess(NAME, Duration.ZERO));
    }
    for (JsonNode line : report.checkerOutput()) {
      CheckerMessage message = Json.MAPPER.convertValue(line, CheckerMessage.class);
      if (message instanceof CheckerMessage.AnomalyProven(String type) && anomalyTypes.add(type)) {
        context.printMessage("anomaly proven: " + type);
      } else if (message instanceof CheckerMessage.CheckFinished finished
          && agent.getName().equals(agentName)) {
        result = finished;
      } else if (message instanceof CheckerMessage.IncompleteKeys page
          && page.requestId() == keyRequestId) {
        incompleteKeys = page;
      } else if (message instanceof CheckerMessage.Progress progress) {
        analyzedCount = progress.analyzedCount();
      }
    }
  }

  /**
   * Returns a page of the keys that lack a committed append in the history recorded so far, or
   * empty if recording failed or no checker answered.
   */
  Optional<CheckerMessage.IncompleteKeys> listIncompleteKeys(int cursor) {
    long requestId = context.log().allocateRequestId();
    keyRequestId = requestId;
    incompleteKeys = null;
    eligibleRecorders =
        () ->
            recorders.listRecorders(
                status -> RecorderSupervisor.isActive(status) && !status.full());
    RecordedPrefix prefix = new RecordedPrefix();
    Consumer<Map<Integer, Long>> sendIfPending =
        lengths -> {
          if (keyRequestId == requestId) {
            sendMessage(
                new CheckerMessage.ListIncompleteKeys(
                    requestId, prefix.addReading(lengths), cursor));
          }
        };
    awaitAnswer(
        () -> recorders.requestWorkerStreamLengths(sendIfPending),
        () -> incompleteKeys != null || recorders.findRecordingFailure().isPresent(),
        true,
        context.getTimeouts().check(),
        startCount + MAX_FINAL_ATTEMPT_COUNT);
    keyRequestId = 0;
    return Optional.ofNullable(incompleteKeys);
  }

  /**
   * Ends the check and returns its result, or empty if no checker finished.
   *
   * @param resultDirectory receives the result files; null if the checker writes them there itself
   */
  Optional<CheckerMessage.CheckFinished> finishCheck(
      boolean sealed, @Nullable Path resultDirectory) {
    long startMillis = context.getClockMillis();
    int maxStartCount = startCount + MAX_FINAL_ATTEMPT_COUNT;
    Set<String> untriedAgents =
        context.getPlacement().recorders().stream()
            .map(Placement.Location::agent)
            .collect(Collectors.toCollection(HashSet::new));
    eligibleRecorders =
        () ->
            recorders
                .listRecorders(status -> !sealed || RecorderSupervisor.hasWholeHistory(status))
                .stream()
                .filter(recorder -> untriedAgents.contains(recorder.agent()))
                .toList();
    Optional<CheckerMessage.CheckFinished> latest = Optional.empty();
    // A gap on one disk may be local corruption, so the other disks are tried too.
    while (!untriedAgents.isEmpty()
        && latest.filter(check -> !sealed || check.gapCount() == 0).isEmpty()) {
      Duration timeout =
          context.getTimeouts().check().minusMillis(context.getClockMillis() - startMillis);
      Optional<CheckerMessage.CheckFinished> check = awaitResult(sealed, timeout, maxStartCount);
      if (check.isEmpty()) {
        break;
      }
      if (resultDirectory == null || fetchResults(resultDirectory)) {
        latest = check;
      }
      untriedAgents.remove(agentName);
    }
    eligibleRecorders = List::of;
    return latest;
  }

  private Optional<CheckerMessage.CheckFinished> awaitResult(
      boolean sealed, Duration timeout, int maxStartCount) {
    if (result != null) {
      agentName = null;
      result = null;
    }
    CheckerMessage request =
        new CheckerMessage.FinishCheck(sealed, context.log().listUnacknowledgedRecords());
    awaitAnswer(() -> sendMessage(request), () -> result != null, false, timeout, maxStartCount);
    return Optional.ofNullable(result);
  }

  /**
   * Repeats {@code sendRequest} to whichever checker runs, until {@code isFinished}.
   *
   * @param awaitsRecorders whether the wait goes on while no recorder is eligible
   */
  private void awaitAnswer(
      Runnable sendRequest,
      BooleanSupplier isFinished,
      boolean awaitsRecorders,
      Duration timeout,
      int maxStartCount) {
    lagTracker.startRequest(context.getClockMillis());
    Throttle resendThrottle = context.createThrottle(Duration.ofSeconds(1));
    long catchUpDeadlineMillis = context.getClockMillis() + CATCH_UP_TIMEOUT.toMillis();
    context
        .loop()
        .runUntil(
            () -> {
              if (isFinished.getAsBoolean() || startCount > maxStartCount) {
                return true;
              }
              if (findReadyAgent().filter(agent -> agent.isRunning(NAME)).isPresent()
                  && resendThrottle.tryAcquire()) {
                sendRequest.run();
              }
              return context.getClockMillis() > catchUpDeadlineMillis
                  && !retainEligibleAgent()
                  && !awaitsRecorders;
            },
            timeout);
    lagTracker.finishRequest();
  }

  private void sendMessage(CheckerMessage message) {
    findReadyAgent()
        .ifPresent(
            agent ->
                agent.postRequest(
                    new AgentRequest.SendToChecker(NAME, Json.MAPPER.valueToTree(message))));
  }

  /** Abandons a checker whose recorder is not eligible. Returns false if no recorder is. */
  private boolean retainEligibleAgent() {
    List<String> agents =
        eligibleRecorders.get().stream()
            .map(Placement.Location::agent)
            .filter(agent -> !context.isAgentLost(agent))
            .toList();
    if (!agents.isEmpty() && agentName != null && !agents.contains(agentName)) {
      agentName = null;
    }
    return agentName != null || !agents.isEmpty();
  }

  private boolean fetchResults(Path directory) {
    try {
      AgentSession agent =
          findReadyAgent()
              .orElseThrow(
                  () -> new ExecutionException(new IOException("its agent is unreachable")));
      var transfers =
          RESULT_PATHS.stream()
              .map(path -> agent.fetchFiles(context.run().runId(), path, directory.resolve(path)))
              .toArray(CompletableFuture<?>[]::new);
      context.loop().awaitResult(CompletableFuture.allOf(transfers), AgentSession.REQUEST_TIMEOUT);
      return true;
    } catch (ExecutionException e) {
      context.printMessage("cannot fetch the checker's results: " + EventLoop.describeError(e));
      return false;
    }
  }
}
