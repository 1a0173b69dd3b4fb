package io.isoproof.coordinator.supervisor;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.ProcessEvent;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.NodeChanged;
import io.isoproof.run.log.NodeState;
import io.isoproof.run.log.NodeTimeline;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.placement.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps and logs the {@link NodeTimeline} from the agents' journals. Owned by the event loop. */
final class NodeObserver {
  /** How long an agent of a small fleet, which reports once a second, may be silent. */
  private static final long REPORT_TIMEOUT_MILLIS = 3_000;

  /** A report that has waited for longer does not tell a node's present state. */
  private static final long MAX_REPORT_AGE_MILLIS = 1_000;

  /** How long after {@code timeouts.agent} the other machines may take to confirm a loss. */
  private static final Duration LOSS_CONFIRMATION_TIMEOUT = Duration.ofSeconds(15);

  /** What is known about one node. */
  private static final class Observation {
    final String node;
    final String agent;

    /** The event loop's running time at the last report, or at its own start. */
    long reportRunningMillis;

    /** The run's elapsed time at the last report to any coordinator. */
    long seenElapsedMillis;

    /** {@link #seenElapsedMillis} on the agent's clock. Null if unknown, or before the workload. */
    @Nullable Long seenAgentMillis;

    /** When this coordinator last learned that the harness or a reboot had stopped the node. */
    OptionalLong stopReportMillis = OptionalLong.empty();

    /** Whether the node runs, or its agent may start it without a request. */
    boolean mayRun;

    /** Whether a start has been requested, and no report has shown the process since. */
    boolean isStartPending;

    /** Whether the timeline cannot be finished before the next report. */
    boolean awaitsReport;

    /**
     * Whether this coordinator has yet to log whether it observes the node. What it read of its
     * predecessor's last records may differ from what the sealed history has.
     */
    boolean inherited;

    Observation(Placement.Location location) {
      node = location.name();
      agent = location.agent();
    }
  }

  private final RunContext context;
  private final NodeTimeline timeline;
  private final LongSupplier elapsedMillis;
  private final long inheritedElapsedMillis;

  /** The elapsed time is less than this until the clock of a predecessor's workload is resumed. */
  private final long minResumedMillis;

  private final JournalReader journal;
  private final Map<String, Observation> observationsByNode = new LinkedHashMap<>();
  private final Map<String, List<Observation>> observationsByAgent = new HashMap<>();

  /** Whether the run's final stop has begun, which is no interruption. */
  private boolean stopping;

  /** Whether each node's next report is its last, so that a silence after it hides nothing. */
  private boolean finishing;

  /** When no node's agent last reported, for which this coordinator's own link may be the cause. */
  private long isolatedRunningMillis = Long.MIN_VALUE;

  /** After the seal has begun, the nodes' end is not a part of the run. */
  private boolean finished;

  NodeObserver(RunContext context, RunLog predecessorLog, LongSupplier elapsedMillis) {
    this.context = context;
    this.elapsedMillis = elapsedMillis;
    timeline = predecessorLog.getNodeTimeline().copyTimeline();
    inheritedElapsedMillis =
        predecessorLog.getSamples().isEmpty()
            ? 0
            : predecessorLog.getSamples().getLast().elapsedMillis();
    minResumedMillis =
        Math.max(inheritedElapsedMillis, predecessorLog.getLastPhase() == RunPhase.RUNNING ? 1 : 0);
    journal = new JournalReader(context.log());
    finished = !context.log().canWorkersRecord();
    stopping = predecessorLog.hasFinalStopStarted();
    for (Placement.Location location : context.getPlacement().nodes()) {
      Observation observation = new Observation(location);
      observationsByNode.put(location.name(), observation);
      observationsByAgent
          .computeIfAbsent(location.agent(), _ -> new ArrayList<>())
          .add(observation);
      if (predecessorLog.getLastPhase() == RunPhase.STARTING
          && timeline.listIntervals(location.name()).isEmpty()) {
        logChange(observation, NodeState.UNOBSERVED, 0, "has not been ready", false);
      }
      NodeState state = timeline.getState(location.name());
      observation.inherited = predecessorLog.findRunStart().isPresent();
      observation.reportRunningMillis = context.loop().getRunningMillis();
      observation.mayRun = state != NodeState.STOPPED;
      observation.seenElapsedMillis = inheritedElapsedMillis;
    }
    for (NodeChanged change : timeline.listUnobserved()) {
      Observation observation = requireNonNull(observationsByNode.get(change.node()));
      observation.seenElapsedMillis = timeline.listIntervals(change.node()).getLast().startMillis();
      observation.seenAgentMillis = change.agentClockMillis();
    }
    context.fleet().addReportListener(this::processReport);
    context.loop().addPeriodicTask(RunContext.RECONCILE_PERIOD, this::detectReportTimeouts);
  }

  NodeTimeline getTimeline() {
    return timeline;
  }

