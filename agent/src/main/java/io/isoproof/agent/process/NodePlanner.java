package io.isoproof.agent.process;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.log.LogFollower;
import io.isoproof.agent.network.Network;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ListeningSockets;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.Signal;
import io.isoproof.api.Node;
import io.isoproof.api.NodeCommand;
import io.isoproof.api.NodeLauncher;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.core.storage.RunDirectory;
import io.isoproof.transport.RequestFailedException;
import io.isoproof.workload.DatabaseHandles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wraps a plugin's node commands in the node's network, user and clock. Thread-safe. */
final class NodePlanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodePlanner.class);

  /** A stop is clean if its signal ends the process, so none of these reports a program error. */
  private static final List<Signal> STOP_SIGNALS =
      List.of(
          Signal.HUP, Signal.INT, Signal.QUIT, Signal.KILL, Signal.USR1, Signal.USR2, Signal.TERM);

  private final AgentConfiguration configuration;
  private final PluginSettings settings;
  private final RunDirectory runDirectory;
  private final Network network;
  private final ClockOffsets clockOffsets;
  private final LogFollower logFollower;
  private final NodeLogFiles logFiles;
  private final PreparationCommands preparations;

  NodePlanner(
      AgentConfiguration configuration,
      PluginSettings settings,
      Network network,
      ClockOffsets clockOffsets,
      LogFollower logFollower,
      NodeLogFiles logFiles,
      PreparationCommands preparations) {
    this.configuration = configuration;
    this.settings = settings;
    this.runDirectory = configuration.resolveRunDirectory(settings.getPublicAssignment().runId());
    this.network = network;
    this.clockOffsets = clockOffsets;
    this.logFollower = logFollower;
    this.logFiles = logFiles;
    this.preparations = preparations;
  }

  /** Prepares the node's directory, initializing it if {@code firstStart}, and returns the plan. */
  NodePlan planNode(String name, boolean firstStart) throws IOException {
    Node node = settings.getPublicAssignment().getNode(name);
    NodeLauncher launcher = settings.createLauncher(name);
    Path directory = runDirectory.resolveNode(name);
    NodeUser user = NodeUser.selectUser(launcher, configuration);
    List<String> prefix =
        Stream.of(createIpcPrefix(), network.prepareNode(node), user.commandPrefix())
            .flatMap(List::stream)
            .toList();
    logFiles.recordSecrets(name);
    logFollower.prepareStart(name, firstStart);
    if (firstStart) {
      // Left by mkfs.ext4, or by an initialization that was interrupted.
      for (Path entry : DurableFiles.listDirectory(directory)) {
        DurableFiles.deleteRecursively(entry);
      }
      Files.createDirectories(directory);
      if (launcher.getUserName().isPresent()) {
        user.verifyAccess(launcher.getUserName().get(), directory);
      }
      for (List<String> command :
          launcher.getInitializationCommands(toClusterNode(node), directory)) {
        user.assignOwner(directory);
        preparations.runCommand(name, Commands.concatenate(prefix, command));
      }
    }
    Files.createDirectories(directory);
    // A first start may install programs, and has the run's startup timeout.
    NodeCommand command =
        firstStart
            ? launcher.prepareStart(toClusterNode(node), directory, true)
            : DatabaseHandles.callLauncher(
                "prepareStart", () -> launcher.prepareStart(toClusterNode(node), directory, false));
    user.assignOwner(directory);
    if (!(command instanceof NodeCommand.Service service)) {
      requireFreePort(node);
    } else if (firstStart) {
      if (isPortInUse(node) && !service.stopCommand().isEmpty()) {
        // The service may have run since its installation, or since an earlier run.
        preparations.runCommand(name, Commands.concatenate(prefix, service.stopCommand()));
        Polling.waitUntil(settings.getStopTimeout(name), () -> !isPortInUse(node));
      }
      requireFreePort(node);
      if (!service.wipeCommand().isEmpty()) {
        preparations.runCommand(name, Commands.concatenate(prefix, service.wipeCommand()));
      }
    }
    Signal stopSignal =
        parseStopSignal(
            command instanceof NodeCommand.Foreground foreground
                ? foreground.stopSignal()
                : launcher.getServiceStopSignal());
    return new NodePlan(
        prependArguments(addClockPrefix(name, prefix), command),
        stopSignal,
        launcher.isSupervisor());
  }

  /**
   * All volumes have the same inode numbers, from which programs such as PostgreSQL derive the keys
   * of their System V shared memory. So each start on a volume gets an IPC namespace.
   */
  private List<String> createIpcPrefix() {
    return settings.getPublicAssignment().volumeBytes() > 0
        ? List.of("unshare", "--ipc")
        : List.of();
  }

  private static Signal parseStopSignal(String name) throws IOException {
    return STOP_SIGNALS.stream()
        .filter(signal -> signal.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new RequestFailedException(
                    RequestFailedException.Reason.INVALID_DECLARATION,
                    "the stop signal must be one of %s, but is %s".formatted(STOP_SIGNALS, name)));
  }

  String redactSecrets(String text) {
    return logFiles.redactSecrets(text);
  }

  private static void requireFreePort(Node node) throws IOException {
    if (isPortInUse(node)) {
      throw new RequestFailedException(
          RequestFailedException.Reason.PORT_IN_USE,
          "a process that this run did not start listens on %s. Stop it, or choose another port"
              .formatted(node.formatAddress()));
    }
  }

  /** A listener on the same port of another address is no obstacle, which only bind(2) tells. */
  private static boolean isPortInUse(Node node) {
    if (ListeningSockets.findTcpSockets(ProcessHandle.current().pid(), port -> port == node.port())
        .linkTargets()
        .isEmpty()) {
      return false;
    }
    try (var _ = new ServerSocket(node.port(), 1, InetAddress.getByName(node.host()))) {
      return false;
    } catch (IOException _) {
      return true;
    }
  }

  private static NodeCommand prependArguments(List<String> prefix, NodeCommand command) {
    return switch (command) {
      case NodeCommand.Foreground(var arguments, var environment, var stopSignal) ->
          new NodeCommand.Foreground(
              Commands.concatenate(prefix, arguments), environment, stopSignal);
      case NodeCommand.Service(var start, var stop, var processId, var wipe) ->
          new NodeCommand.Service(
              Commands.concatenate(prefix, start),
              stop.isEmpty() ? stop : Commands.concatenate(prefix, stop),
              processId,
              wipe);
    };
  }

  private List<String> addClockPrefix(String name, List<String> prefix) {
    if (settings.getPublicAssignment().clockOffsetsEnabled()) {
      try {
        return clockOffsets.prepareNode(name, prefix);
      } catch (IOException e) {
        LOGGER.warn("Clock offsets will have no effect on {}: {}", name, e.getMessage());
      }
    }
    return prefix;
  }

  private Node toClusterNode(Node node) {
    return settings.getPublicAssignment().toClusterNode(node);
  }
}
