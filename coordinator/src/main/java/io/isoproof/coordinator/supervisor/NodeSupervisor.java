package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.log.ExemptNodes;
import io.isoproof.run.log.NodeState;
import io.isoproof.run.log.NodeTimeline;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.placement.Placement;
import io.isoproof.transport.RequestFailedException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Starts the managed database nodes, restarts those that exit, and tells their agents when they are
 * ready. Owned by the event loop.
 *
 * <p>The final stop precedes the seal, so that {@code node-exits} and {@code log-patterns} judge
 * it. The verdict waits for it for at most the plugin's stop timeout, {@code timeouts.agent} and 15
 * s. Before it, a node that is starting after an interruption gets {@code timeouts.recovery} to
 * become ready. With both checks off, it follows the verdict.
 */
public final class NodeSupervisor {
  private final RunContext context;
  private final NodeObserver observer;
  private final Map<String, ManagedNode> nodesByName = new LinkedHashMap<>();

  private final Map<Integer, String> invalidDeclarationsByCluster = new HashMap<>();

  /** Whether any coordinator has begun the final stop, so that no node is started again. */
  private boolean finalStopStarted;

  /** Whether this coordinator requests the stops. */
  private boolean stopped;

  /** The nodes whose stop was still pending when {@link #stopNodes} returned. */
  private List<ManagedNode> lateNodes = List.of();

  /** {@code elapsedMillis} returns the time since the workload started, and 0 before that. */
  NodeSupervisor(RunContext context, RunLog predecessorLog, LongSupplier elapsedMillis) {
    this.context = context;
    finalStopStarted = predecessorLog.hasFinalStopStarted();
    observer = new NodeObserver(context, predecessorLog, elapsedMillis);
    context
        .getPlacement()
        .nodes()
        .forEach(node -> nodesByName.put(node.name(), new ManagedNode(node)));
    context
        .loop()
        .addPeriodicTask(
            RunContext.RECONCILE_PERIOD,
            () -> nodesByName.values().forEach(ManagedNode::reconcileNode));
  }

  public NodeTimeline getTimeline() {
    return observer.getTimeline();
  }

  public boolean hasFinalStopStarted() {
    return finalStopStarted;
  }

  /** From now on a node's stop is no interruption, because the agents end a refused run. */
  public void expectStops() {
    observer.expectStops();
  }

  /** Takes a new report of each node whose agent may still send one. */
  public void awaitReports() {
    observer.awaitReports();
  }

  /** As {@link #awaitReports}. An agent that is silent afterwards leaves its nodes observed. */
  public void awaitLastReports() {
    observer.awaitLastReports();
  }

  /** Completes the timeline, in which a node without a confirmed stop ends unobserved. */
  public void finishTimeline() {
    List<String> unstoppedNames =
        nodesByName.values().stream()
            .filter(node -> stopped && !node.stopConfirmed)
            .map(node -> node.name)
            .toList();
    List<String> lateNames =
        lateNodes.stream().filter(node -> node.stopConfirmed).map(node -> node.name).toList();
    // As in stopNodes, only the second report is certain to have the results.
    observer.awaitReports(lateNames);
    observer.awaitReports(lateNames);
    observer.finishTimeline(unstoppedNames);
  }

  /** Returns whether the node's final stop is still requested whenever its agent is ready. */
  public boolean isStopPending(String name) {
    ManagedNode node = nodesByName.get(name);
    return stopped && node != null && !node.stopConfirmed && !node.stopAbandoned;
  }

  /**
   * Stops the nodes for good, and waits until each stop is confirmed or its agent is gone. An agent
   * that returns before {@link #finishTimeline} still stops its nodes.
   *
   * @param isNodeStuck whether a stuck fault may keep a node and its cluster from being ready
   */
  public void stopNodes(Predicate<String> isNodeStuck) {
    finalStopStarted = true;
    awaitRestarts(isNodeStuck); // A server may exit abnormally if a signal interrupts its start.
    observer.expectStops();
    stopped = true;
    nodesByName.values().forEach(ManagedNode::reconcileNode);
    context
        .loop()
        .runUntil(
            () -> nodesByName.values().stream().noneMatch(ManagedNode::awaitsStop),
            nodesByName.keySet().stream()
                .map(context.database()::getStopTimeout)
                .max(Duration::compareTo)
                .orElse(Duration.ZERO)
                .plus(observer.getAbsenceTimeout()));
    nodesByName.values().forEach(node -> node.stopAbandoned = node.stopRefused);
    lateNodes = nodesByName.values().stream().filter(node -> isStopPending(node.name)).toList();
    // An agent has at most one report in flight, which may be older than the stops. Only the report
    // after it, which awaitLastReports takes, is certain to have their results.
    observer.awaitReports();
  }

