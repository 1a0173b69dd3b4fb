package io.isoproof.agent.service;

import io.isoproof.agent.protocol.ProcessStatus.State;
import io.isoproof.api.FaultEffect;
import java.util.Optional;

/** Checks that a fault still has its effect on a process. It never waits for a transition. */
final class ProcessFaultWatch {
  private ProcessFaultWatch() {}

  /**
   * Returns what has released {@code process}, which a fault with {@code effect} has stopped or
   * suspended. It checks the process's state, which an overlapping fault may have changed from
   * paused to down.
   */
  static Optional<String> findRelease(long faultId, FaultEffect effect, SupervisedProcess process) {
    ProcessRecord record = process.getRecord();
    if (!(record.faultIds().contains(faultId) ? effect.disablesTargets() : effect.haltsTargets())) {
      return Optional.empty();
    }

    String name = record.request().name();
    if (!record.faultIds().contains(faultId)) {
      return record.expectsProcess()
          ? Optional.of(name + " was started again")
          : Optional.of(name + " exited").filter(_ -> effect == FaultEffect.SUSPENDS_NODE);
    }
    Optional<String> cause =
        record.state() == State.PAUSED
            ? process.getControl().findResumedProcess()
            : process.getControl().findRestartedServer().filter(_ -> !record.stopPending());
    // Another fault's clean stop resumes the process, after it has changed the state.
    return cause.filter(_ -> process.getRecord().state() == record.state());
  }
}
