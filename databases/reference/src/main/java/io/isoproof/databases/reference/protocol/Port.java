package io.isoproof.databases.reference.protocol;

import io.isoproof.api.Node;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;

/** The consecutive ports of a node. */
public enum Port {
  CLIENT(0),
  RAFT(1),
  CHECKPOINT(2),
  SCAN(3);

  private final int offset;

  Port(int offset) {
    this.offset = offset;
  }

  public String formatAddress(Node node) {
    return NetUtil.toSocketAddressString(node.host(), node.port() + offset);
  }

  public InetSocketAddress getAddress(Node node) {
    return new InetSocketAddress(node.host(), node.port() + offset);
  }
}
