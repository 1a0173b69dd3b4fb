package io.isoproof.run.outcome;

import io.isoproof.run.log.LogsRead;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.outcome.HealthCheck.Evidence;
import io.isoproof.run.outcome.HealthCheck.Status;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;

/** The health check {@code log-patterns}, and what the logs contribute to {@code node-exits}. */
final class LogPatternCheck {
  private static final String NAME = "log-patterns";

  private LogPatternCheck() {}

  static HealthCheck evaluateCheck(RunLog log, Predicate<String> includedNodes) {
    Evidence evidence = new Evidence(includedNodes);
    addLogEvidence(log, false, evidence);
    LogsRead read = log.findLogsRead().orElse(null);
    if (read == null) {
      evidence.addText(Status.NOT_CHECKED, "the run ended before the logs were read to their end");
      return evidence.decideCheck(NAME, "");
    }
    for (String node : read.exemptNodes()) {
      evidence.addNodeText(Status.PARTLY_CHECKED, node, " is lost or stuck");
    }
    String lines =
        read.lineCount() == null
            ? ""
            : String.format(Locale.ROOT, " (%,d lines)", read.lineCount());
    return evidence.decideCheck(
        NAME, "no line matches in the logs of " + read.nodeCount() + " nodes" + lines);
  }

  /**
   * Adds the matching lines, and the logs in which one may have gone unnoticed.
   *
   * @param crash whether for the plugin's patterns of a crash that its server survived, instead of
   *     the test's
   */
  static void addLogEvidence(RunLog log, boolean crash, Evidence evidence) {
    log.getLogMatches().stream()
        .filter(match -> match.crash() == crash)
        .forEach(match -> evidence.addNodeText(Status.FAILED, match.node(), ": " + match.line()));
    // After a failure of log-patterns, a crash report in the unread lines cannot change the
    // outcome.
    boolean hasLogPatternMatch = log.getLogMatches().stream().anyMatch(match -> !match.crash());
    Status unreadStatus = crash && hasLogPatternMatch ? Status.PARTLY_CHECKED : Status.NOT_CHECKED;
    log.findLogsRead()
        .filter(read -> !crash || read.hasCrashPatterns())
        .<Map<String, String>>map(LogsRead::problemsByNode)
        .orElse(Map.of())
        .forEach((node, problem) -> evidence.addNodeText(unreadStatus, node, ": " + problem));
  }
}
