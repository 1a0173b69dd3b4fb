package io.isoproof.systemtests.plugins;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.systemtests.ExtendedTest;
import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.systemtests.TestRun;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a client that crashes, hangs and prints its password, against a node that prints it too. */
@Requires(Prerequisite.REDIS)
class SecretsTest {
  /** The part of the password that no escaping changes. */
  private final String marker = UUID.randomUUID().toString().replace("-", "");

  private final String password = marker + "\"&/é x";

  @TempDir private Path directory;

  @Test
  void keepsASecretFromAFileOutOfEveryOutput() throws Exception {
    Files.writeString(directory.resolve("password.txt"), password + "\r\n");
    assertSecretConfined("{file: password.txt}", Map.of());
  }

  @Test
  @ExtendedTest
  void keepsASecretFromTheEnvironmentOutOfEveryOutput() throws Exception {
    assertSecretConfined("{env: DATABASE_PASSWORD}", Map.of("DATABASE_PASSWORD", password));
  }

  @ExtendedTest
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cleanUpLeavesNoSecretInTheLogs(boolean isSecretReadable) throws Exception {
    List<Path> logs =
        cleanUpKilledRun(
            _ -> {
              if (!isSecretReadable) {
                Files.delete(directory.resolve("password.txt"));
              }
            });

    for (Path log : logs) {
      if (isSecretReadable) {
        assertThat(log).content().isEqualTo("password: [redacted] [redacted]\n");
      } else {
        assertThat(log).doesNotExist();
      }
    }
  }

  @ExtendedTest
  @Test
  void cleanUpRedactsACommandsPasswordAfterAnotherOptionHasChanged() throws Exception {
    List<Path> logs =
        cleanUpKilledRun(
            testFile ->
                Files.writeString(
                    testFile, Files.readString(testFile).replace("unreliable_", "edited_")));

    assertThat(logs)
        .allSatisfy(log -> assertThat(log).hasContent("password: [redacted] [redacted]"));
  }

  @ExtendedTest
  @Test
  void cleanUpLeavesNoFormerValueOfASecretInTheLogs() throws Exception {
    List<Path> logs =
        cleanUpKilledRun(_ -> Files.writeString(directory.resolve("password.txt"), "rotated"));

    assertThat(logs)
        .filteredOn(Files::exists)
        .allSatisfy(log -> assertThat(log).content().doesNotContain(marker));
  }

  @ExtendedTest
  @Test
  void cleanUpLeavesNoSecretInTheLogsAfterTheStartCommandHasChanged() throws Exception {
    List<Path> logs =
        cleanUpKilledRun(
            testFile ->
                Files.writeString(
                    testFile, Files.readString(testFile).replace("0nly-me", "rotated")));

    assertThat(logs)
        .filteredOn(Files::exists)
        .allSatisfy(log -> assertThat(log).content().doesNotContain(marker, "0nly-me"));
  }

  @Test
  void failedInitializationLeavesNoSecretAndNoDigest() throws Exception {
    Path testFile =
        RedisRuns.writeTestFile(
            directory,
            IsoproofProcess.HOME.resolve(
                "system-tests/src/test/resources/unreliable_redis_client.py"),
            """
        nodes: 1
        options:
          initialize-command: DB_PASSWORD=0nly-me; echo $DB_PASSWORD; exit 1
          start-command: exec sleep 600
        """);
    Path runDirectory = directory.resolve("run");

    var result =
        IsoproofProcess.runCommand(directory, "run", testFile, "--directory", runDirectory);

    assertThat(result.exitCode()).as("%s", result).isNotZero();
    assertThat(runDirectory.resolve("logs/n1.log"))
        .content()
        .contains("[redacted]")
        .doesNotContain("0nly-me");
    try (Stream<Path> files = Files.walk(runDirectory)) {
      assertThat(files).noneMatch(file -> file.endsWith("pending-redactions"));
    }
  }

