package io.isoproof.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import io.isoproof.workload.ActivityTracker.Result;
import io.isoproof.workload.WorkerCounts.AppendSpan;
import io.isoproof.workload.WorkerCounts.ErrorCounts;
import io.isoproof.workload.WorkerCounts.NodeCounts;
import io.isoproof.workload.WorkerCounts.ShapeCounts;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ActivityTrackerTest {
  private static final long ORIGIN_MILLIS = -5_000;
  private static final MicroOperation APPEND = new MicroOperation.Append(1, 1);
  private static final MicroOperation READ = new MicroOperation.Read(1);

  private long workloadMillis;
  private ActivityTracker tracker = startTracker();

  private ActivityTracker startTracker() {
    return new ActivityTracker(
        new WorkerRequest.Start(0, ORIGIN_MILLIS, 60_000), () -> ORIGIN_MILLIS + workloadMillis);
  }

  private static Transaction createTransaction(String node, MicroOperation... operations) {
    return new Transaction(List.of(operations), new Node(0, node, "127.0.0.1", 1));
  }

  private void commitAppend(long millis) {
    workloadMillis = millis;
    tracker.addTransaction(createTransaction("n1", APPEND), 0, Result.OK);
  }

  private Optional<WorkerCounts> takeCounts(long millis, boolean isRecording) {
    workloadMillis = millis;
    return tracker.takeCounts(isRecording);
  }

  private long takeRunningMillis(long millis, boolean isRecording) {
    return takeCounts(millis, isRecording).map(WorkerCounts::runningMillis).orElse(0L);
  }

  @Test
  void recordHasTheTransactionsSinceThePreviousOneByShapeAndNode() {
    commitAppend(500);
    takeCounts(1_000, true);
    commitAppend(1_100);
    commitAppend(1_900);
    Transaction replicaRead = createTransaction("n2", READ);
    replicaRead.markOnReplica();
    tracker.addTransaction(replicaRead, 2, Result.OK);
    tracker.addTransaction(createTransaction("n1", APPEND, READ), 0, Result.CONFLICT);
    tracker.addTransaction(createTransaction("n3", APPEND, READ), 2, Result.FAIL);
    tracker.addTransaction(createTransaction("n3", APPEND, READ), 2, Result.INDETERMINATE);

    WorkerCounts counts = takeCounts(2_000, true).orElseThrow();

    assertThat(counts)
        .isEqualTo(
            new WorkerCounts(
                1_000,
                2_000,
                1_000,
                6,
                1,
                List.of(new AppendSpan(1_100, 1_901, 2)),
                List.of(new ShapeCounts(0, 2, 1, 0, 0), new ShapeCounts(2, 1, 0, 1, 1)),
                List.of(new NodeCounts("n1", 2, 0), new NodeCounts("n2", 1, 1))));
    assertThat(counts.encodeJson())
        .isEqualTo(
            "[1000,2000,1000,6,1,[[1100,1901,2]],[[0,2,1,0,0],[2,1,0,1,1]],[[\"n1\",2,0],[\"n2\",1,1]],[]]");
    assertThat(WorkerCounts.decodeJson(counts.encodeJson())).isEqualTo(counts);
  }

  @Test
  void errorsOtherThanConflictsAreCountedInBoundedKinds() {
    tracker.addTransaction(createTransaction("n1", APPEND), 0, Result.FAIL);
    tracker.addError("conflict", Result.CONFLICT);
    tracker.addError("timeout", Result.FAIL);
    for (int index = 0; index < 20; index++) {
      tracker.addError("request " + index, Result.FAIL);
      tracker.addError("timeout", Result.INDETERMINATE);
    }

    WorkerCounts counts =
        WorkerCounts.decodeJson(takeCounts(1_000, true).orElseThrow().encodeJson());

    assertThat(counts.errors())
        .hasSize(9)
        .contains(
            new ErrorCounts("timeout", 1, 20), new ErrorCounts(ErrorCounts.OTHER_KIND, 13, 0));
    assertThat(WorkerCounts.decodeJson("[0,1000,1000,0,0,[],[],[]]").errors()).isEmpty();
  }

  @Test
  void commitsAroundASuspensionDoNotCoverIt() {
    commitAppend(100);
    commitAppend(1_099);
    commitAppend(2_099);
    commitAppend(30_000);

    assertThat(takeCounts(30_001, true).orElseThrow().appendSpans())
        .containsExactly(
            new AppendSpan(100, 1_100, 2),
            new AppendSpan(2_099, 2_100, 1),
            new AppendSpan(30_000, 30_001, 1));
  }

  @Test
  void processDoesNotRunInARecordingStallNorInTheSecondThatEndsIt() {
    assertThat(takeRunningMillis(1_000, true)).isEqualTo(1_000);
    assertThat(takeCounts(2_000, false)).isEmpty();
    assertThat(takeCounts(3_000, true)).isEmpty();
    assertThat(takeRunningMillis(4_000, true)).isEqualTo(1_000);
  }

  @Test
  void secondWithTheFirstCommitIsNoOutage() {
    assertThat(takeRunningMillis(1_000, true)).isEqualTo(1_000);
    commitAppend(1_900);
    assertThat(takeRunningMillis(2_000, true)).isZero();
    commitAppend(2_900);
    assertThat(takeRunningMillis(3_000, true)).isEqualTo(1_000);
  }

  @Test
  void firstSecondOfASuspensionCountsOnlyDuringAnOutage() {
    commitAppend(900);
    takeCounts(1_000, true);

    assertThat(takeRunningMillis(4_000, true)).isZero();
    assertThat(takeRunningMillis(7_000, true)).isEqualTo(1_000);
  }

  @Test
  void delayedStartKeepsTheRunsTimeOrigin() {
    workloadMillis = 25_000;
    tracker = startTracker();

    assertThat(takeCounts(26_000, true).orElseThrow().startMillis()).isEqualTo(25_000);
  }
}
