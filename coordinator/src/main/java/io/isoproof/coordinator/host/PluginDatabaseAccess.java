package io.isoproof.coordinator.host;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.api.PluginOption;
import io.isoproof.api.support.ErrorMessages;
import io.isoproof.coordinator.run.DatabaseAccess;
import io.isoproof.core.config.OptionDigests;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.history.Texts;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.state.RunDescription;
import io.isoproof.workload.DatabaseHandles;
import io.isoproof.workload.SecretRedactor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The coordinator's calls into the database plugin, each on a thread of its own. Thread-safe. */
final class PluginDatabaseAccess implements DatabaseAccess {
  private static final int MAX_FACT_LENGTH = 2_000;

  private final DatabasePlugin plugin;

  /** Has only the options of scope TEST. */
  private final RunAssignment publicAssignment;

  private final boolean requiresOnePrimary;
  private final RunAssignment assignment;
  private final List<Cluster> clusters = new ArrayList<>();
  private final List<Database> databases = new ArrayList<>();
  private final List<List<List<String>>> voterGroupsByCluster = new ArrayList<>();
  private final SecretRedactor redactor;

  PluginDatabaseAccess(DatabasePlugin plugin, RunDescription run, LocalSettings settings) {
    this.plugin = plugin;
    Map<String, String> testOptions = run.configuration().database().options();
    publicAssignment = run.createAssignment(testOptions);
    requiresOnePrimary = run.configuration().database().requiresOnePrimary();
    Map<String, String> options = new HashMap<>(testOptions);

    settings.secrets().forEach((name, source) -> options.put(name, source.readSecret()));
    // A cell's coordinator gets the secrets from its supervisor, together with the local options.
    plugin.getOptions().stream()
        .filter(option -> option.scope() == PluginOption.Scope.SECRET)
        .forEach(option -> options.computeIfAbsent(option.name(), settings.pluginOptions()::get));
    assignment = run.createAssignment(options, settings.listOptionRequirements());
    // Local options are added only now, so that they are not part of the assignment.
    options.putAll(settings.pluginOptions());
    redactor = new SecretRedactor(plugin, options);
    redactor.redactStandardStreams();
    plugin
        .getOptions()
        .forEach(option -> options.computeIfAbsent(option.name(), _ -> option.defaultValue()));
    try {
      for (int index = 0; index < run.configuration().database().countClusters(); index++) {
        Cluster cluster = assignment.createCluster(index, options);
        clusters.add(cluster);
        databases.add(DatabaseHandles.openDatabase(plugin, cluster));
        voterGroupsByCluster.add(
            plugin.getVoterGroups(cluster).stream().map(PluginDatabaseAccess::listNames).toList());
      }
    } catch (IllegalArgumentException e) {
      throw createOptionError(e);
    }
  }

  /** Throws for an option that the plugin's launcher refuses on an agent with the same options. */
  void validateLauncherOptions() {
    try {
      for (Cluster cluster : clusters) {
        if (plugin.createLauncher(cluster).isEmpty()) {
          throw new IllegalArgumentException(
              "plugin '%s' cannot start nodes with these options. Set the option that starts a node, or list running nodes in 'attach'."
                  .formatted(plugin.getName()));
        }
      }
    } catch (IllegalArgumentException e) {
      throw createOptionError(e);
    }
  }

  private ConfigurationException createOptionError(IllegalArgumentException cause) {
    return new ConfigurationException(
        redactSecrets("database: " + ErrorMessages.describeError(cause)), cause);
  }

  @Override
  public RunAssignment getAssignment() {
    return assignment;
  }

  @Override
  public String redactSecrets(String text) {
    return redactor.redactSecrets(text);
  }

  @Override
  public boolean isNormalExit(String node, int exitCode, String description) {
    try {
      return plugin.isNormalExit(publicAssignment.resolveNodeOptions(node), exitCode, description);
    } catch (RuntimeException _) {
      return false; // The exit is then reported with its description, and the run goes on.
    }
  }

