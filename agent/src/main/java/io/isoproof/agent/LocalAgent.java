package io.isoproof.agent;

import io.isoproof.agent.network.PrivateNamespace;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.Heartbeat;
import io.isoproof.agent.os.JavaCommand;
import io.isoproof.agent.os.JvmRole;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.PortReservation;
import io.isoproof.agent.process.LinuxProcesses;
import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Plugins;
import io.isoproof.core.config.LocalCredentials;
import io.isoproof.core.storage.RunDirectory;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The agent process of a run on this machine, across its restarts. It has a session of its own, so
 * Ctrl-C does not reach it. On {@link #stopAgent}, or soon after the calling process exits, it
 * heals all faults, stops its processes and exits. If it exits otherwise, its nodes and recorders
 * keep running for the next incarnation. Owned by one thread.
 */
public final class LocalAgent {
  public static final String NAME = RunDirectory.LOCAL_AGENT_NAME;

  static final String HEARTBEAT_FILE = "agent.heartbeat";
  static final String STOP_FILE = "stop-requested";

  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);

  private final Path runDirectory;
  private final Map<String, String> localOptions;
  private final Map<String, Object> settings = new HashMap<>();
  private final @Nullable PortReservation ports;
  private Process process;
  private Heartbeat heartbeat;

  /**
   * Starts the first incarnation.
   *
   * @param nodeCount the nodes of all clusters
   * @param localOptions the plugin's options of scope LOCAL
   */
  public LocalAgent(
      Path runDirectory,
      List<String> coordinatorAddresses,
      String pluginName,
      List<String> pluginJars,
      int nodeCount,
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
    new LocalCredentials(runDirectory)
        .findDirectory()
        .ifPresent(directory -> settings.put("credentials", directory.toString()));
    ports = PrivateNamespace.isEntered() ? null : reservePorts(pluginName, pluginJars, nodeCount);
    if (ports != null) {
      settings.put("first-port", ports.getFirstPort());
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
    Commands.closeInput(process);
  }

  /** Returns the exit code if the process has exited. Kills it if it hangs. */
  public OptionalInt pollExit() {
    if (!process.isAlive()) {
      return OptionalInt.of(process.exitValue());
    }
    if (heartbeat.hasTimedOut()) {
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
    try (var _ = ports) {
      if (!leaveNodesRunning) {
        AgentCleanup.cleanUp(runDirectory, localOptions);
      }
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

  private static PortReservation reservePorts(
      String pluginName, List<String> pluginJars, int nodeCount) throws IOException {
    DatabasePlugin plugin =
        Plugins.loadPlugin(pluginName, pluginJars.stream().map(Path::of).toList());
    return PortReservation.reservePorts(
        AgentDescription.countPorts(nodeCount, plugin.getPortCount()));
  }
}
