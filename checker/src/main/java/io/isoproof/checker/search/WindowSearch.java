package io.isoproof.checker.search;

import io.isoproof.checker.count.TransactionOrigins;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.proof.AnomalyType;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds short cycles near a period of wall time, in a few of the pages where {@code search} has not
 * ruled them out. The pipeline's thread uses an instance.
 */
public record WindowSearch(
    DependencyGraph graph,
    TimelineUnion timelines,
    CycleSearch search,
    WorkerPool pool,
    TransactionOrigins origins,
    long visitsPerPage) {
  private static final int MAX_PAGE_COUNT = 3;
  private static final int CYCLES_PER_PAGE = 64;

  /** Returns cycles of {@code type} from pages that overlap {@code [startSecond, endSecond)}. */
  public List<CycleCandidate> findCycles(AnomalyType type, long startSecond, long endSecond) {
    List<AnomalyType> types = List.of(type);
    List<Integer> pages =
        IntStream.range(0, graph.getPageCount())
            .filter(page -> graph.getPage(page).getBaseVertex() < graph.getTransactionCount())
            .filter(page -> !search.selectPossibleTypes(page, types).isEmpty())
            .boxed()
            .toList();
    int from = Math.max(0, countPagesBefore(pages, startSecond) - 1);
    int count = countPagesBefore(pages, endSecond) - from;
    List<Integer> selectedPages =
        IntStream.range(0, Math.min(count, MAX_PAGE_COUNT))
            .mapToObj(index -> pages.get(from + index * count / Math.min(count, MAX_PAGE_COUNT)))
            .toList();
    return pool
        .mapInputs(
            selectedPages,
            (worker, page) ->
                new ExampleFinder(graph, timelines, search.getDepthFirstSearch(worker))
                    .findShortCycles(type, page, CYCLES_PER_PAGE, visitsPerPage))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  /** A binary search, because ranks ascend with wall time, apart from clock skew and latency. */
  private int countPagesBefore(List<Integer> pages, long second) {
    int low = 0;
    int high = pages.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (origins.getSecond(graph.getPage(pages.get(middle)).getBaseVertex()) < second) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
