package io.isoproof.conformance;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.isoproof.agent.LocalAgent;
import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentProtocols;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.ProcessEvent;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.api.Cluster;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.core.config.LocalCredentials;
import io.isoproof.core.config.RunAssignment;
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
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Database nodes under a local agent process, which also stops them if this process dies. Owned by
 * one thread.
 */
final class ManagedNodes implements ConnectionHandler, AutoCloseable {
  private final Transport transport;
  private final BlockingQueue<Connection> registrations = new LinkedBlockingQueue<>();
  private final TestFile test;
  private final DatabasePlugin plugin;
  private final LocalAgent agent;
  private @Nullable Connection agentConnection;

  ManagedNodes(TestFile test, DatabasePlugin plugin, Path directory) throws IOException {
    this.test = test;
    this.plugin = plugin;
    transport = new Transport(1, new LocalCredentials(directory).generateIfMissing());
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
  Cluster startCluster(String runId, Map<String, String> options)
      throws IOException, InterruptedException {
    Duration timeout = test.configuration().timeouts().startup();
    agentConnection = registrations.poll(timeout.toMillis(), TimeUnit.MILLISECONDS);
    if (agentConnection == null) {
      throw new IOException("the agent did not connect within " + timeout.toSeconds() + " s");
    }
    AgentDescription description = callAgent(new AgentRequest.Describe());
    List<Node> nodes = new ArrayList<>();
    for (String name : test.configuration().listProcessNames(TargetRole.DATABASE)) {
      nodes.add(description.createNode(nodes.size(), name, plugin.getPortCount()));
    }
    Cluster cluster = new Cluster(runId, nodes, options);
    callAgent(
        new AgentRequest.OpenRun(
            new RunAssignment(plugin.getName(), cluster, List.of(), false), 1));
    for (Node node : nodes) {
      callAgent(new AgentRequest.StartNode(node.name()));
    }
    return cluster;
  }

  /** Has the agent verify each ready node's main process, as it does in a run. */
  void markNodesReady() throws IOException {
    for (ProcessStatus node : listNodeStatuses()) {
      if (node.state() == ProcessStatus.State.RUNNING) {
        callAgent(new AgentRequest.MarkReady(node.name(), node.pid()));
      }
    }
  }

  /**
   * Describes a node's exit, with its code and last output. If the plugin declares an exit normal,
   * starts the node again instead.
   */
  Optional<String> pollAbnormalExit() throws IOException {
    for (ProcessStatus node : listNodeStatuses()) {
      for (ProcessEvent event : node.events()) {
        if (event.kind().isUnrequestedExit()
            && !plugin.isNormalExit(
                test.configuration().database().resolveOptions(0),
                requireNonNullElse(event.exitCode(), -1),
                event.output())) {
          if (requireNonNullElse(event.exitCode(), -1) == 0) {
            // The agent refuses this, and names the fix, if the command has left a daemon.
            callAgent(new AgentRequest.StartNode(node.name()));
          }
          return Optional.of(node.name() + " " + event.description());
        }
        callAgent(new AgentRequest.AcknowledgeEvent(node.name(), event.id()));
      }
      if (node.state() == ProcessStatus.State.EXITED) {
        callAgent(new AgentRequest.StartNode(node.name()));
      }
    }
    return Optional.empty();
  }

  private List<ProcessStatus> listNodeStatuses() throws IOException {
    return callAgent(new AgentRequest.GetStatus()).processes().stream()
        .filter(process -> process.role() == Role.NODE)
        .toList();
  }

  private <T> T callAgent(AgentRequest<T> request) throws IOException {
    return requireNonNull(agentConnection).call(request, test.configuration().timeouts().startup());
  }

  @Override
  public void close() throws IOException {
    try (var _ = transport) {
      agent.stopAgent(false);
    }
  }
}
