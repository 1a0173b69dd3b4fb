package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.placement.PlacementPlanner;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.placement.Placement;
import io.isoproof.transport.Json;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps two live checkers running, on different agents that allow the role. If none is available,
 * any agent takes over. Owned by the event loop.
 */
final class CheckerPool {
  private static final String NAME = TestConfiguration.CHECKER_NAME;
  private static final int TARGET_COUNT = 2;

  /** One more than the target, because checkers that are only silent may still return. */
  private static final int MAX_COUNT = TARGET_COUNT + 1;

  private static final int MAX_STARTS_PER_REQUEST = 5;

  /** An agent on which the checker was started this often is chosen last. */
  private static final int SUSPICIOUS_START_COUNT = 3;

  /** Two missed progress messages. It applies only while the run waits for an answer. */
  private static final Duration REQUEST_SILENCE_TIMEOUT = Duration.ofSeconds(3);

  private static final long UNKNOWN_PROGRESS = -1;

  private final RunContext context;
  private final ExitMonitor exitMonitor;
  private final Throttle changeThrottle;
  private final Map<String, Checker> checkersByAgent = new LinkedHashMap<>();
  private final Map<String, Integer> startCountByAgent = new HashMap<>();
  private Duration silenceTimeout;
  private int remainingStartCount = Integer.MAX_VALUE;

  private static final class Checker {
    final AgentSession agent;
    long lastContactMillis;

    /** When the checker last heard from the recorders, or had a known reason not to. */
    long recorderContactMillis;

    long analyzedCount = UNKNOWN_PROGRESS;
    boolean failed;

    Checker(AgentSession agent, long nowMillis) {
      this.agent = agent;
      lastContactMillis = nowMillis;
      recorderContactMillis = nowMillis;
    }

    boolean isCutOffFor(Duration timeout) {
      return lastContactMillis - recorderContactMillis > timeout.toMillis();
    }
  }

  CheckerPool(RunContext context, ExitMonitor exitMonitor) {
    this.context = context;
    this.exitMonitor = exitMonitor;
    changeThrottle = context.createThrottle(RunContext.RESTART_INTERVAL);
    silenceTimeout = context.getTimeouts().agent();
    context.loop().addPeriodicTask(RunContext.RECONCILE_PERIOD, this::reconcileCheckers);
  }

  /** Replaces silent checkers sooner, but only a few times, until {@link #finishRequest}. */
  void startRequest() {
    silenceTimeout = REQUEST_SILENCE_TIMEOUT;
    remainingStartCount = MAX_STARTS_PER_REQUEST;
  }

  void finishRequest() {
    silenceTimeout = context.getTimeouts().agent();
    remainingStartCount = Integer.MAX_VALUE;
  }

  void stopStarting() {
    remainingStartCount = 0;
  }

  /** Stops the reachable checkers and forgets their failures, so that new ones are started. */
  void stopCheckers() {
    CompletableFuture<Void> stops =
        CompletableFuture.allOf(
            listReadyAgents().stream()
                .map(agent -> agent.sendRequest(new AgentRequest.StopProcess(NAME, Duration.ZERO)))
                .toArray(CompletableFuture<?>[]::new));
    context.loop().runUntil(stops::isDone, REQUEST_SILENCE_TIMEOUT);
    checkersByAgent.clear();
  }

  /** Stops the suspended checkers, so that they start again, if no other one is or can be used. */
  void replacePausedCheckers() {
    if (listAvailableCheckers().isEmpty() && selectNextAgent().isEmpty()) {
      listReadyAgents().stream()
          .filter(
              agent ->
                  agent
                      .findProcess(NAME)
                      .filter(process -> process.state() == ProcessStatus.State.PAUSED)
                      .isPresent())
          .forEach(agent -> agent.postRequest(new AgentRequest.StopProcess(NAME, Duration.ZERO)));
    }
  }

  void recordProgress(AgentSession agent, long analyzedCount, boolean cutOff) {
    Checker checker = checkersByAgent.get(agent.getName());
    if (checker != null) {
      if (!cutOff || checker.analyzedCount == UNKNOWN_PROGRESS || !isResponsive(agent)) {
        checker.recorderContactMillis = context.getClockMillis();
      }
      checker.analyzedCount = analyzedCount;
      checker.lastContactMillis = context.getClockMillis();
    }
  }

  /**
   * Notes that the checker on {@code agent} could not read the whole history, or deliver its files.
   */
  void markFailed(AgentSession agent) {
    Checker checker = checkersByAgent.get(agent.getName());
    if (checker != null) {
      checker.failed = true;
    }
  }

  /** Returns the transactions that the most advanced checker has analyzed. */
  long getAnalyzedCount() {
    return checkersByAgent.values().stream()
        .mapToLong(checker -> checker.analyzedCount)
        .reduce(0, Math::max);
  }

  /** Returns the reachable agents that have a checker, the oldest checker first. */
  List<AgentSession> listReadyAgents() {
    return checkersByAgent.values().stream()
        .map(checker -> checker.agent)
        .filter(AgentSession::isReady)
        .toList();
  }

  boolean isResponsive(AgentSession agent) {
    Checker checker = checkersByAgent.get(agent.getName());
    if (checker == null) {
      return false;
    }
    Duration timeout =
        checker.analyzedCount == UNKNOWN_PROGRESS ? context.getTimeouts().agent() : silenceTimeout;
    return context.getClockMillis() - checker.lastContactMillis <= timeout.toMillis();
  }

