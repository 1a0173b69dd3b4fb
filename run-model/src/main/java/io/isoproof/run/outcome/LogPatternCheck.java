package io.isoproof.run.outcome;

import io.isoproof.run.log.LogsRead;
import io.isoproof.run.log.RunLog;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;

/** The health check {@code log-patterns}, and what the logs contribute to {@code node-exits}. */
final class LogPatternCheck {
  private static final String NAME = "log-patterns";

  private LogPatternCheck() {}

  static HealthCheck evaluateCheck(RunLog log, Predicate<String> includedNodes) {
    Optional<LogsRead> logsRead = log.findLogsRead();
    List<String> exemptNodes =
        logsRead.map(LogsRead::exemptNodes).orElse(List.of()).stream()
            .filter(includedNodes)
            .toList();
    return HealthCheck.createResult(
            NAME,
            listMatches(log, includedNodes, false),
            logsRead
                .map(read -> listProblems(read, includedNodes))
                .orElse(List.of("the run ended before the logs were read to their end")),
            logsRead.map(LogPatternCheck::describePass).orElse(""))
        .withExemptions("lost or stuck: ", exemptNodes);
  }

  /** Returns the lines that show a crash which its server survived. */
  static List<String> listCrashes(RunLog log, Predicate<String> includedNodes) {
    return listMatches(log, includedNodes, true);
  }

  /** Returns the logs in which such a crash may have gone unnoticed. */
  static List<String> listMissingCrashEvidence(RunLog log, Predicate<String> includedNodes) {
    return log.findLogsRead()
        .filter(LogsRead::hasCrashPatterns)
        .map(read -> listProblems(read, includedNodes))
        .orElse(List.of());
  }

  private static List<String> listMatches(
      RunLog log, Predicate<String> includedNodes, boolean crash) {
    return log.getLogMatches().stream()
        .filter(match -> match.crash() == crash && includedNodes.test(match.node()))
        .map(match -> match.node() + ": " + match.line())
        .toList();
  }

  private static List<String> listProblems(LogsRead read, Predicate<String> includedNodes) {
    return read.problemsByNode().entrySet().stream()
        .filter(entry -> includedNodes.test(entry.getKey()))
        .map(entry -> entry.getKey() + ": " + entry.getValue())
        .toList();
  }

  private static String describePass(LogsRead read) {
    return "no line matches in the logs of %d nodes%s"
        .formatted(
            read.nodeCount(),
            read.lineCount() == null
                ? ""
                : String.format(Locale.ROOT, " (%,d lines)", read.lineCount()));
  }
}
