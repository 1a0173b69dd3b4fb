package io.isoproof.api;

/**
 * A database node.
 *
 * @param index the node's index in {@link Cluster#nodes()}
 * @param host the address at which clients and other nodes reach it, and on which it listens
 * @param port the first of its {@link DatabasePlugin#getPortCount()} ports
 */
public record Node(int index, String name, String host, int port) {
  /** Removes the brackets of an IPv6 literal, which sockets and listen options do not accept. */
  public Node {
    if (host.startsWith("[") && host.endsWith("]")) {
      host = host.substring(1, host.length() - 1);
    }
  }

  /** Returns {@code host:port}, or {@code [host]:port} for an IPv6 literal. */
  public String formatAddress() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
