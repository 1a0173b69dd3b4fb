package io.isoproof.systemtests.plugins;

import static io.isoproof.systemtests.plugins.RedisRuns.TUTORIAL;
import static io.isoproof.systemtests.plugins.RedisRuns.createConformanceCommand;
import static io.isoproof.systemtests.plugins.RedisRuns.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.core.storage.DurableFiles;
import io.isoproof.systemtests.ExtendedTest;
import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.systemtests.TestRun;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows docs/tutorial.md against a real Redis server, in a copy outside the repository. */
@Requires(Prerequisite.REDIS)
class TutorialTest {
  @TempDir private static Path tutorialCopy;
  @TempDir private Path directory;

  @BeforeAll
  static void buildPluginJar() throws Exception {
    runCommand(tutorialCopy, new ProcessBuilder("cp", "-r", TUTORIAL + "/.", "."), 0);
    DurableFiles.deleteRecursively(tutorialCopy.resolve("java/target"));
    runCommand(
        tutorialCopy,
        new ProcessBuilder(
            IsoproofProcess.HOME + "/bin/mvn",
            "--quiet",
            "--file=" + tutorialCopy.resolve("java/pom.xml"),
            "-Disoproof.home=" + IsoproofProcess.HOME,
            "package"),
        0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"java/redis.yaml", "python/redis.yaml"})
  void passesConformanceAndIsValidUnderFaults(String testFileName) throws Exception {
    Path testFile = tutorialCopy.resolve(testFileName);

    assertThat(runCommand(directory, createConformanceCommand(testFile), 0))
        .containsPattern("PASS +timeout +0 of [1-9]");
    RedisRuns.assertValidRun(
        directory,
        testFile,
        List.of("kind: crash", "kind: pause", "kind: partition, shape: clients"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"java/redis.yaml", "python/redis.yaml"})
  @ExtendedTest
  void provesCorruptElementsAndWrongTypes(String testFileName) throws Exception {
    String script =
        """
        for index, key in ipairs(redis.call('keys', '*')) do
          redis.call(index % 2 == 0 and 'set' or 'rpush', key, 'junk')
        end
        """;
    Path testFile = tutorialCopy.resolve(testFileName);
    try (TestRun run =
        new TestRun(
            testFile.resolveSibling("corrupt"),
            Files.readString(testFile),
            "--duration=10m",
            "--set=faults=none",
            "--set=workload.rate=200",
            "--set=timeouts={settle: 100ms, reread: 1s, recovery: 1s}")) {
      run.awaitCommits();
      // Redis changes its command line to "redis-server HOST:PORT".
      ProcessHandle server =
          run.getLauncher()
              .descendants()
              .filter(
                  process -> TestRun.readProcessFile(process, "cmdline").startsWith("redis-server"))
              .findFirst()
              .orElseThrow();
      String[] words = TestRun.readProcessFile(server, "cmdline").split("[ :]", -1);
      runCommand(
          directory,
          new ProcessBuilder(
              TestRun.createEnterCommand(
                  server.pid(), "redis-cli", "-h", words[1], "-p", words[2], "eval", script, "0")),
          0);
      run.requestStop();
      run.awaitExit(1);

      assertThat(run.getDirectory().resolve("proofs/garbage-read-1.json")).exists();
    }
  }

  @Test
  void flippedBitInTheLogIsProven() throws Exception {
    ProcessBuilder command =
        IsoproofProcess.createBuilder(
            "run", tutorialCopy.resolve("python/flip-bit.yaml"), "--directory=run");

    assertThat(runCommand(directory, command, 1)).contains("(1 healed, 0 stuck, 0 without effect)");
    assertThat(directory.resolve("run/proofs")).isNotEmptyDirectory();
  }

  @Test
  @ExtendedTest
  void slowStartOfTheClientProgramIsNoOutage() throws Exception {
    Path testFile = tutorialCopy.resolve("python/redis.yaml");
    try (TestRun run =
        new TestRun(
            testFile.resolveSibling("slow-client"),
            Files.readString(testFile)
                .replace("client-command: exec", "client-command: sleep 6; exec"),
            "--duration=20s",
            "--set=faults=none",
            "--set=health.max-outage=3s")) {
      run.awaitExit(0);
    }
  }

  @Test
  void conformanceNamesATimeoutThatIsReportedAsAFailure() throws Exception {
    assertDefectNamed(
        "redis.BusyLoadingError",
        "redis.BusyLoadingError, redis.TimeoutError",
        "FAIL +timeout .*TimeoutError");
  }

  @Test
  @ExtendedTest
  void conformanceNamesTheRetriesOfTheDriver() throws Exception {
    assertDefectNamed(
        "connection.ping()",
        "connection.get_connection_kwargs().update(retry=Retry(NoBackoff(), 3), retry_on_timeout=True); connection.ping()",
        "FAIL +retries");
  }

  @Test
  @ExtendedTest
  void findsLostWritesWithSnapshotPersistence() throws Exception {
    try (TestRun run = startSnapshotRun("{interval: 3s, duration: 1s, random: [crash]}")) {
      run.awaitFaultsAfterCommits(1);
      run.requestStop();
      assertThat(run.awaitExit(1).standardOutput()).contains("lost-write");
    }
  }

  /** A schedule cannot wait for commits, so the test itself causes the run's only crash. */
  @Test
  @ExtendedTest
  void findsLostWritesAfterExactlyOneCrash() throws Exception {
    try (TestRun run = startSnapshotRun("none")) {
      run.awaitCommits();
      // Redis overwrites its environment, so only its ancestors identify its run.
      List<ProcessHandle> servers =
          run.findProcesses("").stream()
              .flatMap(ProcessHandle::descendants)
              .distinct()
              .filter(
                  process ->
                      TestRun.readProcessFile(process, "comm").strip().equals("redis-server"))
              .toList();
      assertThat(servers).isNotEmpty();
      TestRun.sendSignal("KILL", servers);
      run.awaitCommits();
      run.requestStop();
      assertThat(run.awaitExit(1).standardOutput()).contains("lost-write");
    }
  }

  private TestRun startSnapshotRun(String faults) throws Exception {
    return new TestRun(
        directory.resolve("run"),
        IsoproofProcess.createBuilder(
            "run",
            tutorialCopy.resolve("java/redis.yaml"),
            "--directory=run",
            "--duration=5m",
            "--set=database.options.persistence=snapshot",
            "--set=faults=" + faults));
  }

  private void assertDefectNamed(String correctCode, String wrongCode, String expectedPattern)
      throws Exception {
    Files.writeString(
        directory.resolve("redis_client.py"),
        Files.readString(TUTORIAL.resolve("python/redis_client.py"))
            .replace(correctCode, wrongCode));
    Path testFile = Files.copy(RedisRuns.PYTHON_TEST_FILE, directory.resolve("redis.yaml"));

    assertThat(runCommand(directory, createConformanceCommand(testFile), 1))
        .containsPattern(expectedPattern);
  }
}
