package io.isoproof.conformance.proxy;

import io.isoproof.api.Node;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** Sockets that are bound to consecutive loopback ports. */
public record LoopbackPorts<T extends Closeable>(int firstPort, List<T> sockets)
    implements Closeable {
  static final InetAddress ADDRESS = InetAddress.getLoopbackAddress();
  private static final int MAX_BIND_ATTEMPTS = 100;

  private interface Binder<T> {
    T bindPort(int port) throws IOException;
  }

  static LoopbackPorts<ServerSocket> bindListeningPorts(int portCount) throws IOException {
    return bindPorts(
        portCount, port -> new ServerSocket(port, 0, ADDRESS), ServerSocket::getLocalPort);
  }

  /** Returns ports that refuse connections, and that no other process can take. */
  public static LoopbackPorts<Socket> bindRefusingPorts(int portCount) throws IOException {
    Binder<Socket> binder =
        port -> {
          Socket socket = new Socket();
          socket.bind(new InetSocketAddress(ADDRESS, port));
          return socket;
        };
    return bindPorts(portCount, binder, Socket::getLocalPort);
  }

  private static <T extends Closeable> LoopbackPorts<T> bindPorts(
      int portCount, Binder<T> binder, ToIntFunction<T> portGetter) throws IOException {
    for (int attempt = 0; attempt < MAX_BIND_ATTEMPTS; attempt++) {
      List<T> sockets = new ArrayList<>(List.of(binder.bindPort(0)));
      LoopbackPorts<T> ports =
          new LoopbackPorts<>(portGetter.applyAsInt(sockets.getFirst()), sockets);
      try {
        while (sockets.size() < portCount) {
          sockets.add(binder.bindPort(ports.firstPort() + sockets.size()));
        }
        return ports;
      } catch (BindException _) {
        ports.close();
      }
    }
    throw new IOException("found no " + portCount + " consecutive free loopback ports");
  }

  /** Returns {@code node} with the address of these ports. */
  public Node relocateNode(Node node) {
    return new Node(node.index(), node.name(), ADDRESS.getHostAddress(), firstPort);
  }

  @Override
  public void close() throws IOException {
    for (T socket : sockets) {
      socket.close();
    }
  }
}
