package io.isoproof.databases.external;

import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.api.NodeFaultType;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.PluginOption;
import io.isoproof.api.ReadPattern;
import io.isoproof.api.StatementFormatter;
import io.isoproof.databases.common.CommonOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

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
  static final String SUPERVISOR = "supervisor";
  static final String STOP_SIGNAL = "stop-signal";
  static final String RUN_AS = "run-as";
  static final String LOG_FILES = "log-files";
  static final String VOLATILE_FILES = "volatile-files";
  static final String UNREADABLE_NODES = "unreadable-nodes";
  private static final String NON_VOTING_NODES = "non-voting-nodes";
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
        PluginOption.ofText(
            ProgramFeatures.OPTION,
            "The client program's further operations: key-range, secondary-index, pause",
            null),
        PluginOption.ofText(
            PluginOption.VERSION, "The initial ISOPROOF_VERSION of the nodes' commands", null),
        PluginOption.ofText(SETTINGS, "Any text for the client program", ""),
        PluginOption.ofText(
            ExitRules.NORMAL_EXIT_CODES,
            "The codes with which a correct node exits on its own, separated by commas",
            ""),
        PluginOption.ofText(
            ExitRules.NORMAL_EXIT_PATTERN,
            "Matches the last output of a correct node that exits on its own",
            null),
        PluginOption.ofText(
            ExitRules.CRASH_LOG_PATTERN,
            "Matches the log lines of a crash that the server survives",
            null),
        PluginOption.ofText(STOP_TIMEOUT, "How long a node may take to stop", null),
        PluginOption.ofText(
            UNREADABLE_NODES, "The nodes that serve no current data, or non-primaries", null),
        PluginOption.ofText(NON_VOTING_NODES, "The nodes that count toward no majority", null),
        PluginOption.ofText(
            ProgramFault.KINDS, "The kinds of fault that the client program applies", ""),
        PluginOption.ofSecret(PASSWORD, "A secret for the client program and for foreground nodes"),
        PluginOption.ofLocal(INITIALIZE_COMMAND, "Prepares a node before its first start", null),
        PluginOption.ofLocal(
            START_COMMAND,
            "Runs a node in the foreground, or with pid-command starts it as a service",
            null),
        PluginOption.ofLocal(PID_COMMAND, "Prints the ID of a service's main process", null),
        PluginOption.ofLocal(STOP_COMMAND, "Stops a service, instead of stop-signal", null),
        PluginOption.ofLocal(STOP_SIGNAL, "The signal for a clean stop", "TERM"),
        PluginOption.ofLocal(SUPERVISOR, "Whether the main process manages the server", "false"),
        PluginOption.ofLocal(RUN_AS, "The user that runs a node's commands", null),
        PluginOption.ofLocal(WIPE_COMMAND, "Deletes a node's data before it is initialized", null),
        PluginOption.ofLocal(LOG_FILES, "A node's log files, separated by commas", ""),
        PluginOption.ofLocal(
            VOLATILE_FILES, "A node's files that power-loss deletes, separated by commas", ""));
  }

  @Override
  public Set<String> getLauncherOptionNames() {
    return Set.of(
        INITIALIZE_COMMAND,
        START_COMMAND,
        PID_COMMAND,
        STOP_COMMAND,
        STOP_SIGNAL,
        SUPERVISOR,
        RUN_AS,
        WIPE_COMMAND,
        LOG_FILES,
        VOLATILE_FILES);
  }

  @Override
  public Set<ReadPattern> getReadPatterns(Map<String, String> options) {
    return ProgramFeatures.parseOptions(options).getReadPatterns();
  }

  @Override
  public boolean supportsPauses(Map<String, String> options) {
    return ProgramFeatures.parseOptions(options).supportsPauses();
  }

  @Override
  public boolean isNormalExit(Map<String, String> options, int exitCode, String description) {
    return ExitRules.isNormalExit(options, exitCode, description);
  }

  @Override
  public List<String> getCrashLogPatterns(Map<String, String> options) {
    return ExitRules.listCrashLogPatterns(options);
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
  public List<NodeFaultType> getFaultTypes(Map<String, String> options) {
    return ProgramFault.listFaults(options);
  }

  @Override
  public Optional<String> findUpgradeProblem(Map<String, String> options, String version) {
    return options.containsKey(PluginOption.VERSION)
        ? Optional.empty()
        : Optional.of(
            "the option version is not set. Set it to the initial version, and make start-command run the server of $ISOPROOF_VERSION");
  }

  @Override
  public Database openDatabase(Cluster cluster) {
    CommandLauncher.validateOptions(cluster);
    ExitRules.validateOptions(cluster.options());
    // Each of these throws for an invalid option.
    getStopTimeout(cluster.options());
    getVoterGroups(cluster);
    return new ExternalDatabase(cluster);
  }

  @Override
  public Optional<StatementFormatter> createStatementFormatter(
      Cluster cluster, Map<String, String> serverFacts) {
    return Optional.of(
        new RequestFormatter(new OperationCodec(ProgramFeatures.parseOptions(cluster.options()))));
  }

  @Override
  public Optional<NodeLauncher> createLauncher(Cluster cluster) {
    CommandLauncher.validateOptions(cluster);
    return cluster.options().containsKey(START_COMMAND)
        ? Optional.of(new CommandLauncher(cluster))
        : Optional.empty();
  }
}
