package io.isoproof.run.outcome;

import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.ExemptNodes;
import io.isoproof.run.log.NodeChanged;
import io.isoproof.run.log.NodeTimeline;
import io.isoproof.run.log.RunLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The health check {@code node-exits}. */
final class NodeExitCheck {
  private static final String NAME = "node-exits";

  /** A single start can fail for a transient reason, such as a port that is still in use. */
  private static final int MIN_FAILED_START_COUNT = 3;

  private NodeExitCheck() {}

  static HealthCheck evaluateCheck(RunLog log, Predicate<String> includedNodes) {
    if (log.findRunStart()
        .filter(run -> !run.configuration().database().managesNodes())
        .isPresent()) {
      return new HealthCheck(NAME, HealthCheck.Status.SKIPPED, "no agent observes attached nodes");
    }
    NodeTimeline timeline = log.getNodeTimeline();
    ExemptNodes exemptNodes = log.getExemptNodes();
    Predicate<String> isExempt = exemptNodes::isExempt;
    List<NodeChanged> unobserved = timeline.listUnobserved();
    List<String> failures =
        new ArrayList<>(describeChanges(timeline.listFailures(), includedNodes).toList());
    failures.addAll(LogPatternCheck.listCrashes(log, includedNodes));
    timeline.listRepeatedExits(MIN_FAILED_START_COUNT).stream()
        .filter(change -> timeline.hasBeenUp(change.node()))
        .filter(change -> includedNodes.test(change.node()) && !exemptNodes.isStuck(change.node()))
        .forEach(
            change ->
                failures.add(change.node() + " never became ready again: it " + change.reason()));
    return HealthCheck.createResult(
            NAME,
            failures,
            Stream.concat(
                    describeChanges(unobserved, includedNodes.and(isExempt.negate())),
                    LogPatternCheck.listMissingCrashEvidence(log, includedNodes).stream())
                .toList(),
            "no ready node exited on its own, and none failed in a requested stop")
        .withExemptions(
            "lost or stuck: ", describeChanges(unobserved, includedNodes.and(isExempt)).toList());
  }

  private static Stream<String> describeChanges(
      List<NodeChanged> changes, Predicate<String> nodes) {
    return changes.stream()
        .filter(change -> nodes.test(change.node()))
        .map(
            change ->
                change.node()
                    + " "
                    + change.reason()
                    + (change.failed()
                        ? ""
                        : " since " + Quantities.formatMillis(change.elapsedMillis())));
  }
}
