package io.isoproof.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.agent.os.PortReservation;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunStatus;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs with cells, on agents that are separate processes with the default roles. */
class CellRunTest {
  private static final int PORTS_PER_AGENT = 30;
  private static final int MAX_AGENT_COUNT = 6;

  @TempDir Path directory;
  private PortReservation ports;
  private String roots;
  private String pluginJars = "[]";

  @BeforeEach
  void reservePorts() throws Exception {
    // The root and its standby use the ports of an agent number 0.
    ports = PortReservation.reservePorts((1 + MAX_AGENT_COUNT) * PORTS_PER_AGENT);
    roots = "127.0.0.1:%d,127.0.0.1:%d".formatted(ports.getFirstPort(), ports.getFirstPort() + 1);
    assertThat(IsoproofProcess.runCommand(directory, "credentials", "credentials").exitCode())
        .isZero();
  }

  @AfterEach
  void stopFleet() throws Exception {
    for (int number = 1; number <= MAX_AGENT_COUNT; number++) {
      TestRun.killMarkedProcesses(directory.resolve("agent" + number));
    }
    ports.close();
  }

  private void startAgents(int... numbers) throws IOException {
    startAgents("", numbers);
  }

  private void startAgents(String settings, int... numbers) throws IOException {
    for (int number : numbers) {
      Files.writeString(
          directory.resolve("agent" + number + ".yaml"),
          "plugin-jars: " + pluginJars + "\n" + settings);
      ProcessBuilder builder =
          IsoproofProcess.createBuilder(
              "agent",
              "--coordinator=" + roots,
              "--configuration=agent" + number + ".yaml",
              "--credentials=credentials",
              "--directory=" + directory.resolve("agent" + number),
              "--name=agent" + number,
              "--first-port=" + (ports.getFirstPort() + number * PORTS_PER_AGENT));
      builder.environment().put("ISOPROOF_JAVA_OPTIONS", "-Xmx256m -XX:TieredStopAtLevel=1");
      TestRun.startMarkedProcess(directory.resolve("agent" + number), builder);
    }
  }

  private TestRun startRun(String name, int agentCount, int cellCount, String... options)
      throws IOException {
    String test =
        """
        duration: 1h
        fleet:
          coordinators: [%s]
          credentials: credentials
          agents: %d
          cells: %d
          join-timeout: 3m
        database: {nodes: 1, clusters: %d}
        recording: {recorders: 1}
        workload: {workers: %d, rate: %d, live-keys: 16}
        faults: none
        """
            .formatted(roots, agentCount, cellCount, cellCount, 8 * cellCount, 200 * cellCount);
    return new TestRun(directory.resolve(name), test, options);
  }

  private static List<Cell> listCells(TestRun run) throws IOException {
    return new RunFiles(run.getDirectory()).readManifest().listCells();
  }

  private static RunFiles resolveCell(TestRun run, int index) throws IOException {
    return new RunFiles(run.getDirectory()).resolveCell(listCells(run).get(index));
  }

  /** Returns the run directory of a cell's coordinator on its agent. */
  private RunFiles resolveCoordinator(Cell cell, int index) {
    return new RunFiles(
        directory.resolve(cell.coordinators().get(index).agent(), cell.runId(), "coordinator"));
  }

  private static void awaitStatus(
      RunFiles files, String description, Predicate<RunStatus> condition) throws Exception {
    IsoproofProcess.waitUntil(description, () -> files.readStatus().filter(condition).isPresent());
  }

  /** Waits until most of each run's time so far has had commits, as a stopped run needs. */
  private static void awaitCommits(List<RunFiles> runs) throws Exception {
    long outageMillis = 0;
    for (RunFiles files : runs) {
      long startMillis = files.readStatus().map(RunStatus::elapsedMillis).orElse(0L);
      awaitStatus(files, "transactions commit", status -> hasCommits(status, startMillis + 2_000));
      outageMillis = Math.max(outageMillis, files.readStatus().orElseThrow().elapsedMillis());
    }
    long minElapsedMillis = 2 * outageMillis + 3_000;
    for (RunFiles files : runs) {
      awaitStatus(
          files, "most of the time has commits", status -> hasCommits(status, minElapsedMillis));
    }
  }

  private static boolean hasCommits(RunStatus status, long minElapsedMillis) {
    return status.sample() != null
        && status.sample().elapsedMillis() > minElapsedMillis
        && status.sample().okCount() > 10;
  }

