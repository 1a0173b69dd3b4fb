package io.isoproof.run.incident;

import static io.isoproof.proof.AnomalyType.G_NONADJACENT_ITEM_REALTIME;
import static io.isoproof.proof.AnomalyType.G_SINGLE_ITEM;
import static io.isoproof.proof.AnomalyType.G_SINGLE_ITEM_PROCESS;
import static io.isoproof.proof.AnomalyType.G_SINGLE_ITEM_REALTIME;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.count.AnomalyPattern;
import io.isoproof.proof.AnomalyType;
import java.util.List;
import org.junit.jupiter.api.Test;

class SuggestedDeclarationsTest {
  private static final AnomalyPattern MISSED_CONFLICT = createPattern(G_SINGLE_ITEM, "rw", "ww");
  private static final AnomalyPattern STALE_READ =
      createPattern(G_SINGLE_ITEM_REALTIME, "realtime", "rw");

  private static AnomalyPattern createPattern(AnomalyType type, String... edgeKinds) {
    return new AnomalyPattern(type, List.of(edgeKinds));
  }

  private static List<AnomalyPattern> selectPatterns(AnomalyPattern... found) {
    return SuggestedDeclarations.selectPatterns(List.of(found), List.of());
  }

  @Test
  void realtimeCycleIsNotDeclaredByItsProcessEdge() {
    AnomalyPattern staleSessionRead = createPattern(G_SINGLE_ITEM_PROCESS, "process", "rw");

    assertThat(
            selectPatterns(
                staleSessionRead,
                STALE_READ,
                createPattern(G_NONADJACENT_ITEM_REALTIME, "process", "realtime", "rw")))
        .containsExactly(
            staleSessionRead,
            STALE_READ,
            createPattern(G_NONADJACENT_ITEM_REALTIME, "realtime", "rw"));
  }

  @Test
  void cycleThatAnotherOfItsTypeCoversNeedsNoDeclaration() {
    assertThat(
            selectPatterns(
                MISSED_CONFLICT,
                STALE_READ,
                createPattern(G_SINGLE_ITEM_REALTIME, "realtime", "rw", "ww")))
        .containsExactly(MISSED_CONFLICT, STALE_READ);
  }

  @Test
  void longCycleTakesTheEdgeKindsOfADeclaredBug() {
    assertThat(
            SuggestedDeclarations.selectPatterns(
                List.of(createPattern(G_SINGLE_ITEM_REALTIME, "realtime", "rw", "wr", "ww")),
                List.of(MISSED_CONFLICT)))
        .containsExactly(createPattern(G_SINGLE_ITEM_REALTIME, "rw", "ww"));
  }
}
