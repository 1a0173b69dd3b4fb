package io.isoproof.agent.process;

import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;
import io.isoproof.agent.protocol.AgentRequest.StartProcess;
import io.isoproof.agent.protocol.ProcessStatus.State;
import io.isoproof.agent.protocol.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a restarted agent needs to find, stop and restart a process.
 *
 * @param faultId the fault that holds the process in state PAUSED or DOWN, or {@link #NO_FAULT}
 */
record ProcessRecord(
    StartProcess request,
    Incarnation incarnation,
    State state,
    long faultId,
    int unplannedExitCount,
    @Nullable String lastExit) {
  static final long NO_FAULT = -1;

  /**
   * The latest start of the process.
   *
   * @param stopCommand the command that stops a service, or empty to send {@code stopSignal}
   * @param displayedCommand the start command as shell text, without secrets
   */
  record Incarnation(
      ProcessTree tree,
      Signal stopSignal,
      List<String> stopCommand,
      String workingDirectory,
      String displayedCommand) {}

  ProcessTree tree() {
    return incarnation.tree();
  }

  boolean usesPipes() {
    return request.role() == Role.WORKER || request.role() == Role.CHECKER;
  }

  boolean expectsProcess() {
    return state == State.RUNNING || state == State.PAUSED;
  }

  ProcessRecord withState(State newState, long newFaultId) {
    return new ProcessRecord(
        request, incarnation, newState, newFaultId, unplannedExitCount, lastExit);
  }

  ProcessRecord withState(State newState) {
    return withState(newState, NO_FAULT);
  }

  ProcessRecord withUnplannedExit(String description) {
    return new ProcessRecord(
        request, incarnation, State.EXITED, NO_FAULT, unplannedExitCount + 1, description);
  }
}
