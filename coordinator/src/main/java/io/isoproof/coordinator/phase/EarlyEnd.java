package io.isoproof.coordinator.phase;

import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.Supervisors;
import java.util.Optional;

/**
 * Why the workload ends before its duration, or does not start.
 *
 * @param requestedByUser whether a stop or fail-fast is that reason
 */
record EarlyEnd(String reason, boolean requestedByUser) {
  static Optional<EarlyEnd> findCause(RunContext context, Supervisors supervisors) {
    if (context.host().isFinishRequested()) {
      return Optional.of(new EarlyEnd("the run's processes died", false));
    }
    if (context.host().isStopRequested()) {
      return Optional.of(new EarlyEnd("a stop was requested", true));
    }
    if (context.getConfiguration().failFast()
        && !supervisors.checker().listAnomalyTypes().isEmpty()) {
      return Optional.of(new EarlyEnd("an anomaly was proven, and fail-fast is set", true));
    }
    return supervisors
        .recorders()
        .findWorkloadStopReason()
        .or(() -> findAlmostFullVolume(context))
        .map(reason -> new EarlyEnd(reason, false));
  }

  /** A node that fills its volume would fail because of the harness. */
  private static Optional<String> findAlmostFullVolume(RunContext context) {
    if (context.database().getAssignment().volumeBytes() == 0) {
      return Optional.empty();
    }
    return context.fleet().listConnectedAgents().stream()
        .flatMap(agent -> agent.getAlmostFullNodes().stream())
        .findFirst()
        .map(node -> "the volume of " + node + " is almost full: raise database.volume-size");
  }
}
