package io.isoproof.coordinator.run;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.RunFile;
import io.isoproof.api.Node;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.run.placement.Placement;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Starts the managed database nodes, and restarts those that exit. Owned by the event loop.
 *
 * <p>A node whose machine returns with an empty disk stays down. It would rejoin without the writes
 * that it acknowledged, and the verdict would blame the database for their loss.
 */
final class NodeSupervisor {
  private final RunContext context;
  private final ExitMonitor exitMonitor;
  private final Map<Placement.Location, Throttle> restartThrottles = new LinkedHashMap<>();
  private boolean databaseSetUp;

  NodeSupervisor(RunContext context, ExitMonitor exitMonitor, boolean databaseSetUp) {
    this.context = context;
    this.exitMonitor = exitMonitor;
    this.databaseSetUp = databaseSetUp;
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

  private void reconcileNode(Placement.Location node, Throttle throttle) {
    AgentSession agent = context.fleet().findReadyAgent(node.agent()).orElse(null);
    if (agent == null || !agent.needsStart(node.name()) || !throttle.tryAcquire()) {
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
   * Waits until each node accepts connections, except those that cannot be started.
   *
   * @param abortCondition ends the wait early
   * @return a description of the nodes that are not ready, if any
   */
  Optional<String> awaitReadiness(Duration timeout, BooleanSupplier abortCondition) {
    LinkedHashMap<Node, RepeatedAttempt> pending = new LinkedHashMap<>();
    for (Node node : context.database().getAssignment().cluster().nodes()) {
      pending.put(
          node,
          new RepeatedAttempt(
              context, () -> context.database().checkReadiness(node), !databaseSetUp));
    }
    context
        .loop()
        .runUntil(
            () -> {
              pending
                  .entrySet()
                  .removeIf(entry -> isLost(entry.getKey()) || entry.getValue().pollSuccess());
              return pending.isEmpty() || abortCondition.getAsBoolean();
            },
            timeout);
    return Optional.ofNullable(pending.firstEntry())
        .map(
            first ->
                "%d database nodes did not accept connections, such as %s at %s (last error: %s)"
                    .formatted(
                        pending.size(),
                        first.getKey().name(),
                        first.getKey().formatAddress(),
                        first.getValue().getLastError()));
  }

  /** Forms the cluster and creates the run's tables. Returns the failure, if any. */
  Optional<String> setUpDatabase(Duration timeout, BooleanSupplier abortCondition) {
    RepeatedAttempt setUp = new RepeatedAttempt(context, context.database()::setUpDatabase, true);
    context
        .loop()
        .runUntil(
            () -> {
              databaseSetUp = setUp.pollSuccess();
              return databaseSetUp || abortCondition.getAsBoolean();
            },
            timeout);
    return databaseSetUp
        ? Optional.empty()
        : Optional.of(
            "the database set-up did not finish (last error: " + setUp.getLastError() + ")");
  }

  private boolean isLost(Node node) {
    if (!context.getConfiguration().database().managesNodes()) {
      return false;
    }
    Placement.Location location = context.getPlacement().nodes().get(node.index());
    return !restartThrottles.containsKey(location) || context.isAgentLost(location.agent());
  }
}
