package io.isoproof.systemtests;

import static io.isoproof.api.MicroOperation.Read.CORRUPT_ELEMENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.Client;
import io.isoproof.api.ListScan;
import io.isoproof.api.MicroOperation.Read;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Corrupts the data of real databases. */
class CorruptDataTest {
  private static final String TABLE = LoopbackCluster.TABLE;

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"postgresql", "mariadb"})
  void sqlClientCommitsTheReadOfACorruptRow(String plugin) throws Exception {
    try (var cluster = new LoopbackCluster(plugin, 1, directory)) {
      cluster.startNodes();
      cluster.awaitReadiness();
      cluster.executeSql(0, "CREATE TABLE " + TABLE + " (id BIGINT, elements TEXT)");
      cluster.executeSql(
          0,
          "INSERT INTO "
              + TABLE
              + " VALUES (0, '7,8'), (1, '7,x'), (2, '7,'), (3, NULL), (4, ''), (5, '7'), (5, '7'), (6, '07'), (7, '99999999999999999999')");

      verifyCorruptKeys(cluster, 7);
    }
  }

  @Test
  void mongoDbClientCommitsTheReadOfACorruptDocument() throws Exception {
    try (var cluster = new LoopbackCluster("mongodb", 1, directory)) {
      cluster.startNodes();
      cluster.awaitSetUp();
      cluster.runMongoDbCommand(
          0,
          "isoproof",
          """
          {insert: '%s', documents: [{_id: 0, elements: [7, 8]}, {_id: 1, elements: [7, 'x']},
            {_id: 2, elements: [null]}, {_id: 3, elements: 7}, {_id: 4}, {_id: 5, elements: [7.5]}]}
          """
              .formatted(TABLE));

      verifyCorruptKeys(cluster, 5);
    }
  }

  private static void verifyCorruptKeys(LoopbackCluster cluster, long lastKey) throws Exception {
    Read intactRead = new Read(0);
    cluster.commitTransaction(0, intactRead);
    assertThat(intactRead.getResult()).containsExactly(7, 8);
    for (long key = 1; key <= lastKey; key++) {
      Read read = new Read(key);

      assertThat(cluster.commitTransaction(0, read).describeCorruption()).contains("key " + key);

      assertThat(read.getResult()).as("key %d", key).contains(CORRUPT_ELEMENT);
      assertThat(cluster.readPinnedList(0, key)).isEqualTo(read.getResult());
    }
    verifyScan(cluster, LongStream.rangeClosed(0, lastKey + 1));
    verifyScan(cluster, LongStream.of(0, 2, 3)); // The range has a corrupt row of another key.
    verifyScan(cluster, LongStream.concat(LongStream.rangeClosed(0, lastKey), LongStream.of(99)));
  }

  private static void verifyScan(LoopbackCluster cluster, LongStream keys) throws Exception {
    List<Read> reads = keys.mapToObj(Read::new).toList();
    Node node = cluster.getNode(0);
    try (Client client =
        cluster.getDatabase().openPinnedClient(node, Duration.ofSeconds(30)).orElseThrow()) {
      client.scanLists(new ListScan(new Transaction(reads, node)));
    }
    for (Read read : reads) {
      assertThat(read.getResult())
          .as("key %d", read.key())
          .isEqualTo(cluster.readPinnedList(0, read.key()));
    }
  }

  @Test
  void runProvesTheReadOfATemporarilyCorruptRow() throws Exception {
    try (var cluster = new LoopbackCluster("postgresql", 1, directory)) {
      cluster.startNodes();
      cluster.awaitReadiness();
      // In each new table, the second append to a key corrupts its row, and the third repairs it.
      cluster.executeSql(
          0,
          """
          CREATE FUNCTION corrupt_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            NEW.elements = CASE WHEN OLD.elements LIKE '%,%' OR nextval('corrupt_row_count') > 50
              THEN replace(NEW.elements, ',junk', '') ELSE NEW.elements || ',junk' END;
            RETURN NEW;
          END $$;
          CREATE SEQUENCE corrupt_row_count;
          CREATE FUNCTION add_trigger() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
            EXECUTE format('CREATE TRIGGER corrupt BEFORE UPDATE ON %s FOR EACH ROW EXECUTE FUNCTION corrupt_row()',
              (SELECT object_identity FROM pg_event_trigger_ddl_commands() WHERE object_type = 'table'));
          END $$;
          CREATE EVENT TRIGGER add_trigger ON ddl_command_end WHEN TAG IN ('CREATE TABLE')
            EXECUTE FUNCTION add_trigger()
          """);

      try (TestRun run = cluster.startRun("--set=workload.live-keys=8", "--fail-fast")) {
        run.awaitExit(1);

        var verification =
            IsoproofProcess.runCommand(
                directory,
                "verify",
                run.getDirectory().resolve("proofs/garbage-read-1.json"),
                "--history",
                run.getDirectory());
        assertThat(verification.exitCode()).as("%s", verification).isZero();
        assertThat(run.getDirectory().resolve("proofs/garbage-read-1.json"))
            .content()
            .contains("the element 'junk' is not a 64-bit integer");
      }
    }
  }
}
