package io.isoproof.coordinator.supervisor;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.LogMatch;
import io.isoproof.agent.protocol.LogStatus;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.log.LogMatched;
import io.isoproof.run.log.LogsRead;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.placement.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Logs what the agents find as they follow their nodes' logs. Owned by the event loop. */
public final class LogMonitor {
  /** How long an agent may take to read the lines that it is behind at the end. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  private record MatchKey(String node, boolean crash) {}

  private final RunContext context;

  /** Whether a predecessor read the logs to their end and began the seal. */
  private final boolean finished;

  private final Set<MatchKey> loggedMatches = new HashSet<>();
  private final Map<String, LogStatus> statusesByNode = new HashMap<>();
  private final Set<String> pendingAgents = new TreeSet<>();
  private final Set<String> requestedAgents = new HashSet<>();

  LogMonitor(RunContext context, RunLog predecessorLog) {
    this.context = context;
    finished = predecessorLog.findLogsRead().isPresent() && !context.log().canWorkersRecord();
    predecessorLog
        .getLogMatches()
        .forEach(match -> loggedMatches.add(new MatchKey(match.node(), match.crash())));
    context
        .fleet()
        .addReportListener((_, report) -> report.status().logMatches().forEach(this::logMatch));
  }

  private void logMatch(LogMatch match) {
    if (loggedMatches.add(new MatchKey(match.node(), match.crash()))) {
      String line = context.database().redactSecrets(match.line());
      context
          .log()
          .appendRecord(
              new LogMatched(context.getWallTimeMillis(), match.node(), match.crash(), line));
      context.printMessage("a log of %s matches a pattern: %s".formatted(match.node(), line));
    }
  }

  /**
   * Has the agents read the logs to their end, and logs how complete that was.
   *
   * @param isNodeExempt whether a node is lost or stuck, so that its logs may remain unread
   * @param isStopPending whether a node's final stop may yet add lines to its logs
   */
  public void finishReading(Predicate<String> isNodeExempt, Predicate<String> isStopPending) {
    boolean hasLogPatterns = !context.getConfiguration().health().logPatterns().isEmpty();
    List<Placement.Location> nodes =
        context.getPlacement().nodes().stream()
            .filter(node -> hasLogPatterns || hasCrashPatterns(node))
            .toList();
    if (finished || nodes.isEmpty()) {
      return;
    }
    nodes.forEach(node -> pendingAgents.add(node.agent()));
    Throttle requestThrottle = context.createThrottle(RunContext.RESTART_INTERVAL);
    context
        .loop()
        .runUntil(
            () -> {
              if (requestThrottle.tryAcquire()) {
                Set<String> stoppedAgents = new TreeSet<>(pendingAgents);
                nodes.stream()
                    .filter(node -> isStopPending.test(node.name()))
                    .forEach(node -> stoppedAgents.remove(node.agent()));
                stoppedAgents.forEach(this::requestStatuses);
              }
              return pendingAgents.stream().allMatch(context::isMachineLost);
            },
            READ_TIMEOUT.plus(context.getTimeouts().agent().multipliedBy(2)));
    context.log().appendRecord(summarizeStatuses(nodes, isNodeExempt));
  }

  private boolean hasCrashPatterns(Placement.Location node) {
    return context.getConfiguration().health().nodeExits()
        && !context.database().getCrashLogPatterns(node.name()).isEmpty();
  }

  private void requestStatuses(String agentName) {
    context
        .fleet()
        .findReadyAgent(agentName)
        .filter(_ -> requestedAgents.add(agentName))
        .ifPresent(
            agent ->
                context
                    .loop()
                    .handleCompletion(
                        agent.sendRequest(new AgentRequest.ReadLogs(READ_TIMEOUT)),
                        statuses -> {
                          pendingAgents.remove(agentName);
                          for (LogStatus status : statuses) {
                            status.matches().forEach(this::logMatch);
                            statusesByNode.put(status.node(), status);
                          }
                        },
                        _ -> requestedAgents.remove(agentName)));
  }

  private LogsRead summarizeStatuses(
      List<Placement.Location> nodes, Predicate<String> isNodeExempt) {
    int nodeCount = 0;
    long lineCount = 0;
    List<String> exemptNodes = new ArrayList<>();
    SortedMap<String, String> problems = new TreeMap<>();
    for (Placement.Location node : nodes) {
      LogStatus status = statusesByNode.get(node.name());
      if (status != null && status.problem() == null) {
        nodeCount++;
        lineCount += status.lineCount();
      } else if (isNodeExempt.test(node.name())) {
        exemptNodes.add(node.name());
      } else {
        String problem =
            status == null
                ? "agent " + node.agent() + " did not report on its logs"
                : requireNonNull(status.problem());
        problems.put(node.name(), context.database().redactSecrets(problem));
      }
    }
    return new LogsRead(
        context.getWallTimeMillis(),
        nodes.stream().anyMatch(this::hasCrashPatterns),
        nodeCount,
        lineCount,
        exemptNodes,
        problems);
  }
}
