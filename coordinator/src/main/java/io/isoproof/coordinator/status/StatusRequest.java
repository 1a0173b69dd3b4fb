package io.isoproof.coordinator.status;

import io.isoproof.run.state.RunDescription;
import io.isoproof.run.state.RunStatus;
import io.isoproof.transport.Request;

/** A request of a standby or an operator to the active coordinator. */
public sealed interface StatusRequest<R> extends Request<R> {
  /** Returns the latest status. */
  record GetRunStatus() implements StatusRequest<RunStatus> {}

  /** Returns what a standby needs to take over. Fails until the run has been placed. */
  record DescribeRun() implements StatusRequest<RunDescription> {}

  /** Returns the settings of run {@code runId} that its description lacks. For a standby. */
  record GetPrivateSettings(String runId) implements StatusRequest<PrivateSettings> {}

  /** Ends the workload. The run then heals, sweeps, seals and checks. */
  record StopRun() implements StatusRequest<RunStatus> {}

  /**
   * Ends the workload only if the coordinator serves {@code runId}, which is a cell's or a whole
   * run's.
   *
   * @param byUser false if the run's processes died, so that the cell is judged on its whole plan
   */
  record StopCell(String runId, boolean byUser) implements StatusRequest<RunStatus> {}
}