  /** Passes the test file to {@code change} before the clean-up, and returns the node's logs. */
  private List<Path> cleanUpKilledRun(ThrowingConsumer<Path> change) throws Exception {
    Files.writeString(directory.resolve("password.txt"), marker);
    Path testFile =
        RedisRuns.writeTestFile(
            directory,
            IsoproofProcess.HOME.resolve(
                "system-tests/src/test/resources/unreliable_redis_client.py"),
            """
        nodes: 1
        options:
          password: {file: password.txt}
          log-files: configuration.log
          start-command: |
            DB_PASSWORD=0nly-me
            echo "password: $ISOPROOF_PASSWORD" $DB_PASSWORD | tee configuration.log
            exec sleep 600
        """);
    Path runDirectory = directory.resolve("run");
    List<Path> logs =
        Stream.of("logs/n1.log", "nodes/n1/configuration.log").map(runDirectory::resolve).toList();
    try (TestRun run =
        new TestRun(
            runDirectory,
            IsoproofProcess.createBuilder("run", testFile, "--directory", runDirectory))) {
      IsoproofProcess.waitUntil(
          "the node has logged", () -> logs.stream().allMatch(log -> log.toFile().length() > 0));
      run.killHarness();
      change.accept(testFile);

      var heal = IsoproofProcess.runCommand(directory, "heal", "--clean-up-only", runDirectory);

      assertThat(heal.exitCode()).as("%s", heal).isZero();
    }
    return logs;
  }

  private void assertSecretConfined(String source, Map<String, String> environment)
      throws Exception {
    Path testFile =
        RedisRuns.writeTestFile(
            directory,
            IsoproofProcess.HOME.resolve(
                "system-tests/src/test/resources/unreliable_redis_client.py"),
            """
        nodes: 1
        options:
          password: %s
          log-files: configuration.log
          start-command: |
            echo "password: $ISOPROOF_PASSWORD" | tee configuration.log
            exec redis-server - --bind "$ISOPROOF_HOST" --port "$ISOPROOF_PORT" <<END
            requirepass '$ISOPROOF_PASSWORD'
            appendonly yes
            appendfsync always
            END
        """
                .formatted(source));
    ProcessBuilder builder =
        RedisRuns.createRunCommand(testFile, List.of("kind: restart", "kind: crash"));
    builder.environment().putAll(environment);
    FutureTask<String> run = new FutureTask<>(() -> runUntilEachClientFailure(builder));

    Thread.startVirtualThread(run);
    Set<String> commandLines = new HashSet<>();
    while (!run.isDone()) {
      ProcessHandle.allProcesses().forEach(process -> commandLines.add(readCommandLine(process)));
      Thread.sleep(100);
    }

    assertThat(run.get()).doesNotContain(marker);
    assertThat(directory.resolve("crashed")).exists();
    assertThat(directory.resolve("hung")).exists();
    assertThat(commandLines)
        .anyMatch(line -> line.contains("unreliable_redis_client"))
        .noneMatch(line -> line.contains(marker));
    // The history is compressed, so only its export shows the stored error texts.
    assertThat(
            RedisRuns.runCommand(
                directory, IsoproofProcess.createBuilder("export", "run", "--format=json"), 0))
        .contains("login with [redacted] expired", "exited with code 137", "sent no reply within")
        .doesNotContain(marker);
    assertThat(directory.resolve("run/logs/w1.log")).content().contains("and was killed");
    for (String log : List.of("w1.log", "coordinator.log", "n1.log", "n1.configuration.log")) {
      assertThat(directory.resolve("run/logs", log)).content(ISO_8859_1).contains("[redacted]");
    }
    try (Stream<Path> files = Files.walk(directory.resolve("run"))) {
      assertThat(files.filter(Files::isRegularFile))
          .allSatisfy(file -> assertThat(file).content(ISO_8859_1).doesNotContain(marker));
    }
  }

  /** Returns the standard output and standard error. */
  private String runUntilEachClientFailure(ProcessBuilder builder) throws Exception {
    try (TestRun run = new TestRun(directory.resolve("run"), builder)) {
      RedisRuns.awaitHealedFaults(run, 2);
      run.awaitStatus(
          "the client has crashed and hung",
          _ ->
              Files.exists(directory.resolve("crashed"))
                  && Files.exists(directory.resolve("hung")));
      Path workerLog = directory.resolve("run/logs/w1.log");
      IsoproofProcess.waitUntil(
          "the client is killed",
          () -> Files.readString(workerLog, ISO_8859_1).contains("and was killed"));
      run.stopAfterCoverage();
      IsoproofProcess.Result result = run.awaitExit(0);
      return result.standardOutput() + result.standardError();
    }
  }

  /** Unlike {@code ProcessHandle.info}, this does not truncate the arguments. */
  private static String readCommandLine(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid(), "cmdline"), ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
