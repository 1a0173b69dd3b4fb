package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchException;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.isoproof.run.state.RunFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The credentials that a run generates for the nodes that it starts. */
@ExtendedTest
class RunSecretTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"postgresql, 18", "mariadb, 10.11", "mongodb, 8.0"})
  void nodeThatKeepsRunningAdmitsOnlyTheSecretWhichIsInNoOutput(String plugin, String version)
      throws Exception {
    InstalledDatabases.assumeInstalled(plugin + "-" + version);
    String test =
        """
        duration: 1h
        database: {plugin: %s, nodes: 1, host-network: true}
        workload: {workers: 2, rate: 100}
        faults: none
        """
            .formatted(plugin);
    try (TestRun run = new TestRun(directory.resolve("run"), test, "--leave-db-running")) {
      run.awaitCommits();
      Path secretFile = run.getDirectory().resolve("run-secret");
      String secret = Files.readString(secretFile);
      assertThat(run.findProcesses(secret)).isEmpty();
      run.stopAfterCoverage();
      IsoproofProcess.waitUntil("the run has ended", () -> !run.getLauncher().isAlive());
      String address =
          new RunFiles(run.getDirectory())
              .readManifest()
              .placement()
              .nodes()
              .getFirst()
              .formatAddress();

      logIn(plugin, address, "isoproof", secret);
      for (String user : List.of("isoproof", "root", "nobody")) {
        assertThat(catchException(() -> logIn(plugin, address, user, ""))).as(user).isNotNull();
      }
      assertThat(run.readProgress()).contains("is in " + secretFile).doesNotContain(secret);
      assertThat(listFilesWithText(run.getDirectory(), secret))
          .contains(secretFile)
          .allSatisfy(
              file -> {
                assertThat(file.getFileName().toString()).isIn("run-secret", "members.key");
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                    .isEqualTo("rw-------");
              });

      assertThat(run.runCommand("heal").exitCode()).isZero();
      assertThat(run.getDirectory().resolve("logs/n1.log")).isNotEmptyFile();
    }
  }

  @Test
  void harnessOnTheLoopbackOfTheMachineRejectsAClientWithoutItsCredentials() throws Exception {
    String test =
        """
        duration: 1h
        database: {nodes: 1, host-network: true}
        workload: {workers: 2, rate: 100}
        faults: none
        """;
    try (TestRun run = new TestRun(directory.resolve("run"), test)) {
      run.awaitCommits();
      String address =
          run.findProcesses("--listen=").stream()
              .flatMap(process -> Stream.of(TestRun.readProcessFile(process, "cmdline").split(" ")))
              .filter(argument -> argument.startsWith("--listen="))
              .map(argument -> argument.substring("--listen=".length()))
              .findFirst()
              .orElseThrow();
      Path credentials = run.getDirectory().resolve("credentials");

      IsoproofProcess.Result anonymous =
          IsoproofProcess.runCommand(directory, "status", "--coordinator", address);
      IsoproofProcess.Result owner =
          IsoproofProcess.runCommand(
              directory, "status", "--coordinator", address, "--credentials", credentials);

      assertThat(anonymous.exitCode()).as("%s", anonymous).isNotZero();
      assertThat(owner.exitCode()).as("%s", owner).isZero();
      assertThat(Files.getPosixFilePermissions(credentials))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }
  }

  private static void logIn(String plugin, String address, String user, String password)
      throws SQLException {
    if (plugin.equals("mongodb")) {
      String login = password.isEmpty() ? "" : user + ":" + password + "@";
      try (MongoClient client = MongoClients.create("mongodb://" + login + address)) {
        client.getDatabase("isoproof").getCollection("any").find().first();
      }
    } else {
      DriverManager.getConnection(
              "jdbc:%s://%s/isoproof".formatted(plugin, address), user, password)
          .close();
    }
  }

  private static List<Path> listFilesWithText(Path root, String text) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).filter(file -> containsText(file, text)).toList();
    }
  }

  private static boolean containsText(Path file, String text) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1).contains(text);
    } catch (IOException _) {
      return false; // The running server has deleted the file.
    }
  }

  @Test
  void secretSurvivesATakeoverAnAgentsRestartWithoutACoordinatorAndAHeal() throws Exception {
    String database = "{nodes: 1}";
    try (var fleet = new LoopbackFleet(directory)) {
      fleet.startAgent(1, "node", Map.of());
      fleet.startAgent(2, "recorder,worker,checker", Map.of());
      try (TestRun primary = fleet.startRun("primary", database);
          TestRun standby = fleet.startRun("standby", database, "--standby=1")) {
        standby.awaitCommits();
        TestRun.killMarkedProcesses(primary.getDirectory());
        standby.awaitStatus("the standby is active", status -> status.epoch() > 1);
        standby.awaitCommits();
        String runId = new RunFiles(standby.getDirectory()).readManifest().runId();
        String secret = Files.readString(primary.getDirectory().resolve("run-secret"));
        assertThat(standby.getDirectory().resolve("run-secret")).hasContent(secret);

        TestRun.killMarkedProcesses(standby.getDirectory());
        TestRun.killMarkedProcesses(fleet.resolveAgent(1));
        fleet.startAgent(1, "node", Map.of());
        assertThat(fleet.resolveAgent(1).resolve(runId, "agents/agent1/run-secret"))
            .hasContent(secret);
        IsoproofProcess.Result heal = standby.runCommand("heal");

        assertThat(heal.exitCode()).as("%s", heal).isZero();
        assertThat(heal.standardOutput()).contains("convergence passed");
        assertThat(listFilesWithText(fleet.resolveAgent(1), secret)).isEmpty();
        assertThat(listFilesWithText(fleet.resolveAgent(2), secret)).isEmpty();
      }
    }
  }
}
