package io.isoproof.run.outcome;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.LogMatched;
import io.isoproof.run.log.LogsRead;
import io.isoproof.run.log.MachineRecord;
import io.isoproof.run.log.MachineRecord.LostMachine;
import io.isoproof.run.log.NodeChanged;
import io.isoproof.run.log.NodeState;
import io.isoproof.run.outcome.HealthCheck.Status;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class NodeExitCheckTest {
  private static final NodeChanged CRASH = createChange(NodeState.EXITED, 1L, true);
  private static final NodeChanged SILENCE = createChange(NodeState.UNOBSERVED, null, false);
  private static final ControlRecord LOSS =
      new MachineRecord.MachinesLost(
          0, List.of(new LostMachine("a1", "host", List.of("n1"), List.of())));

  private static NodeChanged createChange(NodeState state, Long eventId, boolean failed) {
    return new NodeChanged(0, 5_000, "n1", "a1", state, eventId, "has a reason", failed, false);
  }

  private static HealthCheck evaluateCheck(ControlRecord... records) {
    LoggedRun run = new LoggedRun();
    List.of(records).forEach(run::addRecord);
    return NodeExitCheck.evaluateCheck(run.createLog(), _ -> true);
  }

  @Test
  void findingOfAFailedExitHasItsNodeAndTime() {
    assertThat(evaluateCheck(createChange(NodeState.EXITED, 1L, true)).toFinding())
        .contains(
            new Finding(
                FindingKind.FAILED_CHECK,
                null,
                "node-exits",
                "n1",
                null,
                5_000L,
                "The health check node-exits failed: n1 has a reason."));
  }

  @Test
  void outputIsQuotedOnceForEachNode() {
    assertThat(
            evaluateCheck(createExit("n1", 1), createExit("n1", 2), createExit("n2", 3)).detail())
        .isEqualTo(
            "n1 exited with code 1; logs/n1.log ends with: panic; n1 exited with code 2; "
                + "n2 exited with code 3; logs/n2.log ends with: panic");
  }

  private static NodeChanged createExit(String node, long exitCode) {
    String reason = "exited with code %d; logs/%s.log ends with: panic".formatted(exitCode, node);
    return new NodeChanged(
        0, 1_000 * exitCode, node, "a1", NodeState.EXITED, exitCode, reason, true, false);
  }

  @Test
  void normalExitAndStopByTheHarnessPass() {
    assertThat(
            evaluateCheck(
                    createChange(NodeState.EXITED, 1L, false),
                    createChange(NodeState.STOPPED, 2L, false))
                .status())
        .isEqualTo(Status.PASSED);
  }

  @Test
  void unreadLogLinesMakeTheRunUnknownUnlessALogPatternHasMatched() {
    var read = new LogsRead(0, true, 0, 0L, List.of(), new TreeMap<>(Map.of("n1", "truncated")));

    assertThat(evaluateCheck(read).status()).isEqualTo(Status.NOT_CHECKED);
    HealthCheck check = evaluateCheck(new LogMatched(0, "n2", false, "PANIC"), read);
    assertThat(check.status()).isEqualTo(Status.PARTLY_CHECKED);
    assertThat(check.detail()).contains("n1: truncated");
  }

  @Test
  void unobservedNodeIsNotCheckedUnlessItsMachineIsLost() {
    assertThat(evaluateCheck(SILENCE))
        .isEqualTo(
            new HealthCheck(
                "node-exits", Status.NOT_CHECKED, "n1 has a reason since 5s", "n1", 5_000L));
    assertThat(evaluateCheck(SILENCE, LOSS).status()).isEqualTo(Status.PARTLY_CHECKED);
  }

  @Test
  void unobservedNodeWithoutItsDataIsExempt() {
    var dataLoss = new NodeChanged(0, 0, "n1", "a1", NodeState.STOPPED, null, "", false, true);

    assertThat(evaluateCheck(dataLoss, SILENCE).status()).isEqualTo(Status.PARTLY_CHECKED);
  }

  @Test
  void nodeThatKeepsFailingToStartAfterARebootFailsUntilItIsReady() {
    LoggedRun run = new LoggedRun();
    run.addRecord(createChange(NodeState.UP, 1L, false));
    run.addRecord(createChange(NodeState.STOPPED, 2L, false));
    List.of(3L, 4L, 5L).forEach(id -> run.addRecord(createChange(NodeState.EXITED, id, false)));
    assertThat(NodeExitCheck.evaluateCheck(run.createLog(), _ -> true).status())
        .isEqualTo(Status.FAILED);
    assertThat(NodeExitCheck.evaluateCheck(run.addRecord(LOSS).createLog(), _ -> true).status())
        .isEqualTo(Status.FAILED);

    run.addRecord(createChange(NodeState.UP, 6L, false));
    assertThat(NodeExitCheck.evaluateCheck(run.createLog(), _ -> true).status())
        .isEqualTo(Status.PASSED);
  }

  @Test
  void laterLossOfTheMachineDoesNotWithdrawAFailure() {
    assertThat(evaluateCheck(CRASH, SILENCE, LOSS).status()).isEqualTo(Status.FAILED);
  }

  @Test
  void crashThatTheServerSurvivedFails() {
    assertThat(evaluateCheck(new LogMatched(0, "n2", true, "terminated by signal 11")))
        .isEqualTo(
            new HealthCheck(
                "node-exits", Status.FAILED, "n2: terminated by signal 11", "n2", null));
  }

  @Test
  void stopWithoutAnExitCodeIsNotCheckedEvenIfTheNodeIsUpAgain() {
    var stop =
        new NodeChanged(
            0,
            5_000,
            "n1",
            "a1",
            NodeState.HELD,
            1L,
            "has no code",
            false,
            false,
            true,
            null,
            false,
            null,
            null);
    assertThat(evaluateCheck(stop, createChange(NodeState.UP, 2L, false)))
        .isEqualTo(
            new HealthCheck(
                "node-exits", Status.NOT_CHECKED, "n1 has no code at 5s", "n1", 5_000L));
  }
}
