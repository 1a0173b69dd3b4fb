package io.isoproof.systemtests.plugins;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.systemtests.TestRun;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs Redis as a service that is not the agent's child. */
@Requires(Prerequisite.REDIS)
class ServiceNodeTest {
  private static final Path CLIENT = RedisRuns.TUTORIAL.resolve("python/redis_client.py");

  @TempDir private Path directory;

  @Test
  void appliesFaultsToADaemonThatWritesItsPidFileLate() throws Exception {
    Path data = Files.createDirectory(directory.resolve("data"));
    Path staleFile = Files.createFile(data.resolve("stale"));
    Path testFile =
        RedisRuns.writeTestFile(
            directory,
            CLIENT,
            """
        nodes: 1
        options:
          wipe-command: find "${TEST_DIRECTORY}/data" -mindepth 1 -delete
          start-command: >
            (sleep 0.2; exec redis-server --daemonize yes --dir "${TEST_DIRECTORY}/data"
            --pidfile redis.pid --logfile "$ISOPROOF_NODE.txt" --protected-mode no
            --bind "$ISOPROOF_HOST" --port "$ISOPROOF_PORT" --appendonly yes --appendfsync always) &
          stop-command: redis-cli -h "$ISOPROOF_HOST" -p "$ISOPROOF_PORT" shutdown
          pid-command: cat "${TEST_DIRECTORY}/data/redis.pid"
          log-files: ${TEST_DIRECTORY}/data/$ISOPROOF_NODE.txt
        """);

    RedisRuns.assertValidRun(directory, testFile, RedisRuns.PROCESS_FAULTS);

    assertThat(staleFile).doesNotExist();
    assertThat(data.resolve("redis.pid")).doesNotExist();
    assertThat(Files.readAllLines(directory.resolve("run/logs/n1.n1.txt")))
        .filteredOn(line -> line.contains("Ready to accept"))
        .hasSize(3);
  }

  @Test
  @Requires(Prerequisite.SUPERVISOR)
  void appliesFaultsToANodeUnderAServiceManagerOutsideTheRun() throws Exception {
    try (var _ = startSupervisord(0)) {
      RedisRuns.assertValidRun(directory, writeSupervisordTestFile(), RedisRuns.PROCESS_FAULTS);

      assertThat(readServiceStatus()).contains("STOPPED");
    }
  }

  @Test
  @Requires(Prerequisite.SUPERVISOR)
  void endOfTheRunStopsAServiceThatItsManagerIsStillStarting() throws Exception {
    try (var _ = startSupervisord(3_600);
        TestRun run =
            new TestRun(
                directory.resolve("run"),
                RedisRuns.createRunCommand(writeSupervisordTestFile(), RedisRuns.PROCESS_FAULTS))) {
      IsoproofProcess.waitUntil("n1 is starting", () -> readServiceStatus().contains("STARTING"));

      run.requestStop();
      run.awaitExit(2);

      assertThat(readServiceStatus()).contains("STOPPED");
    }
  }

  /** {@code supervisorctl start} returns once the service has run for {@code startSeconds}. */
  private IsoproofProcess startSupervisord(int startSeconds) throws Exception {
    Files.writeString(
        directory.resolve("supervisord.conf"),
        """
        [supervisord]
        nodaemon=true
        childlogdir=%(here)s
        [unix_http_server]
        file=%(here)s/socket
        [supervisorctl]
        serverurl=unix://%(here)s/socket
        [rpcinterface:supervisor]
        supervisor.rpcinterface_factory=supervisor.rpcinterface:make_main_rpcinterface
        [program:n1]
        command=redis-server n1.conf --appendonly yes --appendfsync always
        autostart=false
        autorestart=false
        startsecs=START_SECONDS
        """
            .replace("START_SECONDS", Integer.toString(startSeconds)));
    IsoproofProcess process =
        IsoproofProcess.startProcess(
            directory, new ProcessBuilder("supervisord", "-c", "supervisord.conf"));
    IsoproofProcess.waitUntil(
        "supervisord listens", () -> Files.exists(directory.resolve("socket")));
    return process;
  }

  private Path writeSupervisordTestFile() throws Exception {
    return RedisRuns.writeTestFile(
        directory,
        CLIENT,
        """
        nodes: 1
        host-network: true
        options:
          initialize-command: >
            printf 'bind %s\\nport %s\\n' "$ISOPROOF_HOST" "$ISOPROOF_PORT" >"${TEST_DIRECTORY}/n1.conf"
          start-command: supervisorctl -c "${TEST_DIRECTORY}/supervisord.conf" start n1
          stop-command: supervisorctl -c "${TEST_DIRECTORY}/supervisord.conf" stop n1
          pid-command: supervisorctl -c "${TEST_DIRECTORY}/supervisord.conf" pid n1
        """);
  }

  private String readServiceStatus() throws Exception {
    try (IsoproofProcess process =
        IsoproofProcess.startProcess(
            directory, new ProcessBuilder("supervisorctl", "-c", "supervisord.conf", "status"))) {
      return process.awaitResult().standardOutput();
    }
  }
}
