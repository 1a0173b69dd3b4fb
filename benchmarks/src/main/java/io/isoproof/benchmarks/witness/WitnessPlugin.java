package io.isoproof.benchmarks.witness;

import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.PluginOption;
import io.isoproof.api.Plugins;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The reference store, with clients that report every call and result to a {@link Collector}. */
public final class WitnessPlugin implements DatabasePlugin {
  private static final String COLLECTOR_OPTION = "collector";

  @Override
  public String getName() {
    return "witness";
  }

  @Override
  public List<PluginOption> getOptions() {
    PluginOption collector =
        PluginOption.ofText(COLLECTOR_OPTION, "The collector's host:port", null);
    return Stream.concat(loadReference().getOptions().stream(), Stream.of(collector)).toList();
  }

  @Override
  public String getDefaultConsistencyModel(Map<String, String> options) {
    return loadReference().getDefaultConsistencyModel(options);
  }

  @Override
  public int getPortCount() {
    return loadReference().getPortCount();
  }

  @Override
  public Database openDatabase(Cluster cluster) {
    InetSocketAddress address = parseAddress(cluster.getOption(COLLECTOR_OPTION));
    return new WitnessDatabase(
        loadReference().openDatabase(removeCollectorOption(cluster)), address);
  }

  @Override
  public Optional<NodeLauncher> createLauncher(Cluster cluster) {
    return loadReference().createLauncher(removeCollectorOption(cluster));
  }

  /** Loading instantiates every plugin, including this one, so a constructor cannot do it. */
  private static DatabasePlugin loadReference() {
    return Plugins.loadPlugin("reference", List.of());
  }

  private static Cluster removeCollectorOption(Cluster cluster) {
    Map<String, String> options = new HashMap<>(cluster.options());
    options.remove(COLLECTOR_OPTION);
    return new Cluster(cluster.runId(), cluster.nodes(), options);
  }

  private static InetSocketAddress parseAddress(String text) {
    URI uri = URI.create("tcp://" + text);
    if (uri.getHost() == null || uri.getPort() < 0) {
      throw new IllegalArgumentException(
          "database option '%s' must be host:port: %s".formatted(COLLECTOR_OPTION, text));
    }
    return InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort());
  }
}
