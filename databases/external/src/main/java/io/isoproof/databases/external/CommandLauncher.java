package io.isoproof.databases.external;

import io.isoproof.api.Cluster;
import io.isoproof.api.FaultParameter;
import io.isoproof.api.Node;
import io.isoproof.api.NodeCommand;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.PluginOption;
import io.isoproof.api.support.NodeVariables;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs nodes with the shell commands of the local configuration. */
record CommandLauncher(Cluster cluster) implements NodeLauncher {
  private static final List<String> STOP_SIGNALS =
      List.of("TERM", "INT", "QUIT", "HUP", "USR1", "USR2", "KILL");
  private static final String NODE_VARIABLE = "$ISOPROOF_NODE";
  private static final Pattern EXPANSION_CHARACTER = Pattern.compile("[*?\\[$]");
  private static final List<String> SHELL = List.of("sh", "-c");

  /**
   * Unlike dash, bash replaces itself with a script's last command, which is then the main process.
   * With {@code --posix}, it would not report a child that dies of a signal such as SIGSEGV.
   */
  private static final List<String> START_SHELL = List.of("bash", "--norc", "-c");

  static void validateOptions(Cluster cluster) {
    Map<String, String> options = cluster.options();
    if (options.containsKey(ExternalPlugin.STOP_COMMAND)
        && !options.containsKey(ExternalPlugin.PID_COMMAND)) {
      throw new IllegalArgumentException(
          "option 'stop-command' needs 'pid-command'. If 'start-command' returns, set 'pid-command'. If it runs in the foreground, replace 'stop-command' with 'stop-signal'");
    }
    for (String name :
        List.of(
            ExternalPlugin.START_COMMAND,
            ExternalPlugin.PID_COMMAND,
            ExternalPlugin.STOP_COMMAND)) {
      if (options.containsKey(name) && cluster.getOption(name).isBlank()) {
        throw new IllegalArgumentException(
            "option '%s' is empty. Set a command, or remove the option".formatted(name));
      }
    }
    String volatileFiles = options.getOrDefault(ExternalPlugin.VOLATILE_FILES, "");
    if (EXPANSION_CHARACTER.matcher(volatileFiles.replace(NODE_VARIABLE, "")).find()) {
      throw new IllegalArgumentException(
          "option 'volatile-files' expands only %s, and no glob or other variable, but is '%s'"
              .formatted(NODE_VARIABLE, volatileFiles));
    }
    String version = options.get(PluginOption.VERSION);
    // It arrives over the network, and a command may use it in a path.
    if (version != null && !FaultParameter.Identifier.isValid(version)) {
      throw new IllegalArgumentException(
          "option 'version' must be one word such as 3.5.1-rc2, not '%s'".formatted(version));
    }
    CommandLauncher launcher = new CommandLauncher(cluster);
    // Each of these throws for an invalid option.
    var _ = launcher.getServiceStopSignal();
    var _ = launcher.isSupervisor();
    var _ = launcher.getUserName();
  }

  @Override
  public String getServiceStopSignal() {
    String text = cluster.options().getOrDefault(ExternalPlugin.STOP_SIGNAL, "TERM");
    String signal = text.strip().toUpperCase(Locale.ROOT).replaceFirst("^SIG", "");
    if (!STOP_SIGNALS.contains(signal)) {
      throw new IllegalArgumentException(
          "option 'stop-signal' must be one of %s, not '%s'"
              .formatted(String.join(", ", STOP_SIGNALS), text));
    }
    return signal;
  }

  @Override
  public boolean isSupervisor() {
    String text = cluster.options().getOrDefault(ExternalPlugin.SUPERVISOR, "false");
    if (!text.matches("(?i)true|false")) {
      throw new IllegalArgumentException(
          "option 'supervisor' must be true or false, not '%s'".formatted(text));
    }
    return Boolean.parseBoolean(text);
  }

  @Override
  public Optional<String> getUserName() {
    String name = cluster.options().get(ExternalPlugin.RUN_AS);
    if (name != null && !name.matches("\\w[\\w.@-]*\\$?")) {
      throw new IllegalArgumentException(
          "option 'run-as' must be the name of one user, such as nobody, not '%s'".formatted(name));
    }
    return Optional.ofNullable(name);
  }

  @Override
  public List<List<String>> getInitializationCommands(Node node, Path directory) {
    return Stream.of(ExternalPlugin.WIPE_COMMAND, ExternalPlugin.INITIALIZE_COMMAND)
        .filter(cluster.options()::containsKey)
        .map(option -> createCommand(SHELL, option, node))
        .toList();
  }

  @Override
  public NodeCommand prepareStart(Node node, Path directory, boolean firstStart) {
    List<String> startCommand = createCommand(START_SHELL, ExternalPlugin.START_COMMAND, node);
    if (cluster.options().containsKey(ExternalPlugin.PID_COMMAND)) {
      return new NodeCommand.Service(
          startCommand,
          cluster.options().containsKey(ExternalPlugin.STOP_COMMAND)
              ? createCommand(SHELL, ExternalPlugin.STOP_COMMAND, node)
              : List.of(),
          createCommand(SHELL, ExternalPlugin.PID_COMMAND, node),
          List.of());
    }
    return new NodeCommand.Foreground(
        startCommand,
        Map.of("ISOPROOF_PASSWORD", cluster.options().getOrDefault(ExternalPlugin.PASSWORD, "")),
        getServiceStopSignal());
  }

  @Override
  public List<Path> getLogFiles(Node node, Path directory) {
    return parseFiles(ExternalPlugin.LOG_FILES, node);
  }

  @Override
  public List<Path> getVolatileFiles(Node node, Path directory) {
    return parseFiles(ExternalPlugin.VOLATILE_FILES, node);
  }

  private List<Path> parseFiles(String optionName, Node node) {
    return Stream.of(
            cluster.getOption(optionName).replace(NODE_VARIABLE, node.name()).split(",", -1))
        .filter(file -> !file.isBlank())
        .map(file -> Path.of(file.strip()))
        .toList();
  }

  /** Values that came over the network are environment variables, and never part of the script. */
  private List<String> createCommand(List<String> shell, String optionName, Node node) {
    List<String> command = new ArrayList<>(List.of("env"));
    NodeVariables.createVariables(cluster.runId(), cluster.nodes(), node)
        .forEach((name, value) -> command.add(name + "=" + value));
    if (cluster.options().containsKey(PluginOption.VERSION)) {
      command.add("ISOPROOF_VERSION=" + cluster.getOption(PluginOption.VERSION));
    }
    command.addAll(shell);
    // After a trailing blank line, bash would not replace itself.
    command.add(cluster.getOption(optionName).stripTrailing());
    return command;
  }
}
