package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.history.MicroOperation;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.ClusterSwept.NodeResult;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.HealthCheck;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.workload.generator.KeyLayout;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The steps of the final sweep, their timeouts and their results. */
class SweepScenarioTest extends SweepScenario {
  @ParameterizedTest
  @ValueSource(ints = {2, SimulatedWorker.MAX_KEY_COUNT})
  void healthyClusterLogsOneResultWithoutFixedWaits(int recentKeyCount) {
    startRun(DatabaseDefect.NONE);
    run.recentKeyCount = recentKeyCount;

    ClusterSwept result = awaitOutcome(Kind.VALID);

    assertStatuses(result, Status.PASSED, Status.PASSED, Status.PASSED);
    assertThat(getConvergenceStatus()).isEqualTo(HealthCheck.Status.PASSED);
    assertThat(result.nodes().stream().mapToLong(NodeResult::readKeyCount).sum())
        .isGreaterThanOrEqualTo(result.keyCount());
    assertThat(run.recorders.getRecords())
        .filteredOn(ClusterSwept.class::isInstance)
        .extracting(record -> ((ClusterSwept) record).failure() == null)
        .as("the probe's record and the result")
        .containsExactly(false, true);
    assertThat(measureMillisToEnd(result)).isLessThan(4_000);
  }

  @ParameterizedTest
  @CsvSource({"50000, VALID, PASSED", "70000, UNHEALTHY, FAILED"})
  void replicaHasTheRecoveryTimeoutToCatchUp(
      int lagMillis, Kind expectedKind, Status expectedStatus) {
    startRun(DatabaseDefect.NONE);
    run.database.lagMillis = lagMillis;

    assertStatuses(awaitOutcome(expectedKind), Status.PASSED, Status.PASSED, expectedStatus);
    assertThat(countConfirmations()).isZero();
  }

