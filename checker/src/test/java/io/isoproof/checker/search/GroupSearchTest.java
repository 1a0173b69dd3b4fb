package io.isoproof.checker.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.EdgeBuffer;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.PageBuilder;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.parallel.WorkerLocal;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.checker.storage.BumpAllocator;
import io.isoproof.checker.storage.MemoryPool;
import io.isoproof.checker.storage.PackedColumnWriter;
import io.isoproof.checker.storage.ReadAhead;
import io.isoproof.history.storage.MappedPageLimiter;
import io.isoproof.proof.AnomalyType;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Pages have 4 vertices. The path from 40 down to 0 exceeds the budget of each page's search. */
class GroupSearchTest {
  private static final int PATH_END = 40;
  private static final long VISITS_PER_PAGE = 2;

  @AutoClose private final MemoryPool memory = new MemoryPool(1 << 20, Path.of("unused"));
  @AutoClose private final WorkerPool pool = new WorkerPool(1, () -> {});
  private final DependencyGraph graph =
      new DependencyGraph(2, new MappedPageLimiter(0), new ReadAhead());
  private final Timeline timeline = new Timeline(graph);
  private final TimelineUnion timelines = new TimelineUnion(timeline);
  private final IndeterminateReach reach = new IndeterminateReach(graph, timelines);

  @BeforeEach
  void createPath() {
    graph.growTo(100, 0);
    for (long vertex = 0; vertex < PATH_END; vertex++) {
      addEdge(vertex + 1, vertex);
    }
  }

  @Test
  void resultIsKeptUntilAVisitedPageChanges() {
    GroupSearch search =
        new GroupSearch(
            graph,
            timeline,
            pool,
            new WorkerLocal<>(pool, () -> new DepthFirstSearch(graph, timelines, reach)));
    GroupSearch.Result first = searchFirstPage(search);

    addEdge(80, 90);
    assertThat(searchFirstPage(search)).isSameAs(first);
    assertThat(first.status()).isEqualTo(DepthFirstSearch.Status.ACYCLIC);

    addEdge(0, PATH_END);
    assertThat(searchFirstPage(search).status()).isEqualTo(DepthFirstSearch.Status.CYCLIC);
  }

  @Test
  void acyclicGroupRulesOutWriteCyclesUntilAnEdgeClosesOne() {
    CycleSearch search =
        new CycleSearch(
            graph, timelines, pool, Set.of(AnomalyType.G0, AnomalyType.G1C), VISITS_PER_PAGE);
    search.updatePages();
    assertThat(search.mayHaveWriteCycles()).isFalse();

    addEdge(0, PATH_END);
    search.updatePages();

    assertThat(search.mayHaveWriteCycles()).isTrue();
    assertThat(search.findRemainingCycles(AnomalyType.G0, false, false))
        .singleElement()
        .satisfies(cycle -> assertThat(cycle.ranks().size()).isEqualTo(PATH_END + 1));
  }

  private GroupSearch.Result searchFirstPage(GroupSearch search) {
    reach.updateBounds();
    search.updateVersions(new PageVersions(graph, timeline, reach));
    return search.searchGroups(AnomalyType.G1C, List.of(IntList.of(0)), Long.MAX_VALUE).getFirst();
  }

  private void addEdge(long source, long target) {
    EdgeBuffer edges = new EdgeBuffer(graph);
    edges.addEdge(source, target, EdgeKind.WRITE_WRITE);
    edges.flush();
    new PageBuilder(graph, new PackedColumnWriter(new BumpAllocator(memory)), 100)
        .buildPage(graph.getPage(graph.getPageIndex(target)));
  }
}
