package io.isoproof.coordinator.sweep;

import io.isoproof.api.Node;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.NodeSupervisor;
import io.isoproof.coordinator.supervisor.Supervisors;
import io.isoproof.proof.AnomalyType;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.NodeState;
import io.isoproof.workload.KeySelection;
import io.isoproof.workload.generator.KeyLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The nodes of one cluster, and what all steps of its sweep share. Owned by the event loop. */
final class SweptCluster {
  /** How long workers may take to stop, beyond the timeout of their last transactions. */
  private static final long STOP_TIMEOUT_MILLIS = 10_000;

  /** Ends the sweep of a cluster whose readable nodes or worker processes keep changing. */
  private static final int MAX_RESTART_COUNT = 5;

  final RunContext context;
  final Supervisors supervisors;
  final TestConfiguration.Timeouts timeouts;
  final SweepPlan plan;
  final int index;
  final String name;
  final KeySelection.Marker marker;

  /** The time after which the watchdog has ended a transaction. */
  final long abortMillis;

  final Duration settleTime;
  final List<SweptNode> nodes = new ArrayList<>();
  final WorkerTasks tasks;
  final PendingReads reads;
  final NodeExemptions exemptions;
  final SweepEvidence evidence;
  private int restartCount;

  SweptCluster(RunContext context, Supervisors supervisors, SweepPlan plan, int index) {
    this.context = context;
    this.supervisors = supervisors;
    this.plan = plan;
    this.index = index;
    TestConfiguration configuration = context.getConfiguration();
    timeouts = configuration.timeouts();
    var database = configuration.database();
    name = database.namesClusters() ? database.formatClusterName(index) : "the database";
    marker = new KeySelection.Marker(KeyLayout.computeMarkerKey(index, context.run().runId()));
    abortMillis = configuration.workload().options().computeAbortMillis();
    // If dirty reads are permitted, the server must also have ended every abandoned transaction.
    boolean forbidsDirtyReads =
        configuration.consistencyModels().stream()
            .anyMatch(model -> model.forbids(AnomalyType.G1A));
    settleTime = timeouts.settle().plusMillis(forbidsDirtyReads ? 0 : abortMillis);
    for (Node node : context.database().getAssignment().listNodes(index)) {
      nodes.add(new SweptNode(context, supervisors.nodes(), nodes.size(), node.name()));
    }
    tasks = new WorkerTasks(context, supervisors.workers(), index);
    reads = new PendingReads(nodes, tasks, plan, new IndexDifferences(context), index);
    exemptions = new NodeExemptions(context, supervisors, index, nodes);
    evidence = new SweepEvidence(context, index, name, nodes, exemptions);
  }

  /** Returns how long a worker process may take to end its task. */
  long getStopTimeoutMillis() {
    return abortMillis + STOP_TIMEOUT_MILLIS;
  }

  /** Returns whether the sweep may start again, and counts that. */
  boolean tryCountRestart() {
    return restartCount++ < MAX_RESTART_COUNT;
  }

  /** Returns about how many keys the step {@code READ} reads, once for each node. */
  long countReads() {
    return evidence.getKeyCount()
        * (plan.readsOlderKeysOnEveryNode() ? listActiveNodes().size() : 1);
  }

  List<SweptNode> listActiveNodes() {
    return nodes.stream().filter(SweptNode::isActive).toList();
  }

  boolean hasAwaitedNode() {
    return nodes.stream().anyMatch(SweptNode::isAwaited);
  }

  boolean hasReturnedNode() {
    return !exemptions.listReturnedNodes().isEmpty();
  }

  /** A removed node counts as lost, because it needs a majority of the others to rejoin. */
  boolean hasLostMajority() {
    Set<String> removedNodes = supervisors.faults().getFaultLog().listRemovedNodes();
    return context
        .machines()
        .hasLostMajority(
            index, node -> supervisors.nodes().isNodeLost(node) || removedNodes.contains(node));
  }

  boolean hasAnsweringPeer(SweptNode node) {
    return nodes.stream()
        .anyMatch(
            other -> other.index != node.index && other.isAwaited() && !other.hasUnansweredRead());
  }

  /** Returns whether half of the nodes are lost or interrupted, or are peers that a fault holds. */
  boolean mayLackQuorum(SweptNode node) {
    NodeSupervisor supervisor = supervisors.nodes();
    long absentCount =
        nodes.stream()
            .filter(
                other ->
                    supervisor.isNodeLost(other.name)
                        || supervisor.isInterrupted(other.name)
                        || (other.index != node.index
                            && supervisor.getTimeline().getState(other.name) == NodeState.HELD))
            .count();
    return 2 * absentCount >= nodes.size();
  }

  String describeSilence() {
    return name + " has no node that answers every read";
  }
}
