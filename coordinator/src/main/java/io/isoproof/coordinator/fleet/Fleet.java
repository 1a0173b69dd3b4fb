package io.isoproof.coordinator.fleet;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentProtocols;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.core.storage.RunDirectory;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.transport.RequestFailedException;
import io.isoproof.transport.RequestFailedException.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The agents that have connected. Once a run is set, it is opened on every agent that joins or
 * reconnects. Owned by the event loop, except where a method says otherwise.
 */
public final class Fleet {
  /** Keeps a coordinator on one core from being saturated by packets (journal/fleet-scale.md). */
  private static final int TARGET_REPORTS_PER_SECOND = 350;

  private static final int MAX_REPORT_INTERVAL_SECONDS = 3;

  /** How long a report may be overdue before the agent's work also goes to others. */
  private static final long REPORT_DELAY_TOLERANCE_MILLIS = 1_000;

  private static final long STALL_MILLIS = 2_000;
  private static final Duration UNRESPONSIVE_AGENT_TIMEOUT = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final Consumer<String> messageSink;

  private final Map<String, AgentSession> agentsByName = new HashMap<>();
  private final List<AgentSession> agentsInJoinOrder = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private final Map<AgentConnection, AgentSession> agentsByConnection = new HashMap<>();
  private final Set<String> printedRefusals = new HashSet<>();
  private final List<BiConsumer<AgentSession, CoordinatorRequest.Report>> reportListeners =
      new ArrayList<>();
  private @Nullable RunAssignment run;
  private int epoch;
  private boolean resumesEndedRun;

  /** Whether the recorders may yet grant an epoch, which would displace any other coordinator. */
  private boolean awaitsEpoch = true;

  /** Since when the coordinator has run without a stall. */
  private long observationStartMillis;

  private long lastTickMillis;
  private long lastReportRunningMillis;

  public Fleet(EventLoop loop, Consumer<String> messageSink) {
    this.loop = loop;
    this.messageSink = messageSink;
    observationStartMillis = loop.getClockMillis();
    lastTickMillis = observationStartMillis;
    loop.addPeriodicTask(Duration.ZERO, this::detectStall);
    loop.addPeriodicTask(Duration.ofMillis(100), this::openRunOnAgents);
  }

  /** Queues an agent's request for the event loop. Thread-safe. */
  public void receiveRequest(AgentConnection connection, CoordinatorRequest request) {
    switch (request) {
      case CoordinatorRequest.Register register -> {
        RunDirectory.checkName("agent name", register.description().name());
        loop.execute(() -> registerAgent(connection, register.description()));
      }
      case CoordinatorRequest.Report report ->
          loop.execute(() -> processReport(connection, report));
    }
  }

  /** Notes that {@code connection} has closed. Thread-safe. */
  public void removeConnection(AgentConnection connection) {
    loop.execute(
        () -> {
          AgentSession agent = agentsByConnection.remove(connection);
          if (agent != null && run != null && !agent.isConnected()) {
            messageSink.accept("agent " + agent.getName() + " disconnected");
          }
        });
  }

  private void registerAgent(AgentConnection connection, AgentDescription description) {
    if (!connection.isOpen()) {
      return;
    }
    AgentSession agent = agentsByName.get(description.name());
    if (agent == null) {
      agent = new AgentSession(loop, description, connection);
      agentsByName.put(description.name(), agent);
      agentsInJoinOrder.add(agent);
    } else {
      agent.replaceConnection(description, connection);
      messageSink.accept("agent " + agent.getName() + " reconnected from " + description.host());
    }
    agentsByConnection.put(connection, agent);
  }

  private void processReport(AgentConnection connection, CoordinatorRequest.Report report) {
    AgentSession agent = agentsByConnection.get(connection);
    if (agent != null) {
      agent.processReport(report);
      lastReportRunningMillis = agent.getLastContactRunningMillis();
      reportListeners.forEach(listener -> listener.accept(agent, report));
    }
  }

  public void addReportListener(BiConsumer<AgentSession, CoordinatorRequest.Report> listener) {
    reportListeners.add(listener);
  }

  /**
   * Opens {@code newRun} on all present and future agents.
   *
   * @param newEpoch 0 until the recorders have granted one. Only agents without another coordinator
   *     accept that, which suffices to start recorders and to heal.
   */
  public void openRun(RunAssignment newRun, int newEpoch) {
    run = run == null ? newRun : newRun.mergeRecorders(run.recorderAddresses());
    epoch = newEpoch;
    awaitsEpoch = newEpoch == 0;
    agentsByName.values().forEach(AgentSession::invalidateOpenRun);
    openRunOnAgents();
  }

  /** Makes {@link #openRun} open the run also on agents where it has ended. */
  public void resumeEndedRun() {
    resumesEndedRun = true;
  }

