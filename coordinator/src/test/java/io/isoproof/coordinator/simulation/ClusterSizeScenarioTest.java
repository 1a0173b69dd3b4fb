package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.ScheduleOptions;
import org.junit.jupiter.api.Test;

/** Sweeps of clusters with fewer than three nodes. */
class ClusterSizeScenarioTest extends SweepScenario {
  private void startCluster(int nodeCount) {
    run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(
                1, 30, 1, ScheduleOptions.NONE, 1, SimulatedRun.TestOptions.DEFAULT, nodeCount),
            DatabaseDefect.NONE);
    injector = new FailureInjector(run);
  }

  @Test
  void nodeThatLosesItsQuorumWithItsOnlyPeerDoesNotFailConvergence() {
    startCluster(2);
    run.database.pinsReads = false;
    run.scheduleInPhase(
        RunPhase.SWEEPING, 0, () -> failNodeMachine("n2", FailureKind.CRASH, PERMANENT));

    assertStatuses(awaitOutcome(Kind.UNKNOWN), Status.NOT_CHECKED, Status.EXEMPT);
  }

  @Test
  void silentNodeFailsConvergenceIfItsOnlyPeerHasReturned() {
    startCluster(2);
    run.database.failsRead = (nodeIndex, key) -> nodeIndex == 1 && key == SimulatedRun.getKey(0);
    run.scheduleInPhase(
        RunPhase.HEALING, 0, () -> failNodeMachine("n1", FailureKind.CRASH, 10_000));

    assertStatuses(awaitOutcome(Kind.UNHEALTHY), Status.PASSED, Status.FAILED);
  }

  @Test
  void historyIsSealedIfTheOnlyNodeIsLostWhileNoWorkerProcessIsAvailable() {
    startCluster(1);
    run.scheduleInPhase(
        RunPhase.RUNNING, 20_000, () -> failNodeMachine("n1", FailureKind.CRASH, PERMANENT));
    injector.scheduleMachineFailure(20_000, "worker-1", FailureKind.CRASH, PERMANENT);
    injector.scheduleMachineFailure(20_000, "worker-2", FailureKind.CRASH, PERMANENT);

    awaitOutcome(Kind.UNKNOWN);

    assertThat(run.recorders.isSealed()).isTrue();
  }
}
