package io.isoproof.systemtests.agent;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * A node that reports what it observes. It knows nothing of the agent, and like PostgreSQL it forks
 * a child into a session of its own.
 */
public final class ProbeNode {
  private static final Map<String, Socket> CONNECTIONS = new ConcurrentHashMap<>();

  private static final AtomicLong DATAGRAM_COUNT = new AtomicLong();
  private static volatile DatagramSocket datagramSocket;

  private ProbeNode() {}

  public static void main(String[] arguments) throws IOException {
    new ProcessBuilder("setsid", "cat").start();
    new ProcessBuilder("sleep", "600").start();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> System.out.println("clean shutdown")));
    acceptConnections(
        new ServerSocket(
            Integer.parseInt(arguments[1]), 100, InetAddress.getAllByName(arguments[0])[0]));
  }

  private static void acceptConnections(ServerSocket server) {
    try (server) {
      while (true) {
        Socket socket = server.accept();
        Thread.startVirtualThread(() -> serveCommand(socket));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Creates the directory "stopping", and exits once the file "finish" exists. */
  private static void haltAfterFile(int exitCode) {
    new File("stopping").mkdir();
    while (!new File("finish").exists()) {
      LockSupport.parkNanos(10_000_000);
    }
    Runtime.getRuntime().halt(exitCode);
  }

  private static void receiveDatagrams() {
    try {
      while (true) {
        datagramSocket.receive(new DatagramPacket(new byte[1], 1));
        DATAGRAM_COUNT.incrementAndGet();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void serveCommand(Socket socket) {
    try {
      String[] words = new DataInputStream(socket.getInputStream()).readUTF().split(" ", -1);
      new DataOutputStream(socket.getOutputStream()).writeLong(executeCommand(words, socket));
    } catch (IOException _) {
      // The agent's probes connect and close without a command.
    }
  }

  private static long executeCommand(String[] words, Socket socket) throws IOException {
    switch (words[0]) {
      case "connect" -> {
        Socket peer = new Socket();
        CONNECTIONS.put(words[1], peer);
        sendCommand(
            peer,
            new InetSocketAddress(words[2], Integer.parseInt(words[3])),
            "accept " + words[1],
            0);
      }
      case "measure" -> {
        return measureTransfer(
            new InetSocketAddress(words[1], Integer.parseInt(words[2])),
            Integer.parseInt(words[3]));
      }
      case "receive" -> {
        socket.setTcpNoDelay(true);
        while (socket.getInputStream().readNBytes(Integer.parseInt(words[1])).length > 0) {
          socket.getOutputStream().write(1);
        }
        socket.close();
        return 0;
      }
      case "pid" -> {
        return ProcessHandle.current().pid();
      }
      case "shutdown-code" -> {
        int exitCode = Integer.parseInt(words[1]);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> Runtime.getRuntime().halt(exitCode)));
        return 0;
      }
      case "shutdown-code-after-file" -> {
        int exitCode = Integer.parseInt(words[1]);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> haltAfterFile(exitCode)));
        return 0;
      }
      case "bind-udp" -> {
        int port = words.length > 1 ? Integer.parseInt(words[1]) : socket.getLocalPort();
        datagramSocket = new DatagramSocket(port, socket.getLocalAddress());
        Thread.startVirtualThread(ProbeNode::receiveDatagrams);
        return 0;
      }
      case "listen" -> {
        var server = new ServerSocket(0, 100, socket.getLocalAddress());
        Thread.startVirtualThread(() -> acceptConnections(server));
        return server.getLocalPort();
      }
      case "send-udp" -> {
        var target = new InetSocketAddress(words[1], Integer.parseInt(words[2]));
        for (int index = 0; index < Integer.parseInt(words[3]); index++) {
          datagramSocket.send(new DatagramPacket(new byte[1], 1, target));
        }
        return 0;
      }
      case "count-udp" -> {
        return DATAGRAM_COUNT.get();
      }
      case "accept" -> CONNECTIONS.put(words[1], socket);
      case "write" -> CONNECTIONS.get(words[1]).getOutputStream().write(1);
      case "count" -> {
        return CONNECTIONS.get(words[1]).getInputStream().available();
      }
      default -> {}
    }
    if (words.length > 1) {
      CONNECTIONS.get(words[1]).setTcpNoDelay(true);
    }
    return System.currentTimeMillis();
  }

  /**
   * Returns the least microseconds to send {@code byteCount} bytes and get a reply. A slow link
   * makes a connection's first transfer retransmit, because its handshake was fast.
   */
  private static long measureTransfer(InetSocketAddress target, int byteCount) throws IOException {
    try (Socket peer = new Socket()) {
      peer.setTcpNoDelay(true);
      peer.connect(target);
      new DataOutputStream(peer.getOutputStream()).writeUTF("receive " + byteCount);
      long minNanos = Long.MAX_VALUE;
      for (int round = 0; round < 3; round++) {
        long startNanos = System.nanoTime();
        peer.getOutputStream().write(new byte[byteCount]);
        new DataInputStream(peer.getInputStream()).readByte();
        minNanos = Math.min(minNanos, System.nanoTime() - startNanos);
      }
      return minNanos / 1_000;
    }
  }

  static long sendCommand(
      Socket socket, InetSocketAddress address, String command, int timeoutMillis)
      throws IOException {
    socket.connect(address, timeoutMillis);
    socket.setSoTimeout(timeoutMillis);
    new DataOutputStream(socket.getOutputStream()).writeUTF(command);
    return new DataInputStream(socket.getInputStream()).readLong();
  }
}
