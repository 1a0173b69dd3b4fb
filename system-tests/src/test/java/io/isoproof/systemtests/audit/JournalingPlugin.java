package io.isoproof.systemtests.audit;

import io.isoproof.api.Client;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.PluginOption;
import io.isoproof.api.Plugins;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The reference store, with clients that write every call to a {@link ClientJournal}. The ID of a
 * call becomes its database transaction ID, which links it to its completion in the history.
 */
public final class JournalingPlugin implements DatabasePlugin {
  static final String NAME = "journaling";
  static final String DIRECTORY_OPTION = "journal-directory";

  private final DatabasePlugin reference = Plugins.loadPlugin("reference", List.of());

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public List<PluginOption> getOptions() {
    PluginOption directory =
        PluginOption.ofText(DIRECTORY_OPTION, "The directory of the journals", null);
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
    return new JournalingDatabase(
        reference.openDatabase(cluster),
        new ClientJournal(Path.of(cluster.getOption(DIRECTORY_OPTION))));
  }

  private record JournalingDatabase(Database delegate, ClientJournal journal) implements Database {
    @Override
    public Client openClient(Node node, Duration timeout) throws Exception {
      return new JournalingClient(delegate.openClient(node, timeout), journal);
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
