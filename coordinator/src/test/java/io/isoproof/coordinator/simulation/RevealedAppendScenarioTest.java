package io.isoproof.coordinator.simulation;

import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.SweepKind;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Key 0 ends in an indeterminate append, which no read has returned when the checker lists the key,
 * and in an acknowledged one that n3 lacks. So the list of n3 has the expected length.
 */
class RevealedAppendScenarioTest extends SweepScenario {
  private void startRunWithRevealedAppend(int publishDelayMillis) {
    startRun(DatabaseDefect.DIVERGED_REPLICA);
    run.database.defectDelayMillis = Long.MAX_VALUE;
    run.database.publishDelayMillis = publishDelayMillis;
    run.scheduleInPhase(
        RunPhase.RUNNING,
        29_000,
        () -> {
          executeAppend(Outcome.INDETERMINATE);
          run.database.defectDelayMillis = 0;
          while (!run.database.hasDefectOccurred()) {
            executeAppend(Outcome.OK);
          }
        });
  }

  private SimulatedWorker getWorker() {
    return fleet.listProcesses(SimulatedWorker.class).getFirst();
  }

  private void executeAppend(Outcome recordedOutcome) {
    List<MicroOperation> operations = List.of(getWorker().generateAppendTo(0));
    run.database.executeTransaction(getWorker(), operations, /* isWorkload= */ true);
    recordOperations(recordedOutcome, operations);
  }

  private void recordOperations(Outcome outcome, List<MicroOperation> operations) {
    getWorker()
        .recordTransaction(new SimulatedDatabase.Reply(outcome, operations, 0), SweepKind.NONE);
  }

  @Test
  void appendThatAConfirmationRevealsDoesNotMakeUpForAMissingOne() {
    startRunWithRevealedAppend(7_000);
    // Without the confirming append, the list of n3 stays a prefix of the others.
    runWhen(run.database::hasDefectOccurred, run.database::stallDivergedKey);

    assertStatuses(awaitOutcome(Kind.UNHEALTHY), Status.PASSED, Status.PASSED, Status.FAILED);
  }

  @Test
  void nodeWithAShorterListDoesNotPassAfterAConfirmedLoss() {
    startRunWithRevealedAppend(1_500);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        20_000,
        () -> recordOperations(Outcome.OK, List.of(getWorker().generateAppendTo(1))));

    assertStatuses(awaitOutcome(Kind.INVALID), Status.PASSED, Status.PASSED, Status.NOT_CHECKED);
  }
}
