package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.config.HealthSection;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.CheckOutcome;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs of 30 s with several clusters, in the simulator. Only the last cluster has a defect. */
class ClusterScenarioTest {
  private static final int CLUSTER_COUNT = Integer.getInteger("isoproof.clusterCount", 3);
  private static final String LAST_CLUSTER = "c" + CLUSTER_COUNT;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);
  private SimulatedRun run;

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  private void startRun(DatabaseDefect defect, ScheduleOptions faults) {
    fleet.addMachines("shared-", 3 * (CLUSTER_COUNT - 1), Role.NODE, Role.WORKER);
    run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(
                1,
                30,
                CLUSTER_COUNT,
                faults,
                CLUSTER_COUNT,
                new SimulatedRun.TestOptions(
                    true, true, false, HealthSection.DEFAULT, /* maxLostCount= */ 3)),
            defect);
  }

  private void destroyMachines(int second, String... nodeNames) {
    run.scheduleInPhase(
        RunPhase.RUNNING,
        1_000L * second,
        () ->
            run.readLog().findRunStart().orElseThrow().placement().nodes().stream()
                .filter(node -> List.of(nodeNames).contains(node.name()))
                .forEach(
                    node ->
                        new FailureInjector(run)
                            .injectMachineFailure(
                                fleet.getMachine(node.agent()),
                                FailureKind.CRASH,
                                FailureInjector.PERMANENT)));
  }

  private CheckOutcome awaitOutcome(RunOutcome.Kind expectedKind) {
    run.awaitEnd();
    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(expectedKind);
    return run.checkStoredHistory();
  }

  @Test
  void eachClusterGetsItsOwnFaultsOnTime() {
    startRun(DatabaseDefect.NONE, ScheduleOptions.DEFAULT);
    awaitOutcome(RunOutcome.Kind.VALID);
    assertThat(run.readLog().getFaults())
        .hasSameSizeAs(run.configuration.generateSchedule())
        .allSatisfy(
            fault -> {
              assertThat(fault.effective()).isTrue();
              assertThat(fault.latenessMillis()).isLessThan(1_000);
              assertThat(fault.specification().targets())
                  .allMatch(name -> name.startsWith("c" + fault.specification().cluster() + "n"));
            });
    assertThat(run.readLog().listSweeps())
        .flatExtracting(ClusterSwept::nodes)
        .hasSize(3 * CLUSTER_COUNT)
        .allMatch(node -> node.readKeyCount() > 0);
  }

  @ParameterizedTest
  @EnumSource(names = {"LOST_WRITE", "STALLED_REPLICA", "NODE_EXIT"})
  void defectOfOneClusterDecidesTheOutcome(DatabaseDefect defect) {
    startRun(defect, ScheduleOptions.NONE);
    awaitOutcome(defect.expectedKind);
  }

  @Test
  void otherClustersDoNotCompensateForOneThatStopsCommitting() {
    startRun(DatabaseDefect.COMMITS_ONLY_AT_FIRST, ScheduleOptions.NONE);
    assertThat(awaitOutcome(RunOutcome.Kind.UNKNOWN).result().reason())
        .contains(LAST_CLUSTER + " stopped committing")
        .doesNotContain("c1 ");
  }

  @Test
  void faultsOfOtherClustersDoNotCompensateForOneThatGetsNone() {
    FaultSpecification pause =
        new FaultSpecification(FaultTypes.PAUSE, TargetRole.DATABASE, TargetSelector.NAMED)
            .withTargets(TargetSelector.NAMED, List.of("n1"));
    startRun(
        DatabaseDefect.NONE,
        new ScheduleOptions(
            List.of(),
            Duration.ZERO,
            Duration.ZERO,
            List.of(new ScheduledFault(20_000, 2_000, pause))));
    destroyMachines(5, "c1n1");
    assertThat(awaitOutcome(RunOutcome.Kind.UNKNOWN).result().reason())
        .contains("c1 had no fault: 0 of 1 planned")
        .doesNotContain("c2");
  }

  @Test
  void runIsValidAfterATakeoverAndTheLossOfAMinorityOfEachCluster() {
    startRun(DatabaseDefect.NONE, ScheduleOptions.NONE);
    destroyMachines(5, "c1n1", "c2n2", LAST_CLUSTER + "n3");
    run.scheduleInPhase(
        RunPhase.RUNNING,
        10_000,
        () -> new FailureInjector(run).injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0));
    awaitOutcome(RunOutcome.Kind.VALID);
  }

  @Test
  void clusterWithoutAMajorityIsNamedAndTheRunDoesNotPass() {
    startRun(DatabaseDefect.NONE, ScheduleOptions.NONE);
    destroyMachines(28, "c1n1", "c1n2");
    assertThat(awaitOutcome(RunOutcome.Kind.UNKNOWN).result().reason())
        .contains("c1 lost most of its machines and never committed");
  }

  @Test
  void lostWriteIsProvenAlthoughAnotherClusterCannotBeSwept() {
    startRun(DatabaseDefect.LOST_WRITE, ScheduleOptions.NONE);
    destroyMachines(28, "c1n1", "c1n2");
    awaitOutcome(RunOutcome.Kind.INVALID);
  }
}
