package io.isoproof.databases.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Query;
import io.isoproof.api.ReadPattern;
import io.isoproof.databases.reference.bugs.Bug;
import io.isoproof.databases.reference.protocol.TransactionCodec;
import io.isoproof.databases.reference.protocol.TransactionStep;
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
 * read key 1, then append 5 to it. {@code "q8"} is a query for 4 keys from key 8, and {@code
 * "iKEY"} an index query. Owned by the test's thread.
 */
public final class EngineFixture implements AutoCloseable {
  public static final String ABORTED = "aborted";
  public static final String EXPIRED = "expired";

  public final CheckpointStore checkpoints;
  public final DocumentStore documents;
  public final TransactionEngine engine;
  private boolean lastResultEarly;
  private CompletableFuture<Void> lastReply;
  private LogPosition position;
  private long pausedSnapshotIndex;

  public EngineFixture(Path directory) throws IOException {
    this(directory, Bug.NONE, 0);
  }

  public EngineFixture(Path directory, Bug bug, double probability) throws IOException {
    this(directory, bug, probability, ReadConcern.MAJORITY);
  }

  public EngineFixture(Path directory, Bug bug, double probability, ReadConcern readConcern)
      throws IOException {
    this(directory, bug, probability, readConcern, Duration.ofHours(1));
  }

  public EngineFixture(
      Path directory, Bug bug, double probability, ReadConcern readConcern, Duration staleness)
      throws IOException {
    checkpoints = new CheckpointStore(directory);
    documents = new DocumentStore(checkpoints);
    engine =
        new TransactionEngine(
            documents, bug.createExecutor(documents, probability, staleness), readConcern);
    position = checkpoints.getPosition();
    startTerm();
  }

  public void startTerm() {
    position = new LogPosition(position.term() + 1, position.index() + 1);
    engine.advancePosition(position);
  }

  /** Returns the lists that {@code transaction} read, or {@link #ABORTED}. */
  public String executeTransaction(String transaction) {
    return executeStep(transaction, TransactionStep.NO_SNAPSHOT, true);
  }

  /** Executes the operations before a pause, and returns the lists that they read. */
  public String beginTransaction(String operations) {
    return executeStep(operations, TransactionStep.NO_SNAPSHOT, false);
  }

  /** Executes all operations of the transaction of the last {@link #beginTransaction}. */
  public String resumeTransaction(String transaction) {
    return executeStep(transaction, pausedSnapshotIndex, true);
  }

  private String executeStep(String text, long snapshotIndex, boolean isLast) {
    List<MicroOperation> operations =
        Arrays.stream(text.split(" "))
            .<MicroOperation>flatMap(word -> parseOperation(word).stream())
            .toList();
    TransactionStep step = new TransactionStep(operations, snapshotIndex, isLast);
    ByteBuf request = Unpooled.buffer();
    ByteBuf reply = Unpooled.buffer();
    TransactionCodec.writeStep(request, step);
    ByteBuf earlyResults = Unpooled.buffer();
    lastReply =
        engine.executeTransactions(position.term(), request, reply, earlyResults::writeBytes);
    lastResultEarly = earlyResults.isReadable();
    assertThat(reply.isReadable()).isNotEqualTo(lastResultEarly);
    if (lastResultEarly) {
      assertThat(Varints.readInt(earlyResults)).isZero();
    }
    TransactionStep.Result result =
        TransactionCodec.readResult(
            lastResultEarly ? earlyResults : reply, step.isLast(), step.countReads());
    pausedSnapshotIndex = isLast ? pausedSnapshotIndex : result.snapshotIndex();
    return switch (result.outcome()) {
      case WRITE_CONFLICT -> ABORTED;
      case SNAPSHOT_UNAVAILABLE -> EXPIRED;
      case SUCCESS ->
          result.lists().stream().map(Arrays::toString).collect(Collectors.joining(" "));
    };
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

  private static List<? extends MicroOperation> parseOperation(String text) {
    String[] fields = text.substring(1).split("=", 2);
    long key = Long.parseLong(fields[0]);
    return switch (text.charAt(0)) {
      case 'r' -> List.of(new MicroOperation.Read(key));
      case 'q' -> new Query(ReadPattern.KEY_RANGE, key, 4).getReads();
      case 'i' -> new Query(ReadPattern.SECONDARY_INDEX, key, 4).getReads();
      default -> List.of(new MicroOperation.Append(key, Long.parseLong(fields[1])));
    };
  }
}
