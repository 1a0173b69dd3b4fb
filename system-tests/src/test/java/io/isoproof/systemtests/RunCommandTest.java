package io.isoproof.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.agent.os.PortReservation;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultSkipped;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.RunLog;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RunCommandTest {
  private static final String SINGLE_NODE_RUN =
      "duration: 1h\ndatabase: {nodes: 1}\nworkload: {workers: 4, rate: 200}\nfaults: none";

  @TempDir Path directory;

  @Test
  void mistakeInTheTestFileExitsWith254AndStartsNothing() throws Exception {
    Files.writeString(directory.resolve("test.yaml"), "workload:\n  wokers: 4\n");
    IsoproofProcess.Result result = IsoproofProcess.runCommand(directory, "run", "test.yaml");
    assertThat(result.exitCode()).isEqualTo(254);
    assertThat(result.standardError()).contains("test.yaml:2:", "Did you mean 'workers'?");
    assertThat(directory.resolve("runs")).doesNotExist();
  }

  @Test
  void dryRunPrintsAScheduleThatCanBeReplayed() throws Exception {
    Path nightly = IsoproofProcess.HOME.resolve("examples/nightly.yaml");
    String schedule =
        IsoproofProcess.runCommand(directory, "run", nightly, "--dry-run", "--seed=5")
            .standardOutput();
    assertThat(schedule).contains("seed: 5", "kind: partition, shape: bridge");
    Path file = Files.writeString(directory.resolve("schedule.yaml"), schedule);
    assertThat(
            IsoproofProcess.runCommand(directory, "run", nightly, "--dry-run", "--replay", file)
                .standardOutput())
        .isEqualTo(schedule);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {options: {bug-probability: 7}}                                 | bug-probability
          {clusters: 2, cluster-options: {c2: {bug-probability: NaN}}}    | bug-probability
          {plugin: mongodb, options: {cache-size-mb: 1}}                  | cache-size-mb
          {plugin: postgresql, options: {read-from: all}}                 | replicas refuse serializable
          {plugin: mariadb, options: {server-arguments: --log-error=a}}   | hides the server's log
          {plugin: external, options: {client-command: cat}}              | cannot start nodes
          {plugin: external, attach: ["127.0.0.1:1"], options: {client-command: cat, non-voting-nodes: n2}} | non-voting-nodes
          """)
  void dryRunRefusesAnInvalidPluginOption(String databaseSection, String expectedMessage)
      throws Exception {
    Files.writeString(directory.resolve("test.yaml"), "faults: none\ndatabase: " + databaseSection);

    IsoproofProcess.Result result =
        IsoproofProcess.runCommand(directory, "run", "test.yaml", "--dry-run");

    assertThat(result.exitCode()).isEqualTo(254);
    assertThat(result.standardError()).contains(expectedMessage);
  }

  @Test
  void runThatSighupEndsIsJudgedOnItsWholePlan() throws Exception {
    assumeFalse(ignoresSighup(), "A child inherits an ignored SIGHUP, as under nohup");
    try (TestRun run = new TestRun(directory.resolve("run"), SINGLE_NODE_RUN)) {
      run.awaitCommits();
      TestRun.sendSignal("HUP", List.of(run.getLauncher()));

      assertThat(run.awaitExit(2).standardOutput()).contains("of the planned 3600s");
    }
  }

  private static boolean ignoresSighup() throws Exception {
    return new ProcessBuilder("sh", "-c", "kill -HUP $$").start().waitFor() == 0;
  }

  @Test
  void runSurvivesACrashOfEachRoleAndSigtermGivesAVerdict() throws Exception {
    String test =
        """
        duration: 1h
        workload: {workers: 8, rate: 300}
        faults:
          duration: 1s
          schedule:
            - {at: 1s, kind: crash, role: recorder, target: minority}
            - {at: 1s, kind: crash, role: checker}
            - {at: 2s, kind: crash, role: worker}
            - {at: 2s, kind: pause, target: n1, duration: 1h}
        """;
    try (PortReservation metricsPort = PortReservation.reservePorts(1);
        TestRun run =
            new TestRun(
                directory.resolve("run"),
                test,
                "--set=metrics-port=" + metricsPort.getFirstPort())) {
      run.awaitStatus(
          "only the pause remains",
          status ->
              status.faults().size() == 1
                  && status.faults().getFirst().id() == 4
                  && status.faults().getFirst().effective());
      run.awaitCommits();
      assertThat(run.runCommand("status").standardOutput()).contains("txn/s", "pause n1");
      assertThat(run.runCommand("heal").standardError()).contains("still active");
      assertThat(
              URI.create("http://127.0.0.1:" + metricsPort.getFirstPort() + "/metrics")
                  .toURL()
                  .openStream())
          .asString(UTF_8)
          .contains(
              "isoproof_faults{state=\"applied\"} 1\n", "isoproof_cpu_cores{role=\"recorder\"}");

      run.getLauncher().destroy();

      assertThat(run.awaitExit(0).standardOutput()).contains(": valid");
      assertThat(run.readLog().getFaults())
          .hasSize(4)
          .allMatch(RunCommandTest::isHealedAfterEffect);
      assertThat(run.readLog().getProcessExits()).isEmpty();
      run.verifyHistoryIsWhole();
    }
  }

  @ExtendedTest
  @Test
  @Requires({Prerequisite.NAMESPACES, Prerequisite.IPROUTE})
  void nodeThatIsLeftRunningIsReachableAtItsPrintedAddress() throws Exception {
    try (TestRun run =
        new TestRun(directory.resolve("run"), SINGLE_NODE_RUN, "--leave-db-running")) {
      run.awaitCommits();
      run.requestStop();
      IsoproofProcess.waitUntil("the run has ended", () -> !run.getLauncher().isAlive());
      assertThat(run.runCommand("status").exitCode()).isZero();
      Matcher node =
          Pattern.compile("n1 keeps running at ([\\d.]+):(\\d+) as process (\\d+)")
              .matcher(run.readProgress());
      assertThat(node.find()).isTrue();
      ProcessBuilder client =
          new ProcessBuilder(
              TestRun.createEnterCommand(
                  Long.parseLong(node.group(3)),
                  "bash",
                  "-c",
                  ": </dev/tcp/" + node.group(1) + "/" + node.group(2)));
      try (IsoproofProcess process = IsoproofProcess.startProcess(directory, client)) {
        IsoproofProcess.Result result = process.awaitResult();
        assertThat(result.exitCode()).as("%s", result).isZero();
      }
      run.runCommand("heal");
      run.awaitExit(0);
    }
  }

  @ExtendedTest
  @Test
  void exitBeforeATakeoverIsReportedOnce() throws Exception {
    try (TestRun run = new TestRun(directory.resolve("run"), SINGLE_NODE_RUN)) {
      run.awaitCommits();
      run.findProcesses("Main worker").getFirst().destroyForcibly();
      IsoproofProcess.waitUntil(
          "the exit is reported", () -> run.readProgress().contains("exited unexpectedly"));
      run.awaitCommits();
      // Paused recorders make the successor get the agent's reports before it can read the log.
      List<ProcessHandle> recorders = run.findProcesses("Main recorder");
      assertThat(recorders).hasSize(3);
      TestRun.sendSignal("STOP", recorders);
      TestRun.sendSignal("KILL", run.findProcesses("Main coordinator --listen"));
      run.awaitStatus("a successor has started", status -> status.epoch() == 0);
      Thread.sleep(Duration.ofSeconds(5));
      TestRun.sendSignal("CONT", recorders);
      run.awaitStatus("a successor is active", status -> status.epoch() > 1);
      run.awaitCommits();
      run.requestStop();
      assertThat(run.awaitExit(0).standardError()).containsOnlyOnce("exited unexpectedly");
      assertThat(run.readResults().get("process-exits")).hasSize(1);
    }
  }

  @ExtendedTest
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void defaultRunAppliesAndHealsEachKindOfFault(int seed) throws Exception {
    try (TestRun run =
        new TestRun(directory.resolve("run"), "", "--duration=5m", "--seed=" + seed)) {
      run.awaitStatus(
          "30 s have passed, and four faults are healed",
          status ->
              status.elapsedMillis() > 30_000
                  && run.readProgress().lines().filter(line -> line.contains(" healed: ")).count()
                      >= 4);
      run.requestStop();
      run.awaitExit(0);
      assertThat(run.readLog().getFaults().subList(0, 4))
          .allMatch(RunCommandTest::isHealedAfterEffect)
          .map(fault -> fault.specification().kind())
          .containsExactlyInAnyOrder("crash", "restart", "pause", "partition");
      verifySkippedFaults(run.readLog());
      assertThat(run.runCommand("check").exitCode()).isZero();
    }
  }

  /** A fault is left out only while an earlier one is not healed, or a node is not ready. */
  private static void verifySkippedFaults(RunLog log) {
    List<FaultRecord> faults = log.getFaults();
    List<Integer> ids =
        Stream.concat(
                faults.stream().map(FaultRecord::id),
                log.getSkippedFaults().stream().map(FaultSkipped::faultId))
            .sorted()
            .toList();
    assertThat(ids).isEqualTo(IntStream.rangeClosed(1, ids.size()).boxed().toList());
    assertThat(log.getSkippedFaults())
        .hasSizeLessThanOrEqualTo(3 * faults.size())
        .filteredOn(skip -> !skip.reason().endsWith("is no longer ready"))
        .allMatch(
            skip ->
                faults.stream()
                    .filter(RunCommandTest::isHealedAfterEffect)
                    .anyMatch(
                        fault ->
                            fault.id() < skip.faultId()
                                && fault.healedAtMillis() >= skip.timeMillis()));
  }

  @ExtendedTest
  @Test
  void everyPartitionShapeAndTargetTakesEffect() throws Exception {
    String test =
        """
        duration: 36s
        database: {nodes: 5}
        workload: {rate: 500}
        faults:
          duration: 2s
          schedule:
            - {at: 4s, kind: partition, target: minority}
            - {at: 8s, kind: partition, shape: halves}
            - {at: 12s, kind: partition, shape: bridge}
            - {at: 16s, kind: partition, shape: ring}
            - {at: 20s, kind: partition, shape: one-way, target: primaries}
            - {at: 24s, kind: partition, shape: clients, target: [n1, n2]}
            - {at: 28s, kind: pause, target: majority}
            - {at: 32s, kind: crash, target: all}
        """;
    try (TestRun run = new TestRun(directory.resolve("run"), test)) {
      run.awaitExit(0);
      assertThat(run.readLog().getFaults())
          .hasSize(8)
          .allMatch(RunCommandTest::isHealedAfterEffect);
    }
  }

  @ExtendedTest
  @Test
  void failFastEndsTheRunAtTheFirstAnomaly() throws Exception {
    try (TestRun run =
        new TestRun(
            directory.resolve("run"),
            "duration: 1h",
            "--bug=lost-update",
            "--fail-fast",
            "--rate=1000")) {
      assertThat(run.awaitExit(1).standardError()).contains("anomaly proven", "fail-fast is set");
      // The bug causes both types, and the run ends at the first.
      assertThat(run.readResults().get("anomaly-types"))
          .map(JsonNode::asText)
          .containsAnyOf("lost-update", "G-single-item");
    }
  }

  static boolean isHealedAfterEffect(FaultRecord fault) {
    return fault.effective() && fault.state() == FaultState.HEALED;
  }
}
