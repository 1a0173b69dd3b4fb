package io.isoproof.databases.external;

import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.PluginOption;
import io.isoproof.databases.common.CommonOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;

/** Runs transactions through a client program, and nodes through configured shell commands. */
public final class ExternalPlugin implements DatabasePlugin {
  static final String CLIENT_COMMAND = "client-command";
  static final String WORKERS_PER_PROGRAM = "workers-per-program";
  static final String SETTINGS = "settings";
  static final String PASSWORD = "password";
  static final String INITIALIZE_COMMAND = "initialize-command";
  static final String START_COMMAND = "start-command";
  static final String STOP_COMMAND = "stop-command";
  static final String PID_COMMAND = "pid-command";
  static final String WIPE_COMMAND = "wipe-command";
  static final String LOG_FILES = "log-files";
  static final String UNREADABLE_NODES = "unreadable-nodes";
  private static final String NON_VOTING_NODES = "non-voting-nodes";
  private static final String NORMAL_EXIT_CODES = "normal-exit-codes";
  private static final String CRASH_LOG_PATTERN = "crash-log-pattern";
  private static final String STOP_TIMEOUT = "stop-timeout-ms";

  /** Leaves ports for replication and administration after each node's client port. */
  private static final int PORT_COUNT = 4;

  @Override
  public String getName() {
    return "external";
  }

  @Override
  public List<PluginOption> getOptions() {
    return List.of(
        PluginOption.ofLocal(CLIENT_COMMAND, "Starts the client program", null),
        PluginOption.ofText(
            WORKERS_PER_PROGRAM,
            "The most workers that share one process of the client program",
            "8"),
        PluginOption.ofText(SETTINGS, "Any text for the client program", ""),
        PluginOption.ofText(
            NORMAL_EXIT_CODES,
            "The codes with which a correct node exits on its own, separated by commas",
            ""),
        PluginOption.ofText(
            CRASH_LOG_PATTERN, "Matches the log lines of a crash that the server survives", null),
        PluginOption.ofText(STOP_TIMEOUT, "How long a node may take to stop", null),
        PluginOption.ofText(
            UNREADABLE_NODES, "The nodes that serve no current data, or non-primaries", null),
        PluginOption.ofText(NON_VOTING_NODES, "The nodes that count toward no majority", null),
        PluginOption.ofSecret(PASSWORD, "A secret for the client program and for foreground nodes"),
        PluginOption.ofLocal(INITIALIZE_COMMAND, "Prepares a node before its first start", null),
        PluginOption.ofLocal(
            START_COMMAND,
            "Runs a node in the foreground, or with pid-command starts it as a service",
            null),
        PluginOption.ofLocal(PID_COMMAND, "Prints the process ID of a service", null),
        PluginOption.ofLocal(STOP_COMMAND, "Stops a service", null),
        PluginOption.ofLocal(WIPE_COMMAND, "Deletes a node's data before it is initialized", null),
        PluginOption.ofLocal(LOG_FILES, "A node's log files, separated by commas", ""));
  }

  @Override
  public Set<String> getLauncherOptionNames() {
    return Set.of(
        INITIALIZE_COMMAND, START_COMMAND, PID_COMMAND, STOP_COMMAND, WIPE_COMMAND, LOG_FILES);
  }

  @Override
  public boolean isNormalExit(Map<String, String> options, int exitCode, String description) {
    return parseNormalExitCodes(options).contains(exitCode);
  }

  private static List<Integer> parseNormalExitCodes(Map<String, String> options) {
    String text = options.getOrDefault(NORMAL_EXIT_CODES, "");
    try {
      return Stream.of(text.split("[,\\s]+", -1))
          .filter(code -> !code.isEmpty())
          .map(Integer::valueOf)
          .toList();
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          "option '%s' must be integers separated by commas, not '%s'"
              .formatted(NORMAL_EXIT_CODES, text),
          e);
    }
  }

  @Override
  public List<String> getCrashLogPatterns(Map<String, String> options) {
    String pattern = options.getOrDefault(CRASH_LOG_PATTERN, "").strip();
    try {
      return pattern.isEmpty() ? List.of() : List.of(Pattern.compile(pattern).pattern());
    } catch (PatternSyntaxException e) {
      throw new IllegalArgumentException(
          "option '%s' must be a regular expression, not '%s': %s"
              .formatted(CRASH_LOG_PATTERN, pattern, e.getDescription()),
          e);
    }
  }

  @Override
  public Duration getStopTimeout(Map<String, String> options) {
    String text = options.get(STOP_TIMEOUT);
    return text == null
        ? DatabasePlugin.super.getStopTimeout(options)
        : Duration.ofMillis(CommonOptions.parseInteger(STOP_TIMEOUT, text, 1));
  }

  @Override
  public List<List<Node>> getVoterGroups(Cluster cluster) {
    List<Node> nonVoters = CommonOptions.getNodes(cluster, NON_VOTING_NODES);
    return List.of(cluster.nodes().stream().filter(node -> !nonVoters.contains(node)).toList());
  }

  @Override
  public int getPortCount() {
    return PORT_COUNT;
  }

  @Override
  public Database openDatabase(Cluster cluster) {
    CommandLauncher.validateOptions(cluster);
    // Each of these throws for an invalid option.
    parseNormalExitCodes(cluster.options());
    getCrashLogPatterns(cluster.options());
    getStopTimeout(cluster.options());
    getVoterGroups(cluster);
    return new ExternalDatabase(cluster);
  }

  @Override
  public Optional<NodeLauncher> createLauncher(Cluster cluster) {
    CommandLauncher.validateOptions(cluster);
    return cluster.options().containsKey(START_COMMAND)
        ? Optional.of(new CommandLauncher(cluster))
        : Optional.empty();
  }
}