  /**
   * Returns whether every checker has failed, is cut off or is gone, and no other will be started.
   */
  boolean isExhausted() {
    if (context.host().isFinishRequested()
        && context.log().getEpoch() == 0
        && context.fleet().listConnectedAgents().isEmpty()) {
      return true; // A heal has already waited for timeouts.recorder-majority.
    }
    return checkersByAgent.values().stream()
            .allMatch(
                checker ->
                    checker.failed || checker.isCutOffFor(context.getTimeouts().recorderMajority()))
        && (checkersByAgent.isEmpty() ? remainingStartCount == 0 : selectNextAgent().isEmpty());
  }

  private void reconcileCheckers() {
    checkersByAgent
        .values()
        .removeIf(
            checker ->
                context.isAgentAway(checker.agent.getName()) || checker.agent.needsStart(NAME));
    // A checker that a predecessor started, or whose agent has returned, is adopted.
    context.fleet().listReadyAgents().stream()
        .filter(agent -> !agent.needsStart(NAME))
        .forEach(this::addChecker);
    if (selectNextAgent().isPresent() && changeThrottle.tryAcquire()) {
      boolean isRestart = !startCountByAgent.isEmpty();
      for (var agent = selectNextAgent(); agent.isPresent(); agent = selectNextAgent()) {
        startChecker(agent.get(), isRestart);
      }
    }
    findSurplusChecker()
        .filter(_ -> changeThrottle.tryAcquire())
        .ifPresent(
            checker ->
                checker.agent.postRequest(new AgentRequest.StopProcess(NAME, Duration.ZERO)));
  }

  private void addChecker(AgentSession agent) {
    checkersByAgent.computeIfAbsent(
        agent.getName(), _ -> new Checker(agent, context.getClockMillis()));
  }

  private void startChecker(AgentSession agent, boolean isRestart) {
    addChecker(agent);
    remainingStartCount--;
    startCountByAgent.merge(agent.getName(), 1, Integer::sum);
    if (isRestart) {
      context.printMessage("restarting the checker on " + agent.getName());
    } else if (context.host().getManifest().usesFleet()) {
      context.printMessage("starting a checker on " + agent.getName());
    }
    exitMonitor.startProcess(
        agent,
        new AgentRequest.StartChecker(NAME, Json.MAPPER.valueToTree(context.getConfiguration())));
  }

  private List<Checker> listAvailableCheckers() {
    return checkersByAgent.values().stream()
        .filter(
            checker ->
                !checker.failed
                    && !checker.isCutOffFor(silenceTimeout)
                    && isResponsive(checker.agent))
        .toList();
  }

  /** Returns the agent for one more checker, if one is needed. */
  private Optional<AgentSession> selectNextAgent() {
    boolean isTakeover = listAvailableCheckers().isEmpty();
    if (remainingStartCount == 0
        || checkersByAgent.size() >= (isTakeover ? MAX_COUNT : TARGET_COUNT)) {
      return Optional.empty();
    }
    return context.fleet().listReadyAgents().stream()
        .filter(agent -> !checkersByAgent.containsKey(agent.getName()))
        .filter(agent -> isTakeover || (allowsChecker(agent) && hasDiskSpace(agent)))
        .min(
            Comparator.comparing((AgentSession agent) -> !hasDiskSpace(agent))
                .thenComparingInt(
                    agent ->
                        startCountByAgent.getOrDefault(agent.getName(), 0) / SUSPICIOUS_START_COUNT)
                .thenComparing(agent -> !allowsChecker(agent))
                .thenComparing(this::sharesHostWithChecker)
                .thenComparing(this::hasRecorder)
                .thenComparingDouble(this::computeLoadPerCore)
                .thenComparingInt(agent -> agent.getDescription().roles().size())
                .thenComparing(AgentSession::getName));
  }

  /** Returns the least advanced checker, if there are too many or its agent lacks the role. */
  private Optional<Checker> findSurplusChecker() {
    List<Checker> reporting =
        listAvailableCheckers().stream()
            .filter(
                checker ->
                    checker.analyzedCount != UNKNOWN_PROGRESS && checker.agent.isRunning(NAME))
            .toList();
    return reporting.stream()
        .min(
            Comparator.comparingLong((Checker checker) -> checker.analyzedCount)
                .thenComparing(checker -> allowsChecker(checker.agent)))
        .filter(checker -> reporting.size() > (allowsChecker(checker.agent) ? TARGET_COUNT : 1));
  }

  private static boolean allowsChecker(AgentSession agent) {
    return agent.getDescription().roles().contains(Role.CHECKER);
  }

  private boolean hasDiskSpace(AgentSession agent) {
    return PlacementPlanner.hasSpaceForChecker(
        context.getConfiguration(), context.getPlacement().recorders(), agent.getDescription());
  }

  private boolean sharesHostWithChecker(AgentSession agent) {
    return checkersByAgent.values().stream()
        .anyMatch(
            checker -> checker.agent.getDescription().host().equals(agent.getDescription().host()));
  }

  private boolean hasRecorder(AgentSession agent) {
    return countLocations(context.getPlacement().recorders(), agent) > 0;
  }

  /** Nodes are counted from the placement, because they start at the same time as the checkers. */
  private double computeLoadPerCore(AgentSession agent) {
    long workerCount =
        agent.getProcesses().stream().filter(process -> process.role() == Role.WORKER).count();
    return (workerCount + countLocations(context.getPlacement().nodes(), agent))
        / (double) agent.getDescription().coreCount();
  }

  private static long countLocations(List<Placement.Location> locations, AgentSession agent) {
    return locations.stream().filter(location -> location.agent().equals(agent.getName())).count();
  }
}