  private static void awaitCommitsInAllCells(TestRun run) throws Exception {
    run.awaitStatus("the workload runs", status -> status.sample() != null);
    awaitCommits(
        listCells(run).stream().map(new RunFiles(run.getDirectory())::resolveCell).toList());
  }

  private static Optional<RunOutcome.Kind> readKind(RunFiles files) throws IOException {
    return files.readOutcome().map(RunOutcome::kind);
  }

  private static JsonNode readResults(RunFiles files) throws IOException {
    return Json.MAPPER.readTree(files.directory().resolve("results.json").toFile());
  }

  private void awaitIdleAgents(int... numbers) throws Exception {
    for (int number : numbers) {
      IsoproofProcess.waitUntil(
          "agent" + number + " has no process but itself",
          () -> TestRun.listMarkedProcesses(directory.resolve("agent" + number)).size() == 1);
    }
  }

  /** Returns the coordinator {@code index} of {@code cell} and its supervisor. */
  private List<ProcessHandle> listCoordinatorProcesses(Cell cell, int index) throws IOException {
    return TestRun.listMarkedProcesses(directory.resolve(cell.coordinators().get(index).agent()))
        .stream()
        .filter(process -> TestRun.readProcessFile(process, "cmdline").contains("Main coordinator"))
        .toList();
  }

  @ExtendedTest
  @Test
  void cellThatLosesBothCoordinatorMachinesDeliversItsProofs() throws Exception {
    startAgents(1, 2);
    startAgents("roles: [checker]", 3, 4, 5, 6);
    try (TestRun run =
        startRun("run", 6, 2, "--set=database.cluster-options={c1: {bug: stale-read}}")) {
      awaitCommitsInAllCells(run);
      RunFiles cell = resolveCell(run, 0);
      awaitStatus(cell, "an anomaly is proven", status -> !status.anomalyTypes().isEmpty());
      for (var coordinator : listCells(run).getFirst().coordinators()) {
        TestRun.killMarkedProcesses(directory.resolve(coordinator.agent()));
      }
      run.requestStop();
      run.awaitExit(1);
      assertThat(cell.directory().resolve(readResults(cell).at("/clusters/0/proofs/0").asText()))
          .isRegularFile();
      awaitIdleAgents(1, 2);
    }
  }

  @ExtendedTest
  @Test
  void suspendedCoordinatorOfACellWithOneAgentIsReplaced() throws Exception {
    startAgents(1, 2);
    try (TestRun run = startRun("run", 2, 2)) {
      awaitCommitsInAllCells(run);
      List<ProcessHandle> coordinator = listCoordinatorProcesses(listCells(run).getFirst(), 0);
      assertThat(coordinator).hasSize(2);
      TestRun.sendSignal("STOP", coordinator);
      awaitStatus(resolveCell(run, 0), "a takeover", status -> status.epoch() > 1);
      awaitCommits(List.of(resolveCell(run, 0)));
      run.requestStop();
      run.awaitExit(0);
      awaitIdleAgents(1, 2);
    }
  }

  @Test
  void commandsActOnTheWholeRun() throws Exception {
    startAgents(1, 2);
    try (TestRun run = startRun("run", 2, 2)) {
      awaitCommitsInAllCells(run);
      assertThat(run.runCommand("status").standardOutput()).contains("cell1 ", "cell2/r1");
      run.requestStop();
      assertThat(run.awaitExit(0).standardOutput()).contains("cell1, cell2 valid");
      JsonNode results = run.readResults();
      assertThat(results.get("clusters").findValuesAsText("name")).containsExactly("c1", "c2");
      assertThat(run.runCommand("check").exitCode()).isEqualTo(254);

      Path secondCell = resolveCell(run, 1).directory();
      assertThat(IsoproofProcess.runCommand(directory, "fetch", secondCell).exitCode()).isZero();
      IsoproofProcess.Result partialCheck = run.runCommand("check");
      assertThat(partialCheck.exitCode()).isEqualTo(2);
      assertThat(partialCheck.standardOutput()).contains("cell1 without a result");

      assertThat(run.runCommand("fetch").exitCode()).isZero();
      assertThat(run.runCommand("report").exitCode()).isZero();
      assertThat(run.readResults().get("statistics")).isEqualTo(results.get("statistics"));

      DurableFiles.deleteRecursively(secondCell.resolve("recorders"));
      DurableFiles.deleteRecursively(resolveCell(run, 0).directory().resolve("recorders"));
      DurableFiles.deleteRecursively(
          directory.resolve("agent1", listCells(run).getFirst().runId(), "recorders"));
      IsoproofProcess.Result partialFetch = run.runCommand("fetch");
      assertThat(partialFetch.exitCode()).isEqualTo(254);
      assertThat(partialFetch.standardError()).contains("cell1: no reachable agent");
      assertThat(secondCell.resolve("recorders/r1")).isNotEmptyDirectory();
    }
  }

