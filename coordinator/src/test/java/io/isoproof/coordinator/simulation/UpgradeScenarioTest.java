package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An upgrade from version 1 to 2, whose steps of 2 s are planned at 5 s, 8 s and 11 s. */
class UpgradeScenarioTest {
  private static final List<String> NODES = List.of("n1", "n2", "n3");

  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);
  private SimulatedRun run;

  private void startRun(ScheduledFault... otherFaults) {
    List<ScheduledFault> faults = Stream.concat(planSteps(), Stream.of(otherFaults)).toList();
    ScheduleOptions options = new ScheduleOptions(List.of(), Duration.ZERO, Duration.ZERO, faults);
    run =
        new SimulatedRun(
            fleet, SimulatedRun.createConfiguration(1, 90, 2, options, 1), DatabaseDefect.NONE);
  }

  private static Stream<ScheduledFault> planSteps() {
    FaultSpecification upgrade =
        new FaultSpecification(FaultTypes.UPGRADE, TargetRole.DATABASE, TargetSelector.NAMED)
            .withParameters(Map.of("version", "2"));
    return NODES.stream()
        .map(
            node ->
                new ScheduledFault(
                    5_000 + 3_000L * NODES.indexOf(node),
                    2_000,
                    upgrade.withTargets(TargetSelector.NAMED, List.of(node))));
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  /** Also verifies that no step began before the previous one was healed. */
  private RunLog awaitOutcome(RunOutcome.Kind expectedKind) {
    run.awaitEnd();
    assertThat(run.findOutcome().orElseThrow().kind())
        .as(simulator::formatTrace)
        .isEqualTo(expectedKind);
    List<FaultRecord> steps =
        run.readLog().getFaults().stream()
            .filter(fault -> fault.specification().hasType(FaultTypes.UPGRADE))
            .toList();
    for (int index = 1; index < steps.size(); index++) {
      assertThat(steps.get(index).intendedAtMillis())
          .isGreaterThanOrEqualTo(steps.get(index - 1).healedAtMillis());
    }
    return run.readLog();
  }

  private static Stream<List<String>> streamVersions(RunLog log) {
    return NODES.stream().map(node -> log.getNodeTimeline().listVersions(node, "1"));
  }

  @Test
  void stepWaitsForTheRecoveryOfThePreviousNodeAndKeepsItsDuration() {
    startRun();
    run.scheduleInPhase(RunPhase.RUNNING, 1_000, () -> run.database.recoveryMillis = 10_000);

    RunLog log = awaitOutcome(RunOutcome.Kind.VALID);

    assertThat(log.getFaults())
        .hasSize(3)
        .allMatch(step -> step.effective() && step.latenessMillis() < 1_000)
        .allMatch(step -> step.healedAtMillis() - step.computeStartMillis() >= 12_000);
    assertThat(streamVersions(log)).containsOnly(List.of("1", "2"));
  }

  @Test
  void upgradeEndsAtANodeThatIsNotReadyAgain() {
    startRun();
    run.scheduleInPhase(
        RunPhase.RUNNING, 6_000, () -> run.database.recoveryMillis = Integer.MAX_VALUE);

    RunLog log = awaitOutcome(RunOutcome.Kind.STUCK_FAULT);

    assertThat(log.getFaults()).extracting(FaultRecord::state).containsExactly(FaultState.STUCK);
    assertThat(log.getSkippedFaults()).hasSize(2);
    assertThat(streamVersions(log)).containsOnly(List.of("1"));
  }

  private static ScheduledFault planCrashOfFirstNode(int startMillis) {
    return new ScheduledFault(
        startMillis,
        8_000,
        new FaultSpecification(FaultTypes.CRASH, TargetRole.DATABASE, TargetSelector.NAMED)
            .withTargets(TargetSelector.NAMED, List.of("n1")));
  }

  /** The first step is healed while the crash keeps its node down. */
  @Test
  void stepWaitsForAPreviousNodeThatAnotherFaultKeepsDown() {
    startRun(planCrashOfFirstNode(6_000));

    RunLog log = awaitOutcome(RunOutcome.Kind.VALID);

    FaultRecord crash = log.getFaults().get(1);
    assertThat(log.getFaults()).hasSize(4).allMatch(FaultRecord::effective);
    assertThat(log.getFaults().get(2).computeStartMillis())
        .isGreaterThanOrEqualTo(crash.healedAtMillis());
    assertThat(streamVersions(log)).containsOnly(List.of("1", "2"));
  }

  /** The first crash precedes the step's intent, and the second follows it. */
  @ParameterizedTest
  @ValueSource(ints = {1_000, 4_500})
  void stepWaitsUntilItsCrashedNodeIsReadyAgain(int crashMillis) {
    startRun(planCrashOfFirstNode(crashMillis));

    RunLog log = awaitOutcome(RunOutcome.Kind.VALID);

    FaultRecord crash = log.getFaults().getFirst();
    assertThat(log.getFaults()).hasSize(4).allMatch(FaultRecord::effective);
    assertThat(log.getFaults().get(1).computeStartMillis())
        .isGreaterThanOrEqualTo(crash.healedAtMillis());
    assertThat(streamVersions(log)).containsOnly(List.of("1", "2"));
  }

  static IntStream streamFailureMillis() {
    return IntStream.iterate(2_500, millis -> millis <= 15_000, millis -> millis + 1_125);
  }

  @ParameterizedTest
  @MethodSource("streamFailureMillis")
  void successorFinishesTheUpgrade(int failureMillis) {
    startRun();
    run.scheduleInPhase(
        RunPhase.RUNNING,
        failureMillis,
        () -> new FailureInjector(run).injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0));

    RunLog log = awaitOutcome(RunOutcome.Kind.VALID);

    assertThat(log.getCoordinatorStarts()).hasSize(2);
    assertThat(streamVersions(log)).containsOnly(List.of("1", "2"));
  }

  @ParameterizedTest
  @MethodSource("streamFailureMillis")
  void upgradeSurvivesTheRestartOfAnAgent(int failureMillis) {
    startRun();
    run.scheduleInPhase(
        RunPhase.RUNNING, failureMillis, () -> fleet.getMachine("node-2").getAgent().killProcess());

    RunLog log = awaitOutcome(RunOutcome.Kind.VALID);

    // A request that dies with the agent has no effect, as for every fault.
    assertThat(streamVersions(log).toList())
        .filteredOn(List.of("1", "2")::equals)
        .hasSizeGreaterThanOrEqualTo(
            (int) log.getFaults().stream().filter(FaultRecord::effective).count())
        .hasSizeGreaterThanOrEqualTo(2);
  }
}
