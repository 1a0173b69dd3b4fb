package io.isoproof.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.api.NodeCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DaemonMembershipTest {
  /** The daemon is older than whatever follows the script. */
  private static final String DAEMON_SCRIPT =
      "setsid --fork %s sh -c 'echo $$ > daemon.pid; exec sleep 600'; until test -s daemon.pid; do sleep 0.01; done; sleep 0.05; touch started; ";

  @TempDir Path directory;

  @Test
  void killReachesADaemonWithoutTheEnvironmentOfItsNode() throws IOException {
    var command =
        new NodeCommand.Foreground(
            List.of("sh", "-c", DAEMON_SCRIPT.formatted("env -i") + "exec sleep 600"));
    var node =
        new ChildProcess(
            command,
            new LaunchPlan(command, directory, null),
            directory.resolve("log"),
            directory.resolve("exit-codes"),
            _ -> {});
    node.releaseBarrier();

    verifyKillReachesDaemon(node.getTree());
    assertThat(node.awaitExitCode()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"env", "env -i"})
  void killReachesADaemonThatIsOlderThanItsService(String prefix) throws IOException {
    verifyKillReachesDaemon(
        startService(DAEMON_SCRIPT.formatted(prefix) + "setsid sleep 600 & echo $! > pid"));
  }

  @Test
  void killReachesTheWrapperOfAServiceAndItsOtherChildren() throws IOException {
    verifyKillReachesDaemon(
        startService(
            "(sleep 600 & echo $! > daemon.pid; touch started; sleep 600 & echo $! > pid; wait) &"));
  }

  /** As tmux and pm2 do, the first node's start command launches the manager of all nodes. */
  @Test
  void killExcludesTheManagerOfAServiceAndItsOtherServices() throws IOException {
    Files.writeString(
        directory.resolve("manager.sh"),
        """
        setsid sleep 600 & echo $! > other.pid
        setsid sh -c 'echo $$ > pid; exec sleep 600' &
        wait
        """);
    ProcessTree service =
        startService(DAEMON_SCRIPT.formatted("env") + "setsid --fork sh manager.sh");
    ProcessEntry otherService = findProcess("other.pid");
    ProcessEntry manager = ProcessEntry.find(otherService.parentPid()).orElseThrow();
    try {
      verifyKillReachesDaemon(service);

      assertThat(service.isRootAlive()).isFalse();
      assertThat(List.of(manager, otherService)).allMatch(ProcessEntry::isAlive);
    } finally {
      ProcessTree.killProcesses(List.of(manager, otherService));
    }
  }

  @Test
  @ExpectedToFail(
      value = "a daemon that starts before its service is known has the manager's marker",
      withExceptions = AssertionError.class)
  void killExcludesADaemonOfAnotherServiceOfTheManager() throws IOException {
    Files.writeString(
        directory.resolve("manager.sh"),
        """
        setsid --wait sh -c 'setsid sleep 600 & echo $! > other.pid'
        setsid sh -c 'echo $$ > pid; exec sleep 600' &
        wait
        """);
    ProcessTree service = startService("setsid --fork sh manager.sh");
    ProcessEntry otherDaemon = findProcess("other.pid");
    try {
      service.kill();

      assertThat(otherDaemon.isAlive()).isTrue();
    } finally {
      ProcessTree.killProcesses(List.of(otherDaemon));
    }
  }

  @Test
  void laterDaemonOfAnotherServiceOfTheManagerBelongsToThatService() throws IOException {
    Files.writeString(
        directory.resolve("other.sh"),
        "echo $$ > other.pid; until test -e identified; do sleep 0.01; done; %sexec sleep 600"
            .formatted(DAEMON_SCRIPT.formatted("env")));
    Files.writeString(
        directory.resolve("manager.sh"),
        """
        setsid sh other.sh &
        setsid sh -c 'echo $$ > pid; exec sleep 600' &
        wait
        """);
    ProcessTree service = startService("setsid --fork sh manager.sh");
    ProcessTree otherService =
        startService("until test -s other.pid; do sleep 0.01; done; cp other.pid pid");
    try {
      Files.createFile(directory.resolve("identified"));
      Polling.waitUntil(Duration.ofSeconds(60), () -> Files.exists(directory.resolve("started")));
      ProcessEntry otherDaemon = findProcess("daemon.pid");
      service.kill();

      assertThat(otherDaemon.isAlive()).isTrue();
      verifyKillReachesDaemon(otherService);
    } finally {
      otherService.kill();
    }
  }

  @Test
  void killExcludesADaemonOfAServiceThatTheManagerStartsLater() throws IOException {
    Files.writeString(directory.resolve("other.sh"), DAEMON_SCRIPT.formatted("env"));
    Files.writeString(
        directory.resolve("manager.sh"),
        """
        setsid sh -c 'echo $$ > pid; exec sleep 600' &
        until test -e identified; do sleep 0.01; done
        setsid sh other.sh &
        wait
        """);
    ProcessTree service = startService("setsid --fork sh manager.sh");
    Files.createFile(directory.resolve("identified"));
    Polling.waitUntil(Duration.ofSeconds(60), () -> Files.exists(directory.resolve("started")));
    ProcessEntry otherDaemon = findProcess("daemon.pid");
    try {
      service.kill();

      assertThat(service.isRootAlive()).isFalse();
      assertThat(otherDaemon.isAlive()).isTrue();
    } finally {
      ProcessTree.killProcesses(List.of(otherDaemon));
    }
  }

  @Test
  void killReachesALaterDaemonOfAServiceUnderItsOwnManager() throws IOException {
    Files.writeString(
        directory.resolve("service.sh"),
        "echo $$ > pid; until test -e identified; do sleep 0.01; done; %sexec sleep 600"
            .formatted(DAEMON_SCRIPT.formatted("env")));
    ProcessTree service = startService("setsid --fork sh -c 'setsid sh service.sh & wait'");
    Files.createFile(directory.resolve("identified"));
    verifyKillReachesDaemon(service);
  }

  @Test
  @ExpectedToFail(
      value = "a wrapper that gives its server a process group counts as a manager",
      withExceptions = AssertionError.class)
  void killReachesALaterDaemonOfAWrapperThatCallsSetsid() throws IOException {
    Files.writeString(
        directory.resolve("wrapper.sh"),
        """
        setsid sh -c 'echo $$ > pid; exec sleep 600' &
        until test -e identified; do sleep 0.01; done
        %s wait
        """
            .formatted(DAEMON_SCRIPT.formatted("env")));
    ProcessTree service = startService("sh wrapper.sh &");
    Files.createFile(directory.resolve("identified"));
    verifyKillReachesDaemon(service);
  }

  /** The agent dies during the start command, and the disk has accepted no write since before. */
  @Test
  @ExpectedToFail(
      value = "neither a file nor a marker links the manager's service to the run",
      withExceptions = AssertionError.class)
  void managedServiceOfAnUnrecordedStartCommandIsKilled() throws IOException {
    var unrecorded = new UnrecordedService(directory.resolve("n1.json"), directory.toString());
    String script =
        "env -u ISOPROOF_PROCESS prlimit --locks=unlimited: setsid --fork sh -c 'echo $$ > pid; exec sleep 600'; until test -s pid; do sleep 0.01; done";
    Commands.runAsTree(
        List.of("sh", "-c", script),
        unrecorded.computeMarker(),
        directory,
        directory.resolve("log"),
        _ -> {});
    ProcessEntry service = findProcess("pid");
    try {
      unrecorded.killProcesses();

      assertThat(service.isAlive()).isFalse();
    } finally {
      ProcessTree.killProcesses(List.of(service));
    }
  }

  private ProcessTree startService(String script) throws IOException {
    var command =
        new NodeCommand.Service(
            List.of("sh", "-c", script), List.of("true"), List.of("cat", "pid"), List.of());
    return new ServiceStart("n1", command, directory, text -> text)
        .startService(UUID.randomUUID().toString(), directory.resolve("log"), _ -> {});
  }

  private ProcessEntry findProcess(String pidFileName) throws IOException {
    long pid = Long.parseLong(Files.readString(directory.resolve(pidFileName)).strip());
    return ProcessEntry.find(pid).orElseThrow();
  }

  private void verifyKillReachesDaemon(ProcessTree tree) throws IOException {
    Polling.waitUntil(Duration.ofSeconds(60), () -> Files.exists(directory.resolve("started")));
    ProcessEntry daemon = findProcess("daemon.pid");
    try {
      tree.kill();

      assertThat(daemon.isAlive()).isFalse();
    } finally {
      ProcessTree.killProcesses(List.of(daemon));
    }
  }
}
