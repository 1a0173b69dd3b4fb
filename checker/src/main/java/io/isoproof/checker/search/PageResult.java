package io.isoproof.checker.search;

import io.isoproof.checker.graph.Timeline;
import io.isoproof.proof.AnomalyType;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The types of cycle that one page owns, and what that result depends on. It is immutable once the
 * constructing worker has returned.
 */
final class PageResult {
  private static final int PROBE_BUDGET_DIVISOR = 32;

  private final Set<AnomalyType> cyclicTypes = EnumSet.noneOf(AnomalyType.class);
  private final Set<AnomalyType> undecidedTypes = EnumSet.noneOf(AnomalyType.class);
  private final SearchFootprint footprint;
  private final boolean wasPageEmpty;

  private boolean hasSearchedWriteCycles;

  /** Searches a page for {@code types}, widest first, so that an acyclic graph settles others. */
  PageResult(
      DepthFirstSearch search,
      PageVersions versions,
      Timeline timeline,
      List<AnomalyType> types,
      int pageIndex,
      boolean wasPageEmpty,
      long visitBudget) {
    this.wasPageEmpty = wasPageEmpty;
    search.prefetchPage(pageIndex);
    footprint = new SearchFootprint(timeline, pageIndex, pageIndex);
    if (types.contains(AnomalyType.G2_ITEM) && types.getLast() != AnomalyType.G2_ITEM) {
      probeWriteSkew(search, versions, types, pageIndex, visitBudget / PROBE_BUDGET_DIVISOR);
    }
    List<AnomalyType> acyclicTypes = new ArrayList<>();
    for (AnomalyType type : types.reversed()) {
      if (cyclicTypes.contains(type)
          || acyclicTypes.stream().anyMatch(acyclic -> CycleTypes.includes(acyclic, type))) {
        continue;
      }
      hasSearchedWriteCycles |= type.isWriteCycle();
      switch (search.searchPages(type, IntList.of(pageIndex), visitBudget, _ -> false)) {
        case ACYCLIC -> acyclicTypes.add(type);
        case CYCLIC -> cyclicTypes.add(type);
        case OVER_BUDGET -> undecidedTypes.add(type);
      }
      footprint.addSearch(search, versions);
    }
  }

  /** Under snapshot isolation, most pages have a write skew, which settles all wider types. */
  private void probeWriteSkew(
      DepthFirstSearch search,
      PageVersions versions,
      List<AnomalyType> types,
      int pageIndex,
      long visitBudget) {
    if (search.searchPages(AnomalyType.G2_ITEM, IntList.of(pageIndex), visitBudget, _ -> false)
        == DepthFirstSearch.Status.CYCLIC) {
      types.stream()
          .filter(type -> CycleTypes.includes(type, AnomalyType.G2_ITEM))
          .forEach(cyclicTypes::add);
    }
    footprint.addSearch(search, versions);
  }

  /** Returns whether the page had never been built when it was searched. */
  boolean wasPageEmpty() {
    return wasPageEmpty;
  }

  boolean isAcyclicForAllTypes() {
    return cyclicTypes.isEmpty() && undecidedTypes.isEmpty();
  }

  /** Returns false if an acyclic wider graph rules out G0, whichever transactions committed. */
  boolean hasSearchedWriteCycles() {
    return hasSearchedWriteCycles;
  }

  boolean isCyclic(AnomalyType type) {
    return cyclicTypes.contains(type);
  }

  /** Returns whether the search for {@code type} ran out of budget. */
  boolean isUndecided(AnomalyType type) {
    return undecidedTypes.contains(type);
  }

  /** Returns whether the page owns a cycle of a type that {@code type} strictly includes. */
  boolean hasNarrowerCycle(AnomalyType type) {
    for (AnomalyType other : cyclicTypes) {
      if (other != type && CycleTypes.includes(type, other)) {
        return true;
      }
    }
    return false;
  }

  boolean hasSpecificCycle(AnomalyType type) {
    return isCyclic(type) && !hasNarrowerCycle(type);
  }

  boolean hasUndecidedType() {
    return !undecidedTypes.isEmpty();
  }

  boolean dependsOn(BitSet pageIndexes) {
    return footprint.intersects(pageIndexes);
  }

  boolean isStale(PageVersions versions, Timeline timeline) {
    return footprint.isStale(versions, timeline);
  }
}
