package io.isoproof.databases.external;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.api.NodeCommand;
import io.isoproof.api.NodeLauncher;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs nodes with the shell commands of the local configuration. */
record CommandLauncher(Cluster cluster) implements NodeLauncher {
  static void validateOptions(Cluster cluster) {
    if (cluster.options().containsKey(ExternalPlugin.PID_COMMAND)
        != cluster.options().containsKey(ExternalPlugin.STOP_COMMAND)) {
      throw new IllegalArgumentException(
          "a service needs both 'pid-command' and 'stop-command', and a foreground node neither");
    }
  }

  @Override
  public List<List<String>> getInitializationCommands(Node node, Path directory) {
    return Stream.of(ExternalPlugin.WIPE_COMMAND, ExternalPlugin.INITIALIZE_COMMAND)
        .filter(cluster.options()::containsKey)
        .map(option -> createCommand(option, node))
        .toList();
  }

  @Override
  public NodeCommand prepareStart(Node node, Path directory, boolean firstStart) {
    List<String> startCommand = createCommand(ExternalPlugin.START_COMMAND, node);
    if (cluster.options().containsKey(ExternalPlugin.PID_COMMAND)) {
      return new NodeCommand.Service(
          startCommand,
          createCommand(ExternalPlugin.STOP_COMMAND, node),
          createCommand(ExternalPlugin.PID_COMMAND, node),
          List.of());
    }
    return new NodeCommand.Foreground(
        startCommand,
        Map.of("ISOPROOF_PASSWORD", cluster.options().getOrDefault(ExternalPlugin.PASSWORD, "")),
        "TERM");
  }

  @Override
  public List<Path> getLogFiles(Node node, Path directory) {
    return Stream.of(
            cluster
                .getOption(ExternalPlugin.LOG_FILES)
                .replace("$ISOPROOF_NODE", node.name())
                .split(",", -1))
        .filter(file -> !file.isBlank())
        .map(file -> Path.of(file.strip()))
        .toList();
  }

  /** Values that came over the network are environment variables, and never part of the script. */
  private List<String> createCommand(String optionName, Node node) {
    return List.of(
        "env",
        "ISOPROOF_RUN_ID=" + cluster.runId(),
        "ISOPROOF_NODE=" + node.name(),
        "ISOPROOF_INDEX=" + node.index(),
        "ISOPROOF_HOST=" + node.host(),
        "ISOPROOF_PORT=" + node.port(),
        "ISOPROOF_ADDRESSES="
            + cluster.nodes().stream().map(Node::formatAddress).collect(Collectors.joining(",")),
        "sh",
        "-c",
        cluster.getOption(optionName));
  }
}
