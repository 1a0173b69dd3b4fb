package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchException;

import io.isoproof.api.Client;
import io.isoproof.api.Database;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.MicroOperation.Append;
import io.isoproof.api.MicroOperation.Read;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The plugin {@code mariadb} against real Galera and MySQL servers. */
class MariaDbTest {
  @TempDir private Path directory;

  @Test
  void runOnMySqlIsValid() throws Exception {
    try (var cluster = new LoopbackCluster("mariadb", 1, directory)) {
      Node node = cluster.getNode(0);

      cluster.setOption("server", "mysql");
      cluster.setOption("version", "8.4");
      cluster.setOption("password", "p4ss'w\\0rd");
      cluster.startNodes();
      try (Database database = cluster.openDatabase("test")) {
        IsoproofProcess.waitUntil(
            "the login is refused for lack of the RSA key",
            () -> {
              Exception error = catchException(() -> database.isReady(node));
              assertThat(error).isNotNull();
              return error instanceof IllegalArgumentException
                  && error.getMessage().contains("serverRsaPublicKeyFile=PATH");
            });
      }
      String parameters =
          "serverRsaPublicKeyFile=" + cluster.createDirectory(node) + "/data/public_key.pem";
      cluster.setOption("connection-parameters", parameters);
      cluster.awaitSetUp();
      QueryPlanTest.verifyQueries(cluster);

      try (TestRun run =
          cluster.startRun(
              "--set=database.options.connection-parameters=" + parameters,
              "--set=workload.live-keys=8")) {
        run.stopAfterCoverage();
        run.awaitExit(0);
      }

      cluster.setOption("innodb-snapshot-isolation", "true");
      try (Database database = cluster.openDatabase("test")) {
        assertThatIllegalArgumentException()
            .isThrownBy(() -> database.isReady(node))
            .withMessageContaining("no variable innodb_snapshot_isolation");
      }
    }
  }

  @Test
  @ExtendedTest
  void galeraNodeCatchesUpBeforeATransactionThatStartsWithAnAppend() throws Exception {
    try (var cluster = startGalera()) {
      cluster.executeSql(0, "CREATE TABLE large (id INT PRIMARY KEY)");
      // Node n2 starts to apply this transaction when it has committed on n1.
      cluster.executeSql(0, "INSERT INTO large SELECT seq FROM seq_1_to_300000");
      cluster.commitTransaction(0, new Append(1, 7));
      Read read = new Read(1);

      cluster.commitTransaction(1, new Append(2, 7), read);

      assertThat(read.getResult()).containsExactly(7);
    }
  }

  @Test
  @ExtendedTest
  void galeraConflictAtCommitIsIndeterminate() throws Exception {
    try (var cluster = startGalera()) {
      AtomicReference<ErrorOutcome> outcome = new AtomicReference<>();
      FutureTask<Void> otherWriter =
          new FutureTask<>(
              () -> {
                appendUntilCommitConflict(cluster, 1, outcome);
                return null;
              });
      Thread.startVirtualThread(otherWriter);

      appendUntilCommitConflict(cluster, 0, outcome);
      otherWriter.get();

      assertThat(outcome).hasValue(ErrorOutcome.INDETERMINATE);
    }
  }

  private static void appendUntilCommitConflict(
      LoopbackCluster cluster, int nodeIndex, AtomicReference<ErrorOutcome> outcome)
      throws Exception {
    Node node = cluster.getNode(nodeIndex);
    try (Client client = cluster.getDatabase().openClient(node, LoopbackCluster.TIMEOUT)) {
      for (int element = 0; element < 10_000 && outcome.get() == null; element++) {
        Transaction transaction = new Transaction(List.of(new Append(1, element)), node);
        if (catchException(() -> client.executeTransaction(transaction))
                instanceof SQLException error
            && error.getErrorCode() == 1213
            && transaction.isCommitSent()) {
          outcome.set(client.classifyError(error, transaction));
        }
      }
    }
  }

  @Test
  @ExtendedTest
  void newGaleraNodeWaitsUntilItsPredecessorHasJoined() throws Exception {
    try (var cluster = new LoopbackCluster("mariadb", 3, directory)) {
      cluster.startSelectedNodes(List.of(cluster.getNode(0), cluster.getNode(2)));
      IsoproofProcess.waitUntil(
          "n1 accepts connections",
          () -> catchException(() -> cluster.getDatabase().isReady(cluster.getNode(0))) == null);
      cluster.startSelectedNodes(List.of(cluster.getNode(1)));

      cluster.awaitReadiness();

      assertThat(directory.resolve("n1.log"))
          .content()
          .containsSubsequence(
              "members(2)",
              "(n2) requested state transfer",
              "members(3)",
              "(n3) requested state transfer");
    }
  }

