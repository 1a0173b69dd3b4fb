package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchException;

import io.isoproof.api.Client;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.MicroOperation.Append;
import io.isoproof.api.Node;
import io.isoproof.api.NodeCommand;
import io.isoproof.api.Transaction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The plugin {@code postgresql} against real servers and PgBouncer. */
class PostgreSqlTest {
  /** Every session setting but the client's own name, and every prepared statement. */
  private static final String SESSION_STATE_QUERY =
      """
      SELECT name || '=' || setting FROM pg_settings WHERE name <> 'application_name'
      UNION ALL SELECT name FROM pg_prepared_statements
      """;

  @TempDir private Path directory;

  @Test
  void runThroughTransactionPoolingIsValid() throws Exception {
    try (var server = startServer(1);
        var poolers = startPoolers(server, 2, 3);
        TestRun run = poolers.startRun("--workers=16", "--set=workload.live-keys=8")) {
      run.stopAfterCoverage();
      run.awaitExit(0);
    }
  }

  @Test
  void eachTransactionSetsItsIsolationAndLeavesThePooledSessionUnchanged() throws Exception {
    try (var server = startServer(1);
        var pooler = startPoolers(server, 1, 1);
        Client client =
            pooler.getDatabase().openClient(pooler.getNode(0), LoopbackCluster.TIMEOUT)) {
      server.executeSql(
          0,
          "ALTER TABLE isoproof_test ADD level text DEFAULT current_setting('transaction_isolation')");
      pooler.executeSql(0, "RESET ALL");
      List<String> initialState = pooler.executeSql(0, SESSION_STATE_QUERY);

      // The driver would name a prepared statement at its fifth use.
      for (long key = 0; key < 10; key++) {
        client.executeTransaction(new Transaction(List.of(new Append(key, 1)), pooler.getNode(0)));
      }

      assertThat(server.executeSql(0, "SELECT DISTINCT level FROM isoproof_test"))
          .containsExactly("serializable");
      assertThat(pooler.executeSql(0, SESSION_STATE_QUERY)).containsExactlyElementsOf(initialState);
    }
  }

  @Test
  void transactionIdIsThatOfTheWrittenRow() throws Exception {
    try (var server = startServer(1)) {
      Transaction transaction = server.commitTransaction(0, new Append(1, 1));

      assertThat(server.executeSql(0, "SELECT xmin FROM isoproof_test"))
          .containsExactly(transaction.getDatabaseTransactionId());
    }
  }

  @Test
  void eachWritableNodeRunsTheTransactionsOfItsWorkers() throws Exception {
    try (var server = startServer(1);
        var poolers = startPoolers(server, 2, 1)) {
      assertThat(poolers.commitTransaction(0, new Append(1, 1)).getNode().name()).isEqualTo("n1");
      assertThat(poolers.commitTransaction(1, new Append(1, 2)).getNode().name()).isEqualTo("n2");
    }
  }

  @Test
  void replicaAnswersPinnedReadsAndGetsWritesOnlyAfterItsPromotion() throws Exception {
    try (var cluster = startServer(2)) {
      cluster.executeSql(1, "SELECT pg_wal_replay_pause()");
      IsoproofProcess.waitUntil(
          "replay is paused",
          () -> cluster.executeSql(1, "SELECT pg_get_wal_replay_pause_state()").contains("paused"));

      assertThat(cluster.commitTransaction(1, new Append(1, 7)).getNode().name()).isEqualTo("n1");
      assertThat(cluster.readPinnedList(0, 1)).containsExactly(7);
      assertThat(cluster.readPinnedList(1, 1)).isEmpty();

      cluster.executeSql(1, "SELECT pg_promote()");
      cluster.executeSql(0, "ALTER DATABASE isoproof SET default_transaction_read_only = on");
      assertThat(cluster.commitTransaction(1, new Append(2, 7)).getNode().name()).isEqualTo("n2");
      assertThat(cluster.getDatabase().findPrimaries()).containsExactly(cluster.getNode(1));
    }
  }

  @Test
  void clientOfADemotedPrimaryDisconnects() throws Exception {
    try (var server = startServer(1);
        Client client =
            server.getDatabase().openClient(server.getNode(0), LoopbackCluster.TIMEOUT)) {
      server.executeSql(0, "ALTER SYSTEM SET default_transaction_read_only = on");
      server.executeSql(0, "SELECT pg_reload_conf()");
      Transaction transaction = new Transaction(List.of(new Append(1, 1)), server.getNode(0));
      // The session reloads its settings before the first statement after the postmaster's signal.
      IsoproofProcess.waitUntil(
          "the server refuses the append",
          () -> catchException(() -> client.executeTransaction(transaction)) != null);

      assertThat(client.isConnected()).isFalse();
    }
  }

