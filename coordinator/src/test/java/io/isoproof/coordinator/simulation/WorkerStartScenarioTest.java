package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How a start or a pause of the only worker process affects the longest outage. */
class WorkerStartScenarioTest extends SweepScenario {
  @Test
  void slowDriverOfEachProcessIsNoOutage() {
    startRun(DatabaseDefect.NONE);
    run.database.driverLoadMillis = 6_000;
    scheduleAction(12_000, this::crashWorker);

    assertThat(awaitLongestOutageMillis()).isLessThan(2_500);
  }

  @Test
  void driverThatWaitsForTheDatabaseIsAnOutage() {
    startRun(DatabaseDefect.NONE);
    run.database.driverLoadMillis = 500;
    scheduleAction(
        5_000,
        () -> {
          run.database.driverLoadMillis = 20_000;
          crashWorker();
        });

    assertThat(awaitLongestOutageMillis()).isGreaterThan(16_000);
  }

  /**
   * The process runs for 3.1 s of an outage of 6 s. Up to a status interval of its pause counts.
   */
  @Test
  void pauseDoesNotLengthenAnOutage() {
    startRun(DatabaseDefect.NONE);
    scheduleAction(5_000, () -> run.database.refusesAppends = true);
    scheduleAction(7_000, () -> setWorkerHung(true));
    scheduleAction(9_900, () -> setWorkerHung(false));
    scheduleAction(11_000, () -> run.database.refusesAppends = false);

    assertThat(awaitLongestOutageMillis()).isBetween(2_000L, 4_300L);
  }

  private void setWorkerHung(boolean hung) {
    fleet.listProcesses(SimulatedWorker.class).getFirst().hung = hung;
  }

  @Test
  void startsWithoutARouteToTheRecordersAreNoOutage() {
    startRun(DatabaseDefect.NONE);
    scheduleAction(2_000, () -> fleet.machines.forEach(machine -> machine.workersCutOff = true));
    for (int millis = 3_000; millis < 24_000; millis += 4_000) {
      scheduleAction(millis, this::crashWorker);
    }
    scheduleAction(26_000, () -> fleet.machines.forEach(machine -> machine.workersCutOff = false));

    assertThat(awaitLongestOutageMillis()).isLessThan(2_500);
  }

  /**
   * The process moves in an outage, and returns because its replacement hangs. The agent starts the
   * next one only when the first has stopped, and a second request would stop that one.
   */
  @Test
  void statusOfAStoppingProcessCausesNoSecondStop() {
    run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(1, 60, 1, ScheduleOptions.NONE),
            DatabaseDefect.NONE);
    List<Long> stopRequestMillis = new ArrayList<>();
    List<Long> earlyStopMillis = new ArrayList<>();
    scheduleAction(
        2_000,
        () -> {
          SimulatedWorker first = fleet.listProcesses(SimulatedWorker.class).getFirst();
          fleet.machines.forEach(machine -> machine.workerStartupMillis = 1_000_000);
          first.machine.workerStartupMillis = 0;
          first.machine.beforeStopRequest = () -> stopRequestMillis.add(simulator.getNowMillis());
          run.database.refusesAppends = true;
          runWhen(
              () -> !first.isAlive(),
              () -> {
                first.machine.getAgent().hangsInLaunch = true;
                simulator.scheduleAction(3_000, first::processTick); // Prints a status.
                simulator.scheduleAction(5_000, () -> earlyStopMillis.addAll(stopRequestMillis));
              });
        });

    run.awaitEnd();

    assertThat(earlyStopMillis).as(simulator::formatTrace).hasSize(1);
  }

  /** The start takes 60 s, and its timeout is 22.5 s. A tick has 200 ms. */
  @ParameterizedTest
  @CsvSource({"1, true", "10, false", "200, true"})
  void silentProcessIsReplacedOnlyIfItIsIdleOrInAnEndlessLoop(
      int cpuMillisPerTick, boolean expectsReplacement) {
    startRun(DatabaseDefect.NONE);
    fleet.machines.forEach(machine -> machine.workerStartupMillis = 60_000);
    runWhen(
        () -> !fleet.listProcesses(SimulatedWorker.class).isEmpty(),
        () -> {
          fleet.listProcesses(SimulatedWorker.class).getFirst().cpuMillisPerTick = cpuMillisPerTick;
          fleet.machines.forEach(machine -> machine.workerStartupMillis = 0);
        });

    awaitOutcome(RunOutcome.Kind.VALID);

    assertThat(run.readLog().getWorkerAssignments())
        .as(simulator::formatTrace)
        .hasSize(expectsReplacement ? 2 : 1);
  }

  @Test
  void progressSaysThatItsCountsAreStaleWhileNoProcessReports() {
    startRun(DatabaseDefect.NONE);
    scheduleAction(2_000, () -> setWorkerAgentHung(true));
    scheduleAction(12_000, () -> setWorkerAgentHung(false));

    assertThat(awaitLongestOutageMillis()).isLessThan(1_000);
    assertThat(simulator.formatTrace()).containsOnlyOnce("no worker process has reported for");
  }

  private void setWorkerAgentHung(boolean hung) {
    fleet.listProcesses(SimulatedWorker.class).getFirst().machine.getAgent().hung = hung;
  }

  private void scheduleAction(int elapsedMillis, Runnable action) {
    run.scheduleInPhase(RunPhase.RUNNING, elapsedMillis, action);
  }

  private void crashWorker() {
    injector.injectFailure(Victim.WORKER, FailureKind.CRASH, 0);
  }

  private long awaitLongestOutageMillis() {
    run.awaitEnd();
    return run.checkStoredHistory().run().coverage().longestOutageMillis();
  }
}
