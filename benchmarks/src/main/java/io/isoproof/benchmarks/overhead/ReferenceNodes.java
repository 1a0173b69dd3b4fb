package io.isoproof.benchmarks.overhead;

import io.isoproof.agent.config.RunSecretFile;
import io.isoproof.api.Cluster;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.api.NodeCommand;
import io.isoproof.api.PluginOption;
import io.isoproof.api.Plugins;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** A reference store whose nodes are child processes on loopback. Confined to one thread. */
public final class ReferenceNodes implements AutoCloseable {
  public static final DatabasePlugin PLUGIN = Plugins.loadPlugin("reference", List.of());

  private final Path directory;
  private final Cluster cluster;
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final Thread shutdownHook = new Thread(this::killNodes);

  public ReferenceNodes(Path directory, int nodeCount, int firstPort) {
    this.directory = directory;
    List<Node> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(
                index ->
                    new Node(
                        index, "n" + index, "127.0.0.1", firstPort + index * PLUGIN.getPortCount()))
            .toList();
    cluster =
        new Cluster(
            "benchmark", nodes, Map.of(PluginOption.RUN_SECRET, RunSecretFile.generateSecret()));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  public Cluster getCluster() {
    return cluster;
  }

  public Path getDirectory(Node node) {
    return directory.resolve(node.name());
  }

  public List<Process> getProcesses() {
    return List.copyOf(processes);
  }

  /** Starts {@code node} through {@code commandPrefix}, without waiting for it. */
  public void startNode(Node node, List<String> commandPrefix) throws IOException {
    var command =
        (NodeCommand.Foreground)
            PLUGIN
                .createLauncher(cluster)
                .orElseThrow()
                .prepareStart(node, Files.createDirectories(getDirectory(node)), true);
    List<String> arguments = new ArrayList<>(commandPrefix);
    arguments.addAll(command.arguments());
    ProcessBuilder builder = new ProcessBuilder(arguments);
    builder.environment().putAll(command.environment());
    processes.add(
        builder.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD).start());
  }

  @Override
  public void close() {
    killNodes();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private void killNodes() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }
}
