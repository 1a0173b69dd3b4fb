package io.isoproof.checker.search;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.IndeterminateSources;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.graph.TimelineUnion;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * For each page, a bound on the last page with an ok transaction that reaches one of its
 * indeterminate transactions through indeterminate ones alone. No cycle that a later page owns
 * contains them, so its search neither reads the page nor depends on it.
 *
 * <p>The pipeline's thread updates an instance, and any thread may read it between updates.
 */
final class IndeterminateReach {
  /** If the bounds still change after this many rounds of propagation, none is used. */
  private static final int MAX_ROUND_COUNT = 8;

  private final DependencyGraph graph;
  private final TimelineUnion timelines;
  private int[] lastPages = IntArrays.EMPTY_ARRAY;
  private int[] versions = IntArrays.EMPTY_ARRAY;

  /**
   * The indeterminate transactions of a page have such predecessors in {@code [fromPage, toPage)}.
   */
  private record Link(int pageIndex, int fromPage, int toPage) {}

  IndeterminateReach(DependencyGraph graph, TimelineUnion timelines) {
    this.graph = graph;
    this.timelines = timelines;
  }

  /** Returns false if the indeterminate {@code vertex} is on no cycle that {@code root} owns. */
  boolean mayShareCycle(long vertex, long root) {
    return lastPages[graph.getPageIndex(vertex)] >= graph.getPageIndex(root);
  }

  /** Returns a number that increases whenever the bound of a page changes. */
  int getVersion(int pageIndex) {
    return versions[pageIndex];
  }

  /** Computes the bounds for the published graph and timeline. */
  void updateBounds() {
    int pageCount = graph.getPageCount();
    // A segment tree of maxima, whose second half has the bounds.
    int[] tree = new int[2 * pageCount];
    List<Link> links = new ArrayList<>();
    for (int page = 0; page < pageCount; page++) {
      IndeterminateSources sources = graph.getPage(page).getAdjacency().indeterminateSources();
      tree[pageCount + page] =
          Math.max(
              findLastRealtimeSource(page), graph.getPageIndex(Math.max(0, sources.maxSource())));
      if (sources.maxIndeterminateSource() >= 0) {
        links.add(
            new Link(
                page,
                graph.getPageIndex(sources.minIndeterminateSource()),
                graph.getPageIndex(sources.maxIndeterminateSource()) + 1));
      }
    }
    if (!propagateBounds(tree, links)) {
      Arrays.fill(tree, Integer.MAX_VALUE);
    }
    versions = Arrays.copyOf(versions, pageCount);
    for (int page = 0; page < lastPages.length; page++) {
      versions[page] += lastPages[page] == tree[pageCount + page] ? 0 : 1;
    }
    lastPages = Arrays.copyOfRange(tree, pageCount, tree.length);
  }

  /**
   * Returns the last page, from {@code pageIndex} on, that can have a real-time edge into that one.
   */
  private int findLastRealtimeSource(int pageIndex) {
    IntList timelineIndexes = timelines.getTimelineIndexes(pageIndex);
    int lastPage = pageIndex;
    for (int index = 0; index < timelineIndexes.size(); index++) {
      Timeline timeline = timelines.getTimelines().get(timelineIndexes.getInt(index));
      lastPage = Math.max(lastPage, findLastSourceOn(timeline, pageIndex));
    }
    return lastPage;
  }

  private static int findLastSourceOn(Timeline timeline, int pageIndex) {
    long maxStart = timeline.getPage(pageIndex).maxStart();
    int lastPage = pageIndex;
    for (int step = 1; step > 0; ) {
      if (timeline.getMinEndFrom(lastPage + step) < maxStart) {
        lastPage += step;
        step *= 2;
      } else {
        step /= 2;
      }
    }
    return lastPage;
  }

  /** Returns whether the bounds reached a fixed point. */
  private static boolean propagateBounds(int[] tree, List<Link> links) {
    for (int node = tree.length / 2 - 1; node > 0; node--) {
      tree[node] = Math.max(tree[2 * node], tree[2 * node + 1]);
    }
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      boolean hasChanged = false;
      for (Link link : round % 2 == 0 ? links.reversed() : links) {
        int bound = findMaximum(tree, link.fromPage(), link.toPage());
        for (int node = tree.length / 2 + link.pageIndex();
            node > 0 && tree[node] < bound;
            node /= 2) {
          tree[node] = bound;
          hasChanged = true;
        }
      }
      if (!hasChanged) {
        return true;
      }
    }
    return false;
  }

  private static int findMaximum(int[] tree, int fromPage, int toPage) {
    int maximum = 0;
    int from = tree.length / 2 + fromPage;
    int to = tree.length / 2 + toPage;
    for (; from < to; from = (from + 1) / 2, to /= 2) {
      maximum = Math.max(maximum, Math.max(tree[from], tree[to - 1]));
    }
    return maximum;
  }
}
