package io.isoproof.databases.reference.replication;

import io.isoproof.api.Node;
import io.isoproof.databases.reference.protocol.Port;
import io.isoproof.databases.reference.storage.CheckpointStore;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies checkpoint changes to a node whose next entry the leader has purged. The request is the
 * log index of the receiver's checkpoint. Thread-safe.
 */
final class CheckpointTransfer {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointTransfer.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  /** The sender is silent while it scans unchanged documents. */
  private static final int READ_TIMEOUT_MILLIS = 120_000;

  private static final int BUFFER_SIZE = 1 << 16;

  private final CheckpointStore checkpoints;
  private final List<Node> nodes;

  CheckpointTransfer(CheckpointStore checkpoints, List<Node> nodes) {
    this.checkpoints = checkpoints;
    this.nodes = nodes;
  }

  /** Serves other nodes, each on a thread of its own, until the process exits. */
  void startServer(Node localNode) throws IOException {
    ServerSocket listener = new ServerSocket();
    listener.setReuseAddress(true);
    listener.bind(Port.CHECKPOINT.getAddress(localNode));
    Thread.ofPlatform()
        .daemon()
        .name("checkpoint-listener")
        .start(() -> acceptConnections(listener));
  }

  /** Brings the local checkpoint up to that of the node {@code sourceName}. */
  void fetchChanges(String sourceName) throws IOException {
    Node source =
        nodes.stream().filter(node -> node.name().equals(sourceName)).findAny().orElseThrow();
    try (Socket socket = new Socket()) {
      socket.connect(Port.CHECKPOINT.getAddress(source), CONNECT_TIMEOUT_MILLIS);
      new DataOutputStream(socket.getOutputStream()).writeLong(checkpoints.getPosition().index());
      checkpoints.importChanges(openInput(socket));
    }
    LOGGER.info("Imported the checkpoint at {} from {}", checkpoints.getPosition(), sourceName);
  }

  private void acceptConnections(ServerSocket listener) {
    try (listener) {
      while (true) {
        Socket socket = listener.accept();
        Thread.ofPlatform().daemon().name("checkpoint-sender").start(() -> sendChanges(socket));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void sendChanges(Socket socket) {
    try (socket) {
      checkpoints.exportChanges(
          openInput(socket).readLong(),
          new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_SIZE)));
    } catch (IOException e) {
      LOGGER.warn("Cannot send the checkpoint to {}", socket.getRemoteSocketAddress(), e);
    }
  }

  private static DataInputStream openInput(Socket socket) throws IOException {
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    return new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_SIZE));
  }
}
