package io.isoproof.systemtests;

import io.isoproof.api.Client;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.PluginOption;
import io.isoproof.api.Plugins;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The reference store with wrapped clients, which share a directory with the test. */
public abstract class ReferenceWrapperPlugin implements DatabasePlugin {
  private final DatabasePlugin reference = Plugins.loadPlugin("reference", List.of());
  private final String name;
  private final String directoryOption;

  protected ReferenceWrapperPlugin(String name, String directoryOption) {
    this.name = name;
    this.directoryOption = directoryOption;
  }

  /**
   * Declares {@code type} as a service, and returns {@code plugin-jars} for a test file in {@code
   * directory}.
   */
  public static String installPlugin(Path directory, Class<? extends DatabasePlugin> type)
      throws IOException, URISyntaxException {
    Path services = Files.createDirectories(directory.resolve("plugin/META-INF/services"));
    Files.writeString(services.resolve(DatabasePlugin.class.getName()), type.getName());
    return "[plugin, \"%s\"]"
        .formatted(Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI()));
  }

  /** Returns the wrapper for all clients of one {@link Database}. */
  protected abstract UnaryOperator<Client> createClientWrapper(Path directory);

  @Override
  public String getName() {
    return name;
  }

  @Override
  public List<PluginOption> getOptions() {
    PluginOption directory =
        PluginOption.ofText(directoryOption, "The directory that the test shares", null);
    return Stream.concat(reference.getOptions().stream(), Stream.of(directory)).toList();
  }

  @Override
  public int getPortCount() {
    return reference.getPortCount();
  }

  @Override
  public Optional<NodeLauncher> createLauncher(Cluster cluster) {
    return reference.createLauncher(cluster);
  }

  @Override
  public Database openDatabase(Cluster cluster) {
    return new WrappingDatabase(
        reference.openDatabase(cluster),
        createClientWrapper(Path.of(cluster.getOption(directoryOption))));
  }

  private record WrappingDatabase(Database delegate, UnaryOperator<Client> clientWrapper)
      implements Database {
    @Override
    public Client openClient(Node node, Duration timeout) throws Exception {
      return clientWrapper.apply(delegate.openClient(node, timeout));
    }

    @Override
    public boolean isReady(Node node) throws Exception {
      return delegate.isReady(node);
    }

    @Override
    public void setUp() throws Exception {
      delegate.setUp();
    }

    @Override
    public List<Node> findPrimaries() throws Exception {
      return delegate.findPrimaries();
    }

    @Override
    public void close() {
      delegate.close();
    }
  }
}