  @Test
  @ExtendedTest
  void galeraNodeWithoutAQuorumIsNotReady() throws Exception {
    try (var cluster = startGalera()) {
      cluster.killNode(1);

      IsoproofProcess.waitUntil(
          "n1 answers that it is not ready",
          () -> !cluster.getDatabase().isReady(cluster.getNode(0)));

      assertThat(catchException(() -> cluster.readPinnedList(0, 1)))
          .isInstanceOf(SQLException.class);
    }
  }

  @Test
  @ExtendedTest
  void singleWriterHasNoSubstituteWhileItIsDown() throws Exception {
    try (var cluster = new LoopbackCluster("mariadb", 3, directory)) {
      cluster.setOption("connect-to", "first");
      cluster.startAndSetUp(LoopbackCluster::startNodes).killNode(0);

      try (Database database = cluster.openDatabase("test")) {
        assertThat(
                catchException(
                    () -> database.openClient(cluster.getNode(1), LoopbackCluster.TIMEOUT).close()))
            .isInstanceOf(SQLException.class);
      }
    }
  }

  @Test
  @ExtendedTest
  void singleWriterHasNoSubstituteWhileItIsReadOnly() throws Exception {
    try (var cluster = new LoopbackCluster("mariadb", 2, directory)) {
      cluster.setOption("connect-to", "first");
      cluster.setOption("server-arguments", "--read-only");
      cluster.startSelectedNodes(List.of(cluster.getNode(0)));
      cluster.setOption("server-arguments", "--skip-read-only");
      cluster.startSelectedNodes(List.of(cluster.getNode(1)));
      cluster.awaitReadiness();

      assertThat(catchException(cluster.getDatabase()::setUp)).hasMessage("no primary among [n1]");
      assertThat(catchException(() -> cluster.commitTransaction(1, new Append(1, 1))))
          .hasMessage("no primary among [n1]");
    }
  }

  @Test
  @ExtendedTest
  void privilegedClientLeavesADemotedPrimary() throws Exception {
    var servers = new LoopbackCluster("mariadb", 2, directory);
    servers.setOption("server-arguments", "--skip-grant-tables");
    try (var cluster = servers.startAndSetUp(LoopbackCluster::startNodes);
        Client client =
            cluster.getDatabase().openClient(cluster.getNode(0), LoopbackCluster.TIMEOUT)) {
      client.executeTransaction(new Transaction(List.of(new Append(1, 1)), cluster.getNode(0)));
      cluster.executeSql(0, "SET GLOBAL read_only = 1");
      Transaction transaction = new Transaction(List.of(new Append(1, 2)), cluster.getNode(0));

      assertThat(catchException(() -> client.executeTransaction(transaction)))
          .hasMessageContaining("READ ONLY transaction");
      assertThat(client.isConnected()).isFalse();
    }
  }

  @Test
  @ExtendedTest
  void runOnAttachedGaleraNodesNeedsAnExplicitModel() throws Exception {
    try (var cluster = startGalera();
        TestRun run = cluster.startRun()) {
      assertThat(run.awaitExit(254).standardError())
          .contains("[n1, n2] all accept writes", "Set 'consistency-models'");
    }
  }

  @Test
  void writableServersGetWritesOnlyIfAllAreDeclaredPrimaries() throws Exception {
    try (var cluster = new LoopbackCluster("mariadb", 2, directory)) {
      cluster.setOption(
          "server-arguments", "--skip-grant-tables --wsrep-on=OFF --wsrep-provider=none");
      cluster.startNodes();
      cluster.awaitReadiness();

      try (Database database = cluster.attachDatabase("test")) {
        assertThatIllegalArgumentException()
            .isThrownBy(database::setUp)
            .withMessageContainingAll("set read_only on each replica", "multi-primary: true");
        assertThat(cluster.executeSql(0, "SHOW TABLES")).isEmpty();

        cluster.executeSql(1, "SET GLOBAL tx_read_only = 1");
        assertThat(database.findPrimaries()).containsExactly(cluster.getNode(0));
      }

      cluster.executeSql(1, "SET GLOBAL tx_read_only = 0");
      List<String> tables = List.of(LoopbackCluster.TABLE, LoopbackCluster.TABLE + "_index");
      for (String table : tables) {
        cluster.executeSql(1, "CREATE TABLE " + table + " (id INT)");
      }
      cluster.setOption("multi-primary", "true");
      try (Database database = cluster.attachDatabase("test")) {
        database.setUp();
        assertThat(cluster.executeSql(0, "SHOW TABLES")).isEqualTo(tables);
      }
    }
  }

