package io.isoproof.coordinator.phase;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.api.Node;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.run.ReadinessMonitor;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.Supervisors;
import io.isoproof.run.placement.Placement.Location;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The start-up of one cluster. It never blocks. Each step has {@code timeouts.startup}. Owned by
 * the event loop.
 */
final class ClusterStart {
  private static final long SET_UP_RETRY_MILLIS = 250;

  private enum Step {
    READINESS,
    SET_UP,
    SYNC,
    WORKERS,
    ENDED
  }

  private final RunContext context;
  private final Supervisors supervisors;
  private final int clusterIndex;
  private final List<String> nodeNames;
  private final List<CompletableFuture<Boolean>> setUpCalls = new ArrayList<>();
  private final Map<String, CompletableFuture<Void>> syncCallsByNode = new HashMap<>();
  private Step step = Step.READINESS;
  private long stepStartMillis;
  private final long startMillis;
  private long nextSetUpMillis = Long.MIN_VALUE;
  private long nextSyncMillis = Long.MIN_VALUE;
  private int setUpNodeCount;
  private @Nullable Throwable lastSetUpError;
  private boolean misconfigured;

  ClusterStart(RunContext context, Supervisors supervisors, int clusterIndex) {
    this.context = context;
    this.supervisors = supervisors;
    this.clusterIndex = clusterIndex;
    nodeNames =
        context.database().getAssignment().listNodes(clusterIndex).stream()
            .map(Node::name)
            .toList();
    startMillis = context.getClockMillis();
    stepStartMillis = startMillis;
    if (hasResult()) {
      step = Step.ENDED;
    }
  }

  /** Returns whether the cluster has started or has failed. */
  boolean hasResult() {
    return context.clusters().isStarted(clusterIndex) || context.clusters().hasFailed(clusterIndex);
  }

  /** Returns the failure, if it points to a mistake in the test file or the agents' settings. */
  Optional<String> findConfigurationError() {
    return context.clusters().findFailure(clusterIndex).filter(_ -> misconfigured);
  }

  void pollProgress() {
    if (step == Step.ENDED) {
      return;
    }
    Optional<String> mistake = detectConfigurationError();
    if (mistake.isPresent()) {
      misconfigured = true;
      failStart(mistake.get());
    } else if (context.machines().hasLostMajority(clusterIndex)) {
      failStart(
          "%d of its %d nodes are on lost machines"
              .formatted(
                  nodeNames.stream().filter(context.machines()::isNodeLost).count(),
                  nodeNames.size()));
    } else if (step == Step.READINESS && pollUnreadyNodes().isEmpty()) {
      enterStep(Step.SET_UP);
    } else if (step == Step.SET_UP && pollSetUp()) {
      enterStep(context.database().getAssignment().volumeBytes() > 0 ? Step.SYNC : Step.WORKERS);
    } else if (step == Step.SYNC && pollVolumeSyncs()) {
      enterStep(Step.WORKERS);
    } else if (step == Step.WORKERS && supervisors.workers().hasResponsiveMajority(clusterIndex)) {
      enterStep(Step.ENDED);
      context.clusters().logStart(clusterIndex);
    } else if (context.getClockMillis() - stepStartMillis
        > context.getTimeouts().startup().toMillis()) {
      cancelStart();
    }
  }

  /** Fails a start-up that is still in progress, with what it waits for as the reason. */
  void cancelStart() {
    switch (step) {
      case READINESS -> failStart(describeUnreadyNodes());
      case SET_UP ->
          failStart(
              "the database set-up did not finish (last error: %s)"
                  .formatted(
                      lastSetUpError == null ? "none" : EventLoop.describeError(lastSetUpError)));
      case SYNC -> failStart("its nodes' volumes were not synced");
      case WORKERS -> failStart("most of its worker processes did not start");
      case ENDED -> {}
    }
  }

  private void enterStep(Step next) {
    step = next;
    stepStartMillis = context.getClockMillis();
  }

  /** Leaves out a minority that no agent can start: its agents are away, or its data is lost. */
  private List<String> listRequiredNodes() {
    List<String> absentNames =
        context.listNodeLocations(clusterIndex).stream()
            .filter(
                node ->
                    context.isAgentAway(node.agent())
                        || supervisors.nodes().isNodeLost(node.name()))
            .map(Location::name)
            .toList();
    return 2 * absentNames.size() > nodeNames.size()
        ? nodeNames
        : nodeNames.stream().filter(name -> !absentNames.contains(name)).toList();
  }

  private List<String> pollUnreadyNodes() {
    return listRequiredNodes().stream()
        .filter(name -> !supervisors.nodes().pollReadiness(name, startMillis))
        .toList();
  }

