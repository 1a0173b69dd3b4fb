package io.isoproof.checker.evidence;

import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.inference.KeyView;
import io.isoproof.checker.search.CycleCandidate;
import io.isoproof.checker.search.CycleTypes;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Claim;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.LongFunction;

/** Reduces a closed walk to a minimal cycle. One thread owns an instance. */
final class CycleMinimizer {
  private final TransactionCache history;
  private final Timeline timeline;
  private final LongFunction<KeyView> keyLoader;

  CycleMinimizer(TransactionCache history, Timeline timeline, LongFunction<KeyView> keyLoader) {
    this.history = history;
    this.timeline = timeline;
    this.keyLoader = keyLoader;
  }

  Claim.Cycle minimizeCycle(CycleCandidate candidate) {
    List<LoadedTransaction> walk =
        candidate.ranks().longStream().mapToObj(history::loadTransaction).toList();
    WalkShortener shortener = new WalkShortener(createRelation(walk), candidate.type());
    return minimizeAmong(
        shortener.shortenWalk(walk).stream().distinct().toList(), candidate.type());
  }

  /** Takes a shortest cycle of the narrowest type, until it has all of the transactions. */
  private Claim.Cycle minimizeAmong(List<LoadedTransaction> transactions, AnomalyType widestType) {
    InducedSubgraph subgraph = new InducedSubgraph(transactions, createRelation(transactions));
    for (AnomalyType type : CycleTypes.listIncludedTypes(widestType)) {
      LongList cycle = subgraph.findShortestCycle(type);
      if (!cycle.isEmpty()) {
        return cycle.size() == transactions.size()
            ? subgraph.createClaim(type, cycle)
            : minimizeAmong(subgraph.listTransactions(cycle), type);
      }
    }
    throw new IllegalStateException(
        "transactions "
            + transactions.stream().map(LoadedTransaction::getRank).toList()
            + " form no cycle of type "
            + widestType);
  }

  private DependencyRelation createRelation(List<LoadedTransaction> transactions) {
    return new DependencyRelation(history, timeline, keyLoader, transactions);
  }
}
