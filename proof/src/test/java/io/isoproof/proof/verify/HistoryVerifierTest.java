package io.isoproof.proof.verify;

import static io.isoproof.proof.TestHistories.createCycleProof;
import static io.isoproof.proof.TestHistories.createProof;
import static io.isoproof.proof.TestHistories.parseTransactions;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.isoproof.history.Gap;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.proof.Claim;
import io.isoproof.proof.Edge;
import io.isoproof.proof.Example;
import io.isoproof.proof.InvalidProofException;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ReadReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryVerifierTest {
  private static final Proof GARBAGE_READ =
      createProof("r71", new Claim.GarbageRead(new ReadReference(0, 0), "1"));

  @ParameterizedTest
  @MethodSource(Example.SOURCE)
  void confirmsAProofAgainstItsOwnHistory(Example example) {
    assertThatCode(
            () ->
                confirmProof(
                    example.createProof(), parseTransactions(example.history() + "; a61 a79")))
        .doesNotThrowAnyException();
  }

  @Test
  void findsTransactionsWhoseRanksDiffer() {
    assertThatCode(() -> confirmProof(GARBAGE_READ, parseTransactions("r71; a81; a82").reversed()))
        .doesNotThrowAnyException();
  }

  @Test
  void findsATransactionAtAnyDistanceFromItsQuotedRank() {
    String history = "r8; ".repeat(9) + "r71" + "; r8".repeat(20);
    Proof proof = createProof(history, new Claim.GarbageRead(new ReadReference(9, 0), "1"));
    List<RecordedTransaction> transactions = new ArrayList<>(parseTransactions(history));
    for (int count = 0; count < transactions.size(); count++) {
      Collections.rotate(transactions, 1);
      assertThatCode(() -> confirmProof(proof, transactions)).doesNotThrowAnyException();
    }
  }

  @Test
  void rejectsAMisquotedOrMissingTransaction() {
    assertRejected(GARBAGE_READ, parseTransactions("r71 a81"), "ID 0:0 differs");
    assertRejected(GARBAGE_READ, List.of(), "no transaction with ID 0:0");
  }

  @Test
  void rejectsAGarbageReadWhoseElementWasAppended() {
    assertRejected(
        GARBAGE_READ,
        parseTransactions("r71; a81; a82; info a71"),
        "ID 0:3 appends element 1 to key 7");
  }

  @Test
  void cannotConfirmAbsenceInAHistoryWithGaps() {
    assertRejected(
        GARBAGE_READ, parseTransactions("r71"), "has gaps", new Gap("stream 0", 1, 2, "missing"));
  }

  @Test
  void rejectsALostWriteThatAnotherSweepReadContains() {
    String history = "t01 a71; sweep t23 r7; sweep t45 r71";

    assertRejected(
        createProof(history, new Claim.LostWrite(new ReadReference(1, 0), 0, "1")),
        parseTransactions(history),
        "ID 0:2 reads element 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sweep-routed", "sweep-pinned"})
  void rejectsALostWriteWhoseReadMayLag(String sweepKind) {
    String history = "t01 a71; " + sweepKind + " t23 r7";

    assertRejected(
        createProof(history, new Claim.LostWrite(new ReadReference(1, 0), 0, "1")),
        parseTransactions(history),
        "ID 0:1 is not conclusive");
  }

  @Test
  void rejectsACycleThroughAPinnedReadButNotThroughARoutedOne() {
    String history = "t01 a71; sweep-routed t23 r7";
    Proof proof =
        createCycleProof(
            history, new Edge.RealtimeOrder(0, 1), new Edge.ReadWrite(1, 0, "7", "1", 0));

    confirmProof(proof, parseTransactions(history));
    assertRejected(
        proof, parseTransactions(history.replace("routed", "pinned")), "ID 0:1 is pinned");
  }

  @Test
  void rejectsAProcessEdgeThatTheHistoryReverses() {
    String history = "p1 a71; p1 r7";
    Proof proof =
        createCycleProof(
            history, new Edge.ProcessOrder(0, 1), new Edge.ReadWrite(1, 0, "7", "1", 0));

    assertRejected(proof, parseTransactions(history).reversed(), "in their process");
  }

  private static void confirmProof(
      Proof proof, List<RecordedTransaction> transactions, Gap... gaps) {
    new HistoryVerifier(new InMemoryHistory(transactions, 2, List.of(gaps))).confirmProof(proof);
  }

  private static void assertRejected(
      Proof proof, List<RecordedTransaction> transactions, String expectedMessage, Gap... gaps) {
    assertThatExceptionOfType(InvalidProofException.class)
        .isThrownBy(() -> confirmProof(proof, transactions, gaps))
        .withMessageContaining(expectedMessage);
  }
}
