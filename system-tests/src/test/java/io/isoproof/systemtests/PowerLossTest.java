package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.os.Commands;
import io.isoproof.report.ResultsJson;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whole runs whose nodes have volumes. */
@Requires(Prerequisite.LOOP_DEVICES)
class PowerLossTest {
  @TempDir private Path directory;

  @AfterEach
  void verifyNoVolumeRemains() throws Exception {
    assertThat(LoopDevices.listDevices(directory)).isEmpty();
  }

  @Test
  void skippedFsyncPassesACrashWhichLeavesFsyncUntested() throws Exception {
    try (TestRun run = startReferenceRun("crash", "--bug=skipped-fsync")) {
      stopAfterHeal(run, 2);

      assertThat(run.awaitExit(0).standardOutput()).contains("Untested: fsync");
      assertThat(run.readResults().at("/untested/0").asText()).isEqualTo("fsync");
      assertThat(run.getDirectory().resolve("volumes")).doesNotExist();
    }
  }

  @Test
  void skippedFsyncLosesWritesInAPowerLoss() throws Exception {
    try (TestRun run = startReferenceRun("power-loss", "--bug=skipped-fsync")) {
      stopAfterHeal(run, 2);

      verifyLostWrite(run);
    }
  }

  @Test
  @ExtendedTest
  void referenceStoreSurvivesEachKindOnAllNodes() throws Exception {
    String faults =
        """
        --set=faults={duration: 1s, schedule: [{at: 3s, kind: power-loss, target: all},
          {at: 12s, kind: disk-stall, target: all}, {at: 15s, kind: disk-error, target: all},
          {at: 24s, kind: disk-full, target: all}]}\
        """;
    try (TestRun run = startReferenceRun("crash", "--set=database.nodes=3", faults)) {
      stopAfterHeal(run, 4);

      assertThat(run.awaitExit(0).standardOutput())
          .contains("Faults: 4 (4 healed, 0 stuck, 0 without effect)")
          .doesNotContain("fsync");
    }
  }

  /** Without the sync after the set-up, the power loss would drop the table. */
  @Test
  @ExtendedTest
  void postgreSqlWithoutFsyncLosesWrites() throws Exception {
    InstalledDatabases.assumeInstalled("postgresql-18");
    String database =
        "--set=database={plugin: postgresql, nodes: 1, volume-size: 512m,"
            + " options: {server-arguments: -c fsync=off}}";
    try (TestRun run = startReferenceRun("power-loss", database)) {
      stopAfterHeal(run, 2);

      verifyLostWrite(run);
    }
  }

  @Test
  @ExtendedTest
  void etcdExampleWithoutFsyncLosesWrites() throws Exception {
    InstalledDatabases.assumeInstalled("etcd-3.4");
    Path testFile = IsoproofProcess.HOME.resolve("examples/etcd/no-fsync.yaml");
    ProcessBuilder command =
        IsoproofProcess.createBuilder(
            "run", testFile, "--directory=run", "--duration=1h", "--set=timeouts.reread=2s");
    try (TestRun run = new TestRun(directory.resolve("run"), command)) {
      stopAfterHeal(run, 2);

      verifyLostWrite(run);
    }
  }

  /** A frozen volume outlives the run's mount namespace, and so does its blocked node. */
  @Test
  @ExtendedTest
  void healFinishesARunWhoseHarnessWasKilledDuringAStall() throws Exception {
    String faults = "--set=faults={schedule: [{at: 5s, duration: 1h, kind: disk-stall}]}";
    try (TestRun run = startReferenceRun("crash", faults)) {
      run.awaitStatus("the stall", _ -> run.readProgress().contains("fault 1 applied"));
      run.killHarness();
      assertThat(LoopDevices.listDevices(directory)).hasSize(1);

      IsoproofProcess.Result result = run.runCommand("heal");

      assertThat(result.exitCode()).as("%s", result).isIn(0, 2);
      run.verifyOnlyDurationFallsShort();
    }
  }