  /**
   * Waits for restarted nodes to become ready. One that exceeds {@code timeouts.recovery} has
   * failed, although its cluster's sweep may have ended before the restart.
   *
   * @param isNodeStuck as for {@link #stopNodes}
   */
  public void awaitRestarts(Predicate<String> isNodeStuck) {
    observer.awaitReports();
    long startMillis = context.getClockMillis();
    Duration timeout = context.getTimeouts().recovery();
    Predicate<ManagedNode> hasTimedOut =
        node ->
            context.getClockMillis()
                    - Math.max(startMillis, findRestartMillis(node.name).orElse(startMillis))
                >= timeout.toMillis();
    context
        .loop()
        .runUntil(
            () ->
                nodesByName.values().stream()
                    .filter(ManagedNode::isRestarting)
                    .allMatch(hasTimedOut),
            timeout.multipliedBy(2));
    for (ManagedNode node : nodesByName.values()) {
      if (findRestartMillis(node.name).isPresent()
          && hasTimedOut.test(node)
          && context.listNodeLocations(node.clusterIndex).stream()
              .map(Placement.Location::name)
              .noneMatch(peer -> isNodeStuck.test(peer) && !isNodeLost(peer))) {
        observer.logFailedRestart(node.name, timeout);
      }
    }
  }

  /**
   * Returns since when a node that the harness has restarted could have become ready: it runs, and
   * so does a majority of its cluster. Empty in any other state.
   */
  public OptionalLong findRestartMillis(String name) {
    ManagedNode node = nodesByName.get(name);
    return node != null && node.isRestarting() ? node.restartMillis : OptionalLong.empty();
  }

  /** Returns {@link #findRestartMillis}, or else when the node's last interruption was reported. */
  OptionalLong findInterruptionMillis(String name) {
    OptionalLong restartMillis = findRestartMillis(name);
    return restartMillis.isPresent() ? restartMillis : observer.findStopReportMillis(name);
  }

  /** Returns the time since the last report on the node, or 0 if no further one is awaited. */
  long measureReportAgeMillis(String name) {
    return observer.measureReportAgeMillis(name);
  }

  /** Returns whether the node will not serve again: its machine or its directory is lost. */
  public boolean isNodeLost(String name) {
    return ExemptNodes.isLost(name, context.machines()::isNodeLost, getTimeline());
  }

  /**
   * Returns whether the plugin has found the node ready since {@code sinceMillis}, and no agent's
   * report contradicts that this run's process answered. Otherwise starts a check, if it is due.
   */
  public boolean pollReadiness(String name, long sinceMillis) {
    NodeTimeline timeline = getTimeline();
    return context.readiness().pollReadiness(name, sinceMillis)
        && (timeline.isUp(name)
            || !context.log().canWorkersRecord()
            || (timeline.getState(name) == NodeState.UNOBSERVED && timeline.hasBeenUp(name)));
  }

  /**
   * Returns whether the harness may have stopped the node and has not restarted it with a majority
   * of its cluster, or has no agent to restart it.
   */
  public boolean isInterrupted(String name) {
    NodeState state = getTimeline().getState(name);
    ManagedNode node = nodesByName.get(name);
    return (state == NodeState.STOPPED && findRestartMillis(name).isEmpty())
        || state == NodeState.UNOBSERVED
        || (state == NodeState.EXITED
            && node != null
            && !context.fleet().isAgentResponsive(node.agentName));
  }

  /**
   * Returns whether a foreign process has the port of a node of the cluster, which cannot start.
   */
  public boolean hasPortInUse(int clusterIndex) {
    return nodesByName.values().stream()
        .anyMatch(node -> node.clusterIndex == clusterIndex && node.portInUse);
  }

  /** Returns why an agent refuses a node of the cluster as it is declared, with the fix. */
  public Optional<String> findInvalidDeclaration(int clusterIndex) {
    return Optional.ofNullable(invalidDeclarationsByCluster.get(clusterIndex));
  }

  /** Describes the node and why {@link #pollReadiness} is false. */
  public String describeFailure(String name) {
    ManagedNode node = nodesByName.get(name);
    return node == null || node.refusal == null
        ? context.readiness().describeFailure(name)
        : "%s (%s)".formatted(name, node.refusal);
  }

  private final class ManagedNode {
    private final String name;
    private final String agentName;
    private final int clusterIndex;
    private final Throttle startThrottle = context.createThrottle(RunContext.RESTART_INTERVAL);
    private final Throttle stopThrottle = context.createThrottle(RunContext.RESTART_INTERVAL);

    /** The incarnation whose readiness is awaited, or 0. */
    private long startingPid;

    /** A check that began before this time may have reached an earlier server. */
    private long checkStartMillis;

    private OptionalLong restartMillis = OptionalLong.empty();
    private boolean marking;
    private boolean stopInFlight;
    private boolean stopConfirmed;

    /** Whether the agent has answered the last request to stop the node with an error. */
    private boolean stopRefused;

    private boolean stopAbandoned;

