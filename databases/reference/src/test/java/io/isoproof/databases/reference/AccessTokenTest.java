package io.isoproof.databases.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.Node;
import io.isoproof.api.PluginOption;
import io.isoproof.databases.reference.peer.PeerConnection;
import io.isoproof.databases.reference.protocol.AccessToken;
import io.isoproof.databases.reference.protocol.Port;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class AccessTokenTest {
  private static final byte[] STATUS_REQUEST = {5};
  private static final byte[] CHECKPOINT_REQUEST = new byte[Long.BYTES];
  private static final byte[] EMPTY_SCAN_REQUEST = new byte[1 + 2 * Short.BYTES];

  @TempDir private Path directory;

  @Test
  void eachPortAnswersOnlyWithTheRunsSecret() throws Exception {
    try (var nodes = new LocalCluster(directory, 1, Map.of())) {
      nodes.startNodes(nodes.getNodes());
      Node node = nodes.awaitLeader();
      Cluster own = nodes.getCluster();
      String secret = own.getOption(PluginOption.RUN_SECRET);
      Cluster stranger =
          new Cluster(
              own.runId(),
              own.nodes(),
              Map.of(PluginOption.RUN_SECRET, "x".repeat(secret.length())));

      try (Database database = new ReferencePlugin().openDatabase(stranger)) {
        assertThat(database.isReady(node)).isFalse();
      }
      assertThat(receivesReply(own, Port.RAFT, STATUS_REQUEST)).isTrue();
      assertThat(receivesReply(stranger, Port.RAFT, STATUS_REQUEST)).isFalse();
      assertThat(receivesReply(own, Port.CHECKPOINT, CHECKPOINT_REQUEST)).isTrue();
      assertThat(receivesReply(stranger, Port.CHECKPOINT, CHECKPOINT_REQUEST)).isFalse();
      assertThat(receivesReply(own, Port.SCAN, EMPTY_SCAN_REQUEST)).isTrue();
      assertThat(receivesReply(stranger, Port.SCAN, EMPTY_SCAN_REQUEST)).isFalse();
      assertThat(nodes.getProcess(node).info().commandLine().orElseThrow()).doesNotContain(secret);
    }
  }

  private static boolean receivesReply(Cluster cluster, Port port, byte[] request)
      throws IOException {
    try (Socket socket = new Socket()) {
      PeerConnection connection =
          PeerConnection.connectSocket(
              socket,
              port.getAddress(cluster.nodes().getFirst()),
              new AccessToken(cluster),
              Duration.ofMinutes(1));
      connection.getOutput().write(request);
      connection.getOutput().flush();
      return connection.getInput().read() >= 0;
    } catch (SocketException _) {
      return false; // The node has closed the connection with unread bytes.
    }
  }
}
