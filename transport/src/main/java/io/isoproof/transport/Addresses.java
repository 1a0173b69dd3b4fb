package io.isoproof.transport;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.URI;

/** Converts between socket addresses and their {@code host:port} notation. */
public final class Addresses {
  private Addresses() {}

  /** Parses and resolves {@code host:port} or {@code [IPv6]:port}. */
  public static InetSocketAddress parse(String hostAndPort) {
    InetSocketAddress unresolved = parseUnresolved(hostAndPort);
    return new InetSocketAddress(unresolved.getHostString(), unresolved.getPort());
  }

  /** Parses as {@link #parse} does, but resolves nothing. The host has no brackets. */
  public static InetSocketAddress parseUnresolved(String hostAndPort) {
    URI uri = URI.create("tcp://" + hostAndPort.strip());
    if (uri.getHost() == null || uri.getPort() < 0) {
      throw new IllegalArgumentException("Address '" + hostAndPort + "' is not in host:port form");
    }
    return InetSocketAddress.createUnresolved(
        uri.getHost().replaceAll("^\\[|]$", ""), uri.getPort());
  }

  /** Returns {@code host:port}, with brackets around an IPv6 address. Resolves nothing. */
  public static String format(String host, int port) {
    return NetUtil.toSocketAddressString(host, port);
  }

  public static String format(InetSocketAddress address) {
    return NetUtil.toSocketAddressString(address);
  }
}
