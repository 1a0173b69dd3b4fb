package io.isoproof.agent;

import io.isoproof.agent.config.RunDirectory;
import io.isoproof.agent.network.PrivateNamespace;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.Heartbeat;
import io.isoproof.agent.os.JavaCommand;
import io.isoproof.agent.os.JvmRole;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.process.LinuxProcesses;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * The agent process of a run on this machine, across its restarts. It has a session of its own, so
 * Ctrl-C does not reach it. On {@link #stopAgent}, or soon after the calling process exits, it
 * heals all faults, stops its processes and exits. If it exits otherwise, its nodes and recorders
 * keep running for the next incarnation. Owned by one thread.
 */
public final class LocalAgent {
  public static final String NAME = "agent";

  static final String HEARTBEAT_FILE = "agent.heartbeat";
  static final String STOP_FILE = "stop-requested";

  private static final int PORT_RANGE_LENGTH = 100;

  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);

  private final Path runDirectory;
  private final Map<String, String> localOptions;
  private final Map<String, Object> settings = new HashMap<>();
  private Process process;
  private Heartbeat heartbeat;

  /**
   * Starts the first incarnation.
   *
   * @param localOptions the plugin's options of scope LOCAL
   */
  public LocalAgent(
      Path runDirectory,
      List<String> coordinatorAddresses,
      String pluginName,
      List<String> pluginJars,
      Map<String, String> localOptions)
      throws IOException {
    this.runDirectory = runDirectory;
    this.localOptions = localOptions;
    settings.put("name", NAME);
    settings.put("coordinators", coordinatorAddresses);
    settings.put("directory", runDirectory.toString());
    settings.put("plugin-jars", pluginJars);
    settings.put("database-options", Map.of(pluginName, localOptions));
    settings.put("owner-pid", ProcessHandle.current().pid());
    if (!PrivateNamespace.isEntered()) {
      settings.put("first-port", findFreePortRange());
    }
    Files.deleteIfExists(
        Files.createDirectories(resolveStateDirectory(runDirectory)).resolve(STOP_FILE));
    startIncarnation();
  }

  /** Starts the process. Its configuration has command text, so it goes through a pipe. */
  public void startIncarnation() throws IOException {
    Path log = new RunDirectory(runDirectory).resolveLog(NAME);
    Files.createDirectories(log.getParent());
    List<String> command =
        JavaCommand.createCommand(
            JvmRole.AGENT.listOptions(), List.of("agent", "--configuration=/dev/stdin"));
    heartbeat = new Heartbeat(resolveHeartbeat(runDirectory), System::nanoTime);
    process =
        new ProcessBuilder(Commands.concatenate(List.of("setsid"), command))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .start();
    Commands.sendJsonLine(process, settings);
    process.getOutputStream().close();
  }

  /** Returns the exit code if the process has exited. Kills it if it hangs. */
  public OptionalInt pollExit() {
    if (!process.isAlive()) {
      return OptionalInt.of(process.exitValue());
    }
    if (heartbeat.isOverdue()) {
      process.destroyForcibly();
    }
    return OptionalInt.empty();
  }

  /** Asks the agent to end its run, and cleans up after one that cannot. */
  public void stopAgent(boolean leaveNodesRunning) throws IOException {
    try {
      Files.write(resolveStateDirectory(runDirectory).resolve(STOP_FILE), new byte[0]);
      Polling.waitUntil(EXIT_TIMEOUT, () -> pollExit().isPresent());
    } catch (IOException e) {
      System.err.println("isoproof: warning: cannot ask the agent to stop: " + e);
    }
    process.destroyForcibly();
    Polling.waitUntil(EXIT_TIMEOUT, () -> !process.isAlive());
    if (!leaveNodesRunning) {
      AgentCleanup.cleanUp(runDirectory, localOptions);
    }
  }

  public static Path resolveStateDirectory(Path runDirectory) {
    return new RunDirectory(runDirectory).resolveAgentState(NAME);
  }

  private static Path resolveHeartbeat(Path runDirectory) {
    return resolveStateDirectory(runDirectory).resolve(HEARTBEAT_FILE);
  }

  /** Kills the agent of a dead supervisor before it stops the nodes. */
  public static void killOrphanedAgent(Path runDirectory) throws IOException {
    Heartbeat.killWriter(resolveHeartbeat(runDirectory));
  }

  /**
   * Returns the command prefix for the run's private namespaces. They are those of its running
   * nodes if possible, so that a new agent adopts these. Otherwise what the run left running is
   * stopped.
   *
   * @param newNamespacePrefix the result of {@link PrivateNamespace#createCommandPrefix}
   */
  public static List<String> prepareNamespaces(
      Path runDirectory, List<String> newNamespacePrefix, Map<String, String> localOptions)
      throws IOException {
    Path stateDirectory = resolveStateDirectory(runDirectory);
    Optional<Long> nodePid = LinuxProcesses.findLiveNode(stateDirectory);
    Optional<List<String>> rejoinPrefix =
        nodePid.isPresent()
            ? PrivateNamespace.findRejoinPrefix(nodePid.get(), stateDirectory)
            : Optional.empty();
    if (rejoinPrefix.isEmpty()) {
      AgentCleanup.cleanUp(runDirectory, localOptions);
    }
    return rejoinPrefix.orElse(newNamespacePrefix);
  }

  /** Picks a range below the ephemeral ports at random, so that concurrent runs rarely collide. */
  private static int findFreePortRange() throws IOException {
    return ThreadLocalRandom.current()
        .ints(50, 10_000, 32_000)
        .filter(
            first -> IntStream.range(first, first + PORT_RANGE_LENGTH).allMatch(LocalAgent::isFree))
        .findFirst()
        .orElseThrow(
            () -> new IOException("Found no " + PORT_RANGE_LENGTH + " free ports in a row"));
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
