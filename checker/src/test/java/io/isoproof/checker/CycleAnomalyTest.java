package io.isoproof.checker;

import static io.isoproof.checker.Histories.findAnomalies;
import static io.isoproof.proof.AnomalyType.G0;
import static io.isoproof.proof.AnomalyType.G1C_PROCESS;
import static io.isoproof.proof.AnomalyType.G2_ITEM_PROCESS;
import static io.isoproof.proof.AnomalyType.G_NONADJACENT_ITEM;
import static io.isoproof.proof.AnomalyType.G_SINGLE_ITEM;
import static io.isoproof.proof.AnomalyType.G_SINGLE_ITEM_PROCESS;
import static io.isoproof.proof.AnomalyType.G_SINGLE_ITEM_REALTIME;
import static io.isoproof.proof.AnomalyType.INCOMPATIBLE_ORDER;
import static io.isoproof.proof.AnomalyType.LOST_UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.HistorySource;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Claim;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.Edge;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ReadReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CycleAnomalyTest {
  @ParameterizedTest
  @CsvSource({
    "G0, ax1 ay2; ax2 ay1; rx12; ry12",
    "G1C, ax1 ry1; ay1 rx1",
    "G_SINGLE_ITEM, ax1 ay1; rx1 ry",
    "G_NONADJACENT_ITEM, ax1; ay1; rx1 ry; rx ry1",
    "G2_ITEM, rx ay1; ry ax1",
    "G0_PROCESS, p1 ax2; p1 ax1; rx12",
    "G1C_PROCESS, p1 rx1; p1 ax1",
    "G_SINGLE_ITEM_PROCESS, p1 ax1; p1 rx",
    "G_NONADJACENT_ITEM_PROCESS, p1 ax1; p2 ay1; p1 ry; p2 rx",
    "G2_ITEM_PROCESS, p1 ax1; p1 ry; rx ay1",
    "G0_REALTIME, @0-1 ax2; @2-3 ax1; rx12",
    "G1C_REALTIME, @0-1 rx1; @2-3 ax1",
    "G_SINGLE_ITEM_REALTIME, @0-1 ax1; @2-3 rx",
    "G_NONADJACENT_ITEM_REALTIME, @0-1 ax1; @2-3 ry; ay1; ry1 rx",
    "G2_ITEM_REALTIME, @0-1 ax1; @2-3 ry; rx ay1",
    "G_SINGLE, ax1 ay1; qx1 qy",
    "G_NONADJACENT, ax1; ay1; qx1 qy; rx ry1",
    "G2, qx ay1; ry ax1",
    "G_SINGLE_PROCESS, p1 ax1; p1 qx",
    "G_NONADJACENT_PROCESS, p1 ax1; p2 ay1; p1 qy; p2 qx",
    "G2_PROCESS, p1 ax1; p1 qy; rx ay1",
    "G_SINGLE_REALTIME, @0-1 ax1; @2-3 qx",
    "G_NONADJACENT_REALTIME, @0-1 ax1; @2-3 ry; ay1; ry1 qx",
    "G2_REALTIME, @0-1 ax1; @2-3 qy; qx ay1"
  })
  void namesEachTypeOfCycle(AnomalyType expected, String history) {
    assertThat(findAnomalies(history.split("; ", -1))).containsExactly(expected);
  }

  @Test
  void reportsWiderTypeBesideManyShorterCycles() {
    List<String> lines = new ArrayList<>(List.of("p1 ax1", "p1 ry", "rx ay1"));
    for (char key = 'A'; key < 'M'; key++) {
      Collections.addAll(lines, "r%1$c a%1$c1".formatted(key), "r%1$c a%1$c2".formatted(key));
    }

    assertThat(findAnomalies(lines.toArray(String[]::new)))
        .containsExactly(LOST_UPDATE, G_SINGLE_ITEM, G2_ITEM_PROCESS);
  }

  @Test
  void realtimeEdgeMayLeadToLowerRank() {
    assertThat(findAnomalies("@2-3 rx", "ry", "ry", "@0-1 ax1"))
        .containsExactly(G_SINGLE_ITEM_REALTIME);
  }

  @Test
  void touchingIntervalsAreConcurrent() {
    assertThat(findAnomalies("@0-2 ax1", "@2-3 rx")).isEmpty();
  }

  @Test
  void indeterminateTransactionHasNoOutgoingOrderEdge() {
    assertThat(findAnomalies("p1 @0-1 info ax1", "p1 @2-3 rx", "@4-5 rx1")).isEmpty();
  }

  @Test
  void indeterminateTransactionHasIncomingOrderEdges() {
    assertThat(findAnomalies("p1 rx1", "p1 info ax1")).containsExactly(G1C_PROCESS);
  }

  @Test
  void processOrderSkipsFailedAndIndeterminateTransactions() {
    assertThat(findAnomalies("p1 ax1", "p1 fail ay1", "p1 info az1", "p1 rx"))
        .containsExactly(G_SINGLE_ITEM_PROCESS);
  }

  @Test
  void findsCycleWhoseLowestTransactionIsIndeterminate() {
    assertThat(findAnomalies("info ax1 ay1", "rz", "rz", "rx1 ry")).containsExactly(G_SINGLE_ITEM);
  }

  @Test
  void findsCycleOfIndeterminateTransactionsOnly() {
    assertThat(findAnomalies("rx12", "ry12", "info ax1 ay2", "info ax2 ay1"))
        .containsExactly(AnomalyType.G1C);
    assertThat(findAnomalies("info ax1 ay2", "info ax2 ay1", "sweep rx12 ry12"))
        .containsExactly(G0);
  }

  @Test
  void readerWithUnreadAppendDoesNotPrecedeItself() {
    assertThat(findAnomalies("rx ax1", "ax2", "rx", "rx")).isEmpty();
  }

  @Test
  void readerWithUnreadAppendCommitsBeforeOtherUnreadAppenders() {
    assertThat(findAnomalies("ay1 rx ax1", "ax2 ry")).containsExactly(G_SINGLE_ITEM);
  }

  @Test
  void lateIncompatibleReadRetractsEdgesOfItsKey() {
    assertThat(findAnomalies("ax1 ay1", "fail ax2", "rx1 ry", "rx ry1", "rx2"))
        .containsExactly(AnomalyType.G1A, INCOMPATIBLE_ORDER);
  }

  @Test
  void retractionKeepsSameEdgeFromAnotherKey() {
    assertThat(findAnomalies("ax1 az1 ay1", "fail ax2", "rx1 rz1 ry", "rx2"))
        .containsExactly(AnomalyType.G1A, INCOMPATIBLE_ORDER, G_SINGLE_ITEM);
  }

  @Test
  void citesConflictingReadsOfKeyThatWouldGiveShorterCycle() {
    CheckResult result =
        Checker.check(
            Histories.parseHistory("ax1 ay1 rw1", "rx1 az1", "rz1 ry1 aw1", "fail ay2", "ry2"),
            Histories.ALL_MODELS);

    assertThat(result.proofs())
        .containsOnlyKeys(INCOMPATIBLE_ORDER, AnomalyType.G1A, AnomalyType.G1C);
    assertThat(
            ((Claim.Cycle) result.proofs().get(AnomalyType.G1C).getFirst().claim())
                .conflictingReads())
        .containsExactly(new ReadReference(2, 1), new ReadReference(4, 0));
  }

  @Test
  void transitiveOrdersAreOneStep() {
    HistorySource history =
        Histories.parseHistory("ax1 ay1", "ax2", "ax3", "p1 rx123", "p1 rz", "p1 rz", "p1 ry");

    List<Proof> proofs =
        Checker.check(history, Histories.ALL_MODELS).proofs().get(G_SINGLE_ITEM_PROCESS);

    assertThat(((Claim.Cycle) proofs.getFirst().claim()).edges())
        .extracting(Edge::from)
        .containsExactly(0L, 3L, 6L);
  }

  @Test
  void reportsRareSevereCyclesAmongManyOthersWithBoundedExamples() {
    List<String> lines = new ArrayList<>();
    for (int key = 1000; key < 41_000; key += 2) {
      String pattern =
          switch (key) {
            case 7000 -> "aX1 aY2;aX2 aY1;rX12;rY12";
            case 30_000 -> "aX1 aY1;rX1 rY";
            default -> "aX1;aY1;rX1 rY;rX rY1";
          };
      Collections.addAll(
          lines, pattern.replace('X', (char) key).replace('Y', (char) (key + 1)).split(";", -1));
    }

    CheckResult result =
        Checker.check(
            Histories.parseHistory(lines.toArray(String[]::new)),
            CheckOptions.forModels(ConsistencyModel.SNAPSHOT_ISOLATION));

    assertThat(result.proofs()).containsOnlyKeys(G0, G_SINGLE_ITEM, G_NONADJACENT_ITEM);
    assertThat(result.proofs().get(G_NONADJACENT_ITEM))
        .hasSizeBetween(2, 8)
        .anyMatch(proof -> proof.transactions().getFirst().rank() > lines.size() / 2);
  }

  @Test
  void findsCycleBeyondSearchBudgetOfItsPage() {
    String[] lines = new String[200_000];
    Arrays.fill(lines, "p1 rz");
    lines[0] = "p1 ax1";
    lines[lines.length - 1] = "p1 rx";

    CheckResult result = Checker.check(Histories.parseHistory(lines), Histories.ALL_MODELS);

    assertThat(result.proofs()).containsOnlyKeys(G_SINGLE_ITEM_PROCESS);
    assertThat(result.proofs().get(G_SINGLE_ITEM_PROCESS).getFirst().transactions()).hasSize(2);
  }

  @Test
  void longForkDoesNotHideAStaleReadOfOneOfItsTransactions() {
    CheckOptions options =
        CheckOptions.forModels(ConsistencyModel.SERIALIZABLE)
            .withExtraAnomalyTypes(Set.of(G_SINGLE_ITEM_REALTIME));

    assertThat(
            findAnomalies(options, "@2-3 ax1", "@4-5 az1", "@6-7 ry rz", "@1-8 ay1", "@0-9 ry1 rx"))
        .containsExactly(G_SINGLE_ITEM_REALTIME);
  }

  @ParameterizedTest
  @CsvSource({"G_SINGLE_ITEM", "G_SINGLE_ITEM_PROCESS", "G_SINGLE_ITEM_REALTIME"})
  void widerForbiddenTypeDoesNotHideALongCycle(AnomalyType extraType) {
    int firstKey = 1000;
    int lastKey = 4000;
    List<String> lines = new ArrayList<>(List.of("a%c1".formatted(firstKey)));
    for (int key = firstKey; key < lastKey; key++) {
      lines.add("r%c1 a%c1".formatted(key, key + 1));
    }
    lines.add("r%c1 r%c".formatted(lastKey, firstKey));

    CheckResult result =
        Checker.check(
            Histories.parseHistory(lines.toArray(String[]::new)),
            CheckOptions.forModels(ConsistencyModel.CONSISTENT_VIEW)
                .withExtraAnomalyTypes(Set.of(extraType)));

    assertThat(result.proofs()).containsOnlyKeys(G_SINGLE_ITEM);
  }

  @Test
  void manyProcessCyclesDoNotHideARealtimeCycleThatDecidesAVerdict() {
    List<String> lines = new ArrayList<>();
    for (int key = 1000; key < 1500; key++) {
      Collections.addAll(lines, "p1 a%c1".formatted(key), "p1 r%c".formatted(key));
    }
    Collections.addAll(lines, "@0-1 rx1", "@2-3 ax1");

    CheckResult result =
        Checker.check(Histories.parseHistory(lines.toArray(String[]::new)), Histories.ALL_MODELS);

    assertThat(result.modelVerdicts())
        .containsEntry(ConsistencyModel.STRONG_SESSION_READ_COMMITTED, Verdict.VALID)
        .containsEntry(ConsistencyModel.STRONG_READ_COMMITTED, Verdict.INVALID);
  }

  /** Either order of the two appends to z turns the write skew into G-single. */
  @Test
  void violationUnderEveryOrderOfUnreadAppendsDoesNotPass() {
    CheckResult result =
        Checker.check(
            Histories.parseHistory("rx ay1 az1", "ry ax1 az2"),
            CheckOptions.forModels(ConsistencyModel.SNAPSHOT_ISOLATION));

    assertThat(result.verdict()).isNotEqualTo(Verdict.VALID);
  }

  /** The first transaction's append to z must come first, which closes no cycle. */
  @Test
  void unreadAppendsWithOnePermittedOrderPass() {
    CheckResult result =
        Checker.check(
            Histories.parseHistory("ry ax1 az2", "ay1 az1"),
            CheckOptions.forModels(ConsistencyModel.SNAPSHOT_ISOLATION));

    assertThat(result.verdict()).isEqualTo(Verdict.VALID);
  }

  /** Each pair of appends to z has one permitted order, and the three orders form a G0 cycle. */
  @Test
  void violationUnderEveryOrderOfThreeUnreadAppendsDoesNotPass() {
    CheckResult result =
        Checker.check(
            Histories.parseHistory("rw ay1 az1", "rx aw1 az2", "ry ax1 az3"),
            CheckOptions.forModels(ConsistencyModel.SNAPSHOT_ISOLATION));

    assertThat(result.verdict()).isNotEqualTo(Verdict.VALID);
  }
}
