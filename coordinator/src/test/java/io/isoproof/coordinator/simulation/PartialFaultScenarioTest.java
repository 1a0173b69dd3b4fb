package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.fault.Fault;
import io.isoproof.api.FaultType;
import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that an agent misses or ends early, in a simulated fleet run of 60 s. */
class PartialFaultScenarioTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);
  private SimulatedRun run;

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  private void startRun(ScheduledFault... faults) {
    ScheduleOptions schedule =
        new ScheduleOptions(List.of(), Duration.ZERO, Duration.ZERO, List.of(faults));
    run =
        new SimulatedRun(
            fleet, SimulatedRun.createConfiguration(1, 60, 2, schedule, 1), DatabaseDefect.NONE);
  }

  private static ScheduledFault createFault(
      int startSecond, int endSecond, FaultType kind, TargetSelector selector, String... targets) {
    return new ScheduledFault(
        1_000L * startSecond,
        1_000L * (endSecond - startSecond),
        new FaultSpecification(kind, TargetRole.DATABASE, selector)
            .withTargets(selector, List.of(targets)),
        false);
  }

  private void startPartitionOfFirstNode() {
    startRun(createFault(10, 25, FaultTypes.PARTITION, TargetSelector.NAMED, "n1"));
  }

  private void scheduleAt(int millis, Runnable action) {
    run.scheduleInPhase(RunPhase.RUNNING, millis, action);
  }

  private void hangAgent(String machine, int startMillis, int endMillis) {
    scheduleAt(startMillis, () -> fleet.getMachine(machine).getAgent().hung = true);
    scheduleAt(endMillis, () -> fleet.getMachine(machine).getAgent().hung = false);
  }

  private void crashAgent(String machine, int millis) {
    scheduleAt(millis, () -> fleet.getMachine(machine).getAgent().killProcess());
  }

  /** Returns a list that receives the machines on which a fault is in effect at {@code millis}. */
  private List<String> sampleAffectedMachines(int millis) {
    List<String> names = new ArrayList<>();
    scheduleAt(
        millis,
        () ->
            fleet.machines.stream()
                .filter(
                    machine ->
                        run.getHost(machine) != null
                            && !run.getHost(machine).listEffectiveFaultIds().isEmpty())
                .forEach(machine -> names.add(machine.name)));
    return names;
  }

  private FaultRecord awaitFirstFault(RunOutcome.Kind expectedKind) {
    run.awaitEnd();
    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(expectedKind);
    return run.readLog().getFaults().getFirst();
  }

  @Test
  void faultIsNotStuckOnATargetThatItOmits() {
    startRun(createFault(15, 18, FaultTypes.RESTART, TargetSelector.NAMED, "n1", "n3"));
    hangAgent("node-3", 4_000, 130_000);
    scheduleAt(5_000, () -> run.database.getNode(2).exitProcess(0));

    run.awaitEnd();

    assertThat(run.recorders.getRecords())
        .filteredOn(FaultRecord.class::isInstance)
        .as(simulator::formatTrace)
        .isNotEmpty()
        .allMatch(record -> ((FaultRecord) record).stuckParts().isEmpty());
    assertThat(run.readLog().findHealElapsedMillis(1).orElseThrow()).isLessThan(25_000);
  }

  @Test
  void partitionWaitsForTheAgentOfARunningNode() {
    startPartitionOfFirstNode();
    hangAgent("node-3", 4_000, 12_000);
    List<String> affectedMachines = sampleAffectedMachines(18_000);

    assertThat(awaitFirstFault(RunOutcome.Kind.VALID).effective()).isTrue();
    assertThat(affectedMachines).containsExactly("node-1", "node-2", "node-3");
  }

  @Test
  void partitionIsNotAppliedWithoutTheAgentOfARunningNode() {
    startPartitionOfFirstNode();
    hangAgent("node-3", 4_000, 28_000);
    List<String> affectedMachines = sampleAffectedMachines(18_000);

    assertThat(awaitFirstFault(RunOutcome.Kind.UNKNOWN).detail())
        .startsWith("not applied: agent node-3 is unreachable");
    assertThat(affectedMachines).isEmpty();
  }

  @Test
  void partitionOmitsAMachineThatDoesNotAnswerBeforeThatIsLost() {
    startPartitionOfFirstNode();
    new FailureInjector(run)
        .scheduleMachineFailure(4_000, "node-3", FailureKind.CRASH, FailureInjector.PERMANENT);

    FaultRecord fault = awaitFirstFault(RunOutcome.Kind.VALID);
    assertThat(fault.effective()).isTrue();
    assertThat(fault.detail()).startsWith("omits").endsWith(": n3");
  }

  @Test
  void partitionThatOneAgentCannotApplyIsUndoneOnTheOthers() {
    startPartitionOfFirstNode();
    scheduleAt(4_000, () -> fleet.getMachine("node-3").diskFull = true);
    List<String> affectedMachines = sampleAffectedMachines(13_000);

    assertThat(awaitFirstFault(RunOutcome.Kind.UNKNOWN).detail()).contains("node-3: No space");
    assertThat(affectedMachines).isEmpty();
  }

  @Test
  void partitionThatOneAgentEndsByItsRestartIsUndoneOnTheOthers() {
    startPartitionOfFirstNode();
    crashAgent("node-3", 13_000);
    List<String> affectedMachines = sampleAffectedMachines(18_000);

    assertThat(awaitFirstFault(RunOutcome.Kind.VALID).detail())
        .startsWith("node-3: ended it early");
    assertThat(affectedMachines).isEmpty();
  }

  @Test
  void pauseNamesATargetWhoseAgentIsUnreachable() {
    startRun(createFault(10, 12, FaultTypes.PAUSE, TargetSelector.NAMED, "n1", "n3"));
    hangAgent("node-3", 4_000, 20_000);

    assertThat(awaitFirstFault(RunOutcome.Kind.VALID).detail())
        .startsWith("omits")
        .endsWith(": n3");
  }

  @Test
  void pauseThatAnAgentRestartEndsExcusesNoLaterOutage() {
    startRun(createFault(1, 31, FaultTypes.PAUSE, TargetSelector.NAMED, "n1"));
    crashAgent("node-1", 2_500);
    scheduleAt(7_000, () -> setNodesBroken(true));
    scheduleAt(46_000, () -> setNodesBroken(false));

    FaultRecord fault = awaitFirstFault(RunOutcome.Kind.UNKNOWN);
    assertThat(fault.effective()).isTrue();
    assertThat(fault.healedAtMillis() - fault.appliedAtMillis()).isLessThan(5_000);
    assertThat(fault.detail()).startsWith("node-1: ended it early");
  }

  private void setNodesBroken(boolean broken) {
    IntStream.range(0, 3).forEach(index -> run.database.getNode(index).broken = broken);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void simultaneousFaultsOnAMinorityStopOneOfThreeNodes(boolean hasTakeover) {
    startRun(
        createFault(10, 30, FaultTypes.PAUSE, TargetSelector.MINORITY, "n1"),
        createFault(10, 30, FaultTypes.PAUSE, TargetSelector.MINORITY, "n2"),
        createFault(40, 41, FaultTypes.PAUSE, TargetSelector.NAMED, "n3"));
    // The intents are logged, and not yet acknowledged, when the faults are due.
    scheduleAt(7_000, () -> run.recorders.controlDelayMillis = hasTakeover ? 0 : 3_000);
    scheduleAt(12_000, () -> run.recorders.controlDelayMillis = 0);
    if (hasTakeover) {
      scheduleAt(
          9_300,
          () -> new FailureInjector(run).injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0));
    }
    List<String> affectedMachines = sampleAffectedMachines(25_000);

    awaitFirstFault(RunOutcome.Kind.VALID);
    assertThat(affectedMachines).containsExactly("node-1");
  }

  @Test
  void partitionWhoseRulesAreFlushedOnOneMachineIsUndoneOnTheOthers() {
    startPartitionOfFirstNode();
    scheduleAt(13_000, () -> run.getHost(fleet.getMachine("node-3")).discardRules());
    List<String> affectedMachines = sampleAffectedMachines(15_500);

    FaultRecord fault = awaitFirstFault(RunOutcome.Kind.VALID);
    assertThat(fault.detail())
        .startsWith("node-3: ended it early, when another program removed its rules, after ");
    assertThat(fault.earlyEnds()).map(FaultRecord.EarlyEnd::agent).containsExactly("node-3");
    assertThat(fault.earlyEnds().getFirst().effectMillis()).isBetween(2_500L, 4_000L);
    assertThat(affectedMachines).isEmpty();
  }

  @Test
  void effectThatEndsJustBeforeTheHealIsReported() {
    startClientsPartition();
    scheduleAt(69_990, () -> run.getHost(fleet.getMachine("worker-1")).discardRules());

    assertThat(awaitFirstFault(RunOutcome.Kind.VALID).detail())
        .matches("worker-1: ended it early, when another program removed its rules, after .* s");
  }

  @Test
  void partitionNamesTheUndeclaredPortsThatAnotherAgentHasReported() {
    startClientsPartition();
    Map<String, SortedSet<Integer>> ports = Map.of("n1", new TreeSet<>(List.of(8008)));
    scheduleAt(5_000, () -> run.getHost(fleet.getMachine("node-1")).undeclaredPorts = ports);
    List<Fault.NetworkFault> rules = new ArrayList<>();
    scheduleAt(20_000, () -> rules.addAll(run.getHost(fleet.getMachine("worker-1")).listRules()));

    awaitFirstFault(RunOutcome.Kind.VALID);

    assertThat(rules).singleElement().extracting("undeclaredPorts").isEqualTo(ports);
  }

  @Test
  void restartOfAnIdleAgentEndsAClientsPartitionThatStillCounts() {
    startClientsPartition();
    crashAgent("worker-2", 20_000);

    FaultRecord fault = awaitFirstFault(RunOutcome.Kind.VALID);
    assertThat(fault.effective()).isTrue();
    assertThat(fault.detail()).startsWith("worker-2: ended it early");
  }

  @Test
  void lossOfAnIdleAgentNeitherEndsAClientsPartitionNorFailsTheRun() {
    startClientsPartition();
    new FailureInjector(run)
        .scheduleMachineFailure(12_000, "worker-2", FailureKind.CRASH, FailureInjector.PERMANENT);
    List<String> affectedMachines = sampleAffectedMachines(65_000);

    assertThat(awaitFirstFault(RunOutcome.Kind.VALID).effective()).isTrue();
    assertThat(affectedMachines).containsExactly("node-1", "worker-1");
  }

  /** Worker-1 has the only worker process. */
  private void startClientsPartition() {
    var partition =
        new FaultSpecification(FaultTypes.PARTITION, TargetRole.DATABASE, TargetSelector.NAMED)
            .withTargets(TargetSelector.NAMED, List.of("n1"))
            .withParameters(Map.of("shape", "clients"));
    var schedule =
        new ScheduleOptions(
            List.of(),
            Duration.ZERO,
            Duration.ZERO,
            List.of(new ScheduledFault(10_000, 60_000, partition, false)));
    run =
        new SimulatedRun(
            fleet, SimulatedRun.createConfiguration(1, 200, 1, schedule, 1), DatabaseDefect.NONE);
  }

  private void startClientsPartitionWithAMovingWorker() {
    startClientsPartition();
    new FailureInjector(run)
        .scheduleMachineFailure(12_000, "worker-1", FailureKind.CRASH, FailureInjector.PERMANENT);
  }

  @Test
  void clientsPartitionCutsTheMachineToWhichAWorkerMoves() {
    startClientsPartitionWithAMovingWorker();
    List<String> affectedMachines = sampleAffectedMachines(65_000);

    assertThat(awaitFirstFault(RunOutcome.Kind.VALID).effective()).isTrue();
    assertThat(affectedMachines).containsExactly("node-1", "worker-2");
  }

  @Test
  void clientsPartitionEndsWhenAWorkerMovesToAMachineWithoutItsRules() {
    startClientsPartitionWithAMovingWorker();
    hangAgent("worker-2", 1_000, 11_000);
    List<String> affectedMachines = sampleAffectedMachines(65_000);

    awaitFirstFault(RunOutcome.Kind.VALID);
    assertThat(run.readLog().getLoggedFaults().getFirst().agents()).doesNotContain("worker-2");
    assertThat(affectedMachines).isEmpty();
  }
}
