package io.isoproof.agent.service;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.Fault.ProcessFault;
import io.isoproof.agent.protocol.ProcessStatus.State;
import java.util.Optional;

/** Checks that a fault still has its effect on a process. It never waits for a transition. */
final class ProcessFaultWatch {
  private ProcessFaultWatch() {}

  /** Returns what has ended the effect on {@code process}, to which the fault was applied. */
  static Optional<String> findLostEffect(
      long faultId, ProcessFault fault, SupervisedProcess process) {
    return switch (fault) {
      case Fault.ClockOffset _ -> process.getControl().findLostClockOffset();
      case Fault.Pause _ -> findRelease(faultId, process, /* endsAtExit= */ true);
      case Fault.Crash _, Fault.Restart _ -> findRelease(faultId, process, /* endsAtExit= */ false);
    };
  }

  /**
   * Checks the process's state, which an overlapping fault may have changed from paused to down.
   */
  private static Optional<String> findRelease(
      long faultId, SupervisedProcess process, boolean endsAtExit) {
    ProcessRecord record = process.getRecord();
    String name = record.request().name();
    if (!record.faultIds().contains(faultId)) {
      return record.expectsProcess()
          ? Optional.of(name + " was started again")
          : Optional.of(name + " exited").filter(_ -> endsAtExit);
    }
    Optional<String> cause =
        record.state() == State.PAUSED
            ? process.getControl().findResumedProcess()
            : process.getControl().findRestartedServer().filter(_ -> !record.stopPending());
    // Another fault's clean stop resumes the process, after it has changed the state.
    return cause.filter(_ -> process.getRecord().state() == record.state());
  }
}
