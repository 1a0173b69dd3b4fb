package io.isoproof.coordinator.supervisor;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.RunFile;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.placement.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Starts the managed database nodes, and restarts those that exit. Owned by the event loop.
 *
 * <p>A node whose machine returns with an empty disk stays down. It would rejoin without the writes
 * that it acknowledged, and the verdict would blame the database for their loss.
 */
public final class NodeSupervisor {
  private static final Duration SET_UP_RETRY_INTERVAL = Duration.ofMillis(250);

  /** A second of reconciliations. They are counted, so that a stall of the coordinator is not. */
  private static final int MAX_SILENT_POLL_COUNT = 10;

  private final RunContext context;
  private final ExitMonitor exitMonitor;
  private final Map<Placement.Location, Throttle> restartThrottles = new LinkedHashMap<>();
  private final Map<String, Placement.Location> locationsByName = new HashMap<>();
  private final Map<String, ReadinessProbe> probesByName = new LinkedHashMap<>();
  private final InterruptionMonitor interruptions;
  private final Map<String, Integer> silentPollCountByName = new HashMap<>();
  private final Map<String, Long> lastAnswerMillisByName = new HashMap<>();
  private boolean databaseSetUp;

  public NodeSupervisor(RunContext context, ExitMonitor exitMonitor, RunLog predecessorLog) {
    this.context = context;
    this.exitMonitor = exitMonitor;
    databaseSetUp = predecessorLog.getLastPhase() != RunPhase.STARTING;
    interruptions = new InterruptionMonitor(context, predecessorLog.getInterruptions());
    if (databaseSetUp) {
      interruptions.logResumption();
    }
    context
        .database()
        .getAssignment()
        .cluster()
        .nodes()
        .forEach(node -> probesByName.put(node.name(), new ReadinessProbe(context, node)));
    context.getPlacement().nodes().forEach(node -> locationsByName.put(node.name(), node));
    context
        .getPlacement()
        .nodes()
        .forEach(
            node ->
                restartThrottles.put(node, context.createThrottle(RunContext.RESTART_INTERVAL)));
    context
        .loop()
        .addPeriodicTask(
            RunContext.RECONCILE_PERIOD, () -> restartThrottles.forEach(this::reconcileNode));
  }

  /** A node can outlive its agent, so it is asked itself while that does not respond. */
  private void pollSilence(Placement.Location node) {
    long sinceMillis =
        lastAnswerMillisByName.computeIfAbsent(node.name(), _ -> context.getClockMillis());
    if (context.fleet().isAgentResponsive(node.agent())
        || context.log().isStalled()
        || getProbe(node.name()).pollReadiness(sinceMillis)) {
      silentPollCountByName.remove(node.name());
      lastAnswerMillisByName.put(node.name(), context.getClockMillis());
    } else {
      silentPollCountByName.merge(node.name(), 1, Integer::sum);
    }
  }

  private void reconcileNode(Placement.Location node, Throttle throttle) {
    pollSilence(node);
    AgentSession agent = context.fleet().findReadyAgent(node.agent()).orElse(null);
    // Without the log, a node that has lost its data cannot be told from a new one.
    // After the seal, a predecessor may have deleted the data.
    if (!context.log().canWorkersRecord()
        || agent == null
        || !agent.needsStart(node.name())
        || (databaseSetUp && !interruptions.pollStartPermission(agent, node.name()))
        || !throttle.tryAcquire()) {
      return;
    }
    if (!databaseSetUp || agent.findProcess(node.name()).isPresent()) {
      startNode(agent, node);
    } else {
      context
          .loop()
          .handleCompletion(
              agent.sendRequest(new AgentRequest.ListFiles(context.run().runId(), "logs")),
              logs -> startIfDiskSurvived(agent, node, logs),
              _ -> {});
    }
  }

  private void startIfDiskSurvived(
      AgentSession agent, Placement.Location node, List<RunFile> logs) {
    if (logs.stream().anyMatch(log -> log.path().equals("logs/" + node.name() + ".log"))) {
      startNode(agent, node);
    } else if (restartThrottles.remove(node) != null) {
      context.printMessage(
          "%s stays down: %s has lost its data".formatted(node.name(), node.agent()));
    }
  }

  private void startNode(AgentSession agent, Placement.Location node) {
    exitMonitor.startProcess(agent, new AgentRequest.StartNode(node.name()));
  }

  /**
   * Returns, by agent, why one of {@code nodeNames} has not been ready since {@code sinceMillis}.
   */
  SortedMap<String, String> pollUnreadyNodes(
      List<String> nodeNames, long sinceMillis, boolean exemptLostNodes) {
    SortedMap<String, String> problems = new TreeMap<>();
    for (String name : nodeNames) {
      ReadinessProbe probe = getProbe(name);
      if (!(exemptLostNodes && isLost(name)) && !probe.pollReadiness(sinceMillis)) {
        problems.merge(
            requireNonNull(locationsByName.get(name)).agent(),
            probe.describeFailure() + " is not ready again",
            (first, next) -> first + "; " + next);
      }
    }
    return problems;
  }

