package io.isoproof.conformance.checks;

import io.isoproof.api.Client;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.api.ReadPattern;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A plugin for {@link ListServer} that is correct except for one defect. */
record ListPlugin(PluginDefect defect, Node serverNode) implements DatabasePlugin {
  @Override
  public String getName() {
    return "list";
  }

  /** The defects of elements would fail this check too, beside their own. */
  @Override
  public Set<ReadPattern> getReadPatterns(Map<String, String> options) {
    return defect == PluginDefect.NONE || defect.failingChecks.equals("queries")
        ? Set.of(ReadPattern.values())
        : Set.of();
  }

  @Override
  public boolean supportsPauses(Map<String, String> options) {
    return defect == PluginDefect.NONE || defect == PluginDefect.IGNORED_PAUSE;
  }

  @Override
  public Database openDatabase(Cluster cluster) {
    Node firstNode = cluster.nodes().getFirst();
    String table = defect == PluginDefect.FIXED_TABLE_NAME ? "lists" : cluster.runId();
    if (defect == PluginDefect.CONNECTION_IN_OPEN_DATABASE) {
      ListClient.sendSingleCommand(firstNode, "commit");
    }
    return new Database() {
      @Override
      public Client openClient(Node node, Duration timeout) throws IOException {
        return new ListClient(
            defect,
            defect == PluginDefect.ADDRESS_DISCOVERY ? serverNode : node,
            timeout,
            table + ":");
      }

      @Override
      public Optional<Client> openPinnedClient(Node node, Duration timeout) throws IOException {
        return Optional.of(
            new ListClient(
                switch (defect) {
                  case PINNED_FIRST_PAGE_ONLY -> PluginDefect.FIRST_PAGE_ONLY;
                  case PINNED_EXCLUSIVE_RANGE_END -> PluginDefect.EXCLUSIVE_RANGE_END;
                  default -> defect;
                },
                defect == PluginDefect.ROUTED_PINNED_READ ? serverNode : node,
                timeout,
                defect == PluginDefect.PINNED_READ_WITHOUT_DATA ? "empty:" : table + ":"));
      }

      @Override
      public boolean isReady(Node node) {
        return defect == PluginDefect.ALWAYS_READY
            || ListClient.sendSingleCommand(node, "commit").isEmpty();
      }

      @Override
      public void setUp() throws IOException, InterruptedException {
        if (defect == PluginDefect.SLOW_SET_UP) {
          Thread.sleep(Duration.ofSeconds(6));
        }
        if (defect == PluginDefect.MISSING_DRIVER_CLASS) {
          throw new NoClassDefFoundError("com/example/Driver");
        }
        if (ListClient.sendSingleCommand(firstNode, "create " + table).equals("exists")
            && defect == PluginDefect.NON_IDEMPOTENT_SET_UP) {
          throw new IOException("table " + table + " exists");
        }
      }

      @Override
      public void tearDown() throws IOException, InterruptedException {
        if (defect == PluginDefect.SLOW_TEAR_DOWN) {
          Thread.sleep(Duration.ofSeconds(6));
        }
        if (defect == PluginDefect.FAILING_TEAR_DOWN) {
          throw new IOException("permission denied");
        }
        ListClient.sendSingleCommand(
            firstNode, "drop " + table + (defect == PluginDefect.TEAR_DOWN_BY_PREFIX ? "" : ":"));
      }

      @Override
      public List<Node> findPrimaries() {
        return List.of(
            defect == PluginDefect.UNKNOWN_PRIMARY
                ? new Node(0, "primary", firstNode.host(), firstNode.port())
                : firstNode);
      }
    };
  }
}
