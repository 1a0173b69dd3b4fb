package io.isoproof.proof.verify;

import static io.isoproof.proof.verify.Requirements.requireThat;

import io.isoproof.history.Outcome;
import io.isoproof.proof.Claim;
import io.isoproof.proof.ProofTransaction;
import java.util.ArrayList;
import java.util.List;

/** Checks the claims that are not cycles. */
final class DirectAnomalyRules {
  private final Evidence evidence;

  DirectAnomalyRules(Evidence evidence) {
    this.evidence = evidence;
  }

  void verifyAbortedRead(Claim.AbortedRead claim) {
    ResolvedRead read = evidence.resolveRead(claim.read());
    evidence.requireOutcome(claim.writer(), Outcome.FAIL);
    evidence.requireAppend(claim.writer(), read.key(), claim.element());
    read.requirePresent(claim.element());
  }

  void verifyIntermediateRead(Claim.IntermediateRead claim) {
    ResolvedRead read = evidence.resolveRead(claim.read());
    requireThat(
        claim.writer() != read.reader().rank(),
        "transaction %s is both writer and reader",
        claim.writer());
    requireAppendOrder(claim.writer(), read.key(), claim.element(), claim.laterElement());
    read.requirePresent(claim.element());
    read.requireAbsent(claim.laterElement());
  }

  void verifyDirtyUpdate(Claim.DirtyUpdate claim) {
    verifyAbortedRead(
        new Claim.AbortedRead(claim.read(), claim.failedWriter(), claim.failedElement()));
    ResolvedRead read = evidence.resolveRead(claim.read());
    requireThat(
        evidence.getTransaction(claim.writer()).outcome() != Outcome.FAIL,
        "transaction %s failed",
        claim.writer());
    evidence.requireAppend(claim.writer(), read.key(), claim.element());
    read.requirePresent(claim.element());
    read.requireBefore(claim.failedElement(), claim.element());
  }

  void verifyInternal(Claim.Internal claim) {
    ResolvedRead read = evidence.resolveRead(claim.read());
    ProofTransaction reader = read.reader();
    int previousIndex = reader.findPreviousRead(read.key(), read.index());
    List<String> appends = reader.listAppends(read.key(), previousIndex + 1, read.index());
    List<String> expected =
        new ArrayList<>(
            previousIndex >= 0
                ? evidence.resolveRead(reader.rank(), previousIndex).elements()
                : read.elements().subList(0, Math.max(0, read.elements().size() - appends.size())));
    expected.addAll(appends);
    requireThat(
        !read.elements().equals(expected),
        "%s is consistent with the earlier operations of its transaction",
        read);
  }

  void verifyMissedOwnAppend(Claim.MissedOwnAppend claim) {
    ResolvedRead read = evidence.resolveRead(claim.read());
    read.requireAbsent(claim.element());
    requireThat(
        read.listEarlierAppends().contains(claim.element()),
        "no append of element %s precedes %s",
        claim.element(),
        read);
  }

  void verifyFutureRead(Claim.FutureRead claim) {
    ResolvedRead read = evidence.resolveRead(claim.read());
    read.requirePresent(claim.element());
    requireThat(
        read.listLaterAppends().contains(claim.element()),
        "no append of element %s follows %s",
        claim.element(),
        read);
  }

  void verifyDuplicateElements(Claim.DuplicateElements claim) {
    ResolvedRead read = evidence.resolveRead(claim.read());
    requireThat(
        read.requirePresent(claim.element()) != read.elements().lastIndexOf(claim.element()),
        "%s contains element %s only once",
        read,
        claim.element());
  }

  void verifyIncompatibleOrder(Claim.IncompatibleOrder claim) {
    ResolvedRead read = evidence.resolveRead(claim.read());
    ResolvedRead otherRead = evidence.resolveRead(claim.otherRead()).requireKey(read.key());
    requireThat(
        !read.isPrefixOf(otherRead) && !otherRead.isPrefixOf(read),
        "%s and %s are compatible",
        read,
        otherRead);
  }

  void verifyConflictingAppends(Claim.ConflictingAppends claim) {
    ResolvedRead read = evidence.resolveRead(claim.read());
    ResolvedRead otherRead = evidence.resolveRead(claim.otherRead()).requireKey(read.key());
    evidence.requireAppend(claim.writer(), read.key(), claim.element());
    evidence.requireAppend(claim.otherWriter(), read.key(), claim.otherElement());
    evidence.requireCommitted(claim.writer());
    evidence.requireCommitted(claim.otherWriter());
    read.requireBefore(claim.element(), claim.otherElement());
    otherRead.requireBefore(claim.otherElement(), claim.element());
  }

  void verifyReorderedCommittedAppends(Claim.ReorderedCommittedAppends claim) {
    evidence.requireCommitted(claim.writer());
    verifyReorderedAppends(claim.toReorderedAppends());
  }

  void verifyReorderedAppends(Claim.ReorderedAppends claim) {
    ResolvedRead read = evidence.resolveRead(claim.read());
    requireAppendOrder(claim.writer(), read.key(), claim.earlierElement(), claim.element());
    read.requireBefore(claim.element(), claim.earlierElement());
  }

  void verifyGarbageRead(Claim.GarbageRead claim) {
    ResolvedRead read = evidence.resolveRead(claim.read());
    read.requirePresent(claim.element());
    requireThat(
        !read.reader().listAppends(read.key()).contains(claim.element()),
        "transaction %s appends element %s to key %s",
        read.reader().rank(),
        claim.element(),
        read.key());
  }

  void verifyLostWrite(Claim.LostWrite claim) {
    ResolvedRead read = evidence.resolveRead(claim.read());
    requireThat(read.reader().sweep(), "%s is not part of the final sweep", read);
    read.requireMissingRow(false);
    evidence.requireAppend(claim.writer(), read.key(), claim.element());
    read.requireAbsent(claim.element());
    evidence.requireRealtimeOrder(evidence.requireCommitted(claim.writer()), read.reader().rank());
  }

  void verifyLostUpdate(Claim.LostUpdate claim) {
    ResolvedRead read = evidence.resolveRead(claim.read());
    ResolvedRead otherRead = evidence.resolveRead(claim.otherRead()).requireKey(read.key());
    requireThat(
        read.reader().rank() != otherRead.reader().rank(),
        "both reads are in transaction %s",
        read.reader().rank());
    requireThat(read.elements().equals(otherRead.elements()), "%s and %s differ", read, otherRead);
    for (ResolvedRead each : List.of(read, otherRead)) {
      each.requireMissingRow(false);
      requireThat(
          each.listEarlierAppends().isEmpty() && !each.listLaterAppends().isEmpty(),
          "%s is not followed by its transaction's first append to key %s",
          each,
          each.key());
    }
  }

  private void requireAppendOrder(long writer, String key, String first, String second) {
    List<String> appends = evidence.getTransaction(writer).listAppends(key);
    int firstIndex = appends.indexOf(first);
    requireThat(
        firstIndex >= 0 && firstIndex < appends.indexOf(second),
        "transaction %s does not append element %s and then %s to key %s",
        writer,
        first,
        second,
        key);
  }
}