  @Test
  void convergenceDoesNotPassIfThePluginRoutesEveryReadToOneNode() {
    startRun(DatabaseDefect.NONE);
    run.database.pinsReads = false;

    assertStatuses(awaitOutcome(Kind.VALID), Status.PASSED, Status.EXEMPT, Status.EXEMPT);
    assertThat(getConvergenceStatus()).isEqualTo(HealthCheck.Status.PARTLY_CHECKED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readyNodeThatRefusesEveryReadFailsAfterTwoMachinesHaveTried(boolean pinsReads) {
    startRun(DatabaseDefect.REFUSES_READS);
    run.database.pinsReads = pinsReads;

    NodeResult node = awaitOutcome(Kind.UNHEALTHY).nodes().getLast();

    assertThat(node.detail()).contains("did not answer", "worker-1", "worker-2");
  }

  @ParameterizedTest
  @CsvSource({"NONE, VALID, PASSED", "NODE_HANGS, UNHEALTHY, FAILED"})
  void unpinnedReadCountsOnlyForANodeThatIsReady(
      DatabaseDefect defect, Kind expectedKind, Status expectedStatus) {
    startRun(defect);
    run.database.pinsReads = false;
    run.database.hidesFailover = true;
    run.database.defectDelayMillis = 10_000;

    assertStatuses(awaitOutcome(expectedKind), Status.PASSED, Status.PASSED, expectedStatus);
  }

  @Test
  void checkerListsTheNextPageDuringTheRereads() {
    startRun(DatabaseDefect.NONE);
    run.pageKeyCount = 3;
    run.database.lagMillis = 50_000;
    AtomicInteger pageCount = new AtomicInteger();
    run.scheduleInPhase(
        RunPhase.SWEEPING, 5_000, () -> pageCount.set(run.observer.truncatedQueryIds.size()));

    awaitOutcome(Kind.VALID);

    assertThat(pageCount).as("the pages listed while the first is incomplete").hasValue(2);
  }

  /** An agent serves requests concurrently, so a stop could cancel the task that follows it. */
  @Test
  void processThatHasFinishedItsTaskGetsNoRequestToStop() {
    startRun(DatabaseDefect.NONE);
    run.pageKeyCount = 3;
    run.database.publishDelayMillis = 2_000;

    assertThat(measureMillisToEnd(awaitOutcome(Kind.VALID))).isLessThan(10_000);
    assertThat(run.observer.lateStopCount).isZero();
  }

  @Test
  void lossIsConfirmedPromptlyAlthoughAnotherProcessHasAppendedToItsKeys() {
    startRun(DatabaseDefect.LOST_WRITE);
    run.database.defectDelayMillis = 10_000;
    run.database.unansweredConfirmationCount = 1;
    run.history.scheduleAfterConfirmations(
        1, () -> injector.injectFailure(Victim.WORKER, FailureKind.CRASH, 0));

    ClusterSwept result = awaitOutcome(Kind.INVALID);

    assertThat(result.lostKey()).isNotNull();
    assertStatuses(result, Status.PASSED, Status.PASSED, Status.PASSED);
    assertThat(measureMillisToEnd(result)).isLessThan(30_000);
  }

  @Test
  void nodeThatThePluginDeclaresUnreadableIsExemptAndNotWaitedFor() {
    startRun(DatabaseDefect.NONE);
    run.database.hasUnreadableNode = true;

    ClusterSwept result = awaitOutcome(Kind.VALID);

    assertStatuses(result, Status.PASSED, Status.PASSED, Status.EXEMPT);
    assertThat(measureMillisToEnd(result)).isLessThan(4_000);
  }

  @ParameterizedTest
  @CsvSource({"NONE, VALID", "LOST_WRITE, INVALID"})
  void sweepFollowsAFailoverOfTheOnlyReadableNode(DatabaseDefect defect, Kind expectedKind) {
    startRun(defect);
    run.database.readableNodeIndex = 0;
    run.scheduleInPhase(RunPhase.HEALING, 700, () -> run.database.readableNodeIndex = 1);

    assertStatuses(awaitOutcome(expectedKind), Status.EXEMPT, Status.PASSED, Status.EXEMPT);
  }

  @Test
  void sweepAwaitsAFailoverIfTheOnlyReadableNodeIsLost() {
    startRun(DatabaseDefect.NONE);
    run.database.readableNodeIndex = 2;
    run.scheduleInPhase(
        RunPhase.HEALING, 700, () -> failNodeMachine("n3", FailureKind.CRASH, PERMANENT));
    run.scheduleInPhase(RunPhase.HEALING, 30_000, () -> run.database.readableNodeIndex = 1);

    assertStatuses(awaitOutcome(Kind.VALID), Status.EXEMPT, Status.PASSED, Status.EXEMPT);
  }

  @Test
  void onlyWorkerProcessMovesIfItCannotReachANode() {
    startRun(DatabaseDefect.NONE);
    run.database.cutOffMachine = fleet.getMachine("worker-1");

    assertStatuses(awaitOutcome(Kind.VALID), Status.PASSED, Status.PASSED, Status.PASSED);
    assertThat(run.readLog().getWorkerAssignments())
        .extracting(ControlRecord.WorkerAssigned::agent)
        .containsExactly("worker-1", "worker-2");
  }

  @Test
  void onlyWorkerProcessReturnsToAMachineThatWasCutOffFromTheRecorders() {
    startRun(DatabaseDefect.NONE);
    run.database.cutOffMachine = fleet.getMachine("worker-2");
    SimulatedMachine machine = fleet.getMachine("worker-1");
    run.scheduleInPhase(RunPhase.RUNNING, 15_000, () -> machine.workersCutOff = true);
    run.scheduleInPhase(RunPhase.RUNNING, 29_000, () -> machine.workersCutOff = false);

    assertStatuses(awaitOutcome(Kind.VALID), Status.PASSED, Status.PASSED, Status.PASSED);
  }

  @Test
  void slowNodePassesAlthoughTheOtherWorkerMachineStaysCutOff() {
    startRun(DatabaseDefect.NONE);
    run.scheduleInPhase(
        RunPhase.RUNNING, 15_000, () -> fleet.getMachine("worker-1").workersCutOff = true);
    run.scheduleInPhase(RunPhase.RUNNING, 29_000, () -> run.database.getNode(2).hung = true);
    run.scheduleInPhase(RunPhase.SWEEPING, 55_000, () -> run.database.getNode(2).hung = false);

    assertStatuses(awaitOutcome(Kind.VALID), Status.PASSED, Status.PASSED, Status.PASSED);
  }

  @Test
  void readyNodeIsNotBlamedIfOnlyOneMachineCanTryIt() {
    startRun(DatabaseDefect.NONE);
    run.database.cutOffMachine = fleet.getMachine("worker-1");
    run.scheduleInPhase(
        RunPhase.RUNNING,
        0,
        () ->
            injector.injectMachineFailure(
                fleet.getMachine("worker-2"), FailureKind.CRASH, PERMANENT));

    assertStatuses(awaitOutcome(Kind.UNKNOWN), Status.PASSED, Status.PASSED, Status.NOT_CHECKED);
  }

  @Test
  void clusterIsNotBlamedIfNoWorkerMachineIsLeft() {
    startRun(DatabaseDefect.NONE);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        29_000,
        () ->
            List.of("worker-1", "worker-2")
                .forEach(
                    name ->
                        injector.injectMachineFailure(
                            fleet.getMachine(name), FailureKind.CRASH, PERMANENT)));

    assertThat(awaitOutcome(Kind.UNKNOWN).failure()).contains("had no worker process");
  }

  @Test
  void shortOutageDoesNotExcuseAReplicaThatLags() {
    startRun(DatabaseDefect.STALLED_REPLICA);
    runWhenLagIsLogged(() -> failNodeMachine("n3", FailureKind.PARTITION, 4_000));

    assertStatuses(awaitOutcome(Kind.UNHEALTHY), Status.PASSED, Status.PASSED, Status.FAILED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossOfItsMachineDoesNotExcuseAReplicaThatLags(boolean hasTakeover) {
    startRun(DatabaseDefect.STALLED_REPLICA);
    runWhenLagIsLogged(
        () -> {
          failNodeMachine("n3", FailureKind.CRASH, PERMANENT);
          if (hasTakeover) {
            crashCoordinator();
          }
        });

    assertStatuses(awaitOutcome(Kind.UNKNOWN), Status.PASSED, Status.PASSED, Status.LAGGING);
  }

  @Test
  void nodeWhoseMachineIsLostDuringTheSweepIsExempt() {
    startRun(DatabaseDefect.NONE);
    run.recentKeyCount = 2;
    run.scheduleInPhase(
        RunPhase.HEALING, 0, () -> failNodeMachine("n3", FailureKind.CRASH, PERMANENT));

    ClusterSwept result = awaitOutcome(Kind.VALID);

    assertStatuses(result, Status.PASSED, Status.PASSED, Status.EXEMPT);
    assertThat(measureMillisToEnd(result))
        .isLessThan(2 * run.configuration.timeouts().agent().toMillis());
  }

  @Test
  void nodeWhoseMachineReturnsDuringTheSweepIsRead() {
    startRun(DatabaseDefect.NONE);
    run.database.publishDelayMillis = 30_000;
    run.scheduleInPhase(
        RunPhase.RUNNING, 20_000, () -> failNodeMachine("n3", FailureKind.PARTITION, 25_000));

    assertStatuses(awaitOutcome(Kind.VALID), Status.PASSED, Status.PASSED, Status.PASSED);
    assertThat(run.readLog().getMachines().listReturnedMachines()).hasSize(1);
  }

  @Test
  void appendsThatOnlyAWriteRevealsFailEveryNode() {
    startRun(DatabaseDefect.HIDES_LAST_APPENDS);

    assertStatuses(awaitOutcome(Kind.UNHEALTHY), Status.FAILED, Status.FAILED, Status.FAILED);
  }

  @Test
  void successorThatFindsNothingMissingAfterAConfirmationDoesNotPass() {
    startRun(DatabaseDefect.HIDES_LAST_APPENDS);
    run.scheduleInPhase(
        RunPhase.SWEEPING,
        0,
        () -> runWhen(() -> run.database.countHiddenAppends() == 0, this::crashCoordinator));

    ClusterSwept result = awaitOutcome(Kind.UNKNOWN);

    assertThat(run.readLog().getCoordinatorStarts()).hasSize(2);
    assertStatuses(result, Status.NOT_CHECKED, Status.NOT_CHECKED, Status.NOT_CHECKED);
  }

  @Test
  void appendsThatAppearOnTheirOwnAfterAConfirmationPass() {
    startRun(DatabaseDefect.NONE);
    run.database.publishDelayMillis = 20_000;

    assertStatuses(awaitOutcome(Kind.VALID), Status.PASSED, Status.PASSED, Status.PASSED);
    assertThat(countConfirmations()).isPositive();
  }

  @Test
  void lostWriteIsConfirmedOnlyAfterTheRereadTimeoutAndAfterEveryReplicaHasCaughtUp() {
    startRun(DatabaseDefect.LOST_WRITE);
    run.database.lagMillis = 20_000;

    ClusterSwept result = awaitOutcome(Kind.INVALID);

    assertThat(measureMillisToEnd(result)).isBetween(20_000L, 30_000L);
    assertThat(countConfirmations()).isPositive();
  }

  @Test
  void clusterThatNeverCommitsNeitherDelaysNorHidesALossInAnother() {
    startRun(DatabaseDefect.HANGS, DatabaseDefect.LOST_WRITE);

    assertThat(measureMillisToEnd(awaitOutcome(Kind.INVALID))).isLessThan(10_000);
    assertThat(run.readLog().listSweeps().getFirst().failure())
        .startsWith("c1 never committed after the last heal");
  }

  @Test
  void noStepWaitsForAClusterThatHasLostMostOfItsMachines() {
    startRun(DatabaseDefect.NONE, DatabaseDefect.NONE);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        29_000,
        () ->
            List.of("c2n1", "c2n2")
                .forEach(node -> failNodeMachine(node, FailureKind.CRASH, PERMANENT)));

    ClusterSwept result = awaitOutcome(Kind.UNKNOWN);

    assertThat(result.failure()).startsWith("c2 lost most of its machines");
    assertThat(measureMillisToEnd(result))
        .isLessThan(2 * run.configuration.timeouts().agent().toMillis());
    assertThat(run.readLog().listSweeps().getFirst().failure()).isNull();
  }

  @Test
  void onlyWorkerProcessReturnsToAMachineThatGotNoAnswerEarlier() {
    startRun(DatabaseDefect.NONE);
    run.database.cutOffMachine = fleet.getMachine("worker-2");
    run.scheduleInPhase(RunPhase.RUNNING, 29_000, () -> run.database.getNode(2).hung = true);
    run.scheduleInPhase(RunPhase.SWEEPING, 16_000, () -> run.database.getNode(2).hung = false);

    assertStatuses(awaitOutcome(Kind.VALID), Status.PASSED, Status.PASSED, Status.PASSED);
  }

  @Test
  void exitedNodeWithoutAnAgentToRestartItIsNotBlamedForSilence() {
    startRun(DatabaseDefect.NODE_EXIT);
    // The first restart follows at once, but the second one is throttled.
    runWhen(
        () -> run.database.hasNodeExited,
        () -> {
          SimulatedNode exited = run.database.getNode(2);
          runWhen(
              () -> !run.database.getNode(2).equals(exited),
              () -> {
                run.database.getNode(2).exitProcess(1);
                simulator.scheduleAction(
                    600, () -> failNodeMachine("n3", FailureKind.BROKEN_ROUTE, PERMANENT));
              });
        });

    assertStatuses(awaitOutcome(Kind.UNKNOWN), Status.PASSED, Status.PASSED, Status.NOT_CHECKED);
  }

  @Test
  void successorSweepsOnlyTheUnfinishedCluster() {
    startRun(DatabaseDefect.NONE, DatabaseDefect.NONE);
    run.database.lagMillis = 20_000;
    run.scheduleInPhase(RunPhase.SWEEPING, 5_000, this::crashCoordinator);

    assertThat(measureMillisToEnd(awaitOutcome(Kind.VALID))).isGreaterThan(20_000);
    assertThat(run.readLog().getCoordinatorStarts()).hasSize(2);
    assertThat(measureMillisToEnd(run.readLog().listSweeps().getFirst())).isLessThan(5_000);
  }

  private void endRunWithoutASweep() {
    run.scheduleInPhase(
        RunPhase.RUNNING,
        29_000,
        () ->
            List.of("recorder-1", "recorder-2")
                .forEach(
                    name ->
                        injector.injectMachineFailure(
                            fleet.getMachine(name), FailureKind.CRASH, PERMANENT)));
    awaitOutcome(Kind.UNKNOWN);
    injector.repairAll();
  }

  @Test
  void healProvesALostWriteIfTheMarkerIsThere() {
    startRun(DatabaseDefect.LOST_WRITE);
    endRunWithoutASweep();

    assertThat(run.healRun()).isTrue();

    awaitOutcome(Kind.INVALID);
  }

  @ParameterizedTest
  @CsvSource({"NONE, UNHEALTHY", "LOST_WRITE, INVALID"})
  void healFailsAReplicaWithoutTheMarkerAndSweepsTheOthers(
      DatabaseDefect defect, Kind expectedKind) {
    startRun(defect);
    run.database.lagMillis = Integer.MAX_VALUE;
    endRunWithoutASweep();

    assertThat(run.healRun()).isTrue();

    ClusterSwept result = awaitOutcome(expectedKind);
    assertStatuses(result, Status.PASSED, Status.PASSED, Status.FAILED);
    assertThat(result.nodes().getLast().detail())
        .startsWith("lacks the run's marker, which n1 has");
    assertThat(run.database.reads.countKeys(2)).isZero();
  }

  @Test
  void healDoesNotSweepIfMostNodesLackTheMarker() {
    startRun(DatabaseDefect.NONE);
    run.database.lagMillis = Integer.MAX_VALUE;
    run.database.readRouter = index -> index == 1 ? 2 : index;
    endRunWithoutASweep();

    assertThat(run.healRun()).isTrue();

    assertThat(awaitOutcome(Kind.UNKNOWN).failure())
        .isEqualTo(
            "n2 lacks the run's marker, so it has stopped replicating or its data is not this run's");
  }

  @Test
  void nodeHasTheRecoveryTimeoutToShowTheMarker() {
    startRun(DatabaseDefect.LOST_WRITE);
    endRunWithoutASweep();
    // The last node applies the marker 20 s from now: after timeouts.reread, before recovery.
    run.database.lagMillis =
        (int) (simulator.getNowMillis() - run.getStartMillis(RunPhase.RUNNING)) + 20_000;

    assertThat(run.healRun()).isTrue();

    assertThat(awaitOutcome(Kind.INVALID).failure()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void healReadsNothingButTheMarkerOfAnotherRunsData(boolean pinsReads, boolean hasTakeover) {
    startRun(DatabaseDefect.NONE);
    run.database.pinsReads = pinsReads;
    endRunWithoutASweep();
    run.database.replaceData();
    int transactionCount = run.history.transactions.size();
    if (hasTakeover) {
      runWhen(() -> run.history.transactions.size() > transactionCount, this::crashCoordinator);
    }

    assertThat(run.healRun()).isTrue();

    assertThat(awaitOutcome(Kind.UNKNOWN).failure())
        .endsWith("lacks the run's marker, so its data is not this run's");
    assertThat(run.checkStoredHistory().result().proofs()).isEmpty();
    assertThat(
            run.history.transactions.stream()
                .skip(transactionCount)
                .flatMap(transaction -> transaction.microOperations().stream()))
        .isNotEmpty()
        .allMatch(
            operation ->
                operation instanceof MicroOperation.Read && KeyLayout.isMarkerKey(operation.key()));
  }
}
