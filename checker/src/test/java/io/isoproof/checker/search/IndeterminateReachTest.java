package io.isoproof.checker.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.EdgeBuffer;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.PageBuilder;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.storage.BumpAllocator;
import io.isoproof.checker.storage.MemoryPool;
import io.isoproof.checker.storage.PackedColumnWriter;
import io.isoproof.checker.storage.ReadAhead;
import io.isoproof.history.storage.MappedPageLimiter;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Pages have 4 vertices. The indeterminate ones form the path 20, 4, 12. */
class IndeterminateReachTest {
  @AutoClose private final MemoryPool memory = new MemoryPool(1 << 20, Path.of("unused"));
  private final DependencyGraph graph =
      new DependencyGraph(2, new MappedPageLimiter(0), new ReadAhead());
  private final IndeterminateReach reach =
      new IndeterminateReach(graph, new TimelineUnion(new Timeline(graph)));

  @BeforeEach
  void createIndeterminatePath() {
    graph.growTo(100, 0);
    for (long rank : new long[] {4, 12, 20}) {
      graph.getIndeterminateRanks().add(rank);
    }
    addEdge(20, 4);
    addEdge(4, 12);
  }

  @Test
  void excludesVerticesThatNoLaterTransactionReaches() {
    assertThat(reach.mayShareCycle(12, 24)).isFalse();
    assertThat(reach.mayShareCycle(20, 24)).isFalse();
  }

  @Test
  void lateCommitExtendsTheReachOfItsIndeterminateSuccessors() {
    int version = reach.getVersion(3);

    addEdge(80, 20);

    assertThat(reach.mayShareCycle(12, 80)).isTrue();
    assertThat(reach.mayShareCycle(12, 84)).isFalse();
    assertThat(reach.getVersion(3)).isGreaterThan(version);
  }

  @Test
  void edgeFromAnEarlierTransactionChangesNoVersion() {
    int version = reach.getVersion(3);

    addEdge(1, 12);

    assertThat(reach.getVersion(3)).isEqualTo(version);
  }

  private void addEdge(long source, long target) {
    EdgeBuffer edges = new EdgeBuffer(graph);
    edges.addEdge(source, target, EdgeKind.WRITE_WRITE);
    edges.flush();
    new PageBuilder(graph, new PackedColumnWriter(new BumpAllocator(memory)), 100)
        .buildPage(graph.getPage(graph.getPageIndex(target)));
    reach.updateBounds();
  }
}
