package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchException;

import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.isoproof.api.Database;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.MicroOperation.Append;
import java.nio.file.Path;
import java.util.List;
import org.bson.Document;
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
  void transactionIdNamesTheOplogEntry() throws Exception {
    try (var cluster = startCluster(1, 0)) {
      cluster.commitTransaction(0, new Append(1, 7));
      String[] id =
          cluster.commitTransaction(0, new Append(2, 7)).getDatabaseTransactionId().split(":", -1);

      String command =
          "{count: 'oplog.rs', query: {$expr: {$eq: ['$lsid.id', {$toUUID: '%s'}]}, txnNumber: %s, 'o.applyOps.o._id': 2}}"
              .formatted(id[0], id[1]);
      assertThat(cluster.runMongoDbCommand(0, "local", command)).containsEntry("n", 1);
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

  @Test
  @ExtendedTest
  void runWithADelayedMemberIsValid() throws Exception {
    try (var cluster = startCluster(3, 0)) {
      int primaryIndex = cluster.getDatabase().findPrimaries().getFirst().index();
      int delayedIndex = (primaryIndex + 1) % 3;
      assertThat(cluster.getDatabase().findUnreadableNodes()).isEmpty();
      Document configuration =
          cluster
              .runMongoDbCommand(primaryIndex, "admin", "{replSetGetConfig: 1}")
              .get("config", Document.class);
      configuration
          .getList("members", Document.class)
          .get(delayedIndex)
          .append("priority", 0)
          .append("hidden", true)
          .append("secondaryDelaySecs", 3600);
      cluster.runMongoDbCommand(
          primaryIndex,
          "admin",
          new Document("replSetReconfig", configuration).append("force", true).toJson());
      IsoproofProcess.waitUntil(
          "the member is delayed",
          () ->
              cluster
                  .getDatabase()
                  .findUnreadableNodes()
                  .equals(List.of(cluster.getNode(delayedIndex))));

      try (TestRun run = cluster.startRun()) {
        run.stopAfterCoverage();
        run.awaitExit(0);
      }
    }
  }

  @Test
  @ExtendedTest
  void replicaSetFormsWithoutItsFirstMemberWhichJoinsLater() throws Exception {
    try (var cluster = new LoopbackCluster("mongodb", 3, directory)) {
      cluster.startSelectedNodes(List.of(cluster.getNode(1), cluster.getNode(2)));
      cluster.setUpDatabase();
      cluster.commitTransaction(1, new Append(1, 7));

      cluster.startSelectedNodes(List.of(cluster.getNode(0)));

      cluster.awaitReadiness();
      IsoproofProcess.waitUntil(
          "n1 has the append", () -> cluster.readPinnedList(0, 1).length == 1);
    }
  }

  @Test
  @ExtendedTest
  void shardedClusterRequiresLoginsAndAnOrdinaryUserCanDropItsCollection() throws Exception {
    try (var cluster = startCluster(3, 1)) {
      for (int index = 0; index < 3; index++) {
        try (MongoClient stranger =
            MongoClients.create("mongodb://" + cluster.getNode(index).formatAddress())) {
          Document command = Document.parse("{createUser: 'stranger', pwd: 'x', roles: ['root']}");
          assertThat(catchException(() -> stranger.getDatabase("admin").runCommand(command)))
              .hasMessageContaining("Unauthorized");
        }
      }
      cluster.runMongoDbCommand(
          1,
          "admin",
          "{createUser: 'tester', pwd: 'p4ssw0rd', roles: ['readWriteAnyDatabase', 'enableSharding']}");
      cluster.setOption("user", "tester");
      cluster.setOption("password", "p4ssw0rd");
      String url =
          "mongodb://tester:p4ssw0rd@%s/?appName=%s"
              .formatted(cluster.getNode(0).formatAddress(), LoopbackCluster.TABLE);

      try (Database database = cluster.attachDatabase("test");
          MongoClient client = MongoClients.create(url);
          ClientSession abandonedSession = client.startSession()) {
        abandonedSession.startTransaction();
        client
            .getDatabase("isoproof")
            .getCollection(LoopbackCluster.TABLE)
            .insertOne(abandonedSession, new Document());
        IsoproofProcess.waitUntil(
            "the user has logged in",
            () -> catchException(() -> database.isReady(cluster.getNode(0))) == null);

        database.tearDown();

        assertThat(client.getDatabase("isoproof").listCollectionNames()).isEmpty();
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
    // A read blocks while the secondary has no committed snapshot with the collection.
    IsoproofProcess.waitUntil(
        "the secondary has a snapshot",
        () -> {
          cluster.commitTransaction(0, new Append(keyCount, 7));
          return cluster.readPinnedList(secondaryIndex, keyCount).length > 0;
        });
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
