package io.isoproof.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.EdgeBuffer;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.PageBuilder;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.checker.search.CycleCandidate;
import io.isoproof.checker.search.CycleSearch;
import io.isoproof.checker.storage.BumpAllocator;
import io.isoproof.checker.storage.MemoryPool;
import io.isoproof.checker.storage.PackedColumnWriter;
import io.isoproof.checker.storage.ReadAhead;
import io.isoproof.history.storage.MappedPageLimiter;
import io.isoproof.proof.AnomalyType;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the graph and the search at ranks that do not fit 32 bits, without such a long history. */
class LargeRankTest {
  @Test
  void findsCycleWhoseRanksDifferOnlyAbove32Bits(@TempDir Path directory) {
    long low = 5;
    long high = (1L << 32) + low;
    try (MemoryPool memory = new MemoryPool(Long.MAX_VALUE, directory);
        WorkerPool pool = new WorkerPool(1, () -> {})) {
      DependencyGraph graph = new DependencyGraph(16, new MappedPageLimiter(0), new ReadAhead());
      graph.growTo(high + 1, 0);
      EdgeBuffer edges = new EdgeBuffer(graph);
      edges.addEdge(low, high, EdgeKind.WRITE_WRITE);
      edges.addEdge(high, low, EdgeKind.WRITE_WRITE);
      edges.flush();
      PageBuilder builder =
          new PageBuilder(graph, new PackedColumnWriter(new BumpAllocator(memory)), 1);
      graph.listChangedPages(0, graph.getPageCount()).forEach(builder::buildPage);
      CycleSearch search =
          new CycleSearch(
              graph, new TimelineUnion(new Timeline(graph)), pool, Set.of(AnomalyType.G0), 100);

      search.updatePages();

      assertThat(search.findExamples(AnomalyType.G0, 1))
          .flatExtracting(CycleCandidate::ranks)
          .containsExactlyInAnyOrder(low, high);
    }
  }
}
