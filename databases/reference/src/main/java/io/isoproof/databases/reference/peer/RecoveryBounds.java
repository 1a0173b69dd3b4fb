package io.isoproof.databases.reference.peer;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Upper bounds on what this node contributed to any majority before its last start.
 *
 * @param term leaders of earlier terms may have been replaced with this node's vote
 * @param voteTerm this node may have voted in any term up to this one
 * @param lastEntry a log that ends at or after this entry has every entry that was, or can still
 *     be, committed with an earlier acknowledgement of this node
 */
record RecoveryBounds(long term, long voteTerm, TermIndex lastEntry) {
  static final TermIndex NO_ENTRY = TermIndex.valueOf(0, -1);

  /** The bounds of a node that has never run. */
  static final RecoveryBounds INITIAL = new RecoveryBounds(0, 0, NO_ENTRY);

  /**
   * Returns the bounds if {@code replies} come from all {@code peerCount} other nodes, or from
   * enough caught-up ones to intersect every majority. The latter must include the latest leader,
   * which may still count this node's acknowledgement of an entry that no other node has.
   */
  static Optional<RecoveryBounds> deriveBounds(List<PeerStatus> replies, int peerCount) {
    long term = replies.stream().mapToLong(PeerStatus::term).max().orElse(0);
    TermIndex lastEntry =
        replies.stream().map(PeerStatus::lastEntry).max(Comparator.naturalOrder()).orElse(NO_ENTRY);
    if (replies.size() == peerCount) {
      return Optional.of(new RecoveryBounds(term, term, lastEntry));
    }
    if (replies.stream().filter(PeerStatus::caughtUp).count() <= peerCount / 2
        || replies.stream().noneMatch(reply -> reply.leader() && reply.term() == term)) {
      return Optional.empty();
    }
    // An unreachable candidate may hold this node's vote, but a majority has seen its pre-vote.
    long voteTerm = replies.stream().mapToLong(PeerStatus::proposedTerm).max().orElseThrow();
    return Optional.of(new RecoveryBounds(term, voteTerm, lastEntry));
  }

  /** Returns the lower of each pair of bounds, since each bound holds by itself. */
  RecoveryBounds intersectWith(RecoveryBounds other) {
    return new RecoveryBounds(
        Math.min(term, other.term),
        Math.min(voteTerm, other.voteTerm),
        isReachedBy(other.lastEntry) ? lastEntry : other.lastEntry);
  }

  /** Returns the higher of each pair of bounds, which cover what either covers. */
  RecoveryBounds uniteWith(RecoveryBounds other) {
    return new RecoveryBounds(
        Math.max(term, other.term),
        Math.max(voteTerm, other.voteTerm),
        isReachedBy(other.lastEntry) ? other.lastEntry : lastEntry);
  }

  boolean isReachedBy(TermIndex entry) {
    return entry.compareTo(lastEntry) >= 0;
  }
}
