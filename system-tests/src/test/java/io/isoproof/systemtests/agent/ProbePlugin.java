package io.isoproof.systemtests.agent;

import io.isoproof.agent.os.Commands;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.api.NodeCommand;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.PluginOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Launches {@link ProbeNode}s, as foreground programs or as services. */
public final class ProbePlugin implements DatabasePlugin {
  /**
   * A service's start command returns only when the run's directory has no file {@code hold}. It
   * fails if that has a file {@code fail}.
   */
  private static final String START_BARRIER =
      "while test -e ../../hold; do sleep 0.1; done; test ! -e ../../fail";

  @Override
  public String getName() {
    return "probe";
  }

  @Override
  public List<PluginOption> getOptions() {
    return List.of(
        PluginOption.ofLocal("java", "The program", System.getProperty("java.home") + "/bin/java"),
        PluginOption.ofLocal(
            "wrapper",
            "A shell command, in which SERVER stands for the program",
            "test ! -e corrupt && exec SERVER"),
        PluginOption.ofChoice("stop-seconds", "The stop timeout", "20", "1"),
        PluginOption.ofText("crash-pattern", "Matches a crash report", null),
        PluginOption.ofText("version", "Each start appends it to the file versions", null),
        PluginOption.ofSecret("password", "Passed on the command line"),
        PluginOption.ofChoice(
            "style", "How the node runs", "foreground", "service", "scripted", "unprivileged"),
        PluginOption.ofChoice("supervisor", "Whether the main process is one", "false", "true"),
        PluginOption.ofChoice("stop-signal", "For a scripted node", "TERM", "INT", "STOP"),
        PluginOption.ofChoice("run-as", "The nodes' user", "none", "nobody", "unknown-user"));
  }

  @Override
  public Duration getStopTimeout(Map<String, String> options) {
    return Duration.ofSeconds(Long.parseLong(options.getOrDefault("stop-seconds", "20")));
  }

  @Override
  public List<String> getCrashLogPatterns(Map<String, String> options) {
    return options.containsKey("crash-pattern") ? List.of(options.get("crash-pattern")) : List.of();
  }

  @Override
  public Database openDatabase(Cluster cluster) {
    return (_, _) ->
        _ -> {
          throw new UnsupportedOperationException("Probe nodes store no data");
        };
  }

  @Override
  public Optional<NodeLauncher> createLauncher(Cluster cluster) {
    return Optional.of(new Launcher(cluster));
  }

  private record Launcher(Cluster cluster) implements NodeLauncher {
    @Override
    public List<List<String>> getInitializationCommands(Node node, Path directory) {
      return List.of(
          List.of(
              "sh",
              "-c",
              "id -u >> initializations; echo $$ > initialization-pid; while test -e ../../hold-initialization; do sleep 0.1; done"));
    }

    @Override
    public boolean requiresUnprivilegedUser() {
      return cluster.getOption("style").equals("unprivileged");
    }

    @Override
    public Optional<String> getUserName() {
      return Optional.of(cluster.getOption("run-as")).filter(name -> !name.equals("none"));
    }

    @Override
    public boolean isSupervisor() {
      return Boolean.parseBoolean(cluster.getOption("supervisor"));
    }

    @Override
    public String getServiceStopSignal() {
      return cluster.getOption("stop-signal");
    }

    /** Returns the command that a {@link ScriptedNode} has stored, or an empty list. */
    private static List<String> readCommand(Node node, Path directory, String kind) {
      Path file = directory.resolve("../../" + node.name() + "." + kind).normalize();
      try {
        return Files.exists(file)
            ? List.of("bash", "--norc", "-c", Files.readString(file))
            : List.of();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private NodeCommand readNodeCommand(Node node, Path directory) {
      List<String> startCommand = readCommand(node, directory, "start");
      List<String> pidCommand = readCommand(node, directory, "pid");
      return pidCommand.isEmpty()
          ? new NodeCommand.Foreground(startCommand, Map.of(), getServiceStopSignal())
          : new NodeCommand.Service(
              startCommand,
              readCommand(node, directory, "stop"),
              pidCommand,
              readCommand(node, directory, "wipe"));
    }

    @Override
    public List<Path> getLogFiles(Node node, Path directory) {
      return List.of(directory.resolve("initializations"));
    }

    @Override
    public NodeCommand prepareStart(Node node, Path directory, boolean firstStart)
        throws IOException {
      if (cluster.options().containsKey("version")) {
        Files.writeString(
            directory.resolve("versions"),
            cluster.getOption("version") + "\n",
            StandardOpenOption.CREATE,
            StandardOpenOption.APPEND);
      }
      if (Files.exists(directory.resolve("reject-password"))) {
        throw new IllegalStateException("rejected " + cluster.getOption("password"));
      }
      if (cluster.getOption("style").equals("scripted")) {
        return readNodeCommand(node, directory);
      }
      if (requiresUnprivilegedUser()) {
        return new NodeCommand.Foreground(List.of("sleep", "600"));
      }
      String program =
          Commands.quoteArguments(
              List.of(
                  cluster.getOption("java"),
                  "-Xmx32m",
                  "-XX:+UseSerialGC",
                  "-XX:-UsePerfData",
                  "-cp",
                  ProbeNode.class.getProtectionDomain().getCodeSource().getLocation().getPath(),
                  ProbeNode.class.getName(),
                  node.host(),
                  Integer.toString(node.port()),
                  cluster.options().getOrDefault("password", "")));
      if (cluster.getOption("style").equals("service")) {
        String launch = program + "  & echo $! > pid;  ";
        String retry = " && if test -e ../../retry; then " + launch + "fi";
        return new NodeCommand.Service(
            List.of("sh", "-c", launch + START_BARRIER + retry),
            List.of("sh", "-c", "kill $(cat pid)"),
            List.of("cat", "pid"),
            List.of());
      }
      return new NodeCommand.Foreground(
          List.of("sh", "-c", cluster.getOption("wrapper").replace("SERVER", program)));
    }
  }
}
