package io.isoproof.checker.evidence;

import io.isoproof.checker.search.CycleTypes;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Claim;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/** Reduces one closed walk to a minimal cycle. One thread owns an instance. */
final class CycleMinimizer {
  private final DependencyRelation relation;

  CycleMinimizer(DependencyRelation relation) {
    this.relation = relation;
  }

  Claim.Cycle minimizeWalk(List<LoadedTransaction> walk, AnomalyType type) {

    WalkShortener shortener = new WalkShortener(relation, type);
    return minimizeAmong(shortener.shortenWalk(walk).stream().distinct().toList(), type);
  }

  /** Takes a shortest cycle of the narrowest type. */
  private Claim.Cycle minimizeAmong(List<LoadedTransaction> transactions, AnomalyType widestType) {

    InducedSubgraph whole = new InducedSubgraph(transactions, relation);
    InducedSubgraph committed =
        new InducedSubgraph(
            transactions.stream().filter(relation::hasCertainlyCommitted).toList(), relation);
    for (AnomalyType type : CycleTypes.listIncludedTypes(widestType)) {
      InducedSubgraph subgraph = type.isWriteCycle() ? committed : whole;
      LongList cycle = subgraph.findShortestCycle(type);
      if (!cycle.isEmpty()) {
        return subgraph.createClaim(type, cycle);
      }
    }

    throw new UnprovableClaimException(
        "transactions "
            + transactions.stream().map(LoadedTransaction::getRank).toList()
            + " form no cycle of type "
            + widestType,
        null);
  }
}
