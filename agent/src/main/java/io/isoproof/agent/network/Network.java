package io.isoproof.agent.network;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.fault.NetworkFaults;
import io.isoproof.api.Node;
import io.isoproof.core.config.RunAssignment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.function.Supplier;

/** Gives a run's processes their network identities, and drops their packets. Thread-safe. */
public interface Network extends NetworkFaults {
  /** Returns the network that {@code configuration} and this process's namespace allow. */
  static Network open(
      AgentConfiguration configuration, Supplier<RunAssignment> currentRun, int portCount)
      throws IOException {
    RunAssignment run = currentRun.get();
    Path directory =
        configuration.resolveRunDirectory(run.runId()).resolveAgentState(configuration.name());
    NftablesFilter nftables = new NftablesFilter(run.runId(), configuration.name());
    if (configuration.firewall()) {
      Topology topology =
          new SharedAddressTopology(
              run, portCount, configuration.firstGroupId(), directory, nftables);
      return new FilteredNetwork(currentRun, topology, nftables);
    }
    if (usesNodeNamespaces(configuration)) {
      PacketFilter filter = NftablesFilter.findProblem().isEmpty() ? nftables : new RoutingFilter();
      return new FilteredNetwork(currentRun, new NamespaceTopology(run, directory), filter);
    }
    return new UnfilteredNetwork();
  }

  static boolean usesNodeNamespaces(AgentConfiguration configuration) throws IOException {
    return !configuration.firewall() && PrivateNamespace.isEntered();
  }

  /** Returns why this machine can apply no network fault, with the remedy. */
  static Optional<String> findMissingRequirement(AgentConfiguration configuration)
      throws IOException {
    if (usesNodeNamespaces(configuration)) {
      return Optional.empty();
    }
    return configuration.firewall()
        ? NftablesFilter.findProblem()
            .or(() -> SharedAddressTopology.findProblem(configuration.firstGroupId()))
        : Optional.of(UnfilteredNetwork.REASON);
  }

  /** Returns the command prefix under which the packets of {@code node} can be identified. */
  List<String> prepareNode(Node node) throws IOException;

  /**
   * Returns the command prefix under which the packets of a worker process can be identified.
   *
   * @param index differs between the run's worker processes, also on other agents
   */
  List<String> prepareWorker(String name, int index) throws IOException;

  /** Sets how to find the processes of {@code node}. */
  default void registerNode(Node node, NodeProcess process) {}

  /** Returns the ports of each local node that other agents must know to select its packets. */
  default Map<String, SortedSet<Integer>> getUndeclaredPorts() {
    return Map.of();
  }

  /** Updates the rules that identify packets to the nodes' current processes. */
  default void refreshSenders() throws IOException {}
}
