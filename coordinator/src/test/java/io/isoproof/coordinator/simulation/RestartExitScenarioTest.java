package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.FaultKind;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.PartitionShape;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Simulated runs in which a restarted server exits before it is marked ready. */
class RestartExitScenarioTest extends SweepScenario {
  private static final List<String> TARGETS = List.of(SimulatedDatabase.DEFECTIVE_NODE_NAME);

  @ParameterizedTest
  @ValueSource(ints = {0, 700, 4_000})
  void exitAfterACommitFails(int recoveryMillis) {
    startCrash(DatabaseDefect.NODE_EXIT, RestartExit.AT_FIRST_COMMIT);
    run.database.recoveryMillis = recoveryMillis;

    awaitExit(Kind.UNHEALTHY, "committed a transaction after its restart");
  }

  @Test
  void exitAfterACommitThatWaitedForAConnectionFails() {
    startCrash(DatabaseDefect.NODE_EXIT, RestartExit.AT_FIRST_COMMIT);
    run.database.connectionWaitMillis = 1_500;

    awaitExit(Kind.UNHEALTHY, "committed a transaction after its restart");
  }

  @Test
  @ExpectedToFail(
      value = "nothing shows which node committed",
      withExceptions = AssertionError.class)
  void exitAfterACommitFailsIfTheClientDoesNotSetTheNode() {
    startCrash(DatabaseDefect.NODE_EXIT, RestartExit.AT_FIRST_COMMIT);
    run.database.hidesFailover = true;

    awaitOutcome(Kind.UNHEALTHY);
  }

