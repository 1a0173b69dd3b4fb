package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Simulated runs whose history has an anomaly, and whose sweep or final check cannot finish. */
class UnreportedProofScenarioTest extends SweepScenario {
  private void startRunWithSlowFinalCheck(DatabaseDefect defect) {
    startRun(defect);
    int checkMillis = Math.toIntExact(2 * run.configuration.timeouts().check().toMillis());
    fleet.machines.forEach(machine -> machine.finalCheckMillis = checkMillis);
  }

  @Test
  void announcedAnomalyIsInvalidAfterTheCheckTimeout() {
    startRunWithSlowFinalCheck(DatabaseDefect.ANOMALY);

    awaitOutcome(Kind.INVALID);
  }

  @Test
  void announcedProofOfAHungCheckerIsFetched() {
    startRunWithSlowFinalCheck(DatabaseDefect.ANOMALY);
    run.scheduleInPhase(RunPhase.CHECKING, 0, this::hangCheckersPeriodically);

    awaitOutcome(Kind.INVALID);

    assertThat(run.findOutcome().orElseThrow().summary())
        .contains("No checker finished")
        .doesNotContain("The results are incomplete");
  }

  @Test
  void healWritesTheProofsThatAnInvalidRunLacks() {
    startRun(DatabaseDefect.ANOMALY);
    fleet.machines.forEach(machine -> machine.finalCheckMillis = 1_000);
    run.scheduleInPhase(RunPhase.CHECKING, 0, () -> setDisksFull(true));
    awaitOutcome(Kind.INVALID);
    assertThat(run.findOutcome().orElseThrow().summary()).contains("'isoproof heal ");
    setDisksFull(false);

    assertThat(run.healRun()).isTrue();

    awaitOutcome(Kind.INVALID);
    assertThat(run.needsHeal()).isFalse();
    assertThat(run.findOutcome().orElseThrow().summary()).doesNotContain("'isoproof heal ");
  }

  @Test
  void validRunDoesNotExitWithZeroUntilAHealHasWrittenItsResults() {
    startRun(DatabaseDefect.NONE);
    fleet.machines.forEach(machine -> machine.finalCheckMillis = 1_000);
    run.scheduleInPhase(RunPhase.CHECKING, 0, () -> setDisksFull(true));
    awaitOutcome(Kind.VALID);
    assertThat(run.findOutcome().orElseThrow().computeExitCode()).isEqualTo(254);
    setDisksFull(false);

    assertThat(run.healRun()).isTrue();

    awaitOutcome(Kind.VALID);
    assertThat(run.findOutcome().orElseThrow().computeExitCode()).isZero();
  }

  @Test
  void healWithoutAnyAgentDoesNotWaitForTheCheckTimeout() {
    startRunWithSlowFinalCheck(DatabaseDefect.NONE);
    awaitOutcome(Kind.UNKNOWN);
    fleet.machines.stream()
        .filter(machine -> machine.getAgent() != null)
        .forEach(SimulatedMachine::cutPower);
    long startMillis = simulator.getNowMillis();

    assertThat(run.healRun()).isTrue();

    assertThat(simulator.getNowMillis() - startMillis)
        .isLessThan(run.configuration.timeouts().check().toMillis());
    assertThat(run.needsHeal()).isTrue();
  }

  private void setDisksFull(boolean diskFull) {
    fleet.machines.forEach(machine -> machine.diskFull = diskFull);
  }

  private void hangCheckersPeriodically() {
    fleet.listProcesses(SimulatedChecker.class).forEach(checker -> checker.hung = true);
    simulator.scheduleAction(1_000, this::hangCheckersPeriodically);
  }

  @Test
  void sealedHistoryIsNotReportedAsUnsealedAfterTheCheckTimeout() {
    startRunWithSlowFinalCheck(DatabaseDefect.NONE);
    run.awaitEnd();

    assertThat(run.findOutcome().orElseThrow().lacksSealedHistory())
        .as(simulator::formatTrace)
        .isFalse();
  }

  @Test
  void healRepeatsACheckThatTimedOut() {
    startRunWithSlowFinalCheck(DatabaseDefect.NONE);
    awaitOutcome(Kind.UNKNOWN);
    fleet.machines.forEach(machine -> machine.finalCheckMillis = 0);

    assertThat(run.healRun()).isTrue();

    awaitOutcome(Kind.VALID);
  }

  @Test
  void anomalyThatOnlyTheFinalCheckFindsIsInvalidWithoutWorkerMachines() {
    startRun(DatabaseDefect.ANOMALY);
    run.database.defectDelayMillis = 22_000;
    run.scheduleInPhase(RunPhase.RUNNING, 21_000, () -> setCheckersCutOff(true));
    run.scheduleInPhase(
        RunPhase.RUNNING,
        29_000,
        () -> List.of("worker-1", "worker-2").forEach(name -> fleet.getMachine(name).cutPower()));
    // The coordinator would give up on checkers that have been cut off for a minute.
    run.scheduleInPhase(
        RunPhase.HEALING,
        30_000,
        () -> fleet.listProcesses(SimulatedChecker.class).forEach(SimulatedProcess::killProcess));
    run.scheduleInPhase(RunPhase.SEALING, 0, () -> setCheckersCutOff(false));

    awaitOutcome(Kind.INVALID);
  }

  private void setCheckersCutOff(boolean cutOff) {
    fleet.machines.forEach(machine -> machine.checkerCutOff = cutOff);
  }
}
