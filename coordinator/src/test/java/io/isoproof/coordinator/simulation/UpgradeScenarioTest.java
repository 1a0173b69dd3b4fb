package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.coordinator.simulation.SimulatedFleet.Layout;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An upgrade from version 1 to 2, whose steps of 2 s are planned at 5 s, 8 s and 11 s. */
class UpgradeScenarioTest {
  private static final List<String> NODES = List.of("n1", "n2", "n3");

  /** The calls of {@link SimulatedMachine#aroundAgentEffect} in one undisturbed step. */
  private static final int EFFECTS_PER_STEP = 10;

  private final Simulator simulator = new Simulator(1);
  private SimulatedFleet fleet;
  private SimulatedRun run;
  private int effectCount;

  /** Every incarnation of a node, in the order of their starts. */
  private final Set<SimulatedNode> incarnations = new LinkedHashSet<>();

  private void startRun(ScheduledFault... otherFaults) {
    startRun(Layout.DEDICATED, otherFaults);
  }

  private void startRun(Layout layout, ScheduledFault... otherFaults) {
    fleet = new SimulatedFleet(simulator, layout, false);
    setEffectHook(_ -> {});
    List<ScheduledFault> faults = Stream.concat(planSteps(), Stream.of(otherFaults)).toList();
    ScheduleOptions options = new ScheduleOptions(List.of(), Duration.ZERO, Duration.ZERO, faults);
    run =
        new SimulatedRun(
            fleet, SimulatedRun.createConfiguration(1, 90, 2, options, 1), DatabaseDefect.NONE);
  }

  private void setEffectHook(Consumer<SimulatedMachine> hook) {
    for (SimulatedMachine machine : fleet.machines) {
      machine.aroundAgentEffect =
          () -> {
            incarnations.addAll(fleet.listProcesses(SimulatedNode.class));
            hook.accept(machine);
          };
    }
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

  /** Verifies that each node was stopped cleanly, and was started once in each version. */
  private void awaitCompleteUpgrade() {
    RunLog log = awaitOutcome(RunOutcome.Kind.VALID);
    assertThat(log.getFaults())
        .as(simulator::formatTrace)
        .hasSize(3)
        .allMatch(FaultRecord::effective);
    assertThat(streamVersions(log)).containsOnly(List.of("1", "2"));
    assertThat(incarnations)
        .as(simulator::formatTrace)
        .noneMatch(node -> node.getExitCode() == SimulatedProcess.KILLED_EXIT_CODE)
        .map(node -> node.name + " " + node.upgradedVersion)
        .containsExactlyInAnyOrder("n1 null", "n2 null", "n3 null", "n1 2", "n2 2", "n3 2");
  }

  private void killCoordinator() {
    new FailureInjector(run).injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0);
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
    run.scheduleInPhase(RunPhase.RUNNING, failureMillis, this::killCoordinator);

    awaitCompleteUpgrade();

    assertThat(run.readLog().getCoordinatorStarts()).hasSize(2);
  }

  @ParameterizedTest
  @MethodSource("streamFailureMillis")
  void upgradeSurvivesTheRestartOfAnAgent(int failureMillis) {
    startRun();
    run.scheduleInPhase(
        RunPhase.RUNNING, failureMillis, () -> fleet.getMachine("node-2").getAgent().killProcess());

    awaitCompleteUpgrade();
  }

  @Test
  void stepWaitsForAnAgentThatIsAbsentForLongerThanItsDuration() {
    startRun();
    SimulatedMachine machine = fleet.getMachine("node-2");
    run.scheduleInPhase(RunPhase.RUNNING, 4_000, () -> machine.getAgent().hung = true);
    run.scheduleInPhase(RunPhase.RUNNING, 18_000, () -> machine.getAgent().hung = false);

    awaitCompleteUpgrade();
  }

  @Test
  void stepWaitsForAnIntentThatIsLoggedAfterItsDuration() {
    startRun();
    run.scheduleInPhase(RunPhase.RUNNING, 5_500, () -> run.recorders.controlDelayMillis = 4_000);
    run.scheduleInPhase(RunPhase.RUNNING, 20_000, () -> run.recorders.controlDelayMillis = 0);

    awaitCompleteUpgrade();
  }

  static Stream<Arguments> streamCrashPoints() {
    return Stream.of(Layout.LOCAL, Layout.DEDICATED)
        .flatMap(
            layout ->
                IntStream.range(0, EFFECTS_PER_STEP)
                    .boxed()
                    .flatMap(
                        index ->
                            Stream.of(
                                Arguments.of(layout, index, 1, false),
                                Arguments.of(layout, index, 1, true),
                                Arguments.of(layout, index, 2, true))));
  }

  /** The log is slow, so a killed coordinator has not logged the effect that it has seen. */
  @ParameterizedTest
  @MethodSource("streamCrashPoints")
  void stepIsCompletedOnceWhereverItsAgentCrashes(
      Layout layout, int effectIndex, int crashCount, boolean killsCoordinator) {
    startRun(layout);
    run.recorders.controlDelayMillis = 400;
    run.scheduleInPhase(
        RunPhase.RUNNING,
        1_000,
        () ->
            setEffectHook(
                machine -> {
                  int crashIndex = effectCount++ - EFFECTS_PER_STEP - effectIndex;
                  if (crashIndex >= 0 && crashIndex < crashCount) {
                    machine.getAgent().killProcess();
                    if (killsCoordinator) {
                      killCoordinator();
                    }
                    throw new Simulator.ProcessKilled();
                  }
                }));

    awaitCompleteUpgrade();

    assertThat(run.readLog().getCoordinatorStarts().size() > 1).isEqualTo(killsCoordinator);
  }

  @Test
  void crashPointsCoverAWholeStep() {
    startRun();
    run.scheduleInPhase(RunPhase.RUNNING, 1_000, () -> setEffectHook(_ -> effectCount++));
    run.scheduleInPhase(RunPhase.RUNNING, 60_000, () -> setEffectHook(_ -> {}));

    awaitCompleteUpgrade();

    assertThat(effectCount).isEqualTo(NODES.size() * EFFECTS_PER_STEP);
  }

  /** The workers hang at the planned times of the last two steps, and run again for the steps. */
  @Test
  void lateStepCountsIfWorkersRunAtItsOwnTime() {
    startRun();
    run.scheduleInPhase(RunPhase.RUNNING, 1_000, () -> run.database.recoveryMillis = 20_000);
    for (int millis = 7_200; millis < 15_000; millis += 100) {
      run.scheduleInPhase(
          RunPhase.RUNNING,
          millis,
          () -> fleet.listProcesses(SimulatedWorker.class).forEach(SimulatedProcess::killProcess));
    }

    awaitCompleteUpgrade();

    assertThat(run.checkStoredHistory().run().coverage().effectiveFaultCount()).isEqualTo(3);
  }

  /** The step's request is slow, because its intent is logged only when the step is due. */
  @Test
  void crashWaitsUntilAStartedStepHasStoppedItsNode() {
    startRun(planCrashOfFirstNode(5_500));
    SimulatedMachine machine = fleet.getMachine("node-1");
    run.scheduleInPhase(RunPhase.RUNNING, 4_990, () -> machine.getAgent().killProcess());

    awaitOutcome(RunOutcome.Kind.VALID);

    assertThat(incarnations)
        .filteredOn(node -> node.name.equals("n1"))
        .first()
        .matches(node -> node.getExitCode() != SimulatedProcess.KILLED_EXIT_CODE);
  }
}