  private String describeUnreadyNodes() {
    List<String> names = pollUnreadyNodes();
    return names.isEmpty()
        ? "the database set-up did not begin"
        : "%d database nodes did not accept connections, such as %s"
            .formatted(names.size(), supervisors.nodes().describeFailure(names.getFirst()));
  }

  /** A call that hangs is followed by another after half of the timeout, or after a loss. */
  private boolean pollSetUp() {
    if (setUpCalls.stream().anyMatch(call -> call.state() == Future.State.SUCCESS)) {
      return true;
    }
    long nowMillis = context.getClockMillis();
    if (!setUpCalls.isEmpty() && setUpCalls.getLast().state() == Future.State.FAILED) {
      lastSetUpError = setUpCalls.removeLast().exceptionNow();
      nextSetUpMillis = nowMillis + SET_UP_RETRY_MILLIS;
    }
    int nodeCount = listRequiredNodes().size();
    // The database does not fence a coordinator that has been replaced.
    if ((nowMillis >= nextSetUpMillis || nodeCount < setUpNodeCount)
        && pollUnreadyNodes().isEmpty()
        && supervisors.recorders().isEpochCurrent()) {
      startSetUp()
          .ifPresent(
              call -> {
                setUpCalls.add(call);
                setUpNodeCount = nodeCount;
                nextSetUpMillis = nowMillis + context.getTimeouts().startup().toMillis() / 2;
              });
    }
    return false;
  }

  /** An agent sets the cluster up if it reaches a node that the coordinator still does not. */
  private Optional<CompletableFuture<Boolean>> startSetUp() {
    Optional<AgentSession> agent =
        listRequiredNodes().stream()
            .flatMap(name -> context.readiness().findReachingAgent(name, startMillis).stream())
            .filter(AgentSession::isReady)
            .findFirst();
    if (agent.isEmpty()) {
      return Optional.of(context.database().setUpCluster(clusterIndex));
    }
    return agent
        .filter(
            _ ->
                context.getClockMillis() - stepStartMillis
                    > ReadinessMonitor.AGENT_CHECK_INTERVAL_MILLIS)
        .map(
            session ->
                session.sendRequest(
                    new AgentRequest.SetUpCluster(
                        clusterIndex, context.getConfiguration().database().requiresOnePrimary())));
  }

  /** A power loss must not undo the set-up: a database without its tables proves nothing. */
  private boolean pollVolumeSyncs() {
    syncCallsByNode.values().removeIf(call -> call.state() == Future.State.FAILED);
    List<String> requiredNodes = listRequiredNodes();
    if (context.getClockMillis() >= nextSyncMillis) {
      nextSyncMillis = context.getClockMillis() + SET_UP_RETRY_MILLIS;
      for (Location node : context.listNodeLocations(clusterIndex)) {
        context
            .fleet()
            .findReadyAgent(node.agent())
            .ifPresent(
                agent ->
                    syncCallsByNode.computeIfAbsent(
                        node.name(), name -> agent.sendRequest(new AgentRequest.SyncVolume(name))));
      }
    }
    return requiredNodes.stream()
        .map(syncCallsByNode::get)
        .allMatch(call -> call != null && call.state() == Future.State.SUCCESS);
  }

  /** A plugin reports a mistake such as a wrong password as an {@link IllegalArgumentException}. */
  private Optional<String> detectConfigurationError() {
    Stream<Throwable> pluginErrors =
        step == Step.READINESS
            ? nodeNames.stream().flatMap(name -> context.readiness().findLastError(name).stream())
            : Stream.ofNullable(lastSetUpError);
    return pluginErrors
        .filter(IllegalArgumentException.class::isInstance)
        .map(error -> "database: " + EventLoop.describeError(error))
        .findFirst()
        .or(() -> supervisors.nodes().findInvalidDeclaration(clusterIndex))
        .or(this::findRepeatedNodeFailure)
        .or(supervisors.workers()::findStartFailure);
  }

  private Optional<String> findRepeatedNodeFailure() {
    return context.listNodeLocations(clusterIndex).stream()
        .flatMap(
            node ->
                context
                    .fleet()
                    .findReadyAgent(node.agent())
                    .flatMap(agent -> agent.findRepeatedFailure(node.name()))
                    .stream())
        .findFirst();
  }

  private void failStart(String reason) {
    step = Step.ENDED;
    context.clusters().logFailure(clusterIndex, reason);
    if (context.getConfiguration().database().namesClusters()) {
      context.printMessage(
          context.getConfiguration().database().formatClusterName(clusterIndex)
              + " did not start: "
              + reason);
    }
  }
}
