package io.isoproof.databases.reference.client;

import io.isoproof.api.Client;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Query;
import io.isoproof.api.ReadPattern;
import io.isoproof.api.Transaction;
import io.isoproof.databases.reference.protocol.Frames;
import io.isoproof.databases.reference.protocol.ScanCodec;
import io.isoproof.databases.reference.protocol.TransactionCodec;
import io.netty.buffer.ByteBufUtil;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;

/** Reads one node's applied state, over a connection of its own. Owned by one worker. */
record PinnedClient(NodeConnection connection, Duration timeout) implements Client {
  @Override
  public void executeTransaction(Transaction transaction)
      throws InterruptedException, ExecutionException, TimeoutException {
    if (!transaction.isReadOnly()) {
      throw new IllegalArgumentException("a pinned client runs only read-only transactions");
    }
    List<MicroOperation> reads = transaction.getOperations();
    if (!transaction.hasQueries()) {
      readLists(Frames.READ_APPLIED, reads);
      return;
    }
    for (Map.Entry<Byte, List<MicroOperation>> request :
        reads.stream().collect(Collectors.groupingBy(PinnedClient::selectRequestType)).entrySet()) {
      readLists(request.getKey(), request.getValue());
    }
    QueryRows.finishQueries(reads);
  }

  private static byte selectRequestType(MicroOperation operation) {
    Query query = ((MicroOperation.Read) operation).getQuery();
    return query != null && query.getPattern() == ReadPattern.SECONDARY_INDEX
        ? Frames.READ_APPLIED_INDEX
        : Frames.READ_APPLIED;
  }

  private void readLists(byte requestType, List<MicroOperation> reads)
      throws InterruptedException, ExecutionException, TimeoutException {
    // All clients share one event loop, so it only copies the reply.
    byte[] lists =
        connection
            .sendRequest(
                requestType,
                ScanCodec.encodeKeys(reads),
                reply -> ByteBufUtil.getBytes(reply.body()))
            .get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    ScanCodec.decodeLists(lists, reads);
  }

  @Override
  public int getMaxScanKeyCount() {
    return TransactionCodec.MAX_OPERATION_COUNT;
  }

  @Override
  public void close() {
    connection.close();
  }
}
