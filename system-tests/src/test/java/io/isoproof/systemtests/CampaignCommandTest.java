package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.campaign.CampaignDirectory;
import io.isoproof.campaign.CampaignRun;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.report.JunitXml;
import io.isoproof.run.state.RunFiles;
import io.isoproof.systemtests.IsoproofProcess.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CampaignCommandTest {
  private static final String LONG_TEST =
      """
      duration: 1h
      fail-fast: true
      database: {nodes: 1}
      workload: {workers: 16, rate: 500, live-keys: 8}
      recording: {recorders: 1}
      faults: none
      """;

  @TempDir private Path directory;

  @AfterEach
  void killProcesses() throws Exception {
    TestRun.killMarkedProcesses(resolveCampaigns());
  }

  @Test
  void killedCampaignEndsItsRunAndResumesWithoutLosingResults() throws Exception {
    writeTestFile(LONG_TEST + "matrix: {database.options.bug: [lost-update, none]}");
    try (IsoproofProcess campaign = startCampaign("--jobs=1")) {
      awaitWorkload(2);
      campaign.getProcess().destroyForcibly();
      IsoproofProcess.waitUntil(
          "no process is left", () -> TestRun.listMarkedProcesses(resolveCampaigns()).isEmpty());
    }
    assertThat(JunitXml.hasProblem(resolveCampaigns().resolve("junit.xml"))).isTrue();

    Result result;
    try (IsoproofProcess campaign = startCampaign("--jobs=1")) {
      RunFiles run = awaitWorkload(3);
      run.requestStop();
      result = campaign.awaitResult();
    }

    assertThat(result.exitCode()).as(result.standardError()).isEqualTo(1);
    assertThat(result.standardError()).contains("resuming", "002-test-none: interrupted");
    assertThat(result.standardOutput())
        .contains("bug=lost-update\n  1 invalid: ")
        .doesNotContain("not run");
    assertThat(listRuns()).extracting(CampaignRun::superseded).containsExactly(false, true, false);
    assertThat(listRuns().get(2).seed()).isEqualTo(listRuns().get(1).seed());
    Path invalidRun = resolveRun(1).directory();
    Result comparison = IsoproofProcess.runCommand(directory, "compare", invalidRun, invalidRun);
    assertThat(comparison.exitCode()).isZero();
    assertThat(comparison.standardOutput()).contains("remains", "txn/s", "latency p99");
  }

  @Test
  @ExtendedTest
  void runWhoseProcessesDieIsHealed() throws Exception {
    writeTestFile(
        LONG_TEST.replace(
            "faults: none", "faults: {schedule: [{at: 1s, duration: 50m, kind: pause}]}"));
    Result result;
    try (IsoproofProcess campaign = startCampaign()) {
      RunFiles run = awaitWorkload(1);
      IsoproofProcess.waitUntil(
          "the node is paused", () -> !run.readStatus().orElseThrow().faults().isEmpty());
      List<ProcessHandle> processes =
          TestRun.listMarkedProcesses(resolveCampaigns()).stream()
              .filter(
                  process ->
                      TestRun.readProcessFile(process, "cmdline")
                          .matches(".*Main (child|coordinator) .*"))
              .toList();
      TestRun.sendSignal("STOP", processes);
      TestRun.sendSignal("KILL", processes);
      result = campaign.awaitResult();
    }

    assertThat(result.exitCode()).as(result.standardError()).isEqualTo(2);
    assertThat(result.standardOutput())
        .contains("1 unknown: The run's process failed with exit code 137.");
    assertThat(resolveRun(1).needsHeal()).isFalse();
    IsoproofProcess.waitUntil(
        "no process is left", () -> TestRun.listMarkedProcesses(resolveCampaigns()).isEmpty());
  }

  @Test
  @ExtendedTest
  void runThatExceedsItsTimeoutIsKilledAndTheNextStarts() throws Exception {
    writeTestFile(LONG_TEST);
    Result result;
    try (IsoproofProcess campaign = startCampaign("--run-timeout=8s", "--seeds=2", "--jobs=1")) {
      result = campaign.awaitResult();
    }

    assertThat(result.exitCode()).as(result.standardError()).isEqualTo(2);
    assertThat(result.standardOutput()).contains("2 unknown: The run hung or exceeded its timeout");
    IsoproofProcess.waitUntil(
        "no process is left", () -> TestRun.listMarkedProcesses(resolveCampaigns()).isEmpty());
  }

  @Test
  @ExtendedTest
  void fleetServesRunsInTurnAndTheirHistoriesAreFetched() throws Exception {
    Result result;
    try (LoopbackFleet fleet = new LoopbackFleet(directory)) {
      fleet.startAgent(1, "node,recorder,worker,checker", Map.of());
      writeTestFile(LONG_TEST + fleet.formatFleetSection());
      try (IsoproofProcess campaign =
          startCampaign("--seeds=2", "--jobs=2", "--set=database.options.bug=lost-update")) {
        awaitWorkload(2);
        result = campaign.awaitResult();
      }
    }

    assertThat(result.exitCode()).as(result.standardError()).isEqualTo(1);
    assertThat(result.standardOutput()).contains("Runs of 1 test: 2 invalid.");
    for (int number : List.of(1, 2)) {
      assertThat(resolveRun(number).directory().resolve("recorders/r1")).isNotEmptyDirectory();
    }
  }

  @Test
  void mistakeInTheLastCombinationStartsNoRunAndLeavesNoPassingSuite() throws Exception {
    new CampaignDirectory(resolveCampaigns()).lockDirectory().close();
    Path suite =
        Files.writeString(
            resolveCampaigns().resolve("junit.xml"), "<testsuite name=\"isoproof.campaign\"/>");
    writeTestFile("matrix:\n  database.options.bug:\n    - none\n    - typo\n");

    Result campaign = IsoproofProcess.runCommand(directory, "campaign", "test.yaml");
    Result run = IsoproofProcess.runCommand(directory, "run", "test.yaml");

    assertThat(List.of(campaign.exitCode(), run.exitCode())).containsOnly(254);
    assertThat(campaign.standardError())
        .contains("test.yaml:4: database.options.bug: unknown value 'typo'");
    assertThat(run.standardError()).contains("Run them with 'isoproof campaign'");
    assertThat(JunitXml.hasProblem(suite)).isTrue();
    assertThat(listRuns()).isEmpty();
  }

  @Test
  void everyCombinationOfTheExamplesIsValid() throws Exception {
    ProcessBuilder builder =
        IsoproofProcess.createBuilder(
            "campaign",
            "--dry-run",
            IsoproofProcess.HOME.resolve("examples/postgresql-matrix.yaml"));
    DurableFiles.listDirectory(IsoproofProcess.HOME.resolve("examples/hunt"))
        .forEach(file -> builder.command().add(file.toString()));

    try (IsoproofProcess campaign = IsoproofProcess.startProcess(directory, builder)) {
      Result result = campaign.awaitResult();

      assertThat(result.exitCode()).as(result.standardError()).isZero();
      assertThat(result.standardOutput())
          .contains("postgresql-matrix: version=12.3, isolation=serializable\n", "galera: ");
    }
    assertThat(resolveCampaigns()).doesNotExist();
  }

  private void writeTestFile(String text) throws IOException {
    Files.writeString(directory.resolve("test.yaml"), text);
  }

  private Path resolveCampaigns() {
    return directory.resolve("campaigns");
  }

  private IsoproofProcess startCampaign(String... options) throws IOException {
    ProcessBuilder builder = IsoproofProcess.createBuilder("campaign", "test.yaml");
    builder.command().addAll(List.of(options));
    return TestRun.startMarkedProcess(resolveCampaigns(), builder);
  }

  private List<CampaignRun> listRuns() throws IOException {
    return new CampaignDirectory(resolveCampaigns())
        .listCampaigns().stream().flatMap(campaign -> campaign.runs().stream()).toList();
  }

  private RunFiles resolveRun(int number) throws IOException {
    String campaignName =
        new CampaignDirectory(resolveCampaigns()).listCampaigns().getLast().name();
    return new RunFiles(
        resolveCampaigns().resolve(campaignName).resolve(listRuns().get(number - 1).name()));
  }

  private RunFiles awaitWorkload(int number) throws Exception {
    IsoproofProcess.waitUntil(
        "run " + number + " has a workload",
        () -> listRuns().size() >= number && resolveRun(number).hasStartedWorkload());
    return resolveRun(number);
  }
}
