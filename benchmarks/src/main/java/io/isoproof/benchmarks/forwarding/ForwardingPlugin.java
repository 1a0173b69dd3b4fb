package io.isoproof.benchmarks.forwarding;

import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.PluginOption;
import io.isoproof.api.Plugins;
import io.isoproof.api.ReadPattern;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The reference store under another name, with a wrapped database and one option for the wrapper.
 */
public abstract class ForwardingPlugin implements DatabasePlugin {
  private final String name;
  private final PluginOption wrapperOption;

  protected ForwardingPlugin(String name, PluginOption wrapperOption) {
    this.name = name;
    this.wrapperOption = wrapperOption;
  }

  protected abstract Database wrapDatabase(Database reference, String optionValue);

  @Override
  public String getName() {
    return name;
  }

  @Override
  public List<PluginOption> getOptions() {
    return Stream.concat(loadReference().getOptions().stream(), Stream.of(wrapperOption)).toList();
  }

  @Override
  public String getDefaultConsistencyModel(Map<String, String> options) {
    return loadReference().getDefaultConsistencyModel(options);
  }

  @Override
  public String getDefaultConsistencyModel(Map<String, String> options, int nodeCount) {
    return loadReference().getDefaultConsistencyModel(options, nodeCount);
  }

  @Override
  public Set<ReadPattern> getReadPatterns(Map<String, String> options) {
    return loadReference().getReadPatterns(options);
  }

  @Override
  public boolean supportsPauses(Map<String, String> options) {
    return loadReference().supportsPauses(options);
  }

  @Override
  public Set<String> getLauncherOptionNames() {
    return loadReference().getLauncherOptionNames();
  }

  @Override
  public boolean isNormalExit(Map<String, String> options, int exitCode, String description) {
    return loadReference().isNormalExit(options, exitCode, description);
  }

  @Override
  public List<String> getCrashLogPatterns(Map<String, String> options) {
    return loadReference().getCrashLogPatterns(options);
  }

  @Override
  public Duration getStopTimeout(Map<String, String> options) {
    return loadReference().getStopTimeout(options);
  }

  @Override
  public List<List<Node>> getVoterGroups(Cluster cluster) {
    return loadReference().getVoterGroups(removeWrapperOption(cluster));
  }

  @Override
  public int getPortCount() {
    return loadReference().getPortCount();
  }

  @Override
  public Database openDatabase(Cluster cluster) {
    return wrapDatabase(
        loadReference().openDatabase(removeWrapperOption(cluster)),
        cluster.getOption(wrapperOption.name()));
  }

  @Override
  public Optional<NodeLauncher> createLauncher(Cluster cluster) {
    return loadReference().createLauncher(removeWrapperOption(cluster));
  }

  /** Loading instantiates every plugin, including this one, so a constructor cannot do it. */
  protected static DatabasePlugin loadReference() {
    return Plugins.loadPlugin("reference", List.of());
  }

  private Cluster removeWrapperOption(Cluster cluster) {
    Map<String, String> options = new HashMap<>(cluster.options());
    options.remove(wrapperOption.name());
    return new Cluster(cluster.runId(), cluster.nodes(), options);
  }
}
