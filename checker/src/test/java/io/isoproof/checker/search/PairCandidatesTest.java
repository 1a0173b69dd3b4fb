package io.isoproof.checker.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.graph.EdgeKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers ranges of sources that are wider than the histories of the oracle tests. */
class PairCandidatesTest {
  private static final long MIN_SOURCE = 3_000_000_000L;

  private record Candidate(long source, int targetRow, int kind) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 2048, 2049, 1L << 22, (1L << 22) + 1, 1L << 40})
  void sortsBySourceAndThenByTarget(long sourceCount) {
    SplittableRandom random = new SplittableRandom(sourceCount);
    List<Candidate> expected = new ArrayList<>();
    expected.add(new Candidate(MIN_SOURCE + sourceCount - 1, 0, EdgeKind.WRITE_WRITE));
    expected.add(new Candidate(MIN_SOURCE, 0, EdgeKind.WRITE_WRITE));
    for (int row = 0; row <= Character.MAX_VALUE; row += 255) {
      long source = MIN_SOURCE + random.nextLong(sourceCount);
      expected.add(new Candidate(source, row, EdgeKind.READ_WRITE));
      expected.add(new Candidate(source, row, EdgeKind.WRITE_READ));
    }
    PairCandidates candidates = new PairCandidates(1);
    expected.forEach(each -> candidates.addEdge(each.source(), each.targetRow(), each.kind()));

    candidates.sortEdges();

    expected.sort(Comparator.comparingLong(Candidate::source));
    assertThat(IntStream.range(0, candidates.size()).mapToObj(index -> getEdge(candidates, index)))
        .containsExactlyElementsOf(expected);
  }

  private static Candidate getEdge(PairCandidates candidates, int index) {
    return new Candidate(
        candidates.getSource(index), candidates.getTargetRow(index), candidates.getKind(index));
  }
}
