package io.isoproof.databases.reference.replication;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.databases.reference.peer.BoundsFile;
import io.isoproof.databases.reference.peer.RecoveryGuard;
import io.isoproof.databases.reference.peer.SocketRpcType;
import io.isoproof.databases.reference.protocol.AccessToken;
import io.isoproof.databases.reference.protocol.Frames;
import io.isoproof.databases.reference.protocol.LatencyLog;
import io.isoproof.databases.reference.storage.CheckpointStore;
import io.isoproof.databases.reference.transaction.CommitBatch;
import io.isoproof.databases.reference.transaction.TransactionEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** This node's member of the Raft group. It runs until the process exits. Thread-safe. */
public final class Replica {
  private static final int MAX_ENTRIES_PER_CHECKPOINT = 4096;
  private static final Duration METADATA_CHECK_INTERVAL = Duration.ofSeconds(1);

  private static final Duration STEP_DOWN_TIMEOUT = Duration.ofSeconds(5);

  /** Longer than two elections. */
  private static final Duration YIELD_DURATION = Duration.ofSeconds(2);

  private final TransactionEngine engine;
  private final Supplier<Duration> minEntryInterval;
  private final RecoveryGuard guard;
  private final StoreStateMachine stateMachine;
  private final MetadataRepair metadataRepair;
  private final Membership membership;
  private final RaftServer server;
  private final RaftGroupId groupId;
  private final DivisionInfo raftState;
  private final RaftClientAsynchronousProtocol raftLog;
  private final LatencyLog entryLatency = new LatencyLog("Replication of log entries");
  private final ClientId clientId = ClientId.randomId();

  /**
   * Recovers the log in {@code directory}, joins the group and starts to replicate the engine's
   * batches.
   */
  public Replica(
      Cluster cluster,
      Node node,
      Path directory,
      int retainedEntryCount,
      TransactionEngine engine,
      CheckpointStore checkpoints,
      Supplier<Duration> minEntryInterval,
      Runnable logFlushHook)
      throws IOException {
    this.engine = engine;
    this.minEntryInterval = minEntryInterval;
    AccessToken token = new AccessToken(cluster);
    CheckpointTransfer transfer = new CheckpointTransfer(checkpoints, cluster.nodes(), token);
    transfer.startServer(node);
    BoundsFile boundsFile = new BoundsFile(BoundsFile.resolvePath(cluster.runId(), node));
    guard = new RecoveryGuard(boundsFile);
    stateMachine =
        new StoreStateMachine(
            engine,
            checkpoints,
            transfer,
            boundsFile,
            Math.min(MAX_ENTRIES_PER_CHECKPOINT, retainedEntryCount),
            logFlushHook);
    RaftGroup group = RaftSettings.createGroup(cluster);
    groupId = group.getGroupId();
    metadataRepair = new MetadataRepair(directory, groupId);
    metadataRepair.repairFile(checkpoints.getPosition().term());
    server =
        RaftServer.newBuilder()
            .setServerId(RaftSettings.getPeerId(node))
            .setGroup(group)
            .setProperties(RaftSettings.createProperties(node, directory, retainedEntryCount))
            .setParameters(SocketRpcType.createParameters(guard, token, group))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStateMachine(stateMachine)
            .build();
    server.start();
    raftState = server.getDivision(groupId).getInfo();
    membership = new Membership(server.getDivision(groupId), this::getLeaderTerm);
    // Unlike the server, the division appends on the caller's thread, and so in submission order.
    raftLog = (RaftClientAsynchronousProtocol) server.getDivision(groupId);
    Thread.ofPlatform().daemon().name("batch-submitter").start(this::submitBatches);
  }

  /** Returns the term in which this node believes that it leads, or {@link Frames#NO_TERM}. */
  public long getLeaderTerm() {
    long term = stateMachine.getLastLeaderTerm();
    return raftState.isLeaderReady() && raftState.getCurrentTerm() == term ? term : Frames.NO_TERM;
  }

  /** Returns whether this node's log has what the node may have acknowledged before this start. */
  public boolean isCaughtUp() {
    return guard.isCaughtUp();
  }

  /** Returns the name of the node that this one believes to be the leader. */
  public Optional<String> findLeaderName() {
    return Optional.ofNullable(raftState.getLeaderId()).map(RaftPeerId::toString);
  }

  public Membership getMembership() {
    return membership;
  }

  /** Ends this node's leadership. The result is false if it does not lead. */
  public CompletableFuture<Boolean> stepDown() {
    if (getLeaderTerm() == Frames.NO_TERM) {
      return CompletableFuture.completedFuture(false);
    }
    try {
      return server
          .transferLeadershipAsync(
              new TransferLeadershipRequest(
                  ClientId.randomId(),
                  server.getId(),
                  groupId,
                  /* callId= */ 0,
                  /* newLeader= */ null,
                  STEP_DOWN_TIMEOUT.toMillis()))
          .handle((reply, error) -> error == null && reply.isSuccess());
    } catch (IOException _) {
      return CompletableFuture.completedFuture(false);
    }
  }

  /** As {@link #stepDown}, but another node wins the election if one can. */
  public CompletableFuture<Boolean> yieldLeadership() {
    guard.suspendCandidacy(YIELD_DURATION);
    return stepDown();
  }

  /** Blocks until replication has stopped because of an error. */
  public void awaitFailure() throws IOException, InterruptedException, ExecutionException {
    while (!stateMachine.awaitFailure(METADATA_CHECK_INTERVAL)) {
      metadataRepair.checkFile();
    }
  }

  private void submitBatches() {
    try {
      while (true) {
        CommitBatch batch = engine.takeBatch();
        long nextBatchTime =
            System.nanoTime()
                + Math.max(engine.getBatchInterval().toNanos(), minEntryInterval.get().toNanos());
        submitBatch(batch);
        LockSupport.parkNanos(nextBatchTime - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void submitBatch(CommitBatch batch) {
    long submitNanos = System.nanoTime();
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(groupId)
            .setCallId(batch.getId())
            .setMessage(Message.valueOf(ByteString.copyFrom(batch.getEntry())))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      var _ =
          raftLog
              .submitClientRequestAsync(request)
              .whenComplete(
                  (reply, error) -> {
                    if (error != null || !reply.isSuccess()) {
                      engine.abandonBatch(batch);
                    } else {
                      entryLatency.addSample(submitNanos);
                    }
                  });
    } catch (IOException e) {
      engine.abandonBatch(batch);
    }
  }
}
