package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.PortReservation;
import io.isoproof.agent.protocol.AgentProtocols;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.history.digest.DigestRecord;
import io.isoproof.history.run.RunHistory;
import io.isoproof.report.html.RunIndex;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.RunFiles;
import io.isoproof.transport.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs on agents that are separate processes with directories of their own, over mutual TLS. */
class FleetRunTest {
  private static final int PORTS_PER_AGENT = 40;
  private static final int MAX_AGENT_COUNT = 8;

  @TempDir Path directory;
  private PortReservation ports;
  private int firstPort;
  private String coordinators;

  @BeforeEach
  void startAgents() throws Exception {
    // The coordinators use the ports of an agent number 0.
    ports = PortReservation.reservePorts((1 + MAX_AGENT_COUNT) * PORTS_PER_AGENT);
    firstPort = ports.getFirstPort();
    coordinators = "127.0.0.1:%d,127.0.0.1:%d".formatted(firstPort, firstPort + 1);
    assertThat(IsoproofProcess.runCommand(directory, "credentials", "credentials").exitCode())
        .isZero();
    for (int number = 1; number <= 4; number++) {
      startAgent(number);
    }
  }

  @AfterEach
  void stopFleet() throws Exception {
    killAgents();
    ports.close();
  }

  private void killAgents() throws Exception {
    for (int number = 1; number <= MAX_AGENT_COUNT; number++) {
      TestRun.killMarkedProcesses(resolveAgent(number));
    }
  }

  private static int readNiceValue(ProcessHandle process) {
    return Integer.parseInt(TestRun.readProcessFile(process, "stat").split(" ", -1)[18]);
  }

  private Path resolveAgent(int number) {
    return directory.resolve("agent" + number);
  }

  private void startAgent(int number) throws IOException {
    startAgent(number, number == 4 ? "node" : "recorder,checker,worker");
  }

  private List<ProcessHandle> findCheckers(int agentNumber) {
    return TestRun.listMarkedProcesses(resolveAgent(agentNumber)).stream()
        .filter(process -> TestRun.readProcessFile(process, "cmdline").contains("Main follow"))
        .toList();
  }

  private void startAgent(int number, String roles, String... options) throws IOException {
    ProcessBuilder builder =
        IsoproofProcess.createBuilder(
            "agent",
            "--coordinator=" + coordinators,
            "--credentials=credentials",
            "--directory=" + resolveAgent(number),
            "--name=agent" + number,
            "--first-port=" + (firstPort + number * PORTS_PER_AGENT),
            "--roles=" + roles);
    builder.command(Commands.concatenate(builder.command(), List.of(options)));
    builder.environment().put("ISOPROOF_JAVA_OPTIONS", "-Xmx256m -XX:TieredStopAtLevel=1");
    TestRun.startMarkedProcess(resolveAgent(number), builder);
  }

  private TestRun startRun(String name, String... options) throws IOException {
    return new TestRun(directory.resolve(name), formatTestFile(), options);
  }

  private String formatTestFile() {
    return """
        duration: 1h
        fleet: {coordinators: [%s], credentials: credentials, agents: 4, join-timeout: 3m}
        database: {nodes: 1}
        recording: {recorders: 3}
        workload: {workers: 8, rate: 300}
        timeouts: {agent: 3s}
        faults: none
        """
        .formatted(coordinators);
  }

  @ExtendedTest
  @Test
  void readerOnTheNodesMachineSweepsTheOlderKeys() throws Exception {
    Path runDirectory = directory.resolve("run");
    ProcessBuilder command =
        IsoproofProcess.createBuilder(
            "run",
            Files.writeString(directory.resolve("run.yaml"), formatTestFile()),
            "--directory",
            runDirectory,
            "--rate=0",
            "--set=timeouts.settle=30s", // A reader that starts later is not used.
            "--set=workload.appends-per-key=2");
    command.environment().put("ISOPROOF_JAVA_OPTIONS", "-Disoproof.minReadCountForReaders=0");
    try (TestRun run = new TestRun(runDirectory, command)) {
      run.awaitStatus(
          "some keys are old enough for digests",
          status -> status.sample() != null && status.sample().recordedTotal() > 25_000);
      run.requestStop();
      run.awaitExit(0);

      assertThat(IsoproofProcess.runCommand(directory, "fetch", runDirectory).exitCode()).isZero();
      var reader = run.readLog().getWorkerAssignments().getLast();
      assertThat(reader.agent()).isEqualTo("agent4");
      try (RunHistory history = RunHistory.open(runDirectory)) {
        assertThat(history.getControlRecords())
            .filteredOn(DigestRecord::isDigestRecord)
            .isNotEmpty()
            .allMatch(digest -> digest.stream() == reader.streamId());
      }
      assertThat(run.readLog().getProcessExits()).isEmpty();
      var sweep = run.readLog().listSweeps().getFirst();
      assertThat(sweep.nodes().getFirst().readKeyCount()).isEqualTo(sweep.keyCount());
      assertThat(sweep.nodes().getFirst().readTimes().requestCount()).isPositive();
    }
  }

