package io.isoproof.proof.explain;

import static io.isoproof.proof.TestHistories.createCycleProof;
import static io.isoproof.proof.TestHistories.createProof;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.proof.Claim;
import io.isoproof.proof.Edge;
import io.isoproof.proof.Example;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ReadReference;
import io.isoproof.proof.explain.Explanation.Arrow;
import io.isoproof.proof.explain.Explanation.Step;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ProofExplainerTest {
  @Test
  void explainsEachEdgeOfACycle() {
    Proof proof =
        createCycleProof(
            "t01 a72; t23 r71",
            new Edge.RealtimeOrder(0, 1),
            new Edge.ReadWrite(1, 0, "7", "2", 0));

    Explanation explanation = ProofExplainer.explainProof(proof);

    assertThat(explanation.toPlainText().lines().skip(1))
        .containsExactly(
            "  T1 (ID 0:0, process 10, ok): append(7, 2)",
            "  T2 (ID 0:1, process 11, ok): read(7) = [1]",
            "  - T1 precedes T2: T1 ended before T2 started, by the order of events in the history.",
            "  - T2 precedes T1: T2 read key 7 as [1], so it did not see that T1 appended 2 to key 7.",
            "  So T1 precedes itself: no order of these transactions explains the results.");
    assertThat(explanation.steps())
        .map(Step::arrow)
        .containsExactly(new Arrow("T1", "T2", "realtime"), new Arrow("T2", "T1", "rw"));
  }

  @Test
  void namesTheQueryThatReadAKey() {
    Proof proof =
        createCycleProof(
            "a71 a82; q71 q8",
            new Edge.WriteRead(0, 1, "7", "1", 0),
            new Edge.PredicateReadWrite(1, 0, "8", "2", 1));

    assertThat(ProofExplainer.explainProof(proof).toPlainText().lines())
        .contains(
            "  T2 (ID 0:1, process 11, ok): read(7 by key-range) = [1]; read(8 by key-range) = no row",
            "  - T1 precedes T2: T1 appended 1 to key 7, and T2 read key 7 as [1] in a key-range query.",
            "  - T2 precedes T1: T2 got no row for key 8 from a key-range query, so it did not see that T1 appended 2 to key 8.");
  }

  @Test
  void abbreviatesALongCycleAndAWideTransaction() {
    Explanation explanation = ProofExplainer.explainProof(Example.createLongCycle(1500));

    assertThat(explanation.isComplete()).isFalse();
    assertThat(explanation.transactions()).hasSize(1001);
    assertThat(explanation.transactions().getFirst().operations().getLast().toPlainText())
        .isEqualTo("1437 more");
    assertThat(explanation.steps().getLast().sentence().toPlainText())
        .isEqualTo("T1001 precedes T1 through the remaining 500 edges of the proof.");
  }

  @ParameterizedTest
  @MethodSource(Example.SOURCE)
  void mentionsEveryTransactionAndMarksAWitness(Example example) {
    Explanation explanation = ProofExplainer.explainProof(example.createProof());

    assertThat(explanation.steps().stream().flatMap(step -> step.sentence().spans().stream()))
        .containsAll(
            explanation.transactions().stream()
                .map(labelled -> new Span(Span.Kind.TRANSACTION, labelled.label()))
                .toList())
        .anyMatch(span -> span.kind() == Span.Kind.WITNESS);
  }

  @Test
  void abbreviatesLongListsAndLargeTransactionsAroundTheWitness() {
    Proof proof =
        createProof(
            "r70123456789" + " r8".repeat(20), new Claim.GarbageRead(new ReadReference(0, 0), "3"));

    assertThat(ProofExplainer.explainProof(proof).toPlainText())
        .contains("read(7) = [0, ..., 3, ..., 7, 8, 9]; 20 more on other keys\n");
  }

  @Test
  void showsOnlyTheFirstOccurrencesOfARepeatedWitness() {
    Proof proof =
        createProof(
            "r70" + "3".repeat(1_000) + "789", new Claim.GarbageRead(new ReadReference(0, 0), "3"));

    assertThat(ProofExplainer.explainProof(proof).toPlainText())
        .contains("read(7) = [0, 3, 3, 3, ..., 7, 8, 9]");
  }

  @Test
  void treatsPlaceholdersAndControlCharactersInValuesAsText() {
    Sentence sentence =
        Sentence.fromTemplate("{} and {}", new Span(Span.Kind.KEY, "{}\u001b[2J\n"), 1);

    assertThat(sentence.toPlainText()).isEqualTo("{}\uFFFD[2J\uFFFD and 1");
  }
}
