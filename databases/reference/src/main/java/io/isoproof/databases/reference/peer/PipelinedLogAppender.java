package io.isoproof.databases.reference.peer;

import io.isoproof.databases.reference.protocol.AccessToken;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.NetUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replicates the leader's log to one follower. On each new connection it finds the last common
 * entry, one request at a time, and then streams entries. Any error or rejection starts over with a
 * new connection.
 *
 * <p>A commit needs only a majority, so only the followers that hold a quorum slot get each entry
 * at once. The others get many entries to a request. A follower that stops answering loses its
 * slot.
 *
 * <p>The Ratis appender thread sends and owns the next index. A second thread receives and owns the
 * match index.
 */
final class PipelinedLogAppender extends LogAppenderBase {
  private static final Logger LOGGER = LoggerFactory.getLogger(PipelinedLogAppender.class);
  private static final int MAX_OUTSTANDING_REQUESTS = 6;
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  /** Below the heartbeat interval. A request costs far more than its entries. */
  private static final Duration BACKGROUND_INTERVAL = Duration.ofMillis(120);

  private final Semaphore quorumSlots;
  private final BoundsFile boundsFile;
  private final AccessToken token;
  private final long leaderTerm = getServer().getInfo().getCurrentTerm();
  private final Semaphore notifications = new Semaphore(0);
  private volatile @Nullable Socket socket;
  private boolean holdsQuorumSlot;

  PipelinedLogAppender(
      RaftServer.Division server,
      LeaderState state,
      FollowerInfo follower,
      Semaphore quorumSlots,
      BoundsFile boundsFile,
      AccessToken token) {
    super(server, state, follower);
    this.quorumSlots = quorumSlots;
    this.boundsFile = boundsFile;
    this.token = token;
  }

  /** Replies arrive in request order, so they need no call IDs. */
  @Override
  public long getCallId() {
    return 0;
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return Comparator.naturalOrder();
  }

  @Override
  public void notifyLogAppender() {
    notifications.release();
  }

  @Override
  public CompletableFuture<LifeCycle.State> stopAsync() {
    CompletableFuture<LifeCycle.State> stopped = super.stopAsync();
    IOUtils.cleanup(LOGGER, socket);
    return stopped;
  }

