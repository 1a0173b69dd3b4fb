package io.isoproof.run.outcome;

import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.ExemptNodes;
import io.isoproof.run.log.NodeChanged;
import io.isoproof.run.log.NodeTimeline;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.outcome.HealthCheck.Status;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The health check {@code node-exits}.
 *
 * <p>It also fails for a node that is restarted after an unplanned interruption, and is not ready
 * within {@code timeouts.recovery} at the final stop, although a majority of its cluster runs. A
 * node that loses its monitor, or is restarted and then no longer owns its port as declared, is not
 * checked.
 */
final class NodeExitCheck {
  private static final String NAME = "node-exits";

  /** A single start can fail for a transient reason, such as a port that is still in use. */
  private static final int MIN_FAILED_START_COUNT = 3;

  private static final String DECLARATION_HINT =
      ". If a correct node exits like this, declare it with normal-exit-codes or"
          + " normal-exit-pattern of the plugin external, or with isNormalExit in a Java plugin";

  /** Starts the last part of the reason of an exit. */
  private static final Pattern QUOTED_OUTPUT = Pattern.compile("; logs/\\S+ ends with: ");

  private NodeExitCheck() {}

  static HealthCheck evaluateCheck(RunLog log, Predicate<String> includedNodes) {
    if (log.findRunStart()
        .filter(run -> !run.configuration().database().managesNodes())
        .isPresent()) {
      return new HealthCheck(NAME, Status.SKIPPED, "no agent observes attached nodes");
    }
    NodeTimeline timeline = log.getNodeTimeline();
    ExemptNodes exemptNodes = log.getExemptNodes();
    HealthCheck.Evidence evidence = new HealthCheck.Evidence(includedNodes);
    for (NodeChanged change :
        Stream.concat(timeline.listUnobserved().stream(), timeline.listUnobservedStops().stream())
            .toList()) {
      String text =
          " "
              + change.reason()
              + (change.stopUnobserved() ? " at " : " since ")
              + Quantities.formatMillis(change.elapsedMillis());
      if (exemptNodes.isExempt(change.node())) {
        evidence.addChangeText(Status.PARTLY_CHECKED, change, " is lost or stuck, and" + text);
      } else {
        evidence.addChangeText(Status.NOT_CHECKED, change, text);
      }
    }
    for (String node : log.listUnrecoveredNodes()) {
      if (!exemptNodes.isExempt(node) && !hasSweepResult(log, node)) {
        evidence.addNodeText(Status.NOT_CHECKED, node, UnconfirmedRecovery.REASON);
      }
    }
    Set<String> quotedNodes = new HashSet<>();
    for (NodeChanged change : timeline.listFailures()) {
      evidence.addChangeText(Status.FAILED, change, " " + formatReason(change, quotedNodes));
    }
    LogPatternCheck.addLogEvidence(log, true, evidence);
    for (NodeChanged change : timeline.listRepeatedExits(MIN_FAILED_START_COUNT)) {
      if (timeline.hasBeenUp(change.node()) && !exemptNodes.isStuck(change.node())) {
        evidence.addChangeText(
            Status.FAILED,
            change,
            " never became ready again: it " + formatReason(change, quotedNodes));
      }
    }
    HealthCheck check =
        evidence.decideCheck(
            NAME, "no node exited without a request, and none failed in a requested stop");
    return new HealthCheck(
        NAME,
        check.status(),
        check.detail()
            + (check.hasFailed()
                ? formatDeclarationHint(timeline, includedNodes)
                : formatLimitations(timeline, includedNodes)),
        check.node(),
        check.timeMillis());
  }

  /** Keeps the quoted output only if the node is not yet in {@code quotedNodes}, and adds it. */
  private static String formatReason(NodeChanged change, Set<String> quotedNodes) {
    Matcher output = QUOTED_OUTPUT.matcher(change.reason());
    return output.find() && !quotedNodes.add(change.node())
        ? change.reason().substring(0, output.start())
        : change.reason();
  }

  private static String formatDeclarationHint(
      NodeTimeline timeline, Predicate<String> includedNodes) {
    return timeline.listFailures().stream()
            .anyMatch(change -> change.declarable() && includedNodes.test(change.node()))
        ? DECLARATION_HINT
        : "";
  }

  private static String formatLimitations(NodeTimeline timeline, Predicate<String> includedNodes) {
    List<String> limitations =
        timeline.listLimitations().stream()
            .filter(change -> includedNodes.test(change.node()))
            .map(change -> change.node() + " " + change.limitation())
            .distinct()
            .toList();
    return limitations.isEmpty() ? "" : "; " + HealthCheck.joinFindings(limitations);
  }

  private static boolean hasSweepResult(RunLog log, String node) {
    return log.listSweeps().stream()
        .flatMap(sweep -> sweep.nodes().stream())
        .anyMatch(
            result ->
                result.node().equals(node) && result.status() != ClusterSwept.Status.NOT_CHECKED);
  }
}
