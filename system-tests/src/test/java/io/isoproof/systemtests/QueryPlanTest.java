package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchException;
import static org.assertj.core.api.Assertions.contentOf;

import io.isoproof.api.Client;
import io.isoproof.api.IndexTable;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.MicroOperation.Append;
import io.isoproof.api.MicroOperation.Read;
import io.isoproof.api.Query;
import io.isoproof.api.ReadPattern;
import io.isoproof.api.Transaction;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Makes each server log its EXPLAIN output for the statements that the plugin sends. */
class QueryPlanTest {
  private static final long KEY = IndexTable.FIRST_KEY + 1;

  @TempDir private Path directory;

  @Test
  void postgreSqlAnswersAnIndexQueryFromTheIndexAlone() throws Exception {
    try (var cluster =
        startServer(
            "postgresql",
            "--session_preload_libraries=auto_explain --auto_explain.log_min_duration=0")) {
      verifyQueries(cluster);

      assertThat(cluster.readLog(0))
          .containsPattern(
              "bucket = \\$1\\s+(Query Parameters.*\\s+)?Index Only Scan using isoproof_test_index_bucket")
          .containsPattern(
              "BETWEEN \\$1 AND \\$2\\s+(Query Parameters.*\\s+)?Index Scan using isoproof_test_index_pkey");
    }
  }

  @Test
  void mariaDbAnswersAnIndexQueryFromTheIndexAloneAndTruncatesNoList() throws Exception {
    var server = new LoopbackCluster("mariadb", 1, directory);
    server.setOption(
        "server-arguments",
        "--slow-query-log --slow-query-log-file=slow.log --long-query-time=0 --log-slow-verbosity=explain --sql-mode=");
    server.setOption("connection-parameters", "jdbcCompliantTruncation=false");
    try (var cluster = server.startAndSetUp(LoopbackCluster::startNodes)) {
      verifyQueries(cluster);

      assertThat(contentOf(directory.resolve("n1/data/slow.log").toFile()))
          .containsPattern("explain: .*\tref\tby_bucket\tby_bucket\t.*Using index")
          .containsPattern("explain: .*\trange\tPRIMARY\tPRIMARY\t");
      Append[] appends = Collections.nCopies(100, new Append(KEY, 1L << 60)).toArray(Append[]::new);
      assertThat(catchException(() -> cluster.commitTransaction(0, appends)))
          .hasMessageContaining("CONSTRAINT");
    }
  }

  @Test
  void mongoDbAnswersAnIndexQueryFromTheIndexAlone() throws Exception {
    try (var cluster = startServer("mongodb", "--profile=2")) {
      verifyQueries(cluster);

      List<Document> entries =
          cluster
              .runMongoDbCommand(
                  0,
                  "isoproof",
                  "{find: 'system.profile', filter: {'command.filter.bucket': {$exists: true}}}")
              .get("cursor", Document.class)
              .getList("firstBatch", Document.class);
      assertThat(entries)
          .hasSize(2)
          .allSatisfy(
              entry ->
                  assertThat(entry)
                      .containsEntry("planSummary", "IXSCAN { bucket: 1, elements: 1, _id: 1 }")
                      .containsEntry("docsExamined", 0));
    }
  }

  @Test
  void readLocksApplyToSomeReadsOfWorkersAndToNoPinnedRead() throws Exception {
    var server = new LoopbackCluster("postgresql", 1, directory);
    server.setOption("server-arguments", "--log_statement=all");
    server.setOption("read-locks", "update");
    try (var cluster = server.startAndSetUp(LoopbackCluster::startNodes)) {
      for (int index = 0; index < 20; index++) {
        cluster.readPinnedList(0, 1);
      }
      assertThat(cluster.readLog(0)).doesNotContain("FOR UPDATE");

      for (int index = 0; index < 4; index++) {
        cluster.commitTransaction(0, Collections.nCopies(20, new Read(KEY)).toArray(Read[]::new));
      }

      assertThat(cluster.readLog(0))
          .contains("_index WHERE id IN ($1) FOR UPDATE\n", "_index WHERE id IN ($1)\n");
    }
  }

  private LoopbackCluster startServer(String pluginName, String arguments) throws Exception {
    var cluster = new LoopbackCluster(pluginName, 1, directory);
    cluster.setOption("server-arguments", arguments);
    return cluster.startAndSetUp(LoopbackCluster::startNodes);
  }

  /** Runs a query of each pattern on a worker's client, and on a pinned one. */
  static void verifyQueries(LoopbackCluster cluster) throws Exception {
    cluster.commitTransaction(0, new Append(KEY, 7), new Append(KEY + IndexTable.BUCKET_SIZE, 9));
    cluster.commitTransaction(0, new Append(KEY, 8));
    var node = cluster.getNode(0);
    try (Client worker = cluster.getDatabase().openClient(node, LoopbackCluster.TIMEOUT);
        Client pinned =
            cluster.getDatabase().openPinnedClient(node, LoopbackCluster.TIMEOUT).orElseThrow()) {
      for (Client client : List.of(worker, pinned)) {
        for (ReadPattern pattern : ReadPattern.values()) {
          List<Read> reads =
              new Query(pattern, IndexTable.FIRST_KEY, IndexTable.BUCKET_SIZE).getReads();
          client.executeTransaction(new Transaction(reads, node));

          assertThat(reads.get(1).getResult()).containsExactly(7, 8);
          assertThat(reads).filteredOn(MicroOperation.Read::hasMissingRow).hasSize(3);
        }
      }
    }
  }
}
