package io.isoproof.run.outcome;

import io.isoproof.run.log.RunLog;
import io.isoproof.run.schedule.TargetRole;
import java.util.List;
import java.util.function.Predicate;

/** The health check {@code node-exits}. */
final class NodeExitCheck {
  private static final String NAME = "node-exits";

  private NodeExitCheck() {}

  static HealthCheck evaluateCheck(RunLog log, Predicate<String> includedNodes) {
    return HealthCheck.createResult(
        NAME,
        log.getProcessExits().stream()
            .filter(exit -> exit.role() == TargetRole.DATABASE && !exit.normal())
            .filter(exit -> includedNodes.test(exit.name()))
            .map(exit -> exit.name() + " " + exit.reason())
            .toList(),
        List.of(),
        "no node exited on its own");
  }
}