    /** Why the agent last refused to start the node or to mark it ready. */
    private @Nullable String refusal;

    private boolean portInUse;

    ManagedNode(Placement.Location location) {
      name = location.name();
      agentName = location.agent();
      var assignment = context.database().getAssignment();
      clusterIndex = assignment.computeClusterIndex(assignment.findNode(name).orElseThrow());
    }

    void reconcileNode() {
      restartMillis =
          isRestarting() && hasRunningMajority()
              ? OptionalLong.of(restartMillis.orElse(context.getClockMillis()))
              : OptionalLong.empty();
      AgentSession agent = context.fleet().findReadyAgent(agentName).orElse(null);
      if (agent != null && stopped) {
        reconcileStop(agent);
      }
      // Without the log, a node that has lost its data cannot be told from a new one.
      // After the seal, a predecessor may have deleted the data.
      if (agent == null
          || stopped
          || !context.log().canWorkersRecord()
          || context.clusters().hasFailed(clusterIndex)
          || getTimeline().hasLostData(name)) {
        return;
      }
      ProcessStatus process = agent.findProcess(name).orElse(null);
      if (process != null
          && process.state() == ProcessStatus.State.RUNNING
          && getTimeline().findObservedState(name).orElse(null) != NodeState.UP) {
        pollServer(agent, process.pid());
        return;
      }
      startingPid = 0;
      if (!finalStopStarted && agent.needsStart(name) && startThrottle.tryAcquire()) {
        observer.recordStartRequest(name);
        agent.startProcess(
            new AgentRequest.StartNode(name, getTimeline().hasBeenUp(name)), this::handleRefusal);
      }
    }

    /** Returns whether the node is starting again after its agent or its machine stopped it. */
    boolean isRestarting() {
      return getTimeline().getState(name) == NodeState.STOPPED
          && getTimeline().hasBeenUp(name)
          && context.log().canWorkersRecord()
          && !context.clusters().hasFailed(clusterIndex)
          && !context.machines().hasLostMajority(clusterIndex)
          && context.fleet().isProcessRunning(agentName, name);
    }

    private boolean hasRunningMajority() {
      List<Placement.Location> peers = context.listNodeLocations(clusterIndex);
      return 2
              * peers.stream()
                  .filter(peer -> context.fleet().isProcessRunning(peer.agent(), peer.name()))
                  .count()
          > peers.size();
    }

    private void reconcileStop(AgentSession agent) {
      if (!isStopPending(name) || stopInFlight || !stopThrottle.tryAcquire()) {
        return;
      }
      stopInFlight = true;
      context
          .loop()
          .handleCompletion(
              agent.sendRequest(
                  new AgentRequest.StopProcess(name, context.database().getStopTimeout(name))),
              _ -> {
                stopInFlight = false;
                stopConfirmed = true;
                stopRefused = false;
              },
              error -> {
                stopInFlight = false;
                stopRefused =
                    RequestFailedException.hasReason(error, RequestFailedException.Reason.FAILED);
              });
    }

    boolean awaitsStop() {
      return !stopConfirmed && !isNodeLost(name) && (stopInFlight || observer.isAwaited(name));
    }

    private void pollServer(AgentSession agent, long pid) {
      if (pid != startingPid) {
        startingPid = pid;
        checkStartMillis = context.getClockMillis();
        refusal = null;
        portInUse = false;
      }
      if (marking
          || context.getClockMillis() < checkStartMillis
          || !context.readiness().pollReadiness(name, checkStartMillis)) {
        return;
      }
      marking = true;
      context
          .loop()
          .handleCompletion(
              agent.sendRequest(new AgentRequest.MarkReady(name, pid)),
              _ -> finishMarking(),
              error -> {
                finishMarking();
                handleRefusal(error);
              });
    }

    /** After a success, the agent's report ends the checks. */
    private void finishMarking() {
      marking = false;
      checkStartMillis = context.getClockMillis() + RunContext.RESTART_INTERVAL.toMillis();
    }

    private void handleRefusal(Throwable error) {
      String reason = EventLoop.describeError(error);
      portInUse =
          RequestFailedException.hasReason(error, RequestFailedException.Reason.PORT_IN_USE);
      boolean isDeclarationInvalid =
          RequestFailedException.hasReason(
              error, RequestFailedException.Reason.INVALID_DECLARATION);
      if (isDeclarationInvalid) {
        invalidDeclarationsByCluster.putIfAbsent(clusterIndex, name + ": " + reason);
      }
      if (RequestFailedException.hasReason(error, RequestFailedException.Reason.DATA_LOST)) {
        observer.logDataLoss(name);
      } else if ((portInUse
              || isDeclarationInvalid
              || RequestFailedException.hasReason(error, RequestFailedException.Reason.FAILED))
          && !reason.equals(refusal)) {
        refusal = reason;
        context.printMessage("%s cannot start on %s: %s".formatted(name, agentName, reason));
      }
    }
  }
}
