package io.isoproof.databases.reference.peer;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Collection;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a node reports to a peer that has just started.
 *
 * @param caughtUp whether the node has caught up since its own start
 * @param leader whether the node leads {@code term}
 * @param proposedTerm the highest term in which a candidate may hold this node's vote or pre-vote
 */
record PeerStatus(
    boolean caughtUp, boolean leader, long term, long proposedTerm, TermIndex lastEntry) {
  static PeerStatus readFrom(DataInputStream input) throws IOException {
    return new PeerStatus(
        input.readBoolean(),
        input.readBoolean(),
        input.readLong(),
        input.readLong(),
        TermIndex.valueOf(input.readLong(), input.readLong()));
  }

  /**
   * Returns what a recovering peer may rely on, given this node's latest {@code configuration}. A
   * majority of all nodes need not intersect one of fewer members, so the node counts as caught up
   * only if all are members. A node that is no member yet cannot be elected, and no commit depends
   * on it, so its log is no bound.
   */
  PeerStatus restrictTo(RaftConfiguration configuration, RaftPeerId nodeId, int nodeCount) {
    Collection<RaftPeer> previousPeers = configuration.getPreviousPeers();
    Collection<RaftPeer> members =
        previousPeers.isEmpty() ? configuration.getCurrentPeers() : previousPeers;
    return new PeerStatus(
        caughtUp && previousPeers.isEmpty() && members.size() == nodeCount,
        leader,
        term,
        proposedTerm,
        members.stream().map(RaftPeer::getId).anyMatch(nodeId::equals)
            ? lastEntry
            : RecoveryBounds.NO_ENTRY);
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeBoolean(caughtUp);
    output.writeBoolean(leader);
    output.writeLong(term);
    output.writeLong(proposedTerm);
    output.writeLong(lastEntry.getTerm());
    output.writeLong(lastEntry.getIndex());
    output.flush();
  }
}
