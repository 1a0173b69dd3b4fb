package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.SweepKind;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome.Kind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  private MicroOperation generateAppendTo(int keyIndex) {
    return getWorker().generateAppendTo(SimulatedRun.getKey(keyIndex));
  }

  private void executeAppend(Outcome recordedOutcome) {
    List<MicroOperation> operations = List.of(generateAppendTo(0));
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
  void appendThatAConfirmationRevealsDoesNotMakeUpForALostOne() {
    startRun(DatabaseDefect.NONE);
    run.database.publishDelayMillis = 7_000;
    run.scheduleInPhase(
        RunPhase.RUNNING,
        29_000,
        () -> {
          executeAppend(Outcome.INDETERMINATE);
          recordOperations(Outcome.OK, List.of(generateAppendTo(0)));
        });

    assertThat(awaitOutcome(Kind.INVALID).lostKey())
        .as(simulator::formatTrace)
        .isEqualTo(SimulatedRun.getKey(0));
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 3", "1, 0", "3, 0"})
  void lostAppendIsConfirmedIfTheConfirmingTaskRepeatsAnAttempt(
      int abortedCount, int unansweredCount) {
    startRun(DatabaseDefect.NONE);
    run.database.publishDelayMillis = 7_000;
    runWhen(
        () -> run.database.reads.firstReadMillis >= 0,
        () -> {
          run.database.refusesAppends = abortedCount > 0;
          runWhen(
              () -> countConfirmations() >= abortedCount,
              () -> run.database.refusesAppends = false);
        });
    run.database.unansweredConfirmationCount = unansweredCount;
    run.scheduleInPhase(
        RunPhase.RUNNING,
        29_000,
        () -> {
          executeAppend(Outcome.INDETERMINATE);
          recordOperations(Outcome.OK, List.of(generateAppendTo(0)));
        });

    assertThat(awaitOutcome(Kind.INVALID).lostKey())
        .as(simulator::formatTrace)
        .isEqualTo(SimulatedRun.getKey(0));
    assertThat(countConfirmations()).isGreaterThan(abortedCount + unansweredCount);
  }

  @Test
  void nodeWithAShorterListDoesNotPassAfterAConfirmedLoss() {
    startRunWithRevealedAppend(1_500);
    run.scheduleInPhase(
        RunPhase.RUNNING, 20_000, () -> recordOperations(Outcome.OK, List.of(generateAppendTo(1))));

    assertStatuses(awaitOutcome(Kind.INVALID), Status.PASSED, Status.PASSED, Status.NOT_CHECKED);
  }

  /**
   * Key 0 lags on n3 until it is listed. After each listing, an indeterminate transaction commits
   * that appends to the listed key and to the next. The third loses its second append.
   */
  @Test
  void appendThatTheThirdRereadRevealsAsMissingIsALostWrite() {
    startRun(DatabaseDefect.NONE);
    List<List<MicroOperation>> lateCommits = new ArrayList<>();
    run.database.emptiedKeyCount = 1;
    run.scheduleInPhase(
        RunPhase.RUNNING,
        29_000,
        () -> {
          executeAppend(Outcome.OK);
          for (int key = 0; key < 3; key++) {
            List<MicroOperation> operations =
                List.of(generateAppendTo(key), generateAppendTo(key + 1));
            recordOperations(Outcome.INDETERMINATE, operations);
            lateCommits.add(key < 2 ? operations : operations.subList(0, 1));
          }
        });
    run.database.failsRead =
        (_, _) -> {
          int listingCount = run.history.clustersByQueryId.size();
          if (!lateCommits.isEmpty() && listingCount > 3 - lateCommits.size()) {
            run.database.emptiedKeyCount = 0;
            run.database.executeTransaction(
                getWorker(), lateCommits.removeFirst(), /* isWorkload= */ true);
          }
          return false;
        };

    assertThat(awaitOutcome(Kind.INVALID).lostKey()).isEqualTo(SimulatedRun.getKey(3));
  }
}
