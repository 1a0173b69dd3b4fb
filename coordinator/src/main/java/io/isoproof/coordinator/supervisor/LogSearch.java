package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.placement.Placement;
import io.isoproof.transport.RequestFailedException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Has the agents search their nodes' logs for {@code health.log-patterns}. Owned by the event loop.
 */
public record LogSearch(RunContext context) {
  /** Logs the result. Nodes whose agent is lost are left out. */
  public void searchLogs() {
    List<String> patterns = context.getConfiguration().health().logPatterns();
    if (patterns.isEmpty()) {
      return;
    }
    List<Placement.Location> nodes = context.getPlacement().nodes();
    SortedMap<String, List<String>> failuresByNode = new TreeMap<>();
    SortedMap<String, String> errorsByNode = new TreeMap<>();
    Set<String> requestedNodes = new HashSet<>();
    Throttle requestThrottle = context.createThrottle(RunContext.RESTART_INTERVAL);
    Predicate<Placement.Location> isPending =
        node ->
            !failuresByNode.containsKey(node.name())
                && !errorsByNode.containsKey(node.name())
                && !context.isAgentLost(node.agent());
    context
        .loop()
        .runUntil(
            () -> {
              if (requestThrottle.tryAcquire()) {
                nodes.stream()
                    .filter(isPending)
                    .forEach(
                        node ->
                            requestSearch(
                                node, patterns, requestedNodes, failuresByNode, errorsByNode));
              }
              return nodes.stream().noneMatch(isPending);
            },
            AgentSession.REQUEST_TIMEOUT);
    nodes.stream()
        .filter(isPending)
        .toList()
        .forEach(node -> errorsByNode.put(node.name(), "the search of its logs timed out"));

    List<String> failures = new ArrayList<>();
    failuresByNode.forEach(
        (node, lines) -> lines.forEach(line -> failures.add(node + ": " + line)));
    List<String> errors = new ArrayList<>();
    errorsByNode.forEach((node, error) -> errors.add(node + ": " + error));
    context
        .log()
        .appendRecord(
            new ControlRecord.LogsSearched(
                context.getWallTimeMillis(), failuresByNode.size(), failures, errors));
  }

  /** A request that a lost connection ends is repeated by a later call. */
  private void requestSearch(
      Placement.Location node,
      List<String> patterns,
      Set<String> requestedNodes,
      Map<String, List<String>> failuresByNode,
      Map<String, String> errorsByNode) {
    Optional<AgentSession> agent = context.fleet().findReadyAgent(node.agent());
    if (agent.isEmpty() || !requestedNodes.add(node.name())) {
      return;
    }
    context
        .loop()
        .handleCompletion(
            agent.get().sendRequest(new AgentRequest.SearchLogs(node.name(), patterns)),
            lines -> failuresByNode.put(node.name(), lines),
            error -> {
              requestedNodes.remove(node.name());
              if (error instanceof RequestFailedException) {
                errorsByNode.put(
                    node.name(),
                    "cannot search its logs: "
                        + context.database().redactSecrets(EventLoop.describeError(error)));
              }
            });
  }
}