  @Test
  void anomalyInOneOfThreeCellsIsReportedAlthoughAnotherIsDestroyed() throws Exception {
    startAgents(1, 2, 3);
    try (TestRun run =
        startRun("run", 3, 3, "--set=database.cluster-options={c2: {bug: stale-read}}")) {
      awaitCommitsInAllCells(run);
      awaitStatus(
          resolveCell(run, 1), "an anomaly is proven", status -> !status.anomalyTypes().isEmpty());
      TestRun.killMarkedProcesses(directory.resolve("agent3"));
      run.requestStop();

      assertThat(run.awaitExit(1).standardOutput()).contains("In cluster c2:", "cell3");
      assertThat(readKind(resolveCell(run, 0))).contains(RunOutcome.Kind.VALID);
      assertThat(readKind(resolveCell(run, 1))).contains(RunOutcome.Kind.INVALID);
      assertThat(readKind(resolveCell(run, 2))).contains(RunOutcome.Kind.UNKNOWN);
      JsonNode cluster = readResults(resolveCell(run, 1)).at("/clusters/0");
      assertThat(cluster.get("name").asText()).isEqualTo("c2");
      assertThat(resolveCell(run, 1).directory().resolve(cluster.at("/proofs/0").asText()))
          .isRegularFile();
      assertThat(resolveCell(run, 1).directory().resolve("logs/agent2/c2n1.log")).exists();
      var explanation =
          IsoproofProcess.runCommand(directory, "explain", run.getDirectory(), "-d", "bundle");
      assertThat(explanation.exitCode()).as("%s", explanation).isZero();
      assertThat(directory.resolve("bundle/README.md")).content().contains("in cluster c2");
      assertThat(directory.resolve("bundle/test.yaml")).content().contains("bug: stale-read");
      assertThat(resolveCell(run, 1).directory().resolve("timelines.json"))
          .content()
          .contains("c2n1");
      assertThat(directory.resolve("bundle/logs/c2n1.log")).exists();
      awaitIdleAgents(1, 2);
    }
  }

  @Test
  void destroyedCellMakesARunUnknownUntilHealFinishesIt() throws Exception {
    startAgents(1, 2);
    try (TestRun run = startRun("run", 2, 2)) {
      awaitCommitsInAllCells(run);
      TestRun.killMarkedProcesses(directory.resolve("agent2"));
      run.requestStop();

      assertThat(run.awaitExit(2).standardOutput()).containsPattern("cell2 .*has no result");
      assertThat(readKind(resolveCell(run, 0))).contains(RunOutcome.Kind.VALID);
      assertThat(resolveCell(run, 1).directory().resolve("results.json")).doesNotExist();

      startAgents(2);
      IsoproofProcess.Result heal = run.runCommand("heal");

      assertThat(heal.exitCode()).as("%s", heal).isZero();
      assertThat(resolveCell(run, 1).readOutcome().orElseThrow().completeRecorders())
          .containsExactly("r1");
      assertThat(readResults(resolveCell(run, 1)).get("reason").asText())
          .contains("The workload ran for only");
      assertThat(run.runCommand("status").exitCode()).isEqualTo(2);
      awaitIdleAgents(1, 2);
    }
  }

  @Test
  void cellsFinishWithoutTheRootAndHealCollectsThem() throws Exception {
    startAgents(1, 2);
    try (TestRun run = startRun("run", 2, 2)) {
      awaitCommitsInAllCells(run);
      TestRun.killMarkedProcesses(run.getDirectory());
      for (Cell cell : listCells(run)) {
        assertThat(
                IsoproofProcess.runCommand(
                        directory,
                        "stop",
                        "--coordinator=" + cell.listCoordinatorAddresses().getFirst(),
                        "--credentials=credentials")
                    .exitCode())
            .isZero();
      }
      awaitIdleAgents(1, 2);
      assertThat(run.runCommand("status").exitCode()).isEqualTo(2);
      // The second cell's sealed history must then be checked again.
      Files.delete(
          resolveCoordinator(listCells(run).get(1), 0).directory().resolve("results.json"));

      assertThat(run.runCommand("heal").exitCode()).isZero();

      assertThat(run.runCommand("status").exitCode()).isZero();
      assertThat(readResults(resolveCell(run, 0)).get("valid?").asBoolean()).isTrue();
      assertThat(readResults(resolveCell(run, 1)).get("valid?").asBoolean()).isTrue();
    }
    try (TestRun next = startRun("next", 2, 1)) {
      next.awaitStatus("the workload runs", status -> status.sample() != null);
      awaitCommits(List.of(new RunFiles(next.getDirectory())));
      next.requestStop();

      next.awaitExit(0);
      assertThat(listCells(next)).isEmpty();
      assertThat(next.getDirectory().resolve("cells")).doesNotExist();
    }
  }