  /**
   * Waits until each node accepts connections, except lost and {@code exempt} ones.
   *
   * @param abortCondition ends the wait early
   * @return a description of the nodes that are not ready, if any
   */
  public Optional<String> awaitReadiness(
      Duration timeout, Predicate<String> exempt, BooleanSupplier abortCondition) {
    List<String> pending = awaitUnreadyNodes(timeout, exempt, abortCondition);
    return pending.stream()
        .findFirst()
        .map(
            name ->
                "%d database nodes did not accept connections, such as %s"
                    .formatted(pending.size(), getProbe(name).describeFailure()));
  }

  /** Waits as {@link #awaitReadiness} does, and returns the nodes that are not ready. */
  public List<String> awaitUnreadyNodes(
      Duration timeout, Predicate<String> exempt, BooleanSupplier abortCondition) {
    long startMillis = context.getClockMillis();
    List<String> pending = new ArrayList<>(probesByName.keySet());
    context
        .loop()
        .runUntil(
            () -> {
              pending.removeIf(
                  name ->
                      isLost(name)
                          || exempt.test(name)
                          || getProbe(name).pollReadiness(startMillis));
              if (!databaseSetUp) {
                pending.forEach(
                    name ->
                        getProbe(name)
                            .findLastError()
                            .ifPresent(NodeSupervisor::rejectConfigurationError));
              }
              return pending.isEmpty() || abortCondition.getAsBoolean();
            },
            timeout);
    return pending;
  }

  /**
   * Forms the cluster and creates the run's tables. Returns the failure, if any.
   *
   * @param isEpochCurrent must hold for each attempt, because the database does not fence a
   *     coordinator that has been replaced
   */
  public Optional<String> setUpDatabase(
      Duration timeout, BooleanSupplier isEpochCurrent, BooleanSupplier abortCondition) {
    long deadlineMillis = context.getClockMillis() + timeout.toMillis();
    BooleanSupplier expired =
        () -> abortCondition.getAsBoolean() || context.getClockMillis() >= deadlineMillis;
    String lastError = "none";
    CompletableFuture<Boolean> previous = CompletableFuture.completedFuture(false);
    while (!expired.getAsBoolean()) {
      if (!context.loop().runUntil(isEpochCurrent, SET_UP_RETRY_INTERVAL)) {
        continue;
      }
      CompletableFuture<Boolean> call = context.database().setUpDatabase();
      CompletableFuture<Boolean> attempt =
          previous.isDone() ? call : call.applyToEither(previous, result -> result);
      previous = attempt;
      // A call that hangs leaves time for another.
      context
          .loop()
          .runUntil(() -> attempt.isDone() || expired.getAsBoolean(), timeout.dividedBy(2));
      if (attempt.state() == Future.State.SUCCESS) {
        databaseSetUp = true;
        return Optional.empty();
      }
      if (attempt.state() == Future.State.FAILED) {
        rejectConfigurationError(attempt.exceptionNow());
        lastError = EventLoop.describeError(attempt.exceptionNow());
        context.loop().runUntil(expired, SET_UP_RETRY_INTERVAL);
      }
    }
    return Optional.of("the database set-up did not finish (last error: " + lastError + ")");
  }

  /** A plugin reports a mistake such as a wrong password as an {@link IllegalArgumentException}. */
  private static void rejectConfigurationError(Throwable error) {
    if (error instanceof IllegalArgumentException) {
      throw new ConfigurationException("database: " + EventLoop.describeError(error));
    }
  }

  public boolean isDataExposed() {
    return interruptions.isDataExposed();
  }

  private ReadinessProbe getProbe(String nodeName) {
    return requireNonNull(probesByName.get(nodeName));
  }

  /** Returns whether the node's machine is lost, or has lost the node's data. */
  private boolean isLost(String nodeName) {
    Placement.Location location = locationsByName.get(nodeName);
    return location != null
        && (!restartThrottles.containsKey(location)
            || (context.isAgentLost(location.agent()) && isUnreachable(nodeName)));
  }

  /** Returns whether the node has lost its data, or neither it nor its agent responds. */
  public boolean isUnreachable(String nodeName) {
    Placement.Location location = locationsByName.get(nodeName);
    return location != null
        && (!restartThrottles.containsKey(location)
            || silentPollCountByName.getOrDefault(nodeName, 0) > MAX_SILENT_POLL_COUNT);
  }
}