  @ExtendedTest
  @Test
  void logPatternMatchesOnTheNodesOwnMachine() throws Exception {
    Path index = Files.writeString(directory.resolve(RunIndex.FILE_NAME), RunIndex.GENERATOR);
    try (TestRun run = startRun("run", "--set=health.log-patterns=['PANIC: .* page']")) {
      run.awaitCommits();
      Path log =
          resolveAgent(4)
              .resolve(new RunFiles(run.getDirectory()).readManifest().runId(), "logs", "n1.log");
      Files.writeString(
          log, "\u00ff PANIC: torn page\n", StandardCharsets.ISO_8859_1, StandardOpenOption.APPEND);
      run.requestStop();

      assertThat(run.awaitExit(4).standardOutput())
          .contains("log-patterns failed: n1", "PANIC: torn page");
      assertThat(Files.readString(run.getDirectory().resolve("junit.xml")))
          .contains("failures=\"1\"");
      assertThat(index).content().contains("run/report.html");
    }
  }

  @Test
  void standbyFinishesTheRunAfterTheCoordinatorAndAMachineAreLost() throws Exception {
    try (TestRun primary =
            startRun("primary", "--set=faults={schedule: [{at: 3s, duration: 1h, kind: pause}]}");
        TestRun standby = startRun("standby", "--standby=1")) {
      standby.awaitStatus(
          "the pause is applied",
          status -> status.faults().stream().anyMatch(FaultRecord::effective));
      assertThat(TestRun.listMarkedProcesses(resolveAgent(4)))
          .as("the node, which must not inherit its agent's priority")
          .filteredOn(process -> TestRun.readProcessFile(process, "cmdline").contains("NodeMain"))
          .map(FleetRunTest::readNiceValue)
          .containsExactly(readNiceValue(ProcessHandle.current()));
      TestRun.killMarkedProcesses(primary.getDirectory());
      TestRun.killMarkedProcesses(resolveAgent(1));
      DurableFiles.deleteRecursively(resolveAgent(1));

      standby.awaitStatus(
          "the standby has healed", status -> status.epoch() > 1 && status.faults().isEmpty());
      standby.awaitCommits();
      startAgent(1);
      standby.awaitStatus(
          "the empty recorder is active",
          status ->
              status.sample().recorders().stream().allMatch(MetricsSample.RecorderHealth::active));
      assertThat(
              IsoproofProcess.runCommand(
                      directory,
                      "stop",
                      "--coordinator=127.0.0.1:" + (firstPort + 1),
                      "--credentials=credentials")
                  .exitCode())
          .isZero();

      standby.awaitExit(0);
      assertThat(standby.readResults().get("valid?").asBoolean()).isTrue();
      assertThat(standby.getDirectory().resolve("logs/agent4/n1.log")).exists();
      assertThat(TestRun.listMarkedProcesses(resolveAgent(4))).hasSize(1);
      assertThat(standby.runCommand("fetch").exitCode()).isZero();
      standby.verifyHistoryIsWhole();
      assertThat(standby.readLog().getWorkerAssignments())
          .map(assignment -> assignment.agent())
          .startsWith("agent1")
          .hasSize(2)
          .doesNotHaveDuplicates();
    }
  }

  /** Waits until all recorders are active, of which {@code expectedCount} are replacements. */
  private static void awaitReplacements(TestRun run, int expectedCount) throws Exception {
    run.awaitStatus(
        expectedCount + " replacement recorders are active",
        status ->
            status.sample() != null
                && status.sample().recorders().stream()
                    .allMatch(MetricsSample.RecorderHealth::active)
                && status.sample().recorders().stream()
                        .filter(recorder -> recorder.replacementAgent() != null)
                        .count()
                    == expectedCount);
  }

