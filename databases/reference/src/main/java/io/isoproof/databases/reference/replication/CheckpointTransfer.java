package io.isoproof.databases.reference.replication;

import io.isoproof.api.Node;
import io.isoproof.databases.reference.peer.PeerConnection;
import io.isoproof.databases.reference.peer.PeerListener;
import io.isoproof.databases.reference.protocol.AccessToken;
import io.isoproof.databases.reference.protocol.Port;
import io.isoproof.databases.reference.storage.CheckpointStore;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies checkpoint changes to a node whose next entry the leader has purged. The request is the
 * log index of the receiver's checkpoint. Thread-safe.
 */
final class CheckpointTransfer {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointTransfer.class);

  /** The sender is silent while it scans unchanged documents. */
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(2);

  private final CheckpointStore checkpoints;
  private final List<Node> nodes;
  private final AccessToken token;

  CheckpointTransfer(CheckpointStore checkpoints, List<Node> nodes, AccessToken token) {
    this.checkpoints = checkpoints;
    this.nodes = nodes;
    this.token = token;
  }

  /** Serves other nodes until the process exits. */
  void startServer(Node localNode) throws IOException {
    new PeerListener(
            "checkpoint-server",
            token,
            connection ->
                checkpoints.exportChanges(connection.getInput().readLong(), connection.getOutput()))
        .startListening(Port.CHECKPOINT.getAddress(localNode));
  }

  /** Brings the local checkpoint up to that of the node {@code sourceName}. */
  void fetchChanges(String sourceName) throws IOException {
    Node source =
        nodes.stream().filter(node -> node.name().equals(sourceName)).findAny().orElseThrow();
    try (Socket socket = new Socket()) {
      PeerConnection connection =
          PeerConnection.connectSocket(
              socket, Port.CHECKPOINT.getAddress(source), token, READ_TIMEOUT);
      connection.getOutput().writeLong(checkpoints.getPosition().index());
      connection.getOutput().flush();
      checkpoints.importChanges(connection.getInput());
    }
    LOGGER.info("Imported the checkpoint at {} from {}", checkpoints.getPosition(), sourceName);
  }
}
