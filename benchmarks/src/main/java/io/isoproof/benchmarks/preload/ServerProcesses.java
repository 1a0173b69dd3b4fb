package io.isoproof.benchmarks.preload;

import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.Signal;
import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.api.NodeCommand;
import io.isoproof.api.NodeLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A plugin's nodes as child processes, which stop cleanly so that their data can be used again. */
final class ServerProcesses implements AutoCloseable {
  private record Server(Process process, Signal stopSignal) {}

  private final List<Server> servers = new CopyOnWriteArrayList<>();
  private final Thread shutdownHook = new Thread(this::stopServers);

  ServerProcesses() {
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Starts the nodes without waiting for them. Their logs are NAME.log in {@code directory}. */
  void startServers(NodeLauncher launcher, Cluster cluster, Path directory) throws IOException {
    for (Node node : cluster.nodes()) {
      Path nodeDirectory = directory.resolve(node.name());
      boolean isFirstStart = !Files.exists(nodeDirectory);
      var command =
          (NodeCommand.Foreground)
              launcher.prepareStart(node, Files.createDirectories(nodeDirectory), isFirstStart);
      List<String> arguments = new ArrayList<>();
      if (launcher.requiresUnprivilegedUser()
          && ProcessEntry.readCurrent().readUserId().orElseThrow() == 0) {
        arguments.addAll(List.of("unshare", "--user", "--map-user=65534", "--map-group=65534"));
      }
      arguments.addAll(command.arguments());
      ProcessBuilder builder =
          new ProcessBuilder(arguments)
              .directory(nodeDirectory.toFile())
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve(node.name() + ".log").toFile());
      builder.environment().putAll(command.environment());
      servers.add(new Server(builder.start(), Signal.valueOf(command.stopSignal())));
    }
  }

  List<Process> getProcesses() {
    return servers.stream().map(Server::process).toList();
  }

  @Override
  public void close() {
    stopServers();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  /** The first node stops last, which makes it the primary of the next start. */
  private void stopServers() {
    for (Server server : servers.reversed()) {
      if (server.process().isAlive()) {
        server.stopSignal().sendTo(server.process().pid());
        server.process().onExit().join();
      }
    }
  }
}
