package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The results of the kinds of fault that plugins and users define. */
class CustomFaultTest {
  @TempDir private Path directory;

  @Test
  void referenceLeaderStepsDownAndAFollowerDoesNot() throws Exception {
    try (TestRun run =
        new TestRun(
            directory.resolve("run"),
            """
            duration: 1h
            workload: {workers: 8, rate: 300}
            faults: {interval: 2s, duration: 1s, random: [step-down, {kind: step-down, target: all}]}
            """)) {
      awaitFirstRound(run, 2);
      run.stopAfterCoverage();
      run.awaitExit(0);

      assertThat(run.readLog().getFaults())
          .anyMatch(fault -> fault.effective() && fault.detail() == null)
          .anyMatch(fault -> String.valueOf(fault.detail()).contains("it is not the leader"));
      assertThat(run.getDirectory().resolve("logs/agent.log"))
          .content()
          .contains("the leader has become a follower");
    }
  }

  @Test
  @ExtendedTest
  void shardedMongoDbStaysValidWhileChunksMoveAndPrimariesStepDown() throws Exception {
    InstalledDatabases.assumeInstalled("mongodb-8.0");
    verifyExample("mongodb-sharded.yaml", "--set=workload={workers: 8, rate: 100}");
  }

  @Test
  @ExtendedTest
  void clientProgramAppliesFaultsToEtcd() throws Exception {
    InstalledDatabases.assumeInstalled("etcd-3.4");
    verifyExample("etcd/maintenance.yaml", "--set=workload.rate=100");
  }

  private static void awaitFirstRound(TestRun run, int faultCount) throws Exception {
    run.awaitStatus(
        faultCount + " faults are healed",
        _ ->
            run.readProgress().lines().filter(line -> line.contains(" healed: ")).count()
                >= faultCount);
  }

  /** A run is valid only if each of its kinds had an effect. */
  private void verifyExample(String name, String option) throws Exception {
    Path runDirectory = directory.resolve("run");
    try (TestRun run =
        new TestRun(
            runDirectory,
            IsoproofProcess.createBuilder(
                "run",
                IsoproofProcess.HOME.resolve("examples").resolve(name),
                "--directory=" + runDirectory,
                "--duration=1h",
                option))) {
      awaitFirstRound(run, 3);
      run.stopAfterCoverage();
      run.awaitExit(0);
      assertThat(run.readLog().getFaults())
          .filteredOn(FaultRecord::effective)
          .map(fault -> fault.specification().kind())
          .contains("step-down")
          .anyMatch(kind -> !kind.equals("step-down"));
    }
  }

  @Test
  void failingAndHangingCommandsAreNamedAndAStuckFaultIsHealedLater() throws Exception {
    try (TestRun run =
        new TestRun(
            directory.resolve("run"),
            """
            duration: 12s
            workload: {workers: 4, rate: 100}
            recording: {recorders: 1}
            timeouts: {heal: 3s, recovery: 20s}
            database:
              nodes: 1
              command-faults: [fails, hangs, unconfirmed, ends, sticks]
              options:
                fails-apply-command: echo no such table; exit 3
                fails-heal-command: touch "${TEST_DIRECTORY}/undone"
                hangs-apply-command: setsid sleep 3600 & sleep 3600
                hangs-heal-command: "true"
                unconfirmed-apply-command: "true"
                unconfirmed-confirm-command: "false"
                unconfirmed-heal-command: "true"
                ends-apply-command: "true"
                ends-confirm-command: mkdir "$ISOPROOF_STATE_DIRECTORY/confirmed" 2>&-
                ends-heal-command: "true"
                sticks-apply-command: "true"
                sticks-heal-command: test -e "${TEST_DIRECTORY}/repaired" || sleep 3600
            faults:
              schedule:
                - {at: 1s, kind: fails}
                - {at: 1s, kind: hangs}
                - {at: 1s, kind: unconfirmed}
                - {at: 1s, kind: ends, duration: 10s}
                - {at: 2s, kind: sticks}
            """)) {
      // A kind without any effect leaves the verdict unknown, which outranks a stuck fault.
      assertThat(run.awaitExit(2).standardError()).doesNotContain(" MachineActuator - ", " INFO ");

      List<FaultRecord> faults = run.readLog().getFaults();
      assertThat(faults)
          .map(FaultRecord::effective)
          .containsExactly(false, false, false, true, true);
      assertThat(faults.subList(0, 4)).allMatch(fault -> fault.state() == FaultState.HEALED);
      assertThat(faults.get(0).detail())
          .endsWith("n1: fails-apply-command exited with code 3: no such table");
      assertThat(directory.resolve("undone")).exists();
      assertThat(faults.get(1).detail())
          .endsWith("application of hangs did not finish within 3.0 s");
      assertThat(faults.get(2).detail()).endsWith("unconfirmed-confirm-command exited with code 1");
      assertThat(faults.get(3).detail())
          .contains("ended it early, when ends-confirm-command exited with code 1");
      assertThat(run.readResults().at("/faults/3/early-ends/0/effect-millis").asLong())
          .isBetween(1L, 10_000L);
      assertThat(faults.get(4).state()).isEqualTo(FaultState.STUCK);
      assertThat(faults.get(4).detail()).endsWith("undo of sticks did not finish within 3.0 s");
      assertThat(faults.get(4).undoCommand()).startsWith("isoproof heal " + run.getDirectory());

      assertThat(run.runCommand("heal").exitCode()).isEqualTo(3);
      Files.createFile(directory.resolve("repaired"));
      IsoproofProcess.Result heal = run.runCommand("heal");
      assertThat(heal.exitCode()).as("%s", heal).isZero();
      assertThat(heal.standardError())
          .contains("sticks-heal-command exited with code 0")
          .doesNotContain(" MachineActuator - ", " INFO ");
      assertThat(run.findProcesses("")).isEmpty();
    }
  }

  @Test
  void fleetRunIsRefusedIfTheAgentLacksACommand() throws Exception {
    try (var fleet = new LoopbackFleet(directory)) {
      fleet.startAgent(
          1,
          "node,recorder,worker,checker",
          Map.of("reference", Map.of("evict-apply-command", "true")));
      try (TestRun run =
          fleet.startRun(
              "run", "{nodes: 1, command-faults: evict}", "--set=faults={random: evict}")) {
        assertThat(run.awaitExit(254).standardError())
            .contains(
                "agent1 cannot apply evict faults: the local option evict-heal-command is not");
      }
    }
  }
}
