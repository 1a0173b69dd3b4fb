package io.isoproof.databases.reference.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.databases.reference.EngineFixture;
import io.isoproof.databases.reference.bugs.Bug;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransactionEngineTest {
  private EngineFixture store;

  @BeforeEach
  void openStore(@TempDir Path directory) throws IOException {
    store = new EngineFixture(directory);
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void transactionReadsItsSnapshotAndItsOwnEarlierAppends() throws Exception {
    store.commitTransaction("a1=1");
    assertThat(store.executeTransaction("r1 a1=2 a2=9 r1 a1=3 r1"))
        .isEqualTo("[1] [1, 2] [1, 2, 3]");
  }

  @Test
  void queriesReadTheSnapshotAndTheirTransactionsEarlierAppends() throws Exception {
    store.commitTransaction("a600500000001=1 a600500000004=9 a600500000001=2");
    store.executeTransaction("a600500000003=8");
    assertThat(store.executeTransaction("i600500000000 a600500000002=3 q600500000001"))
        .isEqualTo("[] [1, 2] [] [] [1, 2] [3] [] [9]");
  }

  @Test
  void transactionKeepsItsSnapshotThroughAPauseAndAFailover() throws Exception {
    store.commitTransaction("a1=1");
    assertThat(store.beginTransaction("a3=3 r1 r3")).isEqualTo("[1] [3]");
    assertThat(store.getLastReply()).isNotDone();
    store.commitTransaction("a1=2 a2=2 a600500000000=2");
    store.startTerm();
    assertThat(store.executeTransaction("r3")).isEqualTo("[]");

    assertThat(store.resumeTransaction("r1 a2=4")).isEqualTo(EngineFixture.ABORTED);
    assertThat(store.resumeTransaction("a3=3 r1 r2 i600500000000")).isEqualTo("[1] [] [] [] [] []");
  }

  @Test
  void snapshotIsUnavailableOnceItsVersionsHaveLeftMemory() throws Exception {
    store.beginTransaction("r1");
    store.commitTransaction("a2=2");
    store.checkpoints.writeCheckpoint(store.engine.pollCheckpoint(0));
    assertThat(store.resumeTransaction("r1 r2")).isEqualTo("[] []");

    store.checkpoints.writeCheckpoint(store.engine.pollCheckpoint(0));

    assertThat(store.resumeTransaction("r1 r2")).isEqualTo(EngineFixture.EXPIRED);
  }

  @Test
  void indexSurvivesAResetToTheCheckpointAndOlderSnapshotsDoNot() throws Exception {
    store.beginTransaction("r1");
    store.commitTransaction("a600500000001=1");
    store.checkpoints.writeCheckpoint(store.engine.pollCheckpoint(0));

    store.engine.resetToCheckpoint();

    assertThat(store.resumeTransaction("r1")).isEqualTo(EngineFixture.EXPIRED);
    store.commitTransaction("a600500000001=2");
    assertThat(store.executeTransaction("i600500000000")).isEqualTo("[] [1, 2] [] []");
  }

  @Test
  void keysAndValuesUseAllSixtyFourBits() throws Exception {
    store.commitTransaction("a-1=" + Long.MIN_VALUE + " a-1=" + Long.MAX_VALUE);
    assertThat(store.executeTransaction("r-1"))
        .isEqualTo(List.of(Long.MIN_VALUE, Long.MAX_VALUE).toString());
  }

  @Test
  void firstCommitterWinsAndTheAbortedTransactionHasNoEffect() throws Exception {
    store.executeTransaction("a1=1");
    assertThat(store.executeTransaction("a2=2 a1=2")).isEqualTo(EngineFixture.ABORTED);
    store.commitTransaction("a2=3");
    assertThat(store.executeTransaction("r1 r2 a1=4")).isEqualTo("[1] [3]");
  }

  @Test
  void onlyAnAbortIsReportedBeforeReplication() {
    store.executeTransaction("a1=1");
    assertThat(store.isLastResultEarly()).isFalse();
    store.executeTransaction("r1");
    assertThat(store.isLastResultEarly()).isFalse();
    assertThat(store.executeTransaction("a1=2")).isEqualTo(EngineFixture.ABORTED);
    assertThat(store.isLastResultEarly()).isTrue();
    assertThat(store.getLastReply()).isNotDone();
  }

  @Test
  void localReadReturnsOnlyCommittedAppendsWithoutWaiting(@TempDir Path directory)
      throws Exception {
    try (EngineFixture local = new EngineFixture(directory, Bug.NONE, 0, ReadConcern.LOCAL)) {
      local.commitTransaction("a1=1");
      local.executeTransaction("r1 a1=2");
      assertThat(local.isLastResultEarly()).isFalse();
      assertThat(local.executeTransaction("r1")).isEqualTo("[1]");
      assertThat(local.isLastResultEarly()).isTrue();
    }
  }

  @Test
  void allowsWriteSkew() throws Exception {
    assertThat(store.executeTransaction("r2 a1=1")).isEqualTo("[]");
    assertThat(store.executeTransaction("r1 a2=2")).isEqualTo("[]");
    store.applyBatch(store.engine.takeBatch());
    assertThat(store.executeTransaction("r1 r2")).isEqualTo("[1] [2]");
  }

  @Test
  void readOnlyTransactionWaitsForAnEntryCreatedAfterItsReads() throws Exception {
    store.executeTransaction("a1=1");
    CommitBatch earlierBatch = store.engine.takeBatch();
    store.executeTransaction("r2");
    store.applyBatch(earlierBatch);
    assertThat(store.getLastReply()).isNotDone();
    store.applyBatch(store.engine.takeBatch());
    assertThat(store.getLastReply()).isCompleted();
  }

  @Test
  void batchThatReachesTheLogInALaterTermHasNoEffect() throws Exception {
    store.executeTransaction("a1=1");
    CommitBatch batch = store.engine.takeBatch();
    store.startTerm();
    store.applyBatch(batch);
    assertThat(store.getLastReply()).isCompletedExceptionally();
    assertThat(store.executeTransaction("r1 a1=2")).isEqualTo("[]");
  }

  @Test
  void deposedLeaderExecutesNothingOnTheStateOfALaterTerm() {
    store.startTerm();
    assertThat(store.engine.executeTransactions(1, Unpooled.buffer(), Unpooled.buffer(), _ -> {}))
        .isCompletedExceptionally();
  }

  @Test
  void lateFailureOfAnOldBatchKeepsTheKeysOfANewerBatch() throws Exception {
    store.executeTransaction("a1=1");
    CommitBatch oldBatch = store.engine.takeBatch();
    store.startTerm();
    store.executeTransaction("a1=2");
    store.engine.abandonBatch(oldBatch);
    assertThat(store.executeTransaction("a1=3")).isEqualTo(EngineFixture.ABORTED);
  }
}
