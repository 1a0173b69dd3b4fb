package io.isoproof.benchmarks.witness;

import io.isoproof.api.Database;
import io.isoproof.api.PluginOption;
import io.isoproof.benchmarks.forwarding.ForwardingPlugin;
import java.net.InetSocketAddress;
import java.net.URI;

/** The reference store, with clients that report every call and result to a {@link Collector}. */
public final class WitnessPlugin extends ForwardingPlugin {
  private static final String COLLECTOR_OPTION = "collector";

  public WitnessPlugin() {
    super("witness", PluginOption.ofText(COLLECTOR_OPTION, "The collector's host:port", null));
  }

  @Override
  protected Database wrapDatabase(Database reference, String collectorAddress) {
    return new WitnessDatabase(reference, parseAddress(collectorAddress));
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