  /**
   * Goes on without an epoch, until an agent turns out to have another coordinator.
   *
   * @throws FencedException if one has, here or in any later wait
   */
  public void continueWithoutEpoch() {
    awaitsEpoch = false;
    for (AgentSession agent : agentsInJoinOrder) {
      if (agent.followsOtherCoordinator()) {
        throw new FencedException("agent " + agent.getName() + " is connected to it");
      }
    }
  }

  /** Tells all present and future agents where the recorders run. */
  public void setRecorderAddresses(List<String> addresses) {
    run = run == null ? null : run.mergeRecorders(addresses);
  }

  private void openRunOnAgents() {
    RunAssignment assignment = run;
    if (assignment != null) {
      int reportIntervalSeconds = computeReportIntervalSeconds();
      for (AgentSession agent : agentsByName.values()) {
        agent.openRun(
            new AgentRequest.OpenRun(assignment, epoch, reportIntervalSeconds, resumesEndedRun),
            error -> handleOpenFailure(agent, error));
      }
    }
  }

  private void handleOpenFailure(AgentSession agent, Throwable error) {
    String reason = EventLoop.describeError(error);
    if (agent.followsOtherCoordinator() && !awaitsEpoch) {
      throw new FencedException(error);
    }
    String message = "agent " + agent.getName() + " refused the run: " + reason;
    if (error instanceof RequestFailedException && printedRefusals.add(message)) {
      messageSink.accept(message);
    }
  }

  /** Ends the run on every reachable agent. Returns a message for each fault that may remain. */
  public List<String> endRun(AgentRequest.EndRun request) {
    run = null;
    Map<AgentSession, CompletableFuture<List<FaultStatus>>> replies = new LinkedHashMap<>();
    listReadyAgents().forEach(agent -> replies.put(agent, agent.sendRequest(request)));
    Map<AgentSession, Long> contactMillisByUnresponsiveAgent = new LinkedHashMap<>();
    replies.keySet().stream()
        .filter(agent -> !isAgentResponsive(agent.getName()))
        .forEach(
            agent -> contactMillisByUnresponsiveAgent.put(agent, agent.getLastContactMillis()));
    replies.keySet().forEach(AgentSession::invalidateOpenRun);
    // Closing a dead machine's connection fails its requests, so that no later step waits for it.
    loop.runUntil(
        () -> {
          contactMillisByUnresponsiveAgent
              .entrySet()
              .removeIf(
                  entry ->
                      entry.getKey().getLastContactMillis() > entry.getValue()
                          || requireNonNull(replies.get(entry.getKey())).isDone());
          return contactMillisByUnresponsiveAgent.isEmpty();
        },
        UNRESPONSIVE_AGENT_TIMEOUT);
    contactMillisByUnresponsiveAgent.keySet().forEach(AgentSession::closeConnection);
    loop.runUntil(
        () -> replies.values().stream().allMatch(Future::isDone), AgentSession.REQUEST_TIMEOUT);
    return describeEndReplies(replies);
  }

  /** Sends each agent its request. Returns a message for each fault that may remain. */
  public List<String> cleanUpRuns(Map<AgentSession, AgentRequest.CleanUpRun> requests) {
    // A dead coordinator's connection stays open until its idle timeout.
    return describeEndReplies(
        new RequestRetry(loop, Set.of(Reason.STALE_EPOCH, Reason.RUN_ENDING, Reason.NOT_OPEN))
            .awaitReplies(
                requests.keySet(),
                agent -> agent.sendRequest(requireNonNull(requests.get(agent))),
                AgentProtocols.IDLE_TIMEOUT.plus(AgentSession.REQUEST_TIMEOUT)));
  }

  /** Returns a message for each fault that may remain after the requests to end a run. */
  public static List<String> describeEndReplies(
      Map<AgentSession, CompletableFuture<List<FaultStatus>>> replies) {
    List<String> problems = new ArrayList<>();
    replies.forEach((agent, reply) -> problems.addAll(describeEndReply(agent.getName(), reply)));
    return problems;
  }

  private static List<String> describeEndReply(
      String agent, CompletableFuture<List<FaultStatus>> reply) {
    return reply.state() == Future.State.SUCCESS
        ? describeStuckFaults(agent, reply.resultNow())
        : List.of(
            "agent %s did not confirm the end of the run: %s"
                .formatted(agent, describeFailure(reply)));
  }

  /** Describes a {@code reply} that has failed or is pending. */
  public static String describeFailure(CompletableFuture<?> reply) {
    return reply.isDone() ? EventLoop.describeError(reply.exceptionNow()) : "no reply";
  }

  public static String describeMissingAgent(String agent, List<FaultRecord> openFaults) {
    String undoCommands =
        openFaults.stream()
            .filter(fault -> fault.agents().contains(agent))
            .flatMap(fault -> Stream.ofNullable(fault.undoCommand()))
            .distinct()
            .collect(Collectors.joining("\n"));
    return "agent %s did not answer. It heals its faults when it starts again.%s"
        .formatted(agent, undoCommands.isEmpty() ? "" : " Or undo them with: " + undoCommands);
  }

