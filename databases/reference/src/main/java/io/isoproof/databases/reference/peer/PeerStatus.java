package io.isoproof.databases.reference.peer;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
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