  @Test
  void workloadEndsBeforeANodeFillsItsVolume() throws Exception {
    String faults = "--set=faults={schedule: [{at: 50m, kind: power-loss}]}";
    try (TestRun run = startReferenceRun("crash", faults)) {
      run.awaitTransactions(100);
      // The volume is mounted only in the run's namespace.
      long pid = run.findProcesses("reference.server.NodeMain").getFirst().pid();
      Path nodeDirectory = Path.of("/proc/" + pid + "/cwd");

      long byteCount = nodeDirectory.toFile().getUsableSpace() - (20 << 20);
      Commands.runCommand(List.of("fallocate", "--length=" + byteCount, nodeDirectory + "/filler"));

      assertThat(run.awaitExit(2).standardOutput())
          .contains("the volume of n1 is almost full: raise database.volume-size")
          .contains("node-exits passed, convergence passed");
    }
  }

  @Test
  void volumeThatAnotherProgramKeepsOpenIsInTheOutcome() throws Exception {
    try (TestRun run = startReferenceRun("disk-stall")) {
      run.awaitStatus("the heal", _ -> run.readProgress().contains("fault 2 healed"));
      long nodePid = run.findProcesses("NodeMain").getFirst().pid();
      try (var _ = Files.newDirectoryStream(Path.of("/proc/" + nodePid + "/cwd"))) {
        run.stopAfterCoverage();
        assertThat(run.awaitExit(3).standardOutput())
            .contains("The volume of n1 is stuck on agent ", "Then run: isoproof heal ");
      }
      assertThat(ResultsJson.readResults(run.getDirectory()).outcome())
          .isEqualTo(RunOutcome.Kind.STUCK_FAULT);
      assertThat(run.getDirectory().resolve("junit.xml")).content().contains("Stuck volumes: 1");
      assertThat(run.runCommand("heal").exitCode()).isZero();
      assertThat(LoopDevices.listDevices(directory)).isEmpty();
    }
  }

  @Test
  void runWithoutRootIsRefusedAndDoctorNamesTheFix() throws Exception {
    List<String> asUser = List.of("unshare", "--user", "--map-user=1000", "--map-group=1000");
    ProcessBuilder runCommand =
        IsoproofProcess.createBuilder("run", "--directory=run", "--set=faults.random=power-loss");
    ProcessBuilder doctorCommand = IsoproofProcess.createBuilder("doctor");
    runCommand.command().addAll(0, asUser);
    doctorCommand.command().addAll(0, asUser);

    try (TestRun run = new TestRun(directory.resolve("run"), runCommand);
        IsoproofProcess doctor = IsoproofProcess.startProcess(directory, doctorCommand)) {
      assertThat(run.awaitExit(254).standardError())
          .contains("power-loss", "Run Isoproof with sudo");
      assertThat(doctor.awaitResult().standardOutput())
          .containsPattern("power-loss, disk-stall, disk-full, disk-error.*Run Isoproof with sudo");
    }
  }

  private TestRun startReferenceRun(String kind, String... options) throws Exception {
    return new TestRun(
        directory.resolve("run"),
        """
      duration: 1h
      database: {nodes: 1, volume-size: 256m}
      workload: {workers: 4, rate: 300}
      recording: {recorders: 1}
      timeouts: {reread: 2s}
      faults: {duration: 1s, schedule: [{at: 3s, kind: %1$s}, {at: 10s, kind: %1$s}]}
      """
            .formatted(kind),
        options);
  }

  private static void stopAfterHeal(TestRun run, int faultId) throws Exception {
    run.awaitStatus("the heal", _ -> run.readProgress().contains("fault " + faultId + " healed"));
    run.stopAfterCoverage();
  }

  private static void verifyLostWrite(TestRun run) throws Exception {
    assertThat(run.awaitExit(1).standardOutput()).contains("node-exits passed");
    assertThat(run.getDirectory().resolve("proofs/lost-write-1.json")).exists();
  }
}
