package io.isoproof.databases.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.MicroOperation;
import io.isoproof.databases.reference.bugs.Bug;
import io.isoproof.databases.reference.protocol.TransactionCodec;
import io.isoproof.databases.reference.protocol.Varints;
import io.isoproof.databases.reference.storage.CheckpointStore;
import io.isoproof.databases.reference.storage.DocumentStore;
import io.isoproof.databases.reference.storage.LogPosition;
import io.isoproof.databases.reference.transaction.CommitBatch;
import io.isoproof.databases.reference.transaction.ReadConcern;
import io.isoproof.databases.reference.transaction.TransactionEngine;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * A transaction engine whose log the test drives. Transactions are written as {@code "r1 a1=5"}:
 * read key 1, then append 5 to it. Owned by the test's thread.
 */
public final class EngineFixture implements AutoCloseable {
  public static final String ABORTED = "aborted";

  public final CheckpointStore checkpoints;
  public final DocumentStore documents;
  public final TransactionEngine engine;
  private boolean lastResultEarly;
  private CompletableFuture<Void> lastReply;
  private LogPosition position;

  public EngineFixture(Path directory) throws IOException {
    this(directory, Bug.NONE, 0);
  }

  public EngineFixture(Path directory, Bug bug, double probability) throws IOException {
    this(directory, bug, probability, ReadConcern.MAJORITY);
  }

  public EngineFixture(Path directory, Bug bug, double probability, ReadConcern readConcern)
      throws IOException {
    checkpoints = new CheckpointStore(directory);
    documents = new DocumentStore(checkpoints);
    engine =
        new TransactionEngine(
            documents,
            bug.createExecutor(documents, probability, Duration.ofHours(1)),
            readConcern);
    position = checkpoints.getPosition();
    startTerm();
  }

  public void startTerm() {
    position = new LogPosition(position.term() + 1, position.index() + 1);
    engine.advancePosition(position);
  }

  /** Returns the lists that {@code transaction} read, or {@link #ABORTED}. */
  public String executeTransaction(String transaction) {
    List<MicroOperation> operations =
        Arrays.stream(transaction.split(" ")).map(EngineFixture::parseOperation).toList();
    ByteBuf request = Unpooled.buffer();
    ByteBuf reply = Unpooled.buffer();
    TransactionCodec.writeOperations(request, operations);
    ByteBuf earlyResults = Unpooled.buffer();
    lastReply =
        engine.executeTransactions(position.term(), request, reply, earlyResults::writeBytes);
    lastResultEarly = earlyResults.isReadable();
    assertThat(reply.isReadable()).isNotEqualTo(lastResultEarly);
    if (lastResultEarly) {
      assertThat(Varints.readInt(earlyResults)).isZero();
    }
    List<long[]> lists =
        TransactionCodec.readResult(lastResultEarly ? earlyResults : reply, operations);
    return lists == null
        ? ABORTED
        : lists.stream().map(Arrays::toString).collect(Collectors.joining(" "));
  }

  public boolean isLastResultEarly() {
    return lastResultEarly;
  }

  public CompletableFuture<Void> getLastReply() {
    return lastReply;
  }

  public void commitTransaction(String transaction) throws InterruptedException {
    assertThat(executeTransaction(transaction)).isNotEqualTo(ABORTED);
    applyBatch(engine.takeBatch());
  }

  public void applyBatch(CommitBatch batch) {
    position = new LogPosition(position.term(), position.index() + 1);
    engine.applyEntry(position, batch.getEntry());
  }

  @Override
  public void close() {
    checkpoints.close();
  }

  private static MicroOperation parseOperation(String text) {
    String[] fields = text.substring(1).split("=", 2);
    long key = Long.parseLong(fields[0]);
    return text.startsWith("r")
        ? new MicroOperation.Read(key)
        : new MicroOperation.Append(key, Long.parseLong(fields[1]));
  }
}
