package io.isoproof.proof.verify;

import static io.isoproof.proof.TestHistories.createCycleProof;
import static io.isoproof.proof.TestHistories.createProof;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Claim;
import io.isoproof.proof.Edge.ProcessOrder;
import io.isoproof.proof.Edge.ReadWrite;
import io.isoproof.proof.Edge.WriteRead;
import io.isoproof.proof.Example;
import io.isoproof.proof.InvalidProofException;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import io.isoproof.proof.ReadReference;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ProofVerifierTest {
  @ParameterizedTest
  @MethodSource(Example.SOURCE)
  void acceptsAClaimUnderItsOwnTypeOnly(Example example) {
    Proof proof = example.createProof();

    ProofVerifier.verifyProof(proof);

    assertThat(proof.type()).hasToString(example.typeName());
    for (AnomalyType type : EnumSet.complementOf(EnumSet.of(proof.type()))) {
      assertRejected(
          new Proof(
              type,
              proof.claim(),
              proof.transactions(),
              proof.commitWitnesses(),
              proof.clockWitnesses()),
          "type is");
    }
  }

  @ParameterizedTest
  @MethodSource(Example.SOURCE)
  void rejectsAClaimThatTheTransactionsDoNotSupport(Example example) {
    assertThat(example.refutingHistories())
        .isNotEmpty()
        .allSatisfy(history -> assertRejected(example.createProof(history), ""));
  }

  @ParameterizedTest
  @MethodSource("listExamplesWithWitnesses")
  void rejectsAProofWithoutItsWitnesses(Proof proof) {
    assertRejected(
        new Proof(proof.type(), proof.claim(), proof.transactions(), List.of(), List.of()),
        "missing");
  }

  static List<Proof> listExamplesWithWitnesses() {
    return Example.listExamples().stream()
        .map(Example::createProof)
        .filter(proof -> proof.commitWitnesses().size() + proof.clockWitnesses().size() > 0)
        .toList();
  }

  @Test
  void rejectsUnusedAndDuplicateTransactions() {
    Proof proof =
        createProof("r711; r811", new Claim.DuplicateElements(new ReadReference(0, 0), "1"));
    Proof other =
        createProof("r711; r811", new Claim.DuplicateElements(new ReadReference(1, 0), "1"));

    assertRejected(addTransactions(proof, other), "unused transaction 1");
    assertRejected(addTransactions(proof, proof), "duplicate transaction 0");
  }

  @Test
  void rejectsEdgesThatAreNotASimpleCycle() {
    String history = "r82 a71; r71 a82; r82";
    WriteRead forward = new WriteRead(0, 1, "7", "1", 0);
    WriteRead backward = new WriteRead(1, 0, "8", "2", 0);

    assertRejected(createCycleProof(history), "at least 2 edges");
    assertRejected(
        createCycleProof("r7 a71", new ReadWrite(0, 0, "7", "1", 0)), "at least 2 edges");
    assertRejected(
        createCycleProof(history, forward, new WriteRead(1, 2, "8", "2", 0)),
        "next edge starts at 0");
    assertRejected(createCycleProof(history, forward, backward, forward, backward), "occurs twice");
  }

  @Test
  void rejectsAProcessEdgeAgainstTheRankOrder() {
    assertRejected(
        createCycleProof("p1 r7; p1 a71", new ProcessOrder(1, 0), new ReadWrite(0, 1, "7", "1", 0)),
        "does not precede");
  }

  @Test
  void rejectsAnomaliesOfATransactionWithItself() {
    ReadReference read = new ReadReference(0, 1);

    assertRejected(
        createProof("a71 r71 a72", new Claim.IntermediateRead(read, 0, "1", "2")),
        "both writer and reader");
    assertRejected(
        createProof("r7 r7 a71", new Claim.LostUpdate(new ReadReference(0, 0), read)),
        "both reads");
  }

  private static Proof addTransactions(Proof proof, Proof source) {
    List<ProofTransaction> transactions = new ArrayList<>(proof.transactions());
    transactions.addAll(source.transactions());
    return new Proof(proof.type(), proof.claim(), transactions, List.of(), List.of());
  }

  private static void assertRejected(Proof proof, String expectedMessage) {
    assertThatExceptionOfType(InvalidProofException.class)
        .isThrownBy(() -> ProofVerifier.verifyProof(proof))
        .withMessageContaining(expectedMessage);
  }
}
