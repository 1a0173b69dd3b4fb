package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.Checker;
import io.isoproof.checker.Verdict;
import io.isoproof.history.run.RunHistory;
import io.isoproof.proof.ConsistencyModel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs that have no anomaly and must not pass. Every interface must give their outcome. */
@ExtendedTest
class RunOutcomeTest {
  private static final String SINGLE_NODE_RUN =
      "duration: 1h\ndatabase: {nodes: 1}\nworkload: {workers: 4, rate: 200}\nfaults: none";

  @TempDir Path directory;

  @Test
  void nodeThatExitsOnItsOwnIsUnhealthy() throws Exception {
    try (TestRun run =
        new TestRun(directory.resolve("run"), SINGLE_NODE_RUN, "--set=timeouts.settle=5s")) {
      run.awaitCommits();
      run.requestStop();
      TestRun.sendSignal("KILL", run.findProcesses("NodeMain"));

      assertThat(run.awaitExit(4).standardOutput())
          .contains(": unhealthy", "node-exits failed: n1");
      verifyOutcome(run, 4, Verdict.VALID);
      IsoproofProcess.runCommand(directory, "explain", run.getDirectory(), "-d", "bundle");
      assertThat(directory.resolve("bundle/README.md"))
          .content()
          .startsWith("# node-exits in reference")
          .contains("It began at ");
      assertThat(directory.resolve("bundle/logs/n1.log")).exists();
    }
  }

  @Test
  void runInWhichOnlyReadsCommitIsUnknown() throws Exception {
    try (TestRun run =
        new TestRun(
            directory.resolve("run"),
            SINGLE_NODE_RUN,
            "--duration=3s",
            "--set=workload.read-fraction=1")) {
      assertThat(run.awaitExit(2).standardOutput()).containsPattern("never committed an append");
      verifyOutcome(run, 2, Verdict.UNKNOWN);
    }
  }

  @Test
  void runThatIsKilledAndHealedIsJudgedOnItsPlan() throws Exception {
    try (TestRun run = new TestRun(directory.resolve("run"), SINGLE_NODE_RUN)) {
      run.awaitCommits();
      TestRun.killMarkedProcesses(run.getDirectory());

      assertThat(run.runCommand("heal").standardOutput())
          .contains("The workload ran for only", "of the planned 3600s");
      verifyOutcome(run, 2, Verdict.UNKNOWN);
    }
  }

  @Test
  void healThatCannotReadASecretLeavesTheRunToTheNextHeal() throws Exception {
    Path secretFile = Files.writeString(directory.resolve("password.txt"), PasswordPlugin.PASSWORD);
    String database =
        "--set=database={plugin: %s, plugin-jars: %s, nodes: 1, options: {password: {file: password.txt}}}"
            .formatted(
                PasswordPlugin.NAME,
                ReferenceWrapperPlugin.installPlugin(directory, PasswordPlugin.class));
    try (TestRun run = new TestRun(directory.resolve("run"), SINGLE_NODE_RUN, database)) {
      run.awaitCommits();
      run.killHarness();
      Files.delete(secretFile);

      assertThat(run.runCommand("heal").exitCode()).isEqualTo(254);
      assertThat(run.getDirectory().resolve("logs/n1.log")).exists();

      Files.writeString(secretFile, PasswordPlugin.PASSWORD);
      assertThat(run.runCommand("heal").standardOutput()).contains("The workload ran for only");
    }
  }

  @Test
  void healWithoutThePluginsJarIsBadInput() throws Exception {
    Files.writeString(directory.resolve("password.txt"), PasswordPlugin.PASSWORD);
    String database =
        "--set=database={plugin: %s, plugin-jars: %s, nodes: 1, options: {password: {file: password.txt}}}"
            .formatted(
                PasswordPlugin.NAME,
                ReferenceWrapperPlugin.installPlugin(directory, PasswordPlugin.class));
    try (TestRun run = new TestRun(directory.resolve("run"), SINGLE_NODE_RUN, database)) {
      run.awaitCommits();
      run.killHarness();
      Path movedJar = Files.move(directory.resolve("plugin"), directory.resolve("moved"));

      assertThat(
              List.of(
                  run.runCommand("heal"),
                  IsoproofProcess.runCommand(
                      directory, "heal", "--clean-up-only", run.getDirectory())))
          .allSatisfy(
              heal -> {
                assertThat(heal.exitCode()).isEqualTo(254);
                assertThat(heal.standardError())
                    .contains("without its plugin: cannot read the plugin jar")
                    .doesNotContain("\tat ");
              });

      Files.move(movedJar, directory.resolve("plugin"));
      assertThat(run.runCommand("heal").standardOutput()).contains("The workload ran for only");
    }
  }

  private static void verifyOutcome(TestRun run, int exitCode, Verdict verdict) throws Exception {
    assertThat(run.readResults().get("exit-code").asInt()).isEqualTo(exitCode);
    assertThat(run.getDirectory().resolve("junit.xml"))
        .content()
        .containsPattern("<(failure|error) ");
    assertThat(run.getDirectory().resolve("nodes/n1")).isNotEmptyDirectory();
    for (String command : List.of("status", "check", "report")) {
      assertThat(run.runCommand(command).exitCode()).as(command).isEqualTo(exitCode);
    }
    try (RunHistory history = RunHistory.open(run.getDirectory())) {
      assertThat(
              Checker.check(history, CheckOptions.forModels(ConsistencyModel.SNAPSHOT_ISOLATION))
                  .verdict())
          .isEqualTo(verdict);
    }
  }
}
