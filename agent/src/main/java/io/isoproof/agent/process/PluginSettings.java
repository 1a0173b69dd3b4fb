package io.isoproof.agent.process;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.config.RunSecretFile;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.PluginOption;
import io.isoproof.api.PluginOption.Scope;
import io.isoproof.api.Plugins;
import io.isoproof.core.config.OptionDigests;
import io.isoproof.core.config.OptionRequirement;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.core.fault.FaultCommand;
import io.isoproof.workload.DatabaseHandles;
import io.isoproof.workload.SecretRedactor;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceConfigurationError;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A run's plugin, with each option taken only from the source that its scope allows. Thread-safe.
 */
public final class PluginSettings {
  private final DatabasePlugin plugin;

  private final Map<String, String> localOptions;
  private final NodeVersions nodeVersions;

  /** Why this agent's local options must not be used for connections, or null if they may. */
  private final @Nullable String optionViolation;

  private volatile RunAssignment publicAssignment;
  private volatile Map<String, String> secrets = Map.of();
  private volatile boolean awaitingSecrets;

  /** Unlike the user's secrets, this one is stored, so that a restart needs no coordinator. */
  private volatile @Nullable String runSecret;

  /**
   * Loads the plugin.
   *
   * @param awaitingSecrets whether {@code run} was restored from disk without its secrets
   */
  public PluginSettings(
      AgentConfiguration configuration, RunAssignment run, boolean awaitingSecrets) {
    plugin = Plugins.loadPlugin(run.pluginName(), listJars(configuration));
    nodeVersions =
        new NodeVersions(
            configuration.resolveRunDirectory(run.runId()).resolveAgentState(configuration.name()));
    Map<String, String> configured =
        configuration.databaseOptions().getOrDefault(run.pluginName(), Map.of());

    localOptions = selectOptions(Scope.LOCAL, configured);
    configured.entrySet().stream()
        .filter(option -> FaultCommand.isOptionName(option.getKey()))
        .forEach(option -> localOptions.put(option.getKey(), option.getValue()));
    optionViolation =
        run.optionRequirements().isEmpty()
            ? null
            : OptionRequirement.findClientViolation(
                    run.optionRequirements(),
                    OptionDigests.computeFleetDigests(configured),
                    "the database-options of agent " + configuration.name())
                .orElse(null);
    Map<String, String> testOptions = selectOptions(Scope.TEST, run.cluster().options());
    publicAssignment =
        new RunAssignment(
            run.pluginName(),
            new Cluster(run.runId(), run.cluster().nodes(), testOptions),
            run.recorderAddresses(),
            run.clockOffsetsEnabled(),
            run.clusterOptions().stream().map(this::selectOverrides).toList(),
            run.logPatterns(),
            run.optionRequirements(),
            run.volumeBytes(),
            run.customFaults());
    this.awaitingSecrets = awaitingSecrets;
    acceptSecretOptions(configured);
    acceptSecrets(run);
  }

