package io.isoproof.databases.reference.bugs;

import io.isoproof.api.MicroOperation;
import io.isoproof.databases.reference.storage.DocumentStore;
import io.isoproof.databases.reference.transaction.TransactionRequest;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Acknowledges transactions and makes them visible at once, and replicates them in the background.
 * The history is correct until a leader fails with acknowledged writes that no other node has.
 */
final class LostWriteExecutor extends DefectiveExecutor {
  private final Set<TransactionRequest> acknowledged = new HashSet<>();
  private final Duration replicationDelay;

  LostWriteExecutor(DocumentStore documents, double probability) {
    super(documents, probability);
    // The fewer clients wait for replication, the longer it is deferred: by up to 10 ms. If none
    // waits, the delay exceeds the gaps between slow clients' requests, so a crash finds a write.
    replicationDelay =
        probability == 1
            ? Duration.ofMillis(250)
            : Duration.ofNanos(Math.round(probability * 10e6));
  }

  @Override
  protected CompletableFuture<Void> scheduleReply(
      List<TransactionRequest> transactions, CompletableFuture<Void> commit) {
    if (!consumeTrigger()) {
      return commit;
    }
    acknowledged.addAll(transactions);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  protected void readList(
      TransactionRequest reader, MicroOperation.Read read, long snapshotIndex, ByteBuf output) {
    long key = read.key();
    super.readList(reader, read, snapshotIndex, output);
    TransactionRequest writer = getPendingWriter(key);
    if (writer != null && acknowledged.contains(writer)) {
      writer.writeAppendedValues(key, writer.getAppends().size(), output);
    }
  }

  @Override
  protected Duration getBatchInterval() {
    return super.getBatchInterval().plus(replicationDelay);
  }

  @Override
  protected void releaseKeys(TransactionRequest transaction) {
    super.releaseKeys(transaction);
    acknowledged.remove(transaction);
  }
}
