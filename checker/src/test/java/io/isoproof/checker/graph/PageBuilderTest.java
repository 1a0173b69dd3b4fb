package io.isoproof.checker.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.storage.BumpAllocator;
import io.isoproof.checker.storage.MemoryPool;
import io.isoproof.checker.storage.PackedColumn;
import io.isoproof.checker.storage.PackedColumnWriter;
import io.isoproof.checker.storage.ReadAhead;
import io.isoproof.history.storage.MappedPageLimiter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PageBuilderTest {
  private static final int DISTANT_EDGE_COUNT = 4;

  @AutoClose private final MemoryPool memory = new MemoryPool(1 << 20, Path.of("unused"));
  private final DependencyGraph graph =
      new DependencyGraph(4, new MappedPageLimiter(0), new ReadAhead());
  private final EdgeBuffer edges = new EdgeBuffer(graph);
  private final PageBuilder builder =
      new PageBuilder(graph, new PackedColumnWriter(new BumpAllocator(memory)), DISTANT_EDGE_COUNT);

  @BeforeEach
  void createTwoPages() {
    graph.growTo(32, 0);
  }

  @Test
  void keepsThePageVersionIfChangesCancelEachOther() {
    edges.addEdge(16, 17, EdgeKind.WRITE_WRITE);
    int version = buildSecondPage().getVersion();

    edges.removeEdge(16, 17, EdgeKind.WRITE_WRITE);
    edges.addEdge(16, 17, EdgeKind.WRITE_WRITE);
    assertThat(buildSecondPage().getVersion()).isEqualTo(version);

    edges.removeEdge(16, 17, EdgeKind.WRITE_WRITE);
    edges.addEdge(17, 16, EdgeKind.WRITE_WRITE);
    assertThat(buildSecondPage().getVersion()).isGreaterThan(version);
    assertThat(graph.sumOverPages(Adjacency::dependencyCount)).isEqualTo(1);
  }

  @Test
  void buildsDeferredAndLateEdgesTogether() {
    edges.addEdge(16, 17, EdgeKind.WRITE_WRITE);
    edges.flush();
    builder.deferChanges(graph.getPage(1));
    assertThat(graph.getPendingEdgeCount()).isZero();
    assertThat(graph.listChangedPages(0, 2)).containsExactly(graph.getPage(1));

    edges.addEdge(17, 18, EdgeKind.WRITE_WRITE);

    assertThat(buildSecondPage().getVersion()).isEqualTo(1);
    assertThat(graph.sumOverPages(Adjacency::dependencyCount)).isEqualTo(2);
  }

  @Test
  void limitsTheQueuedEdgesWhileOneTaskAddsThem() {
    EdgeBuffer limited = new EdgeBuffer(graph, () -> builder.limitQueuedChanges(1_000));
    for (int index = 0; index < 200_000; index++) {
      limited.addEdge(0, 16 + index % 16, EdgeKind.READ_WRITE);
    }
    limited.flush();

    assertThat(graph.getPendingEdgeCount()).isLessThan(40_000);
    buildSecondPage();
    assertThat(graph.sumOverPages(Adjacency::dependencyCount)).isEqualTo(200_000);
  }

  @Test
  void rewritesOnlyTheDistantPartThatLosesAnEdge() {
    addReadsOfFirstPage(20);
    Adjacency firstPart = buildSecondPage().getParts().get(1);
    addReadsOfFirstPage(21);
    buildSecondPage();

    edges.removeEdge(0, 21, EdgeKind.WRITE_READ);
    List<Adjacency> parts = buildSecondPage().getParts();

    assertThat(parts.get(1)).isSameAs(firstPart);
    assertThat(parts)
        .map(Adjacency::dependencyCount)
        .containsExactly(0, DISTANT_EDGE_COUNT, DISTANT_EDGE_COUNT - 1);
  }

  @Test
  void ranksRootsByTheEdgesIntoTheirReaders() {
    graph.getIndeterminateRanks().add(3);
    for (long root = 16; root < 20; root++) {
      edges.addEdge(root + 10, root, EdgeKind.READ_WRITE);
    }
    edges.addEdge(15, 26, EdgeKind.WRITE_READ);
    edges.addEdge(17, 27, EdgeKind.READ_WRITE);
    edges.addEdge(18, 28, EdgeKind.WRITE_READ);
    edges.addEdge(3, 29, EdgeKind.WRITE_READ);
    edges.addEdge(30, 20, EdgeKind.WRITE_WRITE);

    PackedColumn roots = buildSecondPage().getAdjacency().roots();

    assertThat(IntStream.range(0, roots.size()).mapToLong(roots::get))
        .containsExactly(
            RootLevel.packRoot(0, RootLevel.REALTIME),
            RootLevel.packRoot(1, RootLevel.ADJACENT),
            RootLevel.packRoot(2, RootLevel.NONADJACENT),
            RootLevel.packRoot(3, RootLevel.NONADJACENT),
            RootLevel.packRoot(4, RootLevel.DEPENDENCY),
            RootLevel.packRoot(13, RootLevel.DEPENDENCY));
  }

  private void addReadsOfFirstPage(long reader) {
    for (long writer = 0; writer < DISTANT_EDGE_COUNT; writer++) {
      edges.addEdge(writer, reader, EdgeKind.WRITE_READ);
    }
  }

  private GraphPage buildSecondPage() {
    edges.flush();
    builder.buildPage(graph.getPage(1));
    return graph.getPage(1);
  }
}
