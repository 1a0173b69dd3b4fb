package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.ScheduleOptions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The time from the planned end of the workload to the outcome, with the default timeouts and with
 * the step durations of a run of 14 million keys (journal/time-to-verdict.md).
 */
class TimeToVerdictScenarioTest {
  private static final int WORKLOAD_MILLIS = 16_000;
  private static final int PROCESS_COUNT = 4;
  private static final int SWEEP_MILLIS = 5_000;
  private static final int QUERY_MILLIS = 1_000;
  private static final int FINAL_CHECK_MILLIS = 1_000;
  private static final int LOG_READ_MILLIS = 2_000;

  private static final long MEASUREMENT_TOLERANCE_MILLIS = 1_000;
  private static final int TARGET_MILLIS = 15_000;
  private static final int FAILURE_TARGET_MILLIS = 30_000;

  @Test
  void runWithoutAFailureMeetsTheTarget() {
    verifyVerdictTime(List.of(), FailureKind.CRASH, 0, TARGET_MILLIS);
  }

  /** A simulated checker needs no time to replay the history, unlike a real replacement. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "checker-1",
        "checker-1 checker-2",
        "recorder-1",
        "worker-1",
        "node-1",
        "coordinator-1"
      })
  void machineFailureAtAnyTimeMeetsTheTarget(String names) {
    long maxMillis = 0;
    for (int second = -6; second < 12; second++) {
      FailureKind kind = second % 2 == 0 ? FailureKind.CRASH : FailureKind.PARTITION;
      maxMillis =
          Math.max(
              maxMillis,
              verifyVerdictTime(
                  List.of(names.split(" ")), kind, 1_000 * second, FAILURE_TARGET_MILLIS));
    }
    System.out.println("longest time to the verdict without " + names + ": " + maxMillis + " ms");
  }

  @Test
  void passOverALostNodeEndsWithItsLoss() {
    // The failure's time, timeouts.agent, the other machines' probes, and the remaining phases.
    for (int offsetMillis = 3_000; offsetMillis < 8_000; offsetMillis += 1_000) {
      verifyVerdictTime(List.of("node-1"), FailureKind.CRASH, offsetMillis, offsetMillis + 19_000);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HEALING", "SWEEPING", "SEALING", "CHECKING"})
  void reportedTimeIncludesTheWaitForATakeover(RunPhase phase) {
    try (SimulatedFleet fleet = createFleet(0)) {
      SimulatedRun run = startRun(fleet, DatabaseDefect.NONE);
      run.scheduleInPhase(
          phase,
          0,
          () ->
              new FailureInjector(run)
                  .injectMachineFailure(
                      fleet.getMachine("coordinator-1"),
                      FailureKind.CRASH,
                      FailureInjector.PERMANENT));

      verifyVerdictTime(run, FAILURE_TARGET_MILLIS);

      assertThat(run.millisByVerdictPhase).containsKey("takeover");
    }
  }

  @Test
  void sweepWaitsForTheDigestsOfAnOverloadedChecker() {
    try (SimulatedFleet fleet = createFleet(0)) {
      SimulatedRun run = startRun(fleet, DatabaseDefect.NONE);
      run.queryMillis = 40_000;

      run.awaitEnd();

      assertThat(run.decidedKinds).containsOnly(RunOutcome.Kind.VALID);
      assertThat(run.history.countDigests()).isPositive();
    }
  }

  /** A checker needs long to list the keys of a database that has lost all of them. */
  @ParameterizedTest
  @ValueSource(ints = {QUERY_MILLIS, 20_000, 40_000})
  void listingOfLostWritesRunsDuringTheRereadTimeout(int queryMillis) {
    try (SimulatedFleet fleet = createFleet(0)) {
      SimulatedRun run = startRun(fleet, DatabaseDefect.LOST_WRITE);
      run.queryMillis = queryMillis;

      run.awaitEnd();

      assertThat(run.decidedKinds).containsOnly(RunOutcome.Kind.INVALID);
      long minMillis =
          Math.max(queryMillis, run.configuration.timeouts().resolveReread().toMillis());
      assertThat(run.millisByVerdictPhase.get("rereads"))
          .as(fleet.simulator::formatTrace)
          .isBetween(minMillis, minMillis + 5_000);
    }
  }