  @Test
  void exitAfterACommitFailsDuringATakeover() {
    startCrash(DatabaseDefect.NODE_EXIT, RestartExit.AT_FIRST_COMMIT);
    run.database.recoveryMillis = 4_500;
    runWhen(() -> run.database.hasNodeExited, this::crashCoordinator);

    awaitExit(Kind.UNHEALTHY, "committed a transaction after its restart");
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 300, 700})
  void exitAfterACommitFailsIfTheCoordinatorCrashesAfterItsReport(int delayMillis) {
    startCrash(DatabaseDefect.NODE_EXIT, RestartExit.AT_FIRST_COMMIT);
    run.database.recoveryMillis = 4_500;
    runWhen(
        () -> run.database.hasNodeExited,
        () -> simulator.scheduleAction(delayMillis, this::crashCoordinator));

    awaitExit(Kind.UNHEALTHY, "committed a transaction after its restart");
  }

  @Test
  @ExpectedToFail(
      value = "only the worker process or its agent can report the commit",
      withExceptions = AssertionError.class)
  void exitAfterACommitFailsIfTheWorkersMachineFailsAtOnce() {
    startCrash(DatabaseDefect.NODE_EXIT, RestartExit.AT_FIRST_COMMIT);
    run.database.recoveryMillis = 4_500;
    run.scheduleInPhase(
        RunPhase.RUNNING,
        9_000,
        () -> {
          SimulatedMachine machine = fleet.listProcesses(SimulatedWorker.class).getFirst().machine;
          machine.getAgent().hung = true; // It does not forward the last statuses.
          runWhen(
              () -> run.database.hasNodeExited,
              () ->
                  injector.injectMachineFailure(machine, FailureInjector.FailureKind.CRASH, 1_000));
        });

    awaitOutcome(Kind.UNHEALTHY);
  }

  @Test
  @ExpectedToFail(
      value = "the previous incarnation may have served the commit",
      withExceptions = AssertionError.class)
  void exitAfterACommitThatStartedBeforeTheCrashFails() {
    startCrash(DatabaseDefect.NODE_EXIT, RestartExit.AT_FIRST_COMMIT);
    run.database.connectionWaitMillis = 8_000;

    awaitOutcome(Kind.UNHEALTHY);
  }

  @Test
  @ExpectedToFail(
      value = "nothing tells it from an exit in recovery",
      withExceptions = AssertionError.class)
  void exitInTheFirstTransactionFails() {
    startCrash(DatabaseDefect.NONE, RestartExit.NONE);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        9_000,
        () -> {
          SimulatedNode node = run.database.getNode(2);
          runWhen(node::isListening, () -> node.exitProcess(2));
        });

    awaitOutcome(Kind.UNHEALTHY);
  }

  @Test
  void exitAfterACommitFailsIfTheWorkerCrashesAtOnce() {
    startCrash(DatabaseDefect.NODE_EXIT, RestartExit.AT_FIRST_COMMIT);
    run.database.recoveryMillis = 4_500; // The commit is between two statuses.
    runWhen(
        () -> run.database.hasNodeExited,
        () ->
            injector.injectFailure(
                FailureInjector.Victim.WORKER, FailureInjector.FailureKind.CRASH, 0));

    awaitOutcome(Kind.UNHEALTHY);
  }

  @ParameterizedTest
  @CsvSource({
    "BEFORE_LISTENING, false",
    "BEFORE_LISTENING, true",
    "WHILE_LISTENING, false",
    "WHILE_LISTENING, true"
  })
  void exitInRecoveryPasses(RestartExit restartExit, boolean hidesFailover) {
    startCrash(DatabaseDefect.NONE, restartExit);
    run.database.hidesFailover = hidesFailover;

    awaitExit(Kind.VALID, "was starting");
  }

  @ParameterizedTest
  @CsvSource({"400, false", "1200, false", "1200, true"})
  void slowReportsDoNotAttributeAnEarlierCommitToAFailedStart(
      int delayMillis, boolean hasTakeover) {
    startCrash(DatabaseDefect.NONE, RestartExit.BEFORE_LISTENING);
    delayWorkerReports(delayMillis);
    if (hasTakeover) {
      run.scheduleInPhase(RunPhase.RUNNING, 5_100, this::crashCoordinator);
    }

    awaitExit(Kind.VALID, "was starting");
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 1_200})
  void exitAfterACommitFailsDespiteSlowReports(int delayMillis) {
    startCrash(DatabaseDefect.NODE_EXIT, RestartExit.AT_FIRST_COMMIT);
    run.database.recoveryMillis = 4_500; // The exit precedes the readiness mark.
    delayWorkerReports(delayMillis);

    awaitExit(Kind.UNHEALTHY, "committed a transaction after its restart");
  }

  private void delayWorkerReports(int delayMillis) {
    run.scheduleInPhase(
        RunPhase.RUNNING,
        0,
        () ->
            fleet
                .listProcesses(SimulatedWorker.class)
                .forEach(worker -> worker.machine.reportDelayMillis = delayMillis));
  }

  @Test
  void exitOfAListeningServerInAClientsPartitionIsNotChecked() {
    startCrash(DatabaseDefect.NONE, RestartExit.WHILE_LISTENING, createClientsPartition(10_000));

    awaitExit(Kind.UNKNOWN, "could not be checked for readiness");
  }

  @ParameterizedTest
  @CsvSource({"BEFORE_LISTENING, 10000", "WHILE_LISTENING, 2000"})
  void clientsPartitionThatHidesNoReadinessPasses(RestartExit restartExit, int partitionMillis) {
    startCrash(DatabaseDefect.NONE, restartExit, createClientsPartition(partitionMillis));

    awaitExit(Kind.VALID, "was starting");
  }

  @Test
  void exitOfAListeningServerWithoutItsAgentsReportsIsNotChecked() {
    startCrash(DatabaseDefect.NONE, RestartExit.WHILE_LISTENING);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        7_500,
        () -> {
          SimulatedAgent agent = run.database.getNode(2).machine.getAgent();
          agent.isolated = true;
          simulator.scheduleAction(7_000, () -> agent.isolated = false);
        });

    awaitExit(Kind.UNKNOWN, "could not be checked for readiness");
  }

  /** The node is down from 5 s to 7 s, and then recovers for 5 s. */
  private void startCrash(
      DatabaseDefect defect, RestartExit restartExit, ScheduledFault... otherFaults) {
    var crash =
        new FaultSpecification(FaultKind.CRASH, TargetRole.DATABASE, TargetSelector.ONE)
            .withTargets(TargetSelector.NAMED, TARGETS);
    List<ScheduledFault> faults =
        Stream.concat(Stream.of(new ScheduledFault(5_000, 2_000, crash)), Stream.of(otherFaults))
            .toList();
    startRun(new ScheduleOptions(List.of(), Duration.ZERO, Duration.ZERO, faults), defect);
    run.restartExit = restartExit;
    run.database.defectDelayMillis = Integer.MAX_VALUE;
    run.database.recoveryMillis = 5_000;
  }

  private static ScheduledFault createClientsPartition(int durationMillis) {
    return new ScheduledFault(
        6_000,
        durationMillis,
        new FaultSpecification(
            FaultKind.PARTITION,
            TargetRole.DATABASE,
            TargetSelector.NAMED,
            TARGETS,
            PartitionShape.CLIENTS,
            0,
            0,
            0));
  }

  private void awaitExit(Kind expectedKind, String expectedReason) {
    awaitOutcome(expectedKind);
    assertThat(run.readLog().getProcessExits()).singleElement().asString().contains(expectedReason);
  }
}