  @ExtendedTest
  @Test
  void historyOutlivesEveryOriginalRecorderMachineAndTheCoordinator() throws Exception {
    try (TestRun primary = startRun("primary");
        TestRun standby = startRun("standby", "--standby=1")) {
      standby.awaitCommits();
      for (int number = 1; number <= 3; number++) {
        startAgent(number + 4);
        TestRun.killMarkedProcesses(resolveAgent(number));
        DurableFiles.deleteRecursively(resolveAgent(number));
        awaitReplacements(primary, number);
      }
      Placement placement = new RunFiles(primary.getDirectory()).readManifest().placement();
      IsoproofProcess.waitUntil(
          "the standby has stored the placement",
          () -> placement.equals(new RunFiles(standby.getDirectory()).readManifest().placement()));
      TestRun.killMarkedProcesses(primary.getDirectory());
      standby.awaitStatus("the standby is active", status -> status.epoch() > 1);
      standby.awaitCommits();
      standby.requestStop();

      assertThat(standby.awaitExit(0).standardOutput())
          .containsPattern("Replacement recorders: r. on agent5, r. on agent6, r. on agent7");
      assertThat(standby.runCommand("fetch").exitCode()).isZero();
      standby.verifyHistoryIsWhole();
    }
  }

  @ExtendedTest
  @Test
  void twoOfFiveRecordersAreReplacedAtOnceAndOneReturns() throws Exception {
    startAgent(5);
    startAgent(6);
    try (TestRun run = startRun("run", "--set=recording.recorders=5", "--set=fleet.agents=6")) {
      run.awaitCommits();
      TestRun.sendSignal("STOP", TestRun.listMarkedProcesses(resolveAgent(5)));
      TestRun.killMarkedProcesses(resolveAgent(6));
      startAgent(7);
      startAgent(8);
      awaitReplacements(run, 2);

      TestRun.sendSignal("CONT", TestRun.listMarkedProcesses(resolveAgent(5)));
      IsoproofProcess.waitUntil(
          "the replaced recorder is stopped",
          () ->
              TestRun.listMarkedProcesses(resolveAgent(5)).stream()
                  .noneMatch(
                      process ->
                          TestRun.readProcessFile(process, "cmdline").contains("Main recorder")));
      // The worker on agent 1 now needs both replacements for a majority.
      for (int number : List.of(5, 2, 3)) {
        TestRun.killMarkedProcesses(resolveAgent(number));
      }
      run.awaitCommits();
      run.requestStop();

      run.awaitExit(0);
      assertThat(run.readResults().get("recorder-replacements")).hasSize(2);
      assertThat(run.getDirectory().resolve("report.html")).content().contains("moved to agent7");
      assertThat(run.runCommand("fetch").exitCode()).isZero();
      run.verifyHistoryIsWhole();
      assertThat(run.readLog().getWorkerAssignments()).hasSize(1);
    }
  }

