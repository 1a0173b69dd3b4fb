package io.isoproof.coordinator.phase;

import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.RunPhase;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The run's current phase, and the records of its changes. Owned by the event loop. */
final class PhaseLog {
  private final RunContext context;
  private RunPhase phase;

  PhaseLog(RunContext context, RunPhase initialPhase) {
    this.context = context;
    phase = initialPhase;
  }

  RunPhase getPhase() {
    return phase;
  }

  /** Changes the phase without a record, also to an earlier one. */
  void setPhase(RunPhase newPhase) {
    phase = newPhase;
  }

  void enterPhase(RunPhase next) {
    enterPhase(next, null, null, List.of());
  }

  /** Logs {@code next}, unless a predecessor has already passed that phase. */
  void enterPhase(
      RunPhase next,
      @Nullable EarlyEnd earlyEnd,
      @Nullable Long elapsedMillis,
      List<Integer> unreachableStreamIds) {
    if (next.compareTo(phase) > 0) {
      phase = next;
      context
          .log()
          .appendRecord(
              new ControlRecord.PhaseStarted(
                  context.getWallTimeMillis(),
                  next,
                  earlyEnd == null ? null : context.database().redactSecrets(earlyEnd.reason()),
                  earlyEnd != null && earlyEnd.requestedByUser(),
                  elapsedMillis,
                  unreachableStreamIds));
      context.printMessage(next + (earlyEnd == null ? "" : ", because " + earlyEnd.reason()));
    }
  }

  /** Returns whether a majority has acknowledged every record in time. */
  boolean awaitDurableLog() {
    return context
        .loop()
        .runUntil(
            context.log().createDurabilityCondition(), context.getTimeouts().recorderMajority());
  }
}