  @Override
  public List<String> getCrashLogPatterns(String node) {
    return plugin.getCrashLogPatterns(publicAssignment.resolveNodeOptions(node));
  }

  @Override
  public Duration getStopTimeout(String node) {
    return plugin.getStopTimeout(publicAssignment.resolveNodeOptions(node));
  }

  @Override
  public List<List<String>> getVoterGroups(int clusterIndex) {
    return voterGroupsByCluster.get(clusterIndex);
  }

  @Override
  public CompletableFuture<Boolean> checkReadiness(Node node) {
    return SystemScheduler.startBlockingCall(
        () ->
            DatabaseHandles.checkReadiness(
                databases.get(assignment.computeClusterIndex(node)),
                assignment.toClusterNode(node)));
  }

  @Override
  public CompletableFuture<Boolean> setUpCluster(int clusterIndex) {
    return startClusterCall(
        index -> DatabaseHandles.setUpDatabase(databases.get(index), requiresOnePrimary),
        clusterIndex);
  }

  @Override
  public CompletableFuture<Map<String, String>> describeServer(
      int clusterIndex, List<AgentDescription> nodeAgents) {
    return SystemScheduler.startBlockingCall(
        () -> {
          Map<String, String> facts = new TreeMap<>(databases.get(clusterIndex).describeServer());
          for (String name : plugin.getLauncherOptionNames()) {
            facts.computeIfPresent(
                name, (_, value) -> describeLauncherOption(name, value, nodeAgents));
          }
          facts.values().removeIf(String::isEmpty);
          facts.replaceAll((_, value) -> Texts.truncateText(redactSecrets(value), MAX_FACT_LENGTH));
          return facts;
        });
  }

  /** An agent uses its own value, of which the coordinator has only a digest. */
  private String describeLauncherOption(
      String name, String value, List<AgentDescription> nodeAgents) {
    Function<AgentDescription, @Nullable String> digestFinder =
        agent -> agent.optionDigests().getOrDefault(plugin.getName(), Map.of()).get(name);
    String digest = OptionDigests.computeFleetDigests(Map.of(name, value)).get(name);
    if (nodeAgents.stream().allMatch(agent -> Objects.equals(digest, digestFinder.apply(agent)))) {
      return value;
    }
    List<String> agentNames =
        nodeAgents.stream()
            .filter(agent -> digestFinder.apply(agent) != null)
            .map(AgentDescription::name)
            .toList();
    return agentNames.isEmpty()
        ? ""
        : "set in the database-options of " + String.join(", ", agentNames);
  }

  @Override
  public CompletableFuture<Boolean> tearDownDatabase() {
    return callEachCluster(index -> databases.get(index).tearDown());
  }

  @Override
  public CompletableFuture<List<String>> findPrimaries(int clusterIndex) {
    return SystemScheduler.startBlockingCall(
        () -> listNames(databases.get(clusterIndex).findPrimaries()));
  }

  @Override
  public CompletableFuture<List<String>> findUnreadableNodes(int clusterIndex) {
    return SystemScheduler.startBlockingCall(
        () -> listNames(databases.get(clusterIndex).findUnreadableNodes()));
  }

  private static List<String> listNames(List<Node> nodes) {
    return nodes.stream().map(Node::name).toList();
  }

  @Override
  public CompletableFuture<Boolean> closeDatabase() {
    return callEachCluster(index -> databases.get(index).close());
  }

  private interface ClusterCall {
    void callCluster(int clusterIndex) throws Exception;
  }

  private static CompletableFuture<Boolean> startClusterCall(ClusterCall call, int clusterIndex) {
    return SystemScheduler.startBlockingCall(
        () -> {
          call.callCluster(clusterIndex);
          return true;
        });
  }

  private CompletableFuture<Boolean> callEachCluster(ClusterCall call) {
    return CompletableFuture.allOf(
            IntStream.range(0, databases.size())
                .mapToObj(index -> startClusterCall(call, index))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> true);
  }
}
