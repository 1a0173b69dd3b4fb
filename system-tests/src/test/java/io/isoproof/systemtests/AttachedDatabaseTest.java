package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import io.isoproof.api.Client;
import io.isoproof.api.Database;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AttachedDatabaseTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"mongodb", "postgresql", "mariadb"})
  void runLeavesOtherDataIntactAndStoresNoPassword(String plugin) throws Exception {
    try (var server = new StandaloneDatabase(plugin, directory.resolve("server"));
        Database otherData = server.openDatabase("other")) {
      server.awaitReadiness();
      otherData.setUp();
      executeOperation(otherData, server.getNode(), new MicroOperation.Append(1, Long.MIN_VALUE));

      try (TestRun run = startRun(server, StandaloneDatabase.PASSWORD)) {
        run.stopAfterCoverage();
        verifyPasswordIsAbsent(run, run.awaitExit(0));
      }

      var read = new MicroOperation.Read(1);
      executeOperation(otherData, server.getNode(), read);
      assertThat(read.getResult()).containsExactly(Long.MIN_VALUE);
      assertThat(server.listTables())
          .containsExactlyInAnyOrder("isoproof_other", "isoproof_other_index");
    }
  }

  @Test
  void mongoDbTearDownAbortsOnlyItsOwnOpenTransactions() throws Exception {
    try (var server = new StandaloneDatabase("mongodb", directory.resolve("server"));
        Database ownData = server.openDatabase("own");
        Database otherData = server.openDatabase("other");
        MongoClient ownClient = server.openMongoDbClient("isoproof_own");
        MongoClient otherClient = server.openMongoDbClient("isoproof_other")) {
      server.awaitReadiness();
      ownData.setUp();
      otherData.setUp();
      try (ClientSession _ = startInsert(ownClient, "isoproof_own");
          ClientSession otherSession = startInsert(otherClient, "isoproof_other")) {
        ownData.tearDown();
        otherSession.commitTransaction();

        assertThat(server.listTables())
            .containsExactlyInAnyOrder("isoproof_other", "isoproof_other_index");
      }
    }
  }

  private static ClientSession startInsert(MongoClient client, String collectionName) {
    ClientSession session = client.startSession();
    session.startTransaction();
    client.getDatabase("isoproof").getCollection(collectionName).insertOne(session, new Document());
    return session;
  }

  @ExtendedTest
  @ParameterizedTest
  @ValueSource(strings = {"mongodb", "postgresql", "mariadb"})
  void wrongPasswordIsAnInputError(String plugin) throws Exception {
    try (var server = new StandaloneDatabase(plugin, directory.resolve("server"))) {
      server.awaitReadiness();
      try (TestRun run = startRun(server, StandaloneDatabase.PASSWORD + "x")) {
        IsoproofProcess.Result result = run.awaitExit(254);

        assertThat(result.standardError()).contains("rejected the login");
        verifyPasswordIsAbsent(run, result);
      }
    }
  }

  private TestRun startRun(StandaloneDatabase server, String password) throws IOException {
    Files.writeString(directory.resolve("database.secret"), password + "\n");
    Files.writeString(
        directory.resolve("parameters.secret"), "sslpassword=" + password.substring(0, 8));
    return server.startRun(
        "--set=database.options={password: {file: ../database.secret}, secret-connection-parameters: {file: ../parameters.secret}}");
  }

  private static void executeOperation(Database database, Node node, MicroOperation operation)
      throws Exception {
    try (Client client = database.openClient(node, Duration.ofMinutes(1))) {
      client.executeTransaction(new Transaction(List.of(operation), node));
    }
  }

  private static void verifyPasswordIsAbsent(TestRun run, IsoproofProcess.Result result)
      throws IOException {
    String unescapedPrefix = StandaloneDatabase.PASSWORD.substring(0, 8);
    assertThat(result.toString()).doesNotContain(unescapedPrefix);
    try (Stream<Path> paths = Files.walk(run.getDirectory())) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        assertThat(file)
            .content(StandardCharsets.ISO_8859_1)
            .as("%s", file)
            .doesNotContain(unescapedPrefix);
      }
    }
  }
}