  private void processReport(AgentSession agent, CoordinatorRequest.Report report) {
    long agentMillis = report.clockMillis() + agent.getReportAgeMillis();
    // A successor cannot date an event before it has resumed the clock. The agent repeats it.
    if (finished || elapsedMillis.getAsLong() < minResumedMillis) {
      return;
    }
    for (Observation observation : observationsByAgent.getOrDefault(agent.getName(), List.of())) {
      ProcessStatus process =
          report.status().processes().stream()
              .filter(reported -> reported.name().equals(observation.node))
              .findFirst()
              .orElse(null);
      if (process == null) {
        // A report lists every process that the agent's directory has a record of.
        if (timeline.hasBeenUp(observation.node)) {
          logDataLoss(observation.node);
        } else if (stopping) {
          observation.awaitsReport = false; // The node has never started, and no longer will.
        }
        continue;
      }
      logEvents(agent, observation, process.events(), agentMillis);
      observation.reportRunningMillis = context.loop().getRunningMillis();
      if (agent.getReportAgeMillis() > MAX_REPORT_AGE_MILLIS) {
        continue;
      }
      observation.seenElapsedMillis = elapsedMillis.getAsLong();
      observation.seenAgentMillis = observation.seenElapsedMillis > 0 ? agentMillis : null;
      observation.awaitsReport = false;
      if (!stopping) {
        boolean isDown =
            process.state() == ProcessStatus.State.STOPPED
                || process.state() == ProcessStatus.State.EXITED;
        observation.isStartPending &= isDown;
        observation.mayRun = !isDown || observation.isStartPending;
      }
      if (observation.inherited || timeline.getState(process.name()) == NodeState.UNOBSERVED) {
        timeline
            .findObservedState(process.name())
            .ifPresent(
                state ->
                    logChange(
                        observation,
                        state,
                        observation.seenElapsedMillis,
                        "is observed again",
                        false));
      }
    }
  }

  private void logEvents(
      AgentSession agent, Observation observation, List<ProcessEvent> events, long agentMillis) {
    for (ProcessEvent event : events) {
      if (!(stopping && event.kind() == ProcessEvent.Kind.STOPPED && event.timeKnown())) {
        journal.logEvent(
            agent, observation.node, event, () -> applyEvent(observation, event, agentMillis));
      }
    }
  }

  /** An event's time is its age on the agent's clock, and lies between two reports. */
  private long computeEventMillis(Observation observation, ProcessEvent event, long agentMillis) {
    long ageMillis = agentMillis - event.id();
    // The age of an event from before a reboot is negative.
    if (!event.timeKnown() || ageMillis <= -REPORT_TIMEOUT_MILLIS) {
      return observation.seenElapsedMillis;
    }
    long eventMillis =
        Math.max(observation.seenElapsedMillis, elapsedMillis.getAsLong() - Math.max(0, ageMillis));
    if (observation.seenAgentMillis == null) {
      return eventMillis;
    }
    // The elapsed time may have paused at inheritedElapsedMillis, and an age includes that pause.
    long unpausedMillis = observation.seenElapsedMillis + event.id() - observation.seenAgentMillis;
    return Math.max(eventMillis, Math.min(unpausedMillis, inheritedElapsedMillis));
  }

  private NodeChanged applyEvent(Observation observation, ProcessEvent event, long agentMillis) {
    long eventMillis = computeEventMillis(observation, event, agentMillis);
    NodeEvents.NodeTransition transition =
        NodeEvents.interpretEvent(
            observation.node,
            event,
            timeline.findObservedState(observation.node),
            context.database());
    NodeChanged change =
        new NodeChanged(
            context.getWallTimeMillis(),
            eventMillis,
            observation.node,
            observation.agent,
            transition.state(),
            event.id(),
            transition.reason(),
            transition.failed(),
            false,
            transition.stopUnobserved(),
            null,
            transition.declarable(),
            event.limitation(),
            event.version());
    if (timeline.addChange(change)) {
      printChange(change);
      if (event.kind() == ProcessEvent.Kind.STOPPED) {
        observation.stopReportMillis = OptionalLong.of(context.getClockMillis());
      }
    }
    return change;
  }

  private void printChange(NodeChanged change) {
    if (change.describesExit()) {
      context.printMessage(
          "%s exited unexpectedly on %s: %s"
              .formatted(change.node(), change.agent(), change.reason()));
    } else if (change.state() == NodeState.STOPPED) {
      context.printMessage(
          "unplanned interruption: %s on %s %s"
              .formatted(change.node(), change.agent(), change.reason()));
    }
  }

  private void detectReportTimeouts() {
    long timeoutMillis = REPORT_TIMEOUT_MILLIS + context.fleet().getReportDelayMillis();
    List<Observation> silent =
        observationsByNode.values().stream()
            .filter(observation -> observation.awaitsReport || !finishing)
            .filter(
                observation ->
                    context.loop().getRunningMillis() - observation.reportRunningMillis
                            > timeoutMillis
                        || context.fleet().findConnectedAgent(observation.agent).isEmpty())
            .toList();
    silent.forEach(this::logSilence);
    if (silent.size() == observationsByNode.size()
        && silent.stream().noneMatch(observation -> observation.awaitsReport)) {
      isolatedRunningMillis = context.loop().getRunningMillis();
    }
  }