  /** Validates the configured plugin jars and options, and returns the names of all plugins. */
  public static Set<String> checkPlugins(AgentConfiguration configuration) throws IOException {
    List<Path> jars = listJars(configuration);
    try {
      configuration
          .databaseOptions()
          .forEach(
              (name, options) ->
                  checkLocalOptions(Plugins.loadPlugin(name, jars), options.keySet()));
      return Plugins.loadPlugins(jars).keySet();
    } catch (IllegalArgumentException | ServiceConfigurationError e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  public static List<Path> listJars(AgentConfiguration configuration) {
    return configuration.pluginJars().stream().map(Path::of).toList();
  }

  private static void checkLocalOptions(DatabasePlugin plugin, Set<String> names) {
    var allowedNames =
        plugin.getOptions().stream()
            .filter(option -> option.scope() == Scope.LOCAL)
            .map(PluginOption::name)
            .toList();
    for (String name : names) {
      if (!allowedNames.contains(name) && !FaultCommand.isOptionName(name)) {
        throw new IllegalArgumentException(
            "database-options.%s.%s is not a local option; the local options are %s"
                .formatted(plugin.getName(), name, allowedNames));
      }
    }
  }

  /** Rejects an option of {@code run} that this agent's version of the plugin would ignore. */
  public void requireKnownOptions(RunAssignment run) throws IOException {
    Set<String> names = new TreeSet<>(run.cluster().options().keySet());
    run.clusterOptions().forEach(options -> names.addAll(options.keySet()));
    plugin.getOptions().forEach(option -> names.remove(option.name()));
    if (!names.isEmpty()) {
      throw new IOException(
          "this agent's plugin %s lacks the options %s. Install the coordinator's version of it"
              .formatted(plugin.getName(), names));
    }
  }

  private Map<String, String> selectOverrides(Map<String, String> values) {
    Map<String, String> selected = selectOptions(Scope.TEST, values);
    selected.keySet().retainAll(values.keySet());
    return selected;
  }

  private Map<String, String> selectOptions(Scope scope, Map<String, String> values) {
    Map<String, String> selected = new HashMap<>();
    for (PluginOption option : plugin.getOptions()) {
      String value = values.getOrDefault(option.name(), option.defaultValue());
      if (option.scope() == scope && value != null) {
        selected.put(option.name(), value);
      }
    }
    return selected;
  }

  /** Keeps the secret options of {@code run}, if it has any. */
  public void acceptSecrets(RunAssignment run) {
    acceptSecretOptions(run.cluster().options());
  }

  private void acceptSecretOptions(Map<String, String> options) {
    Map<String, String> received = selectOptions(Scope.SECRET, options);
    String receivedRunSecret = received.remove(PluginOption.RUN_SECRET);
    if (receivedRunSecret != null) {
      runSecret = receivedRunSecret;
    }
    if (!received.isEmpty()) {
      secrets = received;
      awaitingSecrets = false;
    }
  }

  /**
   * Stores the run's generated secret in {@code file}, or reads it if no coordinator has sent it.
   */
  public synchronized void synchronizeRunSecret(RunSecretFile file) throws IOException {
    String stored = file.readSecret().orElse(null);
    String received = runSecret;
    if (received == null) {
      runSecret = stored;
    } else if (!received.equals(stored)) {
      file.writeSecret(received);
    }
  }

  /** Returns whether {@code addresses} add a replacement to the assignment. */
  public synchronized boolean mergeRecorders(List<String> addresses) {
    RunAssignment previous = publicAssignment;
    publicAssignment = previous.mergeRecorders(addresses);
    return !publicAssignment.recorderAddresses().equals(previous.recorderAddresses());
  }

  public DatabasePlugin getPlugin() {
    return plugin;
  }

  /** Returns the options of scope LOCAL, and the commands of the user's kinds of fault. */
  public Map<String, String> getLocalOptions() {
    return Map.copyOf(localOptions);
  }

  public int getPortCount() {
    return plugin.getPortCount();
  }

  /** Returns the plugin's limit, with the options of the cluster if {@code name} is a node. */
  Duration getStopTimeout(String name) {
    return plugin.getStopTimeout(publicAssignment.resolveNodeOptions(name));
  }

  List<String> getCrashLogPatterns(String node) {
    return plugin.getCrashLogPatterns(publicAssignment.resolveNodeOptions(node));
  }

  boolean isAwaitingSecrets() {
    return awaitingSecrets;
  }

  public boolean usesSecrets() {
    return awaitingSecrets || !secrets.isEmpty();
  }

  /** Returns the assignment without local and secret options. */
  public RunAssignment getPublicAssignment() {
    return publicAssignment;
  }

  public SecretRedactor createRedactor() {
    return new SecretRedactor(plugin, mergePrivateOptions());
  }

  List<String> listSecrets() {
    return SecretRedactor.listSecrets(plugin, mergePrivateOptions());
  }

  private Map<String, String> mergePrivateOptions() {
    Map<String, String> options = new HashMap<>(localOptions);
    options.putAll(secrets);
    options.compute(PluginOption.RUN_SECRET, (_, _) -> runSecret);
    return options;
  }

  /** Returns the cluster with the options of all scopes, for connections to it. */
  public Cluster createCluster(int clusterIndex) throws IOException {
    if (optionViolation != null) {
      throw new IOException(optionViolation);
    }
    requireSecrets();
    return createClusterWithKnownOptions(clusterIndex);
  }

  void requireSecrets() throws IOException {
    if (awaitingSecrets) {
      throw new IOException("No coordinator has sent the secret options since the agent restarted");
    }
  }

  private Cluster createClusterWithKnownOptions(int clusterIndex) {
    Cluster cluster = publicAssignment.cluster();
    Map<String, String> options = new HashMap<>(cluster.options());
    options.putAll(mergePrivateOptions());
    return publicAssignment.createCluster(clusterIndex, options);
  }

  Database openDatabase(int clusterIndex) throws IOException {
    return DatabaseHandles.openDatabase(plugin, createCluster(clusterIndex));
  }

  NodeVersions getNodeVersions() {
    return nodeVersions;
  }

  /** Returns why this machine cannot apply one of the run's upgrades to a node of the cluster. */
  public Optional<String> findUpgradeProblem(int clusterIndex) {
    return publicAssignment
        .customFaults()
        .upgradeVersions()
        .getOrDefault(clusterIndex, Set.of())
        .stream()
        .map(
            version ->
                NodeVersions.findUpgradeProblem(
                    plugin, createClusterWithKnownOptions(clusterIndex), version))
        .flatMap(Optional::stream)
        .findFirst();
  }

  NodeLauncher createLauncher(String nodeName) throws IOException {
    requireSecrets();
    return createLauncherWithKnownOptions(nodeName);
  }

  NodeLauncher createLauncherWithKnownOptions(String nodeName) throws IOException {
    Node node = publicAssignment.getNode(nodeName);
    Cluster cluster = createClusterWithKnownOptions(publicAssignment.computeClusterIndex(node));
    return plugin
        .createLauncher(
            nodeVersions
                .readVersion(nodeName)
                .map(version -> NodeVersions.replaceVersion(cluster, version))
                .orElse(cluster))
        .orElseThrow(
            () ->
                new IOException(
                    "Plugin "
                        + plugin.getName()
                        + " cannot start nodes with this agent's database-options"));
  }
}