  @ExtendedTest
  @Test
  void faultReachesAThousandAgentsConcurrently() throws Exception {
    int agentCount = Integer.getInteger("isoproof.simulatedAgentCount", 1_000);
    try (Transport transport = new Transport(2, directory.resolve("credentials"));
        TestRun run =
            startRun(
                "run",
                "--duration=40s",
                "--workers=" + 10 * agentCount,
                "--set=workload.processes=" + agentCount,
                "--set=fleet.agents=" + (agentCount + 4),
                "--set=timeouts.agent=1m",
                "--set=faults={schedule: [{at: 20s, kind: pause, role: worker, target: all}]}")) {
      IsoproofProcess.waitUntil(
          "the coordinator listens", () -> run.readProgress().contains("waiting for"));
      CountDownLatch faultBarrier = new CountDownLatch(agentCount);
      for (int index = 0; index < agentCount; index++) {
        transport
            .connect(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), firstPort),
                AgentProtocols.AGENT,
                new SimulatedWorkerAgent("simulated" + index, faultBarrier))
            .get();
      }
      run.awaitExit(2); // The simulated workers commit nothing.
      assertThat(run.runCommand("fetch").exitCode()).isZero();
      RunLog log = run.readLog();
      FaultRecord fault = log.getFaults().getFirst();
      assertThat(fault).matches(RunCommandTest::isHealedAfterEffect);
      assertThat(fault.agents()).hasSize(agentCount);
      assertThat(fault.detail()).isNull();
      assertThat(log.listSweeps().getFirst().failure()).isNull();
      System.out.printf(
          "%d agents: fault lateness %d ms, %s%n",
          agentCount,
          fault.latenessMillis(),
          log.getSamples().get(log.getSamples().size() * 3 / 4).roles().getLast());
    }
  }

  @ExtendedTest
  @Test
  void anyAgentTakesOverWhenBothCheckersAreLostAtTheEnd() throws Exception {
    killAgents();
    for (int number = 1; number <= 4; number++) {
      startAgent(number, number <= 2 ? "checker" : "recorder,node,worker");
    }
    try (TestRun run = startRun("run", "--set=recording.recorders=1")) {
      run.awaitCommits();
      // A third checker runs for as long as the first two are slow to start.
      IsoproofProcess.waitUntil(
          "only the agents with the role have a checker",
          () ->
              Stream.of(1, 2, 3, 4)
                  .map(number -> findCheckers(number).size())
                  .toList()
                  .equals(List.of(1, 1, 0, 0)));

      TestRun.killMarkedProcesses(resolveAgent(1));
      TestRun.sendSignal("STOP", findCheckers(2));
      run.requestStop();

      run.awaitExit(0);
      assertThat(run.runCommand("fetch").exitCode()).isZero();
      run.verifyHistoryIsWhole();
    }
  }

  @ExtendedTest
  @Test
  void fetchReplacesADamagedCopyAndFailsIfAllAreDamaged() throws Exception {
    try (TestRun run = startRun("run")) {
      run.awaitCommits();
      run.requestStop();
      run.awaitExit(0);

      for (int number = 1; number <= 3; number++) {
        corruptSegments(resolveAgent(number));
        DurableFiles.deleteRecursively(run.getDirectory().resolve("recorders"));

        assertThat(run.runCommand("fetch").exitCode()).isEqualTo(number < 3 ? 0 : 254);
        assertThat(run.runCommand("check").exitCode()).isEqualTo(number < 3 ? 0 : 2);
      }
    }
  }

  private static void corruptSegments(Path agentDirectory) throws IOException {
    try (Stream<Path> paths = Files.walk(agentDirectory)) {
      for (Path segment : paths.filter(path -> path.toString().endsWith(".segment")).toList()) {
        byte[] contents = Files.readAllBytes(segment);
        contents[contents.length / 2] ^= 1;
        Files.write(segment, contents);
      }
    }
  }

  @ExtendedTest
  @Test
  void fencedCoordinatorBecomesAStandby() throws Exception {
    try (TestRun primary = startRun("primary");
        TestRun standby = startRun("standby", "--standby=1")) {
      standby.awaitCommits();
      List<ProcessHandle> coordinator = primary.findProcesses("--listen");
      TestRun.sendSignal("STOP", coordinator);
      standby.awaitStatus("the standby is active", status -> status.epoch() > 1);
      TestRun.sendSignal("CONT", coordinator);
      primary.awaitStatus("the first coordinator follows", status -> status.epoch() > 1);
      standby.awaitCommits();
      standby.requestStop();
      assertThat(standby.awaitExit(0).standardOutput())
          .isEqualTo(primary.awaitExit(0).standardOutput());
      assertThat(standby.readResults().at("/run/coordinator-count").asInt()).isEqualTo(2);
    }
  }

  @ExtendedTest
  @Test
  void nodeWhoseDirectoryWasDeletedStaysDownAndProvesNothing() throws Exception {
    try (TestRun run = startRun("run", "--set=timeouts.reread=1s")) {
      run.awaitCommits();
      String runId = run.awaitStatus("a status exists", _ -> true).runId();
      TestRun.listMarkedProcesses(resolveAgent(4)).stream()
          .filter(process -> TestRun.readProcessFile(process, "cmdline").contains("Main agent"))
          .forEach(ProcessHandle::destroy);
      IsoproofProcess.waitUntil(
          "the agent and its node exit",
          () -> TestRun.listMarkedProcesses(resolveAgent(4)).isEmpty());
      DurableFiles.deleteRecursively(resolveAgent(4).resolve(runId, "nodes"));
      startAgent(4);
      Path log = run.getDirectory().resolve("logs", "run.log");
      IsoproofProcess.waitUntil(
          "the node stays down", () -> Files.readString(log).contains("n1 stays down"));
      assertThat(TestRun.listMarkedProcesses(resolveAgent(4)))
          .noneMatch(process -> TestRun.readProcessFile(process, "cmdline").contains("NodeMain"));
      run.requestStop();

      run.awaitExit(2);
      assertThat(run.readResults().get("interruptions").toString()).contains("n1");
      assertThat(run.readResults().get("anomaly-types")).isEmpty();
    }
  }

  @ExtendedTest
  @Test
  void machineThatMissedTheEndOfARunJoinsTheNext() throws Exception {
    try (TestRun first = startRun("first")) {
      first.awaitCommits();
      TestRun.killMarkedProcesses(resolveAgent(3));
      first.awaitCommits();
      first.requestStop();
      first.awaitExit(0);
    }
    startAgent(3);
    try (TestRun second = startRun("second", "--duration=5s")) {
      second.awaitExit(0);
    }
  }

  @ExtendedTest
  @Test
  void fleetRefusesAConcurrentRunAndIsReleasedByHeal() throws Exception {
    try (TestRun first = startRun("first")) {
      first.awaitCommits();
      try (TestRun refused =
          startRun("refused", "--set=fleet.coordinators=[127.0.0.1:" + (firstPort + 1) + "]")) {
        assertThat(refused.awaitExit(254).standardError()).contains("the fleet is in use");
      }
      TestRun.killMarkedProcesses(first.getDirectory());
      assertThat(first.runCommand("heal").standardOutput())
          .contains(": unknown\n  The workload ran for only", "No fault remains")
          .doesNotContain("sweep did not finish");
    }
    try (TestRun second = startRun("second", "--duration=5s", "--leave-db-running")) {
      second.awaitExit(0);
      assertThat(TestRun.listMarkedProcesses(resolveAgent(4)))
          .as("the agent, the node and its exit watcher")
          .hasSize(3);
      assertThat(second.runCommand("heal").exitCode()).isZero();
      assertThat(TestRun.listMarkedProcesses(resolveAgent(4))).hasSize(1);
    }
  }

  @ExtendedTest
  @Test
  void healRedactsWhatANodeHasLoggedSinceTheRunEnded() throws Exception {
    var pluginJars = ReferenceWrapperPlugin.installPlugin(directory, PasswordPlugin.class);
    Files.writeString(directory.resolve("password.txt"), PasswordPlugin.PASSWORD);
    Path configuration =
        Files.writeString(directory.resolve("agent.yaml"), "plugin-jars: " + pluginJars);
    killAgents();
    for (int number = 1; number <= 4; number++) {
      startAgent(
          number,
          number == 4 ? "node" : "recorder,checker,worker",
          "--configuration=" + configuration);
    }
    String database =
        "--set=database={plugin: %s, plugin-jars: %s, nodes: 1, leave-running: true, options: {password: {file: password.txt}}}"
            .formatted(PasswordPlugin.NAME, pluginJars);
    try (TestRun run = startRun("run", database, "--duration=10s")) {
      run.awaitExit(0);
      Path log =
          resolveAgent(4)
              .resolve(new RunFiles(run.getDirectory()).readManifest().runId(), "logs", "n1.log");
      Files.writeString(
          log, "closing " + PasswordPlugin.PASSWORD + "\n", StandardOpenOption.APPEND);

      assertThat(run.runCommand("heal").exitCode()).isZero();

      assertThat(log).content().contains("closing [redacted]");
    }
  }

  @ExtendedTest
  @Test
  void faultOnAnUnreachableAgentIsStuckAndKeepsTheVerdict() throws Exception {
    try (TestRun run =
        startRun(
            "run",
            "--set=timeouts.heal=3s",
            "--set=faults={schedule: [{at: 4s, duration: 1h, kind: pause, role: worker}]}")) {
      run.awaitStatus(
          "the pause is applied",
          status -> status.faults().stream().anyMatch(FaultRecord::effective));
      TestRun.listMarkedProcesses(resolveAgent(1)).stream()
          .filter(process -> TestRun.readProcessFile(process, "cmdline").contains("Main agent"))
          .forEach(ProcessHandle::destroyForcibly);
      run.awaitCommits();
      run.requestStop();
      assertThat(run.awaitExit(3).standardOutput())
          .contains(": stuck-fault", "no forbidden anomaly", "1 stuck", "isoproof heal");
      assertThat(IsoproofProcess.runCommand(directory, "heal", resolveAgent(1)).exitCode())
          .isZero();
      assertThat(TestRun.listMarkedProcesses(resolveAgent(1))).isEmpty();
    }
  }
}
