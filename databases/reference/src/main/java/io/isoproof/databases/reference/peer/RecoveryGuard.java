package io.isoproof.databases.reference.peer;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;

/**
 * Raft assumes that a node keeps what it has synced, but a node cannot tell an old or empty disk
 * from a current one. After every start, this class therefore rejects the Raft requests that could
 * contradict an earlier vote or acknowledgement. Thread-safe.
 */
public final class RecoveryGuard {
  private final BoundsFile boundsFile;
  private volatile boolean caughtUp;
  private volatile long candidacyStartNanos = System.nanoTime();

  public RecoveryGuard(BoundsFile boundsFile) {
    this.boundsFile = boundsFile;
  }

  BoundsFile getBoundsFile() {
    return boundsFile;
  }

  /** Returns whether this node's log has reached its bounds, at the last {@link #getStatus}. */
  public boolean isCaughtUp() {
    return caughtUp;
  }

  /** Keeps this node from asking for votes, so that another wins the next election. */
  public void suspendCandidacy(Duration duration) {
    candidacyStartNanos = System.nanoTime() + duration.toNanos();
  }

  /** Throws unless this node may send {@code request}. A candidate counts its own vote. */
  void checkOwnCandidacy(RequestVoteRequestProto request) throws IOException {
    if (System.nanoTime() - candidacyStartNanos < 0) {
      throw new IOException("This node leaves the election to the others");
    }
    checkCandidate(request);
  }

  synchronized void updateBounds(RecoveryBounds newBounds) {
    boundsFile.limitEarlierBounds(newBounds);
  }

  /** Throws unless this node may follow the leader of {@code leaderTerm}. */
  synchronized void checkLeaderTerm(long leaderTerm) throws IOException {
    RecoveryBounds required = requireBounds();
    if (leaderTerm < required.term()) {
      throw new IOException("Leader term " + leaderTerm + " is below " + required);
    }
    boundsFile.addTerm(leaderTerm);
  }

  /** Throws unless this node may vote for the sender of {@code request}, which can be itself. */
  synchronized void checkCandidate(RequestVoteRequestProto request) throws IOException {
    RecoveryBounds required = requireBounds();
    TermIndex lastEntry = TermIndex.valueOf(request.getCandidateLastEntry());
    if (!required.isReachedBy(lastEntry)) {
      throw new IOException("The candidate's last entry " + lastEntry + " is below " + required);
    }
    if (request.getPreVote()) {
      boundsFile.addPreVote(request.getCandidateTerm() + 1);
    } else if (request.getCandidateTerm() <= required.voteTerm()) {
      throw new IOException("This node may have voted in term " + request.getCandidateTerm());
    } else {
      boundsFile.addTerm(request.getCandidateTerm());
    }
  }

  /**
   * Returns the status of {@code division}, which must have no append in progress as a follower.
   */
  synchronized PeerStatus getStatus(RaftServer.Division division) {
    // Ratis changes the role and the term under this monitor.
    synchronized (division) {
      long term = division.getInfo().getCurrentTerm();
      TermIndex lastEntry = getLastEntry(division);
      RecoveryBounds bounds = boundsFile.getEarlierBounds().orElse(null);
      if (bounds == null) {
        return new PeerStatus(false, false, term, term, lastEntry);
      }
      caughtUp = bounds.isReachedBy(lastEntry);
      return new PeerStatus(
          caughtUp,
          division.getInfo().isLeader(),
          Math.max(term, bounds.term()),
          Collections.max(List.of(term, boundsFile.getProposedTerm(), bounds.voteTerm())),
          lastEntry);
    }
  }

  private static TermIndex getLastEntry(RaftServer.Division division) {
    TermIndex lastLogEntry =
        Objects.requireNonNullElse(
            division.getRaftLog().getLastEntryTermIndex(), RecoveryBounds.NO_ENTRY);
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    return snapshot == null
        ? lastLogEntry
        : Collections.max(List.of(lastLogEntry, snapshot.getTermIndex()));
  }

  private RecoveryBounds requireBounds() throws IOException {
    return boundsFile
        .getEarlierBounds()
        .orElseThrow(
            () ->
                new IOException(
                    "Too few peers have reported their status since this node started"));
  }
}
