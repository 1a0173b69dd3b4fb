package io.isoproof.api;

/**
 * A database node.
 *
 * @param index the node's index in {@link Cluster#nodes()}
 * @param host the address at which clients and other nodes reach it, and on which it listens
 * @param port the first of its {@link DatabasePlugin#getPortCount()} ports
 */
public record Node(int index, String name, String host, int port) {
  /** Returns {@code host:port}. */
  public String formatAddress() {
    return host + ":" + port;
  }
}