  public static List<String> describeStuckFaults(String machine, List<FaultStatus> faults) {
    return faults.stream()
        .filter(fault -> fault.state() == FaultStatus.State.STUCK)
        .map(
            fault ->
                "%s is stuck on %s: %s. Undo it with: %s"
                    .formatted(
                        fault.describesLeftover() ? "a volume" : "fault " + fault.faultId(),
                        machine,
                        fault.detail(),
                        fault.undoCommand()))
        .toList();
  }

  public List<AgentSession> listConnectedAgents() {
    return agentsByName.values().stream().filter(AgentSession::isConnected).toList();
  }

  public List<AgentSession> listReadyAgents() {
    return agentsByName.values().stream().filter(AgentSession::isReady).toList();
  }

  /** Returns the agent if it has ever connected to this coordinator. */
  public Optional<AgentSession> findAgent(String name) {
    return Optional.ofNullable(agentsByName.get(name));
  }

  public Optional<AgentSession> findConnectedAgent(String name) {
    return findAgent(name).filter(AgentSession::isConnected);
  }

  public Optional<AgentSession> findReadyAgent(String name) {
    return findConnectedAgent(name).filter(AgentSession::isReady);
  }

  /** Agents get their whole timeout to reconnect after the coordinator itself was suspended. */
  private void detectStall() {
    if (loop.getClockMillis() - lastTickMillis > STALL_MILLIS) {
      observationStartMillis = loop.getClockMillis();
    }
    lastTickMillis = loop.getClockMillis();
  }

  private int computeReportIntervalSeconds() {
    return Math.min(
        MAX_REPORT_INTERVAL_SECONDS, Math.ceilDiv(agentsByName.size(), TARGET_REPORTS_PER_SECOND));
  }

  /**
   * Returns whether the agent is ready and its report is not overdue. A dead machine's connection
   * stays open for much longer. The delay is measured against the other agents' reports, so a stall
   * of the coordinator or of its network does not count.
   */
  public boolean isAgentResponsive(String name) {
    AgentSession agent = agentsByName.get(name);
    return agent != null
        && agent.isReady()
        && lastReportRunningMillis - agent.getLastContactRunningMillis()
            <= 1_000L * computeReportIntervalSeconds() + REPORT_DELAY_TOLERANCE_MILLIS;
  }

  /** Returns how much longer than in a small fleet a status can wait for its agent's report. */
  public long getReportDelayMillis() {
    return 1_000L * (computeReportIntervalSeconds() - 1);
  }

  /** Returns whether the agent is responsive, and reports that the process runs. */
  public boolean isProcessRunning(String agentName, String processName) {
    return isAgentResponsive(agentName)
        && requireNonNull(agentsByName.get(agentName)).isRunning(processName);
  }

  /** Returns for how long the coordinator has run without a report of the agent. */
  public long measureAbsenceMillis(String name) {
    return loop.getClockMillis()
        - findAgent(name)
            .map(agent -> Math.max(observationStartMillis, agent.getLastContactMillis()))
            .orElse(observationStartMillis);
  }

  /** Returns one failure, if {@code findFailure} has one for each ready agent that is eligible. */
  public Optional<String> findFailureOnAllAgents(
      Predicate<AgentDescription> isEligible,
      Function<AgentSession, Optional<String>> findFailure) {
    Optional<String> failure = Optional.empty();
    for (AgentSession agent : agentsInJoinOrder) {
      if (agent.isReady() && isEligible.test(agent.getDescription())) {
        failure = findFailure.apply(agent);
        if (failure.isEmpty()) {
          break;
        }
      }
    }
    return failure;
  }

  /** Returns whether the agent has joined or reported after {@code clockMillis}. */
  public boolean hasContactSince(String name, long clockMillis) {
    return findAgent(name).filter(agent -> agent.getLastContactMillis() > clockMillis).isPresent();
  }

  /**
   * Returns at most {@code count} responsive agents on different hosts that satisfy {@code
   * condition}. Successive calls spread over the fleet.
   */
  public List<AgentSession> selectAgents(int count, Predicate<AgentDescription> condition) {
    Map<String, AgentSession> agentsByHost = new LinkedHashMap<>();
    int firstIndex = agentsInJoinOrder.isEmpty() ? 0 : random.nextInt(agentsInJoinOrder.size());
    for (int step = 0; step < agentsInJoinOrder.size() && agentsByHost.size() < count; step++) {
      AgentSession agent = agentsInJoinOrder.get((firstIndex + step) % agentsInJoinOrder.size());
      if (condition.test(agent.getDescription()) && isAgentResponsive(agent.getName())) {
        agentsByHost.putIfAbsent(agent.getDescription().host(), agent);
      }
    }
    return List.copyOf(agentsByHost.values());
  }
}
