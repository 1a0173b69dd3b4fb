package io.isoproof.report.explain;

import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Redacts the error texts of transactions. The history lacks only the secrets that the run knew,
 * and an error can quote another, as in a client program's own connection URL.
 */
record ErrorRedactor(UnaryOperator<String> redactor) {
  BugSubject redactSubject(BugSubject subject) {
    Proof proof = subject.proof();
    return proof == null
        ? subject
        : new BugSubject(
            subject.results(),
            new Proof(
                proof.type(),
                proof.claim(),
                proof.transactions().stream().map(this::redactTransaction).toList(),
                proof.commitWitnesses(),
                proof.clockWitnesses(),
                proof.shapes()),
            subject.incident(),
            subject.finding());
  }

  KeyTimeline redactTimeline(KeyTimeline timeline) {
    return new KeyTimeline(
        timeline.key(),
        timeline.entries().stream().map(this::redactEntry).toList(),
        timeline.omittedCount());
  }

  private ProofTransaction redactTransaction(ProofTransaction transaction) {
    return new ProofTransaction(
        transaction.rank(),
        transaction.id(),
        transaction.process(),
        transaction.outcome(),
        transaction.sweep(),
        transaction.operations(),
        transaction.timing(),
        transaction.node(),
        redactError(transaction.error()),
        transaction.databaseTransactionId());
  }

  private KeyTimeline.Entry redactEntry(KeyTimeline.Entry entry) {
    return new KeyTimeline.Entry(
        entry.id(),
        entry.startMicros(),
        entry.latencyMicros(),
        entry.node(),
        entry.outcome(),
        entry.sweep(),
        redactError(entry.error()),
        entry.operations(),
        entry.appends());
  }

  private @Nullable String redactError(@Nullable String error) {
    return error == null ? null : redactor.apply(error);
  }
}
