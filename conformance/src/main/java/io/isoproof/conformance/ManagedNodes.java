package io.isoproof.conformance;

import io.isoproof.agent.LocalAgent;
import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentProtocols;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.RunAssignment;
import io.isoproof.api.Cluster;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.run.config.TestFile;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.transport.Addresses;
import io.isoproof.transport.Connection;
import io.isoproof.transport.ConnectionHandler;
import io.isoproof.transport.Listener;
import io.isoproof.transport.Request;
import io.isoproof.transport.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Database nodes under a local agent process, which also stops them if this process dies. Owned by
 * one thread.
 */
final class ManagedNodes implements ConnectionHandler, AutoCloseable {
  private final Transport transport = new Transport(1, null);
  private final BlockingQueue<Connection> registrations = new LinkedBlockingQueue<>();
  private final TestFile test;
  private final LocalAgent agent;

  ManagedNodes(TestFile test, Path directory) throws IOException {
    this.test = test;
    Listener listener =
        transport.listen(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            AgentProtocols.COORDINATOR,
            this);
    agent =
        new LocalAgent(
            directory,
            List.of(Addresses.format(listener.getAddress())),
            test.configuration().database().plugin(),
            test.localSettings().pluginJars(),
            test.configuration().listProcessNames(TargetRole.DATABASE).size(),
            test.localSettings().pluginOptions());
  }

  @Override
  public @Nullable Object onRequest(Connection connection, Request<?> request) {
    if (request instanceof CoordinatorRequest.Register) {
      registrations.add(connection);
    }
    return null;
  }

  /** Starts the nodes, without waiting for their readiness. */
  Cluster startCluster(DatabasePlugin plugin, String runId, Map<String, String> options)
      throws IOException, InterruptedException {
    Duration timeout = test.configuration().timeouts().startup();
    Connection connection = registrations.poll(timeout.toMillis(), TimeUnit.MILLISECONDS);
    if (connection == null) {
      throw new IOException("the agent did not connect within " + timeout.toSeconds() + " s");
    }
    AgentDescription description = connection.call(new AgentRequest.Describe(), timeout);
    List<Node> nodes = new ArrayList<>();
    for (String name : test.configuration().listProcessNames(TargetRole.DATABASE)) {
      nodes.add(description.createNode(nodes.size(), name, plugin.getPortCount()));
    }
    Cluster cluster = new Cluster(runId, nodes, options);
    connection.call(
        new AgentRequest.OpenRun(new RunAssignment(plugin.getName(), cluster, List.of(), false), 1),
        timeout);
    for (Node node : nodes) {
      connection.call(new AgentRequest.StartNode(node.name()), timeout);
    }
    return cluster;
  }

  @Override
  public void close() throws IOException {
    try (var _ = transport) {
      agent.stopAgent(false);
    }
  }
}