  @Override
  public void run() throws InterruptedException {

    while (isRunning()) {
      try (Socket newSocket = new Socket()) {
        socket = newSocket;
        PeerConnection connection =
            PeerConnection.connectSocket(
                newSocket,
                NetUtils.createSocketAddr(getFollower().getPeer().getAddress()),
                token,
                SocketRpc.REPLY_TIMEOUT);
        findCommonEntry(connection);
        getFollower().setAttemptedToInstallSnapshot(); // Ratis requires it of a joining node.
        streamEntries(connection);
      } catch (IOException e) {
        LOGGER.debug("Cannot send to {}", getFollowerId(), e);
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  private void findCommonEntry(PeerConnection connection) throws IOException, InterruptedException {
    long nextIndex = getRaftLog().getNextIndex();
    while (isRunning()) {
      getFollower().setNextIndex(nextIndex);
      sendEntries(connection, createHeartbeat());
      AppendEntriesReplyProto reply = receiveReply(connection);
      if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
        return;
      }
      // A follower rejects without lowering the index while an import, requested by any leader, is
      // unconfirmed.
      if (reply.getNextIndex() < nextIndex && canReplicateFrom(reply.getNextIndex())) {
        nextIndex = reply.getNextIndex();
      } else {
        requestImport(connection);
        Thread.sleep(RETRY_DELAY);
        nextIndex = getRaftLog().getNextIndex();
      }
    }
  }

  /**
   * Returns whether the log has the entry at {@code nextIndex}, and the term of the one before it
   * is known.
   */
  private boolean canReplicateFrom(long nextIndex) {
    long startIndex = getRaftLog().getStartIndex();
    if (nextIndex > startIndex || startIndex == 0) {
      return true;
    }
    SnapshotInfo snapshot = getServer().getStateMachine().getLatestSnapshot();
    return snapshot != null && snapshot.getIndex() == nextIndex - 1;
  }

  /** Makes the follower start a checkpoint import, or load the one that it has finished. */
  private void requestImport(PeerConnection connection) throws IOException {
    // Ratis rejects an index below that of an earlier notification, so all leaders send the
    // maximum.
    TermIndex firstAvailableEntry = TermIndex.valueOf(leaderTerm, Long.MAX_VALUE);
    sendRequest(
        connection,
        SocketRpc.INSTALL_SNAPSHOT,
        newInstallSnapshotNotificationRequest(firstAvailableEntry));
    recordReply(connection.receiveMessage(InstallSnapshotReplyProto.parser()).getTerm());
  }

  private void streamEntries(PeerConnection connection) throws IOException, InterruptedException {
    LOGGER.info(
        "Replicating to {} from log index {}", getFollowerId(), getFollower().getNextIndex());
    Semaphore window = new Semaphore(MAX_OUTSTANDING_REQUESTS);
    Thread receiver =
        Thread.ofPlatform()
            .daemon()
            .name("raft-replies-" + getFollowerId())
            .start(() -> receiveAcknowledgements(connection, window));
    try {
      while (isRunning() && receiver.isAlive() && canReplicateFrom(getFollower().getNextIndex())) {
        sendNextRequest(connection, window);
      }
    } finally {
      releaseQuorumSlot();
    }
  }

  private void sendNextRequest(PeerConnection connection, Semaphore window)
      throws IOException, InterruptedException {
    if (!shouldSendAppendEntries()) {
      notifications.tryAcquire(getHeartbeatWaitTimeMs(), TimeUnit.MILLISECONDS);
      notifications.drainPermits();
    } else if (window.tryAcquire(RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS)) {
      long endIndex = getRaftLog().getNextIndex();
      AppendEntriesRequestProto request = newAppendEntriesRequest(getCallId(), false);
      sendEntries(connection, request != null ? request : createHeartbeat());
      if (!holdsQuorumSlot) {
        holdsQuorumSlot = awaitQuorumSlot(window, getFollower().getNextIndex() < endIndex);
      }
    } else {
      releaseQuorumSlot();
    }
  }

  /**
   * Waits up to the background interval for the follower's replies, and then for a free slot. A
   * follower that {@code hasBacklog} takes no slot, and waits only for its replies.
   */
  private boolean awaitQuorumSlot(Semaphore window, boolean hasBacklog)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + BACKGROUND_INTERVAL.toNanos();
    if (!window.tryAcquire(
        MAX_OUTSTANDING_REQUESTS, BACKGROUND_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
      return false;
    }
    window.release(MAX_OUTSTANDING_REQUESTS);
    return !hasBacklog
        && quorumSlots.tryAcquire(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private void releaseQuorumSlot() {
    if (holdsQuorumSlot) {
      holdsQuorumSlot = false;
      quorumSlots.release();
    }
  }

  private AppendEntriesRequestProto createHeartbeat() throws IOException {
    return newAppendEntriesRequest(getCallId(), true);
  }

  private void sendEntries(PeerConnection connection, AppendEntriesRequestProto request)
      throws IOException {
    boundsFile.addCommittedEntries(getRaftLog()); // The request reveals the commit index.
    getFollower().updateLastRpcSendTime(request.getEntriesCount() == 0);
    getFollower().increaseNextIndex(getFollower().getNextIndex() + request.getEntriesCount());
    // Followers have no use for the commit index and address of every other node.
    AppendEntriesRequestProto.Builder builder = request.toBuilder().clearCommitInfos();
    if (!request.hasPreviousLog()) {
      // Ratis takes an absent previous entry for index 0, not -1. The follower would commit an
      // entry of its own that it has not compared, and then refuse to replace it.
      builder.setLeaderCommit(Math.min(request.getLeaderCommit(), request.getEntriesCount() - 1L));
    }
    sendRequest(connection, SocketRpc.APPEND_ENTRIES, builder.build());
  }

  private void sendRequest(PeerConnection connection, int type, MessageLite request)
      throws IOException {
    // A request that was built during a step-down can contain another leader's term or entries.
    if (!isRunning() || getServer().getInfo().getCurrentTerm() != leaderTerm) {
      throw new IOException("This node no longer leads term " + leaderTerm);
    }
    if (isFollowerLeaving()) {
      throw new IOException(getFollowerId() + " is being removed");
    }
    connection.sendRequest(type, request);
  }

  /**
   * A node that restarts with the entry of its removal neither votes nor runs for election. It must
   * therefore never have the longest log, which the recovering members would wait for.
   */
  private boolean isFollowerLeaving() {
    RaftConfiguration configuration = getServer().getRaftConf();
    return configuration.getPreviousPeers().contains(getFollower().getPeer())
        && !configuration.getCurrentPeers().contains(getFollower().getPeer());
  }

  private void receiveAcknowledgements(PeerConnection connection, Semaphore window) {
    try (connection) {
      for (AppendEntriesReplyProto reply = receiveReply(connection);
          reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS;
          reply = receiveReply(connection)) {
        if (getFollower().updateMatchIndex(reply.getMatchIndex())) {
          getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
        window.release();
      }
    } catch (IOException e) {
      LOGGER.info("Replication to {} stopped: {}", getFollowerId(), e.getMessage());
    }
  }

  private AppendEntriesReplyProto receiveReply(PeerConnection connection) throws IOException {
    AppendEntriesReplyProto reply = connection.receiveMessage(AppendEntriesReplyProto.parser());
    recordReply(reply.getTerm());
    return reply;
  }

  private void recordReply(long followerTerm) throws IOException {
    if (followerTerm > leaderTerm) {
      onFollowerTerm(followerTerm);
      throw new IOException(getFollowerId() + " is in the later term " + followerTerm);
    }
    getFollower().updateLastRpcResponseTime();
  }
}
