package io.isoproof.databases.reference.client;

import io.isoproof.api.Client;
import io.isoproof.api.ListScan;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Query;
import io.isoproof.api.ReadPattern;
import io.isoproof.api.Transaction;
import io.isoproof.databases.reference.peer.PeerConnection;
import io.isoproof.databases.reference.protocol.AccessToken;
import io.isoproof.databases.reference.protocol.EncodedLists;
import io.isoproof.databases.reference.protocol.Port;
import io.isoproof.databases.reference.protocol.ScanRequest;
import io.isoproof.databases.reference.protocol.TransactionCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Reads one node's applied state, over a connection of its own. Owned by one worker. */
final class PinnedClient implements Client {
  private final PeerConnection connection;
  private final EncodedLists lists = new EncodedLists();

  PinnedClient(Node node, AccessToken token, Duration timeout) throws IOException {
    Socket socket = new Socket();
    try {
      connection =
          PeerConnection.connectSocket(socket, Port.SCAN.getAddress(node), token, timeout, timeout);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  @Override
  public void executeTransaction(Transaction transaction) throws IOException {
    if (!transaction.isReadOnly()) {
      throw new IllegalArgumentException("a pinned client runs only read-only transactions");
    }
    List<MicroOperation> reads = transaction.getOperations();
    for (Map.Entry<Boolean, List<MicroOperation>> request :
        reads.stream().collect(Collectors.groupingBy(PinnedClient::usesIndex)).entrySet()) {
      readLists(
          request.getValue().stream().mapToLong(MicroOperation::key).toArray(), request.getKey());
      lists.decodeLists(request.getValue()::get);
    }
    QueryRows.finishQueries(reads);
  }

  @Override
  public void scanLists(ListScan scan) throws IOException {
    long[] keys = scan.getKeys();
    readLists(keys, /* usesIndex= */ false);
    if (!scan.offerReply(lists.getBytes())) {
      lists.decodeLists(index -> scan.visitRow(keys[index]));
      scan.finishRows();
    }
  }

  private static boolean usesIndex(MicroOperation operation) {
    Query query = ((MicroOperation.Read) operation).getQuery();
    return query != null && query.getPattern() == ReadPattern.SECONDARY_INDEX;
  }

  private void readLists(long[] keys, boolean usesIndex) throws IOException {
    try {
      new ScanRequest(keys, usesIndex).writeRequest(connection.getOutput());
      lists.readLists(connection.getInput(), keys.length);
    } catch (IOException e) {
      connection.close(); // A late reply would otherwise answer the next request.
      throw e;
    }
  }

  @Override
  public int getMaxScanKeyCount() {
    return TransactionCodec.MAX_OPERATION_COUNT;
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
