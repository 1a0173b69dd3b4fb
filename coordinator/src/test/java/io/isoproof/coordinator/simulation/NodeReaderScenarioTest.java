package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.ClusterSwept.NodeResult;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.log.ControlRecord.WorkerAssigned;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A sweep that is large enough for a reader beside each node. */
class NodeReaderScenarioTest extends SweepScenario {
  private void startLargeRun(DatabaseDefect defect) {
    startRun(defect);
    run.usesReaders = true;
    run.recentKeyCount = 2;
  }

  private List<WorkerAssigned> listReaders() {
    return run.readLog().getWorkerAssignments().stream()
        .filter(assignment -> assignment.processIndex() > 0)
        .toList();
  }

  /** Returns the nodes that served the recorded reads of {@code reader}. */
  private List<String> listReadNodes(WorkerAssigned reader) {
    return run.history.transactions.stream()
        .filter(transaction -> transaction.process() % (1 << 16) == reader.streamId())
        .map(transaction -> transaction.node())
        .distinct()
        .toList();
  }

  /** Returns the time from the workload's end to the first read, of which 2 s are configured. */
  private long measureSettleMillis() {
    return getPhaseStartMillis(RunPhase.SWEEPING) - getPhaseStartMillis(RunPhase.HEALING);
  }

  private void assertEveryKeyIsRead(ClusterSwept result) {
    assertStatuses(result, Status.PASSED, Status.PASSED, Status.PASSED);
    assertThat(result.nodes()).extracting(NodeResult::readKeyCount).containsOnly(result.keyCount());
  }

  @Test
  void eachReaderReadsTheNodeOnItsMachine() {
    startLargeRun(DatabaseDefect.NONE);

    assertEveryKeyIsRead(awaitOutcome(Kind.VALID));

    var nodes = run.readLog().findRunStart().orElseThrow().placement().nodes();
    assertThat(listReaders())
        .zipSatisfy(
            nodes,
            (reader, node) -> {
              assertThat(reader.agent()).isEqualTo(node.agent());
              assertThat(listReadNodes(reader)).containsExactly(node.name());
            });
  }

  @Test
  void readerFindsAReplicaThatLacksAppends() {
    startLargeRun(DatabaseDefect.STALLED_REPLICA);

    assertStatuses(awaitOutcome(Kind.UNHEALTHY), Status.PASSED, Status.PASSED, Status.FAILED);
    assertThat(listReadNodes(listReaders().getLast())).containsExactly("n3");
  }

  @Test
  void workerProcessReadsTheNodeWhoseReaderCannotStart() {
    startLargeRun(DatabaseDefect.NONE);
    fleet.getMachine("node-1").refusesWork = true;

    ClusterSwept result = awaitOutcome(Kind.VALID);

    assertEveryKeyIsRead(result);
    assertThat(listReaders()).filteredOn(reader -> listReadNodes(reader).isEmpty()).hasSize(1);
    assertThat(measureMillisToEnd(result)).isLessThan(10_000);
  }

  @Test
  void sweepDoesNotWaitForAReaderThatItsAgentRefuses() {
    startLargeRun(DatabaseDefect.NONE);
    fleet.getMachine("node-1").refusesWork = true;

    assertThat(measureMillisToEnd(awaitOutcome(Kind.VALID))).isLessThan(6_000);
  }

  @Test
  void sweepDoesNotWaitForASlowReader() {
    startLargeRun(DatabaseDefect.NONE);
    fleet.getMachine("node-1").workerStartupMillis = 60_000;

    ClusterSwept result = awaitOutcome(Kind.VALID);

    assertEveryKeyIsRead(result);
    assertThat(measureSettleMillis()).isLessThan(3_500);
    assertThat(measureMillisToEnd(result)).isLessThan(6_000);
  }

  @Test
  void lateReaderGetsTheRangesThatTheWorkerProcessHasNotRead() {
    startLargeRun(DatabaseDefect.NONE);
    run.olderReadMillis = 2_000;
    fleet.getMachine("node-1").workerStartupMillis = 4_000;

    assertEveryKeyIsRead(awaitOutcome(Kind.VALID));

    assertThat(measureSettleMillis()).isLessThan(3_500);
    assertThat(listReaders()).allSatisfy(reader -> assertThat(listReadNodes(reader)).hasSize(1));
  }

  @Test
  void sweepDoesNotWaitForAReaderThatIsLostInItsStart() {
    startLargeRun(DatabaseDefect.NONE);
    List.of("node-1", "node-2", "node-3")
        .forEach(name -> fleet.getMachine(name).workerStartupMillis = 1_500);
    run.scheduleInPhase(
        RunPhase.HEALING, 1_200, () -> failNodeMachine("n3", FailureKind.CRASH, PERMANENT));

    assertStatuses(awaitOutcome(Kind.VALID), Status.PASSED, Status.PASSED, Status.EXEMPT);

    assertThat(listReaders()).hasSize(3);
    assertThat(measureSettleMillis()).isLessThan(3_500);
  }

  @Test
  void successorUsesTheReadersOfItsPredecessor() {
    startLargeRun(DatabaseDefect.NONE);
    run.sweepReadMillis = 3_000;
    run.scheduleInPhase(RunPhase.SWEEPING, 500, this::crashCoordinator);

    assertEveryKeyIsRead(awaitOutcome(Kind.VALID));
    assertThat(listReaders()).hasSize(3);
  }

  @Test
  void nodeThatIsLostWithItsReaderIsExempt() {
    startLargeRun(DatabaseDefect.NONE);
    run.scheduleInPhase(
        RunPhase.SWEEPING, 0, () -> failNodeMachine("n3", FailureKind.CRASH, PERMANENT));

    ClusterSwept result = awaitOutcome(Kind.VALID);

    assertStatuses(result, Status.PASSED, Status.PASSED, Status.EXEMPT);
    assertThat(measureMillisToEnd(result))
        .isLessThan(2 * run.configuration.timeouts().agent().toMillis());
  }
}