  private void logSilence(Observation observation) {
    logUnobserved(observation, "has no report from agent " + observation.agent);
  }

  private void logUnobserved(Observation observation, String reason) {
    if (observation.mayRun
        && (observation.inherited || timeline.getState(observation.node) != NodeState.UNOBSERVED)) {
      logChange(observation, NodeState.UNOBSERVED, observation.seenElapsedMillis, reason, false);
    }
  }

  /** Notes that {@code node} may run again, even if its agent never reports that. */
  void recordStartRequest(String node) {
    Observation observation = requireNonNull(observationsByNode.get(node));
    observation.isStartPending = true;
    observation.mayRun = true;
  }

  /** Logs that {@code node} stays down. */
  void logDataLoss(String node) {
    Observation observation = observationsByNode.get(node);
    if (observation != null && !timeline.hasLostData(node)) {
      observation.mayRun = false;
      observation.isStartPending = false;
      logChange(
          observation,
          NodeState.STOPPED,
          observation.seenElapsedMillis,
          "stays down, because its directory is not this run's",
          true);
      context.printMessage(
          "%s stays down: %s has lost its data".formatted(node, observation.agent));
    }
  }

  /** Logs that {@code node} has run for {@code timeout} since its restart, and is not ready. */
  void logFailedRestart(String node, Duration timeout) {
    NodeChanged change =
        new NodeChanged(
            context.getWallTimeMillis(),
            elapsedMillis.getAsLong(),
            node,
            requireNonNull(observationsByNode.get(node)).agent,
            NodeState.STOPPED,
            null,
            "was restarted, and was not ready after " + Quantities.formatDuration(timeout),
            /* failed= */ true,
            /* dataLost= */ false);
    timeline.addChange(change);
    context.log().appendRecord(change);
    context.printMessage(node + " " + change.reason());
  }

  private void logChange(
      Observation observation, NodeState state, long startMillis, String reason, boolean dataLost) {
    if (!finished) {
      NodeChanged change =
          new NodeChanged(
              context.getWallTimeMillis(),
              startMillis,
              observation.node,
              observation.agent,
              state,
              null,
              reason,
              false,
              dataLost,
              false,
              state == NodeState.UNOBSERVED ? observation.seenAgentMillis : null,
              false,
              null,
              null);
      observation.inherited = false;
      timeline.addChange(change);
      context.log().appendRecord(change);
    }
  }

  /** From now on a stop is planned, and only its failure enters the timeline. */
  void expectStops() {
    stopping = true;
  }

  /** Takes each node's last report, after which its agent's silence hides nothing. */
  void awaitLastReports() {
    finishing = true;
    awaitReports();
  }

  /** A report does not make up for the missing final stop of {@code unstoppedNodes}. */
  void finishTimeline(List<String> unstoppedNodes) {
    for (String node : unstoppedNodes) {
      Observation observation = requireNonNull(observationsByNode.get(node));
      logUnobserved(observation, "has no result of its final stop from agent " + observation.agent);
    }
    finished = true;
  }

  /** Returns the time in which a silent agent is restarted, or its machine is found lost. */
  Duration getAbsenceTimeout() {
    return context.getTimeouts().agent().plus(LOSS_CONFIRMATION_TIMEOUT);
  }

  /** Returns whether {@code node} may run, and its agent may still report on it. */
  boolean isAwaited(String node) {
    Observation observation = requireNonNull(observationsByNode.get(node));
    return !finished
        && observation.mayRun
        && !context.isMachineLost(observation.agent)
        && context.loop().getRunningMillis()
                - Math.max(observation.reportRunningMillis, isolatedRunningMillis)
            < getAbsenceTimeout().toMillis();
  }

  OptionalLong findStopReportMillis(String node) {
    return requireNonNull(observationsByNode.get(node)).stopReportMillis;
  }

  /** Returns the time since the last report on {@code node}, or 0 unless {@link #isAwaited}. */
  long measureReportAgeMillis(String node) {
    return isAwaited(node)
        ? context.loop().getRunningMillis()
            - requireNonNull(observationsByNode.get(node)).reportRunningMillis
        : 0;
  }

  /** Takes a new report of each node that is awaited, which is one round trip. */
  void awaitReports() {
    awaitReports(observationsByNode.keySet());
  }

  /** As {@link #awaitReports()}, for {@code nodes} only. */
  void awaitReports(Collection<String> nodes) {
    if (finished) {
      return;
    }
    List<Observation> observations =
        nodes.stream().map(node -> requireNonNull(observationsByNode.get(node))).toList();
    observations.forEach(observation -> observation.awaitsReport = true);
    observations.stream()
        .map(observation -> observation.agent)
        .distinct()
        .flatMap(agent -> context.fleet().findReadyAgent(agent).stream())
        .forEach(agent -> agent.postRequest(new AgentRequest.RequestReport()));
    context
        .loop()
        .runUntil(
            () ->
                observations.stream()
                    .noneMatch(
                        observation -> observation.awaitsReport && isAwaited(observation.node)),
            getAbsenceTimeout());
    observations.stream().filter(observation -> observation.awaitsReport).forEach(this::logSilence);
  }
}