  @Test
  void standbyLeavesACrashedCoordinatorTimeToRestart() {
    try (SimulatedFleet fleet = createFleet(0)) {
      SimulatedRun run = startRun(fleet, DatabaseDefect.NONE);
      run.scheduleInPhase(
          RunPhase.SWEEPING,
          0,
          () -> {
            // The machine refuses connections, and its supervisor is slow to restart the process.
            SimulatedSupervisor supervisor =
                fleet.listProcesses(SimulatedSupervisor.class).getFirst();
            supervisor.hung = true;
            new FailureInjector(run).injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0);
            fleet.simulator.scheduleAction(8_000, () -> supervisor.hung = false);
          });

      run.awaitEnd();

      assertThat(fleet.simulator.formatTrace())
          .contains("coordinator-1: took over")
          .doesNotContain("coordinator-2: took over");
    }
  }

  /**
   * Fails {@code machineNames} for good, {@code offsetMillis} after the workload's planned end, and
   * returns the time to the verdict.
   */
  private static long verifyVerdictTime(
      List<String> machineNames, FailureKind kind, int offsetMillis, int targetMillis) {
    try (SimulatedFleet fleet = createFleet(offsetMillis)) {
      SimulatedRun run = startRun(fleet, DatabaseDefect.NONE);
      FailureInjector injector = new FailureInjector(run);
      machineNames.forEach(
          name ->
              injector.scheduleMachineFailure(
                  WORKLOAD_MILLIS + offsetMillis, name, kind, FailureInjector.PERMANENT));
      return verifyVerdictTime(run, targetMillis);
    }
  }

  /** Also compares the reported time with the true one. */
  private static long verifyVerdictTime(SimulatedRun run, int targetMillis) {
    Simulator simulator = run.simulator;
    // A coordinator writes these times when it has the results.
    while (run.millisByVerdictPhase.isEmpty()) {
      assertThat(run.isActive()).as(simulator::formatTrace).isTrue();
      simulator.sleepMillis(100);
    }
    long verdictMillis =
        simulator.getNowMillis() - run.getStartMillis(RunPhase.RUNNING) - WORKLOAD_MILLIS;
    assertThat(run.decidedKinds).as(simulator::formatTrace).containsOnly(RunOutcome.Kind.VALID);
    assertThat(verdictMillis).as(simulator::formatTrace).isLessThan(targetMillis);
    assertThat(run.millisByVerdictPhase.values().stream().mapToLong(Long::longValue).sum())
        .as(() -> run.millisByVerdictPhase + "\n" + simulator.formatTrace())
        .isCloseTo(verdictMillis, within(MEASUREMENT_TOLERANCE_MILLIS));
    return verdictMillis;
  }

  private static SimulatedFleet createFleet(long seed) {
    SimulatedFleet fleet =
        new SimulatedFleet(new Simulator(seed), SimulatedFleet.Layout.DEDICATED, true);
    fleet.addMachines("extra-worker-", PROCESS_COUNT - 2, Role.WORKER);
    fleet.addMachines("checker-", 2, Role.CHECKER);
    fleet.machines.forEach(machine -> machine.finalCheckMillis = FINAL_CHECK_MILLIS);
    return fleet;
  }

  private static SimulatedRun startRun(SimulatedFleet fleet, DatabaseDefect defect) {
    SimulatedRun run = new SimulatedRun(fleet, createConfiguration(), defect);
    run.recentKeyCount = 6;
    run.delaysReads = false;
    run.maxTickDelayMillis = 50;
    run.sweepReadMillis = PROCESS_COUNT * SWEEP_MILLIS;
    run.queryMillis = QUERY_MILLIS;
    run.scheduleInPhase(RunPhase.RUNNING, 0, () -> run.logReadMillis = LOG_READ_MILLIS);
    return run;
  }

  private static TestConfiguration createConfiguration() {
    TestConfiguration base =
        SimulatedRun.createConfiguration(
            1, WORKLOAD_MILLIS / 1_000, PROCESS_COUNT, ScheduleOptions.NONE);
    return new TestConfiguration(
        base.name(),
        base.duration(),
        base.seed(),
        base.consistencyModels(),
        base.durability(),
        base.sweepAllNodes(),
        base.failFast(),
        base.database(),
        base.workload(),
        base.recording(),
        base.faults(),
        new TestConfiguration.Timeouts(
            /* startup= */ Duration.ofMinutes(3),
            /* recorderMajority= */ Duration.ofMinutes(3),
            /* agent= */ Duration.ofSeconds(15),
            /* heal= */ Duration.ofMinutes(1),
            /* recovery= */ Duration.ofMinutes(3),
            /* settle= */ Duration.ofSeconds(2),
            /* sweep= */ Duration.ofMinutes(4),
            /* reread= */ Duration.ofSeconds(30),
            /* check= */ Duration.ofMinutes(11)),
        base.health(),
        base.maxLostCount());
  }
}