  @ExtendedTest
  @Test
  void stopInADeadRootsDirectoryReachesTheCells() throws Exception {
    startAgents(1, 2);
    try (TestRun run = startRun("run", 2, 2)) {
      awaitCommitsInAllCells(run);
      TestRun.killMarkedProcesses(run.getDirectory());

      assertThat(run.runCommand("stop").standardOutput()).contains("Stopped cell1, cell2.");

      awaitIdleAgents(1, 2);
    }
  }

  @ExtendedTest
  @Test
  void stopInTheStandbysDirectoryEndsTheRunAndHealRedactsTheLogs() throws Exception {
    pluginJars = ReferenceWrapperPlugin.installPlugin(directory, PasswordPlugin.class);
    Files.writeString(directory.resolve("password.txt"), PasswordPlugin.PASSWORD);
    String database =
        "--set=database={plugin: %s, plugin-jars: %s, nodes: 1, clusters: 2, leave-running: true, options: {password: {file: password.txt}}}"
            .formatted(PasswordPlugin.NAME, pluginJars);
    startAgents(1, 2);
    try (TestRun root = startRun("root", 2, 2, database);
        TestRun standby = startRun("standby", 2, 2, database, "--standby=1")) {
      awaitCommitsInAllCells(root);
      standby.awaitStatus("the standby follows the run", status -> status.sample() != null);
      standby.requestStop();
      standby.awaitExit(0);
      root.awaitExit(0);
      Cell cell = listCells(root).getFirst();
      Path log = directory.resolve(cell.agents().getFirst(), cell.runId(), "logs", "c1n1.log");
      Files.writeString(
          log, "closing " + PasswordPlugin.PASSWORD + "\n", StandardOpenOption.APPEND);

      assertThat(root.runCommand("heal").exitCode()).isZero();

      assertThat(log).content().contains("closing [redacted]");
    }
  }

  @ExtendedTest
  @Test
  void standbysFinishAfterTheRootAndACellsCoordinatorAreKilled() throws Exception {
    pluginJars = ReferenceWrapperPlugin.installPlugin(directory, PasswordPlugin.class);
    Files.writeString(directory.resolve("password.txt"), PasswordPlugin.PASSWORD);
    String database =
        "--set=database={plugin: %s, plugin-jars: %s, nodes: 1, clusters: 2, options: {password: {file: password.txt}}}"
            .formatted(PasswordPlugin.NAME, pluginJars);
    startAgents(1, 2, 3);
    try (TestRun root = startRun("root", 3, 2, database);
        TestRun standby = startRun("standby", 3, 2, database, "--standby=1")) {
      awaitCommitsInAllCells(root);
      standby.awaitStatus("the standby follows the run", status -> status.sample() != null);
      Cell cell = listCells(root).getFirst();
      awaitStatus(
          resolveCoordinator(cell, 1),
          "the cell's standby follows it",
          status -> status.sample() != null);
      List<ProcessHandle> coordinator = listCoordinatorProcesses(cell, 0);
      assertThat(coordinator).hasSize(2);
      TestRun.killMarkedProcesses(root.getDirectory());
      TestRun.sendSignal("STOP", coordinator);
      TestRun.sendSignal("KILL", coordinator);

      awaitStatus(resolveCell(standby, 0), "a takeover", status -> status.epoch() > 1);
      awaitCommits(List.of(resolveCell(standby, 0)));
      standby.requestStop();

      standby.awaitExit(0);
      assertThat(resolveCoordinator(cell, 1).directory().resolve("results.json")).exists();
      assertThat(readResults(resolveCell(standby, 0)).get("valid?").asBoolean()).isTrue();
      assertThat(readResults(resolveCell(standby, 1)).get("valid?").asBoolean()).isTrue();
      awaitIdleAgents(1, 2, 3);
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      assertThat(paths.filter(Files::isRegularFile))
          .filteredOn(
              file ->
                  Assertions.contentOf(file.toFile(), ISO_8859_1).contains(PasswordPlugin.PASSWORD))
          .containsExactly(directory.resolve("password.txt"));
    }
  }
}
