package io.isoproof.databases.reference.replication;

import io.isoproof.databases.reference.peer.BoundsFile;
import io.isoproof.databases.reference.protocol.Frames;
import io.isoproof.databases.reference.storage.Checkpoint;
import io.isoproof.databases.reference.storage.CheckpointStore;
import io.isoproof.databases.reference.storage.LogPosition;
import io.isoproof.databases.reference.transaction.TransactionEngine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes committed entries to the engine, and presents checkpoints to Ratis as snapshots. Ratis
 * calls it on its apply thread, except to request an import. Checkpoints are written and imported
 * on the checkpoint thread.
 */
final class StoreStateMachine extends BaseStateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreStateMachine.class);

  private final TransactionEngine engine;
  private final CheckpointStore checkpoints;
  private final CheckpointTransfer transfer;
  private final BoundsFile boundsFile;
  private final int checkpointInterval;
  private final Runnable logFlushHook;
  private final ExecutorService checkpointThread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("checkpoint").factory());
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private @Nullable CompletableFuture<TermIndex> pendingCheckpoint;
  private boolean applyingOwnFirstEntry;

  /** Whether an import has replaced the checkpoint on which the documents in memory are based. */
  private volatile boolean awaitingReload;

  private volatile long lastLeaderTerm = Frames.NO_TERM;

  StoreStateMachine(
      TransactionEngine engine,
      CheckpointStore checkpoints,
      CheckpointTransfer transfer,
      BoundsFile boundsFile,
      int checkpointInterval,
      Runnable logFlushHook) {
    this.logFlushHook = logFlushHook;
    this.boundsFile = boundsFile;
    this.checkpointInterval = checkpointInterval;
    this.engine = engine;
    this.checkpoints = checkpoints;
    this.transfer = transfer;
  }

  /**
   * Blocks until Ratis has stopped or cannot write its log. Returns false after {@code timeout}.
   */
  boolean awaitFailure(Duration timeout) throws InterruptedException, ExecutionException {
    try {
      failure.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (TimeoutException _) {
      return false;
    }
  }

  /** Returns the last term in which this node was elected and applied its own first entry. */
  long getLastLeaderTerm() {
    return lastLeaderTerm;
  }

  /** Ratis calls this just before {@link #notifyTermIndexUpdated} for a leader's first entry. */
  @Override
  public void notifyLeaderReady() {
    applyingOwnFirstEntry = true;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage)
      throws IOException {
    super.initialize(server, groupId, storage);
    reinitialize();
  }

  @Override
  public void pause() {
    getLifeCycle().transition(LifeCycle.State.PAUSING);
    getLifeCycle().transition(LifeCycle.State.PAUSED);
  }

  @Override
  public void reinitialize() {
    getLifeCycle().transition(LifeCycle.State.STARTING);
    pendingCheckpoint = null;
    setLastAppliedTermIndex(submitCheckpointTask(this::reloadCheckpoint).join());
    getLifeCycle().transition(LifeCycle.State.RUNNING);
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext context) {
    LogEntryProto entry = context.getLogEntry();
    boundsFile.addCommittedEntries(getRaftLog()); // Clients learn of the commit in the next step.
    LogPosition position = new LogPosition(entry.getTerm(), entry.getIndex());
    byte[] data = entry.getStateMachineLogEntry().getLogData().toByteArray();
    if (data.length == 0) {
      engine.advancePosition(position); // An entry of Membership.
    } else {
      engine.applyEntry(position, ByteBuffer.wrap(data));
    }
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  /** Ratis calls this on the thread that writes its log, before it syncs that. */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    logFlushHook.run();
    return CompletableFuture.completedFuture(null);
  }

  private RaftLog getRaftLog() {
    try {
      return getServer().join().getDivision(getGroupId()).getRaftLog();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    engine.advancePosition(new LogPosition(term, index));
    super.notifyTermIndexUpdated(term, index);
    if (applyingOwnFirstEntry) {
      applyingOwnFirstEntry = false;
      lastLeaderTerm = term;
    }
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    LogPosition position = checkpoints.getPosition();
    return position.equals(LogPosition.INITIAL)
        ? null
        : new FileListSnapshotInfo(List.of(), position.term(), position.index());
  }

  /**
   * Starts a checkpoint or polls the pending one, so that the apply thread never waits for the
   * disk. Ratis repeats the call after each entry until it gets a valid index.
   */
  @Override
  public long takeSnapshot() {
    if (pendingCheckpoint == null) {
      Checkpoint checkpoint = engine.pollCheckpoint(checkpointInterval);
      if (checkpoint == null) {
        return RaftLog.INVALID_LOG_INDEX;
      }
      pendingCheckpoint = submitCheckpointTask(() -> writeCheckpoint(checkpoint));
    }
    if (!pendingCheckpoint.isDone() || awaitingReload) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    long checkpointIndex = pendingCheckpoint.join().getIndex();
    pendingCheckpoint = null;
    return checkpointIndex;
  }

  @Override
  public CompletableFuture<TermIndex> notifyInstallSnapshotFromLeader(
      RoleInfoProto role, TermIndex firstAvailableEntry) {
    String leaderName = role.getFollowerInfo().getLeaderInfo().getId().getId().toStringUtf8();
    return submitCheckpointTask(
        () -> {
          transfer.fetchChanges(leaderName);
          awaitingReload = true;
        });
  }

  @Override
  public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leaderId) {
    LOGGER.info("The leader is {}; applied up to {}", leaderId, getLastAppliedTermIndex());
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    failure.completeExceptionally(cause);
  }

  @Override
  public void close() {
    failure.complete(null);
  }

  private void writeCheckpoint(Checkpoint checkpoint) throws IOException {
    if (!awaitingReload) {
      checkpoints.writeCheckpoint(checkpoint);
    }
  }

  private void reloadCheckpoint() {
    engine.resetToCheckpoint();
    awaitingReload = false;
  }

  /**
   * Runs {@code task} on the checkpoint thread. The result is the checkpoint's position after it.
   */
  private CompletableFuture<TermIndex> submitCheckpointTask(CheckedRunnable<IOException> task) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            task.run();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          LogPosition position = checkpoints.getPosition();
          return TermIndex.valueOf(position.term(), position.index());
        },
        checkpointThread);
  }
}
