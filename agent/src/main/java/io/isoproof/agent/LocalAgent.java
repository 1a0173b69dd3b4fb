package io.isoproof.agent;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.config.RunDirectory;
import io.isoproof.agent.network.PrivateNamespace;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.Heartbeat;
import io.isoproof.agent.os.JavaCommand;
import io.isoproof.agent.os.JvmRole;
import io.isoproof.agent.process.LinuxProcesses;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Configures the agent process of a run on this machine. */
public final class LocalAgent {
  public static final String NAME = "agent";

  static final String HEARTBEAT_FILE = "agent.heartbeat";
  static final String STOP_FILE = "stop-requested";

  private static final int PORT_RANGE_LENGTH = 100;

  private LocalAgent() {}

  /**
   * Writes the agent's configuration and returns its command, which can be started again after the
   * agent dies. The agent has a session of its own, so Ctrl-C does not reach it. On {@link
   * #requestStop}, or soon after the calling process exits, it heals all faults, stops its
   * processes and exits. If it exits otherwise, its nodes and recorders keep running for the next
   * incarnation.
   *
   * @param localOptions the plugin's options of scope LOCAL
   */
  public static ProcessBuilder prepareProcess(
      Path runDirectory,
      List<String> coordinatorAddresses,
      String pluginName,
      List<String> pluginJars,
      Map<String, String> localOptions)
      throws IOException {
    Map<String, Object> settings = new HashMap<>();
    settings.put("name", NAME);
    settings.put("coordinators", coordinatorAddresses);
    settings.put("directory", runDirectory.toString());
    settings.put("plugin-jars", pluginJars);
    settings.put("database-options", Map.of(pluginName, localOptions));
    settings.put("owner-pid", ProcessHandle.current().pid());
    if (!PrivateNamespace.isEntered()) {
      settings.put("first-port", findFreePortRange());
    }
    AgentConfiguration configuration = AgentConfiguration.load(null, settings);
    Path file =
        Files.createDirectories(configuration.resolveStateDirectory()).resolve("agent.yaml");
    configuration.writeFile(file);
    Files.deleteIfExists(file.resolveSibling(STOP_FILE));

    Path log = new RunDirectory(runDirectory).resolveLog(NAME);
    Files.createDirectories(log.getParent());
    List<String> command =
        JavaCommand.createCommand(
            JvmRole.AGENT.listOptions(), List.of("agent", "--configuration=" + file));
    return new ProcessBuilder(Commands.concatenate(List.of("setsid"), command))
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(log.toFile()));
  }

  public static Path resolveStateDirectory(Path runDirectory) {
    return new RunDirectory(runDirectory).resolveAgentState(NAME);
  }

  public static Path resolveHeartbeat(Path runDirectory) {
    return resolveStateDirectory(runDirectory).resolve(HEARTBEAT_FILE);
  }

  /** Asks the agent to end its run and to exit. */
  public static void requestStop(Path runDirectory) throws IOException {
    Files.write(resolveStateDirectory(runDirectory).resolve(STOP_FILE), new byte[0]);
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
  public static List<String> prepareNamespaces(Path runDirectory, List<String> newNamespacePrefix)
      throws IOException {
    Path stateDirectory = resolveStateDirectory(runDirectory);
    Optional<Long> nodePid = LinuxProcesses.findLiveNode(stateDirectory);
    Optional<List<String>> rejoinPrefix =
        nodePid.isPresent()
            ? PrivateNamespace.findRejoinPrefix(nodePid.get(), stateDirectory)
            : Optional.empty();
    if (rejoinPrefix.isEmpty()) {
      AgentCleanup.cleanUp(runDirectory);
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
