package io.isoproof.checker.graph;

import io.isoproof.history.SweepKind;

/** The kinds of the final sweep's ok transactions. Threads use it as they use a {@link RankSet}. */
public final class SweepKinds {
  private final RankSet conclusiveRanks = new RankSet();
  private final RankSet pinnedRanks = new RankSet();

  public void addTransaction(long rank, SweepKind kind) {
    switch (kind) {
      case CONCLUSIVE -> conclusiveRanks.add(rank);
      case PINNED -> pinnedRanks.add(rank);
      case NONE, ROUTED -> {}
    }
  }

  public boolean isConclusive(long rank) {
    return conclusiveRanks.contains(rank);
  }

  /** Returns whether the transaction is {@link SweepKind#PINNED}, and so must get no edge. */
  public boolean isPinned(long rank) {
    return pinnedRanks.contains(rank);
  }

  void ensureCapacity(long rankCount) {
    conclusiveRanks.ensureCapacity(rankCount);
    pinnedRanks.ensureCapacity(rankCount);
  }
}
