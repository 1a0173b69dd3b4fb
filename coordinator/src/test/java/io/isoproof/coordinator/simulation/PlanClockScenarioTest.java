package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulated runs in which the workers' clock and the coordinator's plan could disagree. */
class PlanClockScenarioTest {
  private static final int DELAY_MILLIS = 7_000;

  enum DelayCause {
    COORDINATOR_PARTITION,
    AGENT_HANG
  }

  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, true);

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @EnumSource
  void workerWhoseFirstStatusIsDelayedGetsTheOriginOfTheWorkload(DelayCause cause) {
    SimulatedRun run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(1, 40, 1, ScheduleOptions.NONE),
            DatabaseDefect.NONE);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        5_000,
        () -> {
          fleet.listProcesses(SimulatedWorker.class).forEach(SimulatedProcess::killProcess);
          runAfterWorkerStart(worker -> delayStatuses(worker.machine, cause));
        });

    run.awaitEnd();

    assertThat(run.clockPauseMillis).as(simulator::formatTrace).isLessThan(500);
    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(RunOutcome.Kind.VALID);
  }

  @Test
  void successorAppliesNoFaultWhileTheWorkerHangs() {
    assertFaultIsAppliedUnderLoad(worker -> worker.hung = true);
  }

  @Test
  void successorAppliesNoFaultWhileALostWorkerIsReplaced() {
    assertFaultIsAppliedUnderLoad(
        worker -> {
          fleet.machines.forEach(machine -> machine.workerStartupMillis = 10_000);
          worker.machine.cutPower();
        });
  }

  @Test
  void faultIsNoCoverageIfTheWorkerFailsAgainInTheRepeatedPartOfThePlan() {
    SimulatedRun run =
        startTakeover(
            worker -> {
              worker.hung = true;
              runAfterWorkloadResumes(next -> next.hung = true);
            });

    run.awaitEnd();

    assertThat(run.checkStoredHistory().run().coverage().effectiveFaultCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void outageCountsAlthoughTheOtherPassHasCommitsAtItsTimes(boolean isInFirstPass) {
    SimulatedRun run = startTakeover(worker -> worker.hung = true);
    run.scheduleInPhase(RunPhase.RUNNING, 4_000, () -> run.database.refusesAppends = isInFirstPass);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        14_000,
        () -> {
          run.database.refusesAppends = !isInFirstPass;
          runAfterWorkloadResumes(
              _ -> simulator.scheduleAction(10_000, () -> run.database.refusesAppends = false));
        });

    run.awaitEnd();

    assertThat(run.checkStoredHistory().run().coverage().longestOutageMillis())
        .as(simulator::formatTrace)
        .isBetween(7_000L, 11_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void faultIsCoverageIfTheCoordinatorHangsBeforeItsConfirmation(boolean hasStandby) {
    SimulatedRun run = startRunWithOneFault(8);
    run.scheduleInPhase(
        RunPhase.RUNNING, 0, () -> fleet.getMachine("coordinator-2").hung = !hasStandby);
    hangCoordinatorAfterEffect(run);

    run.awaitEnd();

    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(RunOutcome.Kind.VALID);
  }

  @Test
  void faultThatAHungAgentAppliesAfterTheWorkloadIsNoCoverageAfterATakeover() {
    SimulatedRun run = startRunWithOneFault(8);
    run.scheduleInPhase(
        RunPhase.RUNNING, 6_900, () -> run.database.getNode(0).machine.getAgent().hung = true);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        7_900,
        () -> new FailureInjector(run).injectFailure(Victim.COORDINATOR, FailureKind.HANG, 30_000));
    run.scheduleInPhase(
        RunPhase.RUNNING, 12_000, () -> run.database.getNode(0).machine.getAgent().hung = false);

    run.awaitEnd();

    assertThat(run.readLog().getFaults().getFirst().effective())
        .as(simulator::formatTrace)
        .isTrue();
    assertThat(run.checkStoredHistory().run().coverage().effectiveFaultCount()).isZero();
  }

  @Test
  void samplesOfASweepUnderHealAreNoOutage() {
    SimulatedRun run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(1, 20, 1, ScheduleOptions.NONE),
            DatabaseDefect.STALLED_REPLICA);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        3_000,
        () -> new FailureInjector(run).injectFailure(Victim.HARNESS, FailureKind.CRASH, 0));
    run.awaitEnd();
    simulator.sleepMillis(20_000);
    fleet.listProcesses(SimulatedWorker.class).forEach(SimulatedProcess::killProcess);

    assertThat(run.healRun()).isTrue();

    assertThat(run.checkStoredHistory().run().coverage().longestOutageMillis()).isLessThan(2_000);
  }

  @Test
  void faultThatAPredecessorAppliedWithoutLoadIsNoCoverageOfTheResumedPlan() {
    SimulatedRun run = startRunWithOneFault(60);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        1_000,
        () -> fleet.listProcesses(SimulatedWorker.class).forEach(worker -> worker.hung = true));
    crashCoordinatorAndWorkersAfterEffect(run);

    run.awaitEnd();

    assertThat(run.readLog().getEndedPasses()).hasSize(1);
    assertThat(run.checkStoredHistory().run().coverage().effectiveFaultCount())
        .as(simulator::formatTrace)
        .isZero();
  }

  @Test
  void faultThatAHungAgentAppliesAfterTheLoadHasEndedIsNoCoverage() {
    SimulatedRun run = startRunWithOneFault(60);
    SimulatedMachine machine = fleet.getMachine("node-1");
    run.scheduleInPhase(RunPhase.RUNNING, 6_900, () -> machine.getAgent().hung = true);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        9_000,
        () -> fleet.listProcesses(SimulatedWorker.class).forEach(worker -> worker.hung = true));
    // The worker's agent hangs too, so its statuses arrive at the time of the effect.
    List<SimulatedMachine> machines = List.of(machine, fleet.getMachine("worker-1"));
    run.scheduleInPhase(RunPhase.RUNNING, 6_900, () -> machines.getLast().getAgent().hung = true);
    run.scheduleInPhase(
        RunPhase.RUNNING, 17_000, () -> machines.forEach(each -> each.getAgent().hung = false));

    run.awaitEnd();

    assertThat(run.readLog().getFaults().getFirst().effective())
        .as(simulator::formatTrace)
        .isTrue();
    assertThat(run.checkStoredHistory().run().coverage().effectiveFaultCount()).isZero();
  }

  private void crashCoordinatorAndWorkersAfterEffect(SimulatedRun run) {
    if (run.effectMillisByFaultId.isEmpty()) {
      simulator.scheduleAction(1, () -> crashCoordinatorAndWorkersAfterEffect(run));
    } else {
      new FailureInjector(run).injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0);
      fleet.listProcesses(SimulatedWorker.class).forEach(SimulatedProcess::killProcess);
    }
  }

  private void hangCoordinatorAfterEffect(SimulatedRun run) {
    if (run.effectMillisByFaultId.isEmpty()) {
      simulator.scheduleAction(1, () -> hangCoordinatorAfterEffect(run));
    } else {
      new FailureInjector(run).injectFailure(Victim.COORDINATOR, FailureKind.HANG, 4_500);
    }
  }

  private void runAfterWorkloadResumes(Consumer<SimulatedWorker> action) {
    fleet.listProcesses(SimulatedWorker.class).stream()
        .filter(worker -> !worker.hung && worker.isRunningWorkload())
        .findFirst()
        .ifPresentOrElse(
            action, () -> simulator.scheduleAction(10, () -> runAfterWorkloadResumes(action)));
  }

  private SimulatedRun startRunWithOneFault(int durationSeconds) {
    FaultSpecification pause =
        new FaultSpecification(FaultTypes.PAUSE, TargetRole.DATABASE, TargetSelector.NAMED)
            .withTargets(TargetSelector.NAMED, List.of("n1"));
    ScheduleOptions faults =
        new ScheduleOptions(
            List.of(),
            Duration.ZERO,
            Duration.ZERO,
            List.of(new ScheduledFault(7_000, 1_000, pause)));
    return new SimulatedRun(
        fleet,
        SimulatedRun.createConfiguration(1, durationSeconds, 1, faults),
        DatabaseDefect.NONE);
  }

  /** The only fault is due between the coordinator's failure and that of the only worker. */
  private SimulatedRun startTakeover(Consumer<SimulatedWorker> workerFailure) {
    SimulatedRun run = startRunWithOneFault(60);
    run.scheduleInPhase(
        RunPhase.RUNNING, 3_000, () -> fleet.getMachine("coordinator-1").cutPower());
    run.scheduleInPhase(
        RunPhase.RUNNING,
        14_000,
        () -> fleet.listProcesses(SimulatedWorker.class).forEach(workerFailure));
    return run;
  }

  private void assertFaultIsAppliedUnderLoad(Consumer<SimulatedWorker> workerFailure) {
    SimulatedRun run = startTakeover(workerFailure);

    run.awaitEnd();

    long effectMillis = run.effectMillisByFaultId.get(1L);
    assertThat(
            run.observer
                .getSamples(run.database)
                .load()
                .containsAll(effectMillis - 1_000, effectMillis + 1_000))
        .as(simulator::formatTrace)
        .isTrue();
    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(RunOutcome.Kind.VALID);
  }

  private void runAfterWorkerStart(Consumer<SimulatedWorker> action) {
    fleet.listProcesses(SimulatedWorker.class).stream()
        .findFirst()
        .ifPresentOrElse(
            action, () -> simulator.scheduleAction(1, () -> runAfterWorkerStart(action)));
  }

  private void delayStatuses(SimulatedMachine machine, DelayCause cause) {
    Consumer<Boolean> toggle =
        switch (cause) {
          case COORDINATOR_PARTITION -> on -> fleet.getMachine("coordinator-1").isolated = on;
          case AGENT_HANG -> on -> machine.getAgent().hung = on;
        };
    toggle.accept(true);
    simulator.scheduleAction(DELAY_MILLIS, () -> toggle.accept(false));
  }
}
