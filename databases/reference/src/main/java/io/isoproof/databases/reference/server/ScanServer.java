package io.isoproof.databases.reference.server;

import io.isoproof.api.Node;
import io.isoproof.databases.reference.peer.PeerConnection;
import io.isoproof.databases.reference.peer.PeerListener;
import io.isoproof.databases.reference.protocol.AccessToken;
import io.isoproof.databases.reference.protocol.EncodedLists;
import io.isoproof.databases.reference.protocol.Port;
import io.isoproof.databases.reference.protocol.ScanRequest;
import io.isoproof.databases.reference.replication.Replica;
import io.isoproof.databases.reference.transaction.TransactionEngine;
import java.io.IOException;
import java.time.Duration;

/**
 * Answers each {@link ScanRequest} on its connection's own thread. A follower has served no client
 * before the sweep, and would spend more time on compiling Netty than on the reads
 * (journal/sweep-speed.md). Thread-safe.
 */
record ScanServer(TransactionEngine engine, Replica replica) {
  /** Serves clients until the process exits. */
  void startServer(Node node, AccessToken token) throws IOException {
    new PeerListener("scan-server", token, this::serveRequests)
        .startListening(Port.SCAN.getAddress(node));
  }

  private void serveRequests(PeerConnection connection) throws IOException {
    connection.setReadTimeout(Duration.ZERO);
    EncodedLists lists = new EncodedLists();
    while (true) {
      ScanRequest request = ScanRequest.readRequest(connection.getInput());
      if (!replica.isCaughtUp()) {
        throw new IOException("This node has not caught up since its start");
      }
      if (request.usesIndex()) {
        engine.readAppliedIndex(request.keys(), lists);
      } else {
        engine.readAppliedLists(request.keys(), lists);
      }
      lists.writeLists(connection.getOutput());
    }
  }
}
