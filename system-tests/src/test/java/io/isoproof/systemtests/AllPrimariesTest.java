package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.Client;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.Node;
import io.isoproof.api.PluginOption;
import io.isoproof.benchmarks.forwarding.ForwardingDatabase;
import io.isoproof.benchmarks.forwarding.ForwardingPlugin;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AllPrimariesTest {
  /** The reference store, which reports every node as a primary. */
  public static final class AllPrimariesPlugin extends ForwardingPlugin {
    public AllPrimariesPlugin() {
      super("all-primaries", PluginOption.ofText("unused", "Has no effect", ""));
    }

    @Override
    public Database openDatabase(Cluster cluster) {
      return new AllPrimariesDatabase(super.openDatabase(cluster), cluster.nodes());
    }

    @Override
    protected Database wrapDatabase(Database reference, String optionValue) {
      return reference;
    }
  }

  private record AllPrimariesDatabase(Database delegate, List<Node> nodes)
      implements ForwardingDatabase {
    @Override
    public List<Node> findPrimaries() {
      return nodes;
    }

    @Override
    public Client wrapClient(Client client) {
      return client;
    }
  }

  @ExtendedTest
  @Test
  void faultOnThePrimariesHitsOneNodeIfAllArePrimaries(@TempDir Path directory) throws Exception {
    String test =
        """
        duration: 1h
        database: {plugin: all-primaries, plugin-jars: %s, nodes: 3}
        workload: {workers: 4, rate: 100}
        faults: {schedule: [{at: 3s, duration: 1h, kind: pause, target: primaries}]}
        """
            .formatted(ReferenceWrapperPlugin.installPlugin(directory, AllPrimariesPlugin.class));
    try (TestRun run = new TestRun(directory.resolve("run"), test)) {
      var status = run.awaitStatus("the fault is logged", known -> !known.faults().isEmpty());

      assertThat(status.faults().getFirst().specification().targets()).hasSize(1);
    }
  }
}
