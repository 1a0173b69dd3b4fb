package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.MicroOperation.Append;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The plugin {@code mongodb} against real servers, with their fail points. */
class MongoDbTest {
  @TempDir private Path directory;

  @Test
  void abortReplyIsIndeterminateOnAnUnrecognizedServer() throws Exception {
    String failPoint =
        "{configureFailPoint: 'failCommand', mode: 'alwaysOn', data: {errorCode: 251, failCommands: %s}}";
    try (var cluster = startCluster(1, 0)) {
      cluster.runMongoDbCommand(0, "admin", failPoint.formatted("['commitTransaction']"));
      assertThat(cluster.classifyCommitError()).isEqualTo(ErrorOutcome.FAILED);

      cluster.runMongoDbCommand(
          0, "admin", failPoint.formatted("['commitTransaction', 'buildInfo']"));

      assertThat(cluster.classifyCommitError()).isEqualTo(ErrorOutcome.INDETERMINATE);
    }
  }

  @Test
  void secondaryAnswersPinnedReadsAndIsNotReadyInRecovery() throws Exception {
    try (var cluster = startCluster(3, 0)) {
      int secondaryIndex = verifyLaggingSecondary(cluster, 0);

      assertThat(cluster.getDatabase().isReady(cluster.getNode(secondaryIndex))).isTrue();
      cluster.runMongoDbCommand(secondaryIndex, "admin", "{replSetMaintenance: true}");
      assertThat(cluster.getDatabase().isReady(cluster.getNode(secondaryIndex))).isFalse();
    }
  }

  @Test
  @ExtendedTest
  void shardSecondaryAnswersPinnedReadsOfItsKeys() throws Exception {
    try (var cluster = startCluster(8, 2)) {
      verifyLaggingSecondary(cluster, 2);

      for (int index = 0; index < 2; index++) {
        assertThat(
                cluster
                    .getDatabase()
                    .openPinnedClient(cluster.getNode(index), LoopbackCluster.TIMEOUT))
            .isEmpty();
      }
    }
  }

  /** Temporarily stops the committed snapshot of one secondary, and returns its index. */
  private static int verifyLaggingSecondary(LoopbackCluster cluster, int firstMemberIndex)
      throws Exception {
    int keyCount = 20;
    boolean isFirstPrimary =
        cluster.getDatabase().findPrimaries().contains(cluster.getNode(firstMemberIndex));
    int secondaryIndex = firstMemberIndex + (isFirstPrimary ? 1 : 0);
    String failPoint = "{configureFailPoint: 'disableSnapshotting', mode: '%s'}";
    cluster.runMongoDbCommand(secondaryIndex, "admin", failPoint.formatted("alwaysOn"));
    for (long key = 0; key < keyCount; key++) {
      cluster.commitTransaction(0, new Append(key, 7));
    }

    assertThat(countElements(cluster, secondaryIndex, keyCount)).isLessThan(keyCount * 3 / 4);

    cluster.runMongoDbCommand(secondaryIndex, "admin", failPoint.formatted("off"));
    IsoproofProcess.waitUntil(
        "the secondary has caught up",
        () -> {
          // A member takes a new snapshot only when the commit point moves.
          cluster.commitTransaction(0, new Append(System.nanoTime(), 7));
          return countElements(cluster, secondaryIndex, keyCount) == keyCount;
        });
    return secondaryIndex;
  }

  private static int countElements(LoopbackCluster cluster, int nodeIndex, int keyCount)
      throws Exception {
    int elementCount = 0;
    for (long key = 0; key < keyCount; key++) {
      elementCount += cluster.readPinnedList(nodeIndex, key).length;
    }
    return elementCount;
  }

  private LoopbackCluster startCluster(int nodeCount, int shardCount) throws Exception {
    var cluster = new LoopbackCluster("mongodb", nodeCount, directory);
    cluster.setOption("shards", Integer.toString(shardCount));
    cluster.setOption("server-arguments", "--setParameter=enableTestCommands=1");
    return cluster.startAndSetUp(LoopbackCluster::startNodes);
  }
}
