package io.isoproof.run.outcome;

import io.isoproof.run.log.RunLog;
import io.isoproof.run.schedule.TargetRole;
import java.util.List;

/** The health check {@code node-exits}. */
final class NodeExitCheck {
  private static final String NAME = "node-exits";

  private NodeExitCheck() {}

  static HealthCheck evaluateCheck(RunLog log) {
    return HealthCheck.createResult(
        NAME,
        log.getProcessExits().stream()
            .filter(exit -> exit.role() == TargetRole.DATABASE && !exit.normal())
            .map(exit -> exit.name() + " " + exit.reason())
            .toList(),
        List.of(),
        "no node exited on its own");
  }
}