  @Test
  void serializationFailureOfACommitIsIndeterminateOnAnUnrecognizedServer() throws Exception {
    try (var server = startServer(1)) {
      server.executeSql(
          0,
          """
          CREATE FUNCTION fail_commit() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN RAISE serialization_failure; END';
          CREATE CONSTRAINT TRIGGER fail_commit AFTER INSERT ON isoproof_test INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION fail_commit()
          """);
      assertThat(server.classifyCommitError()).isEqualTo(ErrorOutcome.FAILED);

      server.executeSql(
          0,
          """
          CREATE FUNCTION public.version() RETURNS text
            RETURN 'PostgreSQL 15.12-YB-2.25.2.0-b0 on x86_64-pc-linux-gnu, compiled by clang 19, 64-bit';
          ALTER DATABASE isoproof SET search_path = public, pg_catalog
          """);

      assertThat(server.classifyCommitError()).isEqualTo(ErrorOutcome.INDETERMINATE);
    }
  }

  @Test
  void replicaIsReadyOnlyWhileItStreams() throws Exception {
    try (var cluster = startServer(2)) {
      cluster.killNode(0);

      IsoproofProcess.waitUntil(
          "n2 answers that it is not ready",
          () -> !cluster.getDatabase().isReady(cluster.getNode(1)));
    }
  }

  @Test
  void setUpDoesNotWaitForAnUnreachableReplica() throws Exception {
    try (var cluster = new LoopbackCluster("postgresql", 2, directory)) {
      cluster.startSelectedNodes(List.of(cluster.getNode(0)));

      cluster.setUpDatabase();

      cluster.commitTransaction(1, new Append(1, 7));
      assertThat(cluster.readPinnedList(0, 1)).containsExactly(7);
    }
  }

  @Test
  @ExtendedTest
  void crashOfABackendAndAnErrorInTheLogFailTheirHealthChecks() throws Exception {
    InstalledDatabases.assumeInstalled("postgresql-18");
    try (TestRun run =
        new TestRun(
            directory.resolve("run"),
            """
            duration: 1h
            database: {plugin: postgresql, nodes: 1}
            workload: {workers: 4, live-keys: 4}
            faults: none
            health: {log-patterns: ['ERROR: +could not serialize']}
            """)) {
      run.awaitCommits();
      List<ProcessHandle> backends = findBackends(run.getDirectory().resolve("nodes/n1/data"));
      assertThat(backends).isNotEmpty();
      TestRun.sendSignal("SEGV", backends);
      run.stopAfterCoverage();

      assertThat(run.awaitExit(4).standardOutput())
          .contains("node-exits", "signal 11", "log-patterns", "could not serialize");
    }
  }

  /** A process title overwrites the environment, by which a run's other processes are found. */
  private static List<ProcessHandle> findBackends(Path dataDirectory) throws IOException {
    long pid =
        Long.parseLong(Files.readAllLines(dataDirectory.resolve("postmaster.pid")).getFirst());
    return ProcessHandle.of(pid)
        .orElseThrow()
        .children()
        .filter(child -> TestRun.readProcessFile(child, "cmdline").contains("isoproof isoproof"))
        .toList();
  }

  private LoopbackCluster startServer(int nodeCount) throws Exception {
    return new LoopbackCluster("postgresql", nodeCount, directory.resolve("server"))
        .startAndSetUp(LoopbackCluster::startNodes);
  }

  private LoopbackCluster startPoolers(LoopbackCluster server, int poolerCount, int poolSize)
      throws Exception {
    Path installation = InstalledDatabases.assumeInstalled("pgbouncer-1.18");
    return new LoopbackCluster("postgresql", poolerCount, directory.resolve("poolers"))
        .startAndSetUp(
            poolers -> {
              for (int index = 0; index < poolerCount; index++) {
                Node node = poolers.getNode(index);
                Files.writeString(
                    poolers.createDirectory(node).resolve("pgbouncer.ini"),
                    """
                    [databases]
                    isoproof = host=127.0.0.1 port=%d user=isoproof password=%s pool_size=%d
                    [pgbouncer]
                    listen_addr = 127.0.0.1
                    listen_port = %d
                    unix_socket_dir =
                    auth_type = any
                    pool_mode = transaction
                    """
                        .formatted(
                            server.getNode(0).port(),
                            LoopbackCluster.RUN_SECRET,
                            poolSize,
                            node.port()));
                String script =
                    "LD_LIBRARY_PATH=$0/lib/$(uname -m)-linux-gnu exec \"$0/sbin/pgbouncer\" pgbouncer.ini";
                poolers.startProcess(
                    node,
                    new NodeCommand.Foreground(
                        List.of("bash", "-c", script, installation.toString())));
              }
            });
  }
}
