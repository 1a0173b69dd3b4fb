package io.isoproof.conformance.proxy;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.network.PrivateNamespace;
import io.isoproof.agent.os.Commands;
import io.isoproof.api.Node;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A loopback TCP proxy in front of each port of each node. A fault skips connections that are
 * opened after its start, so a driver's retry succeeds and leaves a duplicate. Owned by one thread.
 */
public final class FaultProxy implements Closeable {

  /** A listening socket, and the address to which the proxy relays its connections. */
  private final Map<ServerSocket, InetSocketAddress> targets = new ConcurrentHashMap<>();

  private final List<Closeable> resources = new ArrayList<>();
  private final List<Node> proxiedNodes = new ArrayList<>();
  private final Set<ProxyConnection> connections = ConcurrentHashMap.newKeySet();
  private List<ProxyConnection> faultedConnections = List.of();

  public FaultProxy(List<Node> nodes, int portCount) throws IOException {
    for (Node node : nodes) {
      LoopbackPorts<ServerSocket> ports = LoopbackPorts.bindListeningPorts(portCount);
      resources.add(ports);
      for (int offset = 0; offset < portCount; offset++) {
        ServerSocket listener = ports.sockets().get(offset);
        targets.put(listener, new InetSocketAddress(node.host(), node.port() + offset));
        Thread.startVirtualThread(() -> acceptConnections(listener));
      }
      proxiedNodes.add(ports.relocateNode(node));
    }
  }

  private void acceptConnections(ServerSocket listener) {
    try {
      while (true) {
        ProxyConnection connection = new ProxyConnection(listener.accept());
        connections.add(connection);
        Thread.startVirtualThread(
            () -> {
              connection.relayUntilClosed(requireNonNull(targets.get(listener)));
              connections.remove(connection);
            });
      }
    } catch (IOException _) {
      // The listener is closed.
    }
  }

  /** Returns the nodes with the proxy's addresses. */
  public List<Node> getProxiedNodes() {
    return List.copyOf(proxiedNodes);
  }

  /**
   * Makes new connections to the nodes' own addresses pass through the proxy, for drivers that
   * discover those addresses. Each node gets the listener's port number as an alias, which only the
   * proxy uses.
   */
  public void interceptNodeAddresses() throws IOException {
    if (!PrivateNamespace.isEntered()) {
      throw new IllegalStateException("address translation requires a private network namespace");
    }
    StringBuilder rules = new StringBuilder();
    for (ServerSocket listener : List.copyOf(targets.keySet())) {
      InetSocketAddress target = requireNonNull(targets.get(listener));
      InetSocketAddress alias = new InetSocketAddress(target.getAddress(), listener.getLocalPort());
      rules.append(
          formatTranslation(target, new InetSocketAddress(LoopbackPorts.ADDRESS, alias.getPort())));
      rules.append(formatTranslation(alias, target));
      targets.put(listener, alias);
    }
    runNftables(
        "table ip conformance { chain output { type nat hook output priority -100;\n"
            + rules
            + "}\n}\n");
    resources.addFirst(() -> runNftables("delete table ip conformance\n"));
  }

  private static void runNftables(String script) throws IOException {
    Commands.runCommand(List.of(Commands.requireProgram("nft", "nftables"), "-f", "-"), script);
  }

  private static String formatTranslation(InetSocketAddress from, InetSocketAddress to) {
    return "ip daddr %s tcp dport %s dnat to %s:%s\n"
        .formatted(from.getHostString(), from.getPort(), to.getHostString(), to.getPort());
  }

  public void applyFault(ProxyFault fault) {
    faultedConnections = List.copyOf(connections);
    faultedConnections.forEach(connection -> connection.applyFault(fault));
  }

  /** Ends the fault, and returns whether it affected any data. */
  public boolean healFault() throws IOException {
    boolean affected = false;
    for (ProxyConnection connection : faultedConnections) {
      affected |= connection.healFault();
    }
    return affected;
  }

  @Override
  public void close() throws IOException {
    closeAll(resources);
    closeAll(connections);
    healFault();
  }

  private static void closeAll(Collection<? extends Closeable> resources) throws IOException {
    for (Closeable resource : resources) {
      resource.close();
    }
  }
}