  @Test
  void replicaThatLosesReadOnlyGetsNoWritesUntilItIsPromoted() throws Exception {
    try (var cluster = new LoopbackCluster("mariadb", 2, directory)) {
      for (int index = 0; index < 2; index++) {
        cluster.setOption(
            "server-arguments",
            "--skip-grant-tables --wsrep-on=OFF --wsrep-provider=none --log-bin=binlog --server-id="
                + (index + 1));
        cluster.startSelectedNodes(List.of(cluster.getNode(index)));
      }
      cluster.awaitReadiness();
      cluster.executeSql(1, "SET GLOBAL read_only = 1");
      cluster.executeSql(
          1,
          "CHANGE MASTER TO master_host = '127.0.0.1', master_user = 'root', master_port = "
              + cluster.getNode(0).port());
      cluster.executeSql(1, "START SLAVE");
      cluster.setUpDatabase();

      cluster.executeSql(1, "SET GLOBAL read_only = 0");

      assertThat(findWriteNode(cluster, 1)).isEqualTo(cluster.getNode(0));
      assertThat(cluster.getDatabase().findPrimaries()).containsExactly(cluster.getNode(0));
      cluster.killNode(0);
      assertThat(catchException(() -> findWriteNode(cluster, 1))).isInstanceOf(SQLException.class);
      cluster.executeSql(1, "STOP SLAVE");
      assertThat(findWriteNode(cluster, 1)).isEqualTo(cluster.getNode(1));
    }
  }

  /** Returns the node that runs an append for a worker in a new process. */
  private static Node findWriteNode(LoopbackCluster cluster, int assignedIndex) throws Exception {
    Node assignedNode = cluster.getNode(assignedIndex);
    Transaction transaction = new Transaction(List.of(new Append(1, 1)), assignedNode);
    try (Database database = cluster.attachDatabase("test");
        Client client = database.openClient(assignedNode, LoopbackCluster.TIMEOUT)) {
      client.executeTransaction(transaction);
    }
    return transaction.getNode();
  }

  @Test
  @ExtendedTest
  void serverWithInnoDbReadOnlyIsNoPrimary() throws Exception {
    try (var cluster = new LoopbackCluster("mariadb", 1, directory)) {
      cluster.setOption("server-arguments", "--innodb-read-only");
      cluster.startNodes();
      cluster.awaitReadiness();

      assertThat(cluster.getDatabase().findPrimaries()).isEmpty();
    }
  }

  @Test
  @ExtendedTest
  void galeraAdmitsOnlyItsMembersAddressesAndKeepsFurtherProviderOptions() throws Exception {
    var servers = new LoopbackCluster("mariadb", 2, directory);
    servers.setOption("server-arguments", "--wsrep-provider-options=gcache.size=17M");
    try (var cluster = servers.startAndSetUp(LoopbackCluster::startNodes)) {
      for (int index = 0; index < 2; index++) {
        assertThat(receivesHandshake(cluster.getNode(index), "127.0.0.1")).isTrue();
        assertThat(receivesHandshake(cluster.getNode(index), "127.0.0.2")).isFalse();
      }
      assertThat(cluster.executeSql(0, "SELECT @@wsrep_provider_options").getFirst())
          .contains("gcache.size = 17M", "evs.suspect_timeout = PT2S");
    }
  }

  /** Connects to the port of Galera's group communication, on which the server speaks first. */
  private static boolean receivesHandshake(Node node, String sourceAddress) throws IOException {
    try (var socket =
        new Socket(node.host(), node.port() + 1, InetAddress.ofLiteral(sourceAddress), 0)) {
      socket.setSoTimeout((int) LoopbackCluster.TIMEOUT.toMillis());
      return socket.getInputStream().read() >= 0;
    }
  }

  @Test
  @ExtendedTest
  void stateTransferRequiresTheRunsPassword() throws Exception {
    try (var cluster = new LoopbackCluster("mariadb", 2, directory)) {
      cluster.startSelectedNodes(List.of(cluster.getNode(0)));
      cluster.setUpDatabase();
      Files.writeString(
          cluster.createDirectory(cluster.getNode(0)).resolve("rsync.secrets"), "galera:wrong\n");

      cluster.startSelectedNodes(List.of(cluster.getNode(1)));

      IsoproofProcess.waitUntil(
          "the transfer has ended",
          () ->
              cluster
                  .readLog(0)
                  .matches("(?s).*State transfer to \\S+ \\(n2\\) (failed|complete).*"));
      assertThat(cluster.readLog(0)).contains("auth failed on module");
    }
  }

  private LoopbackCluster startGalera() throws Exception {
    var cluster = new LoopbackCluster("mariadb", 2, directory);
    cluster.setOption("isolation", "repeatable-read");
    cluster.setOption("wsrep-sync-wait", "true");
    return cluster.startAndSetUp(LoopbackCluster::startNodes);
  }
}
