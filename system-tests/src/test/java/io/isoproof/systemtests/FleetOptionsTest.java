package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fleet never drops a local option of the test file silently. */
class FleetOptionsTest {
  private static final String ALL_ROLES = "node,recorder,worker,checker";
  private static final String PARAMETERS = "ApplicationName=from-the-options";

  @TempDir private Path directory;

  @Test
  void runIsRefusedIfAnAgentWouldUseOtherOptions() throws Exception {
    try (var fleet = new LoopbackFleet(directory)) {
      fleet.startAgent(
          1, ALL_ROLES, Map.of("postgresql", Map.of("connection-parameters", "ssl=true")));

      Map<String, String> messagesBySection =
          Map.of(
              "{plugin: mariadb, options: {connection-parameters: sslMode=verify-full}}",
              "connection-parameters, but it is missing in database-options.mariadb of agent agent1",
              "{plugin: postgresql}",
              "does not set database.options.connection-parameters, but it is set in",
              "{plugin: mongodb, options: {server-arguments: --quiet}}",
              "server-arguments, but it is missing in database-options.mongodb of agent agent1");
      int runCount = 0;
      for (var entry : messagesBySection.entrySet()) {
        try (TestRun run = fleet.startRun("run" + ++runCount, entry.getKey())) {
          assertThat(run.awaitExit(254).standardError()).contains(entry.getValue());
        }
      }
    }
  }

  @Test
  void agentsLauncherOptionReplacesTheTestFilesWithAWarning() throws Exception {
    try (var fleet = new LoopbackFleet(directory)) {
      fleet.startAgent(
          1,
          ALL_ROLES,
          Map.of(
              "external", Map.of("client-command", "exec sleep 600", "start-command", "exit 71")));

      try (TestRun run =
          fleet.startRun(
              "run",
              "{plugin: external, nodes: 1, options: {client-command: exec sleep 600, start-command: exit 72}}")) {
        IsoproofProcess.waitUntil(
            "the agent's start-command exits",
            () -> run.readProgress().contains("exited with code 71"));
        assertThat(run.readProgress())
            .contains(
                "warning: database.options.start-command has another value in the database-options of agent agent1");
      }
    }
  }

  @Test
  @ExtendedTest
  void resultsNameTheAgentWhoseServerArgumentsTheNodesHave() throws Exception {
    InstalledDatabases.assumeInstalled("mongodb-8.0");
    try (var fleet = new LoopbackFleet(directory)) {
      fleet.startAgent(1, ALL_ROLES, Map.of("mongodb", Map.of("server-arguments", "--slowms=500")));

      try (TestRun run =
          fleet.startRun(
              "run", "{plugin: mongodb, nodes: 1, options: {server-arguments: --slowms=100}}")) {
        run.awaitCommits();
        run.stopAfterTransactions(2_000);
        run.awaitExit(0);

        assertThat(run.readResults().at("/clusters/0/server/server-arguments").asText())
            .isEqualTo("set in the database-options of agent1");
      }
    }
  }

  @Test
  @ExtendedTest
  void laterAgentOrStandbyWithOtherOptionsDoesNotConnect() throws Exception {
    try (var server = new StandaloneDatabase("postgresql", directory.resolve("server"));
        var fleet = new LoopbackFleet(directory)) {
      server.awaitReadiness();
      Files.writeString(directory.resolve("password"), StandaloneDatabase.PASSWORD);
      Files.writeString(directory.resolve("other-password"), "other");
      String section =
          "{plugin: postgresql, attach: '%s', options: {password: {file: password}, connection-parameters: %s}}"
              .formatted(server.getNode().formatAddress(), PARAMETERS);
      fleet.startAgent(1, "recorder,checker", Map.of());
      fleet.startAgent(
          2, "worker", Map.of("postgresql", Map.of("connection-parameters", PARAMETERS)));

      try (TestRun run = fleet.startRun("run", section)) {
        run.awaitCommits();
        try (TestRun standby =
            fleet.startRun(
                "standby1",
                section,
                "--standby=1",
                "--set=database.options.connection-parameters=ssl=false")) {
          assertThat(standby.awaitExit(254).standardError())
              .contains(
                  "connection-parameters, but it has another value in this standby's test file");
        }
        try (TestRun standby =
            fleet.startRun(
                "standby2",
                section,
                "--standby=1",
                "--set=database.options.password={file: other-password}")) {
          assertThat(standby.awaitExit(254).standardError())
              .contains(
                  "database.options.password differs between the coordinator and this standby");
        }

        TestRun.killMarkedProcesses(fleet.resolveAgent(2));
        fleet.startAgent(2, "worker", Map.of());

        IsoproofProcess.waitUntil(
            "the agent refuses to start a worker",
            () -> run.readProgress().contains("missing in the database-options of agent agent2"));
      }
    }
  }
}
