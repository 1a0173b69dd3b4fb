package io.isoproof.agent.process;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.config.RunDirectory;
import io.isoproof.agent.log.LogFollower;
import io.isoproof.agent.network.Network;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.DurableFiles;
import io.isoproof.agent.os.ListeningSockets;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.api.Node;
import io.isoproof.api.NodeCommand;
import io.isoproof.api.NodeLauncher;
import io.isoproof.transport.RequestFailedException;
import io.isoproof.workload.DatabaseHandles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wraps a plugin's node commands in the node's network, user and clock. Thread-safe. */
final class NodePlanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodePlanner.class);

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
  LaunchPlan planNode(String name, boolean firstStart) throws IOException {
    Node node = settings.getPublicAssignment().getNode(name);
    NodeLauncher launcher = settings.createLauncher(name);
    Path directory = runDirectory.resolveNode(name);
    List<String> prefix = createCommandPrefix(node, launcher);
    logFiles.recordSecrets(name);
    logFollower.prepareStart(name, firstStart);
    if (firstStart) {
      DurableFiles.deleteRecursively(directory); // Left by an initialization that was interrupted.
      Files.createDirectories(directory);
      for (List<String> command :
          launcher.getInitializationCommands(toClusterNode(node), directory)) {
        assignOwner(directory, launcher);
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
    assignOwner(directory, launcher);
    if (!(command instanceof NodeCommand.Service service)) {
      requireFreePort(node);
    } else if (firstStart) {
      if (isPortInUse(node)) {
        // The service may have run since its installation, or since an earlier run.
        preparations.runCommand(name, Commands.concatenate(prefix, service.stopCommand()));
        Polling.waitUntil(settings.getStopTimeout(name), () -> !isPortInUse(node));
      }
      requireFreePort(node);
      if (!service.wipeCommand().isEmpty()) {
        preparations.runCommand(name, Commands.concatenate(prefix, service.wipeCommand()));
      }
    }
    return new LaunchPlan(prependArguments(addClockPrefix(name, prefix), command), directory, null);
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
              Commands.concatenate(prefix, stop),
              processId,
              wipe);
    };
  }

  private List<String> createCommandPrefix(Node node, NodeLauncher launcher) throws IOException {
    List<String> prefix = new ArrayList<>(network.prepareNode(node));
    if (mustLeaveRoot(launcher)) {
      prefix.addAll(createUserPrefix());
    }
    return prefix;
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

  private static boolean mustLeaveRoot(NodeLauncher launcher) {
    return launcher.requiresUnprivilegedUser()
        && ProcessEntry.readCurrent().readUserId().orElseThrow() == 0;
  }

  private List<String> createUserPrefix() throws IOException {
    if (configuration.ownerPid() != null) {
      // A local run's files may be under /root. In this namespace the node has a nonzero user ID,
      // yet remains their owner.
      return List.of("unshare", "--user", "--map-user=65534", "--map-group=65534");
    }
    String user = configuration.nodeUser();
    List<String> prefix = new ArrayList<>(List.of("setpriv", "--reuid=" + user, "--clear-groups"));
    if (!configuration.firewall()) {
      prefix.add("--regid=" + Commands.runCommand(List.of("id", "-g", user)));
    }
    return prefix;
  }

  private void assignOwner(Path directory, NodeLauncher launcher) throws IOException {
    if (mustLeaveRoot(launcher) && configuration.ownerPid() == null) {
      Commands.runCommand(List.of("chown", "-hR", configuration.nodeUser(), directory.toString()));
    }
  }

  private Node toClusterNode(Node node) {
    return settings.getPublicAssignment().toClusterNode(node);
  }
}
