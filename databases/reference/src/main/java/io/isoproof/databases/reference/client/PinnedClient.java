package io.isoproof.databases.reference.client;

import io.isoproof.api.Client;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Transaction;
import io.isoproof.databases.reference.protocol.Frames;
import io.isoproof.databases.reference.protocol.TransactionCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Reads one node's applied state, over a connection of its own. Owned by one worker. */
record PinnedClient(NodeConnection connection, Duration timeout) implements Client {
  @Override
  public void executeTransaction(Transaction transaction)
      throws InterruptedException, ExecutionException, TimeoutException {
    List<MicroOperation> reads = transaction.getOperations();
    if (!transaction.isReadOnly()) {
      throw new IllegalArgumentException("a pinned client runs only read-only transactions");
    }
    ByteBuf body = Unpooled.buffer();
    TransactionCodec.writeOperations(body, reads);
    // All clients share one event loop, so it only copies the reply.
    byte[] result =
        connection
            .sendRequest(Frames.READ_APPLIED, body, reply -> ByteBufUtil.getBytes(reply.body()))
            .get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    List<long[]> lists =
        Objects.requireNonNull(TransactionCodec.readResult(Unpooled.wrappedBuffer(result), reads));
    for (int index = 0; index < reads.size(); index++) {
      ((MicroOperation.Read) reads.get(index)).setResult(lists.get(index));
    }
  }

  @Override
  public void close() {
    connection.close();
  }
}
