package io.isoproof.proof.explain;

import static io.isoproof.proof.explain.ProofFormatter.formatWitness;
import static io.isoproof.proof.explain.Sentence.fromTemplate;

import io.isoproof.proof.Claim;
import io.isoproof.proof.CommitWitness;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import io.isoproof.proof.ReadReference;
import io.isoproof.proof.explain.Explanation.LabelledTransaction;
import io.isoproof.proof.explain.Explanation.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Explains a verified proof in sentences. The explaining thread owns an instance. */
public final class ProofExplainer {
  private static final int MAX_EXPLAINED_EDGE_COUNT = 1000;
  private static final int MAX_LISTED_APPEND_COUNT = 8;

  private final Proof proof;
  private final ProofFormatter formatter;
  private final EdgeExplainer edgeExplainer;
  private final List<Step> steps = new ArrayList<>();

  private ProofExplainer(Proof proof) {
    this.proof = proof;
    formatter = new ProofFormatter(proof);
    edgeExplainer = new EdgeExplainer(formatter, proof.clockWitnesses());
  }

  /** Explains {@code proof}, which must have passed the verifier. */
  public static Explanation explainProof(Proof proof) {
    return new ProofExplainer(proof).buildExplanation();
  }

  private Explanation buildExplanation() {
    Sentence conclusion = explainClaim();
    boolean isComplete =
        !(proof.claim() instanceof Claim.Cycle cycle)
            || cycle.edges().size() <= MAX_EXPLAINED_EDGE_COUNT;
    proof.commitWitnesses().stream()
        .filter(witness -> isComplete || formatter.isLabelled(witness.transaction()))
        .toList()
        .forEach(this::explainCommitWitness);
    List<LabelledTransaction> transactions =
        proof.transactions().stream()
            .filter(transaction -> isComplete || formatter.isLabelled(transaction.rank()))
            .map(
                transaction ->
                    new LabelledTransaction(
                        formatter.formatLabel(transaction.rank()).text(),
                        transaction,
                        formatter.formatOperations(transaction)))
            .toList();
    return new Explanation(proof.type(), transactions, List.copyOf(steps), conclusion, isComplete);
  }

  /** Adds the claim's steps and returns its conclusion. */
  private Sentence explainClaim() {
    return switch (proof.claim()) {
      case Claim.Cycle claim -> explainCycle(claim);
      case Claim.AbortedRead claim -> explainAbortedRead(claim);
      case Claim.IntermediateRead claim -> explainIntermediateRead(claim);
      case Claim.DirtyUpdate claim -> explainDirtyUpdate(claim);
      case Claim.Internal claim -> explainInternal(claim.read());
      case Claim.MissedOwnAppend claim -> explainMissedOwnAppend(claim);
      case Claim.FutureRead claim -> explainFutureRead(claim);
      case Claim.DuplicateElements claim -> explainDuplicateElements(claim);
      case Claim.IncompatibleOrder claim -> explainIncompatibleOrder(claim);
      case Claim.ConflictingAppends claim -> explainConflictingAppends(claim);
      case Claim.ReorderedAppends claim -> explainReorderedAppends(claim);
      case Claim.ReorderedCommittedAppends claim ->
          explainReorderedAppends(claim.toReorderedAppends());
      case Claim.GarbageRead claim -> explainGarbageRead(claim);
      case Claim.LostWrite claim -> explainLostWrite(claim);
      case Claim.LostUpdate claim -> explainLostUpdate(claim);
    };
  }

  private Sentence explainCycle(Claim.Cycle claim) {
    claim.edges().stream()
        .limit(MAX_EXPLAINED_EDGE_COUNT)
        .forEach(edge -> steps.add(edgeExplainer.explainEdge(edge)));
    if (claim.edges().size() > MAX_EXPLAINED_EDGE_COUNT) {
      addStep(
          "{} precedes {} through the remaining {} edges of the proof.",
          formatter.formatLabel(claim.edges().get(MAX_EXPLAINED_EDGE_COUNT).from()),
          formatter.formatLabel(claim.edges().getFirst().from()),
          claim.edges().size() - MAX_EXPLAINED_EDGE_COUNT);
    }
    return fromTemplate(
        "So {} precedes itself: no order of these transactions explains the results.",
        formatter.formatLabel(claim.edges().getFirst().from()));
  }

  private Sentence explainAbortedRead(Claim.AbortedRead claim) {
    addStep("{} and failed.", citeAppend(claim.writer(), claim.read(), claim.element()));
    addReadStep(claim.read(), claim.element());
    return fromTemplate(
        "The read returned {}, which was never committed.", formatWitness(claim.element()));
  }

  private Sentence explainIntermediateRead(Claim.IntermediateRead claim) {
    addAppendOrderStep(claim.writer(), claim.read(), claim.element(), claim.laterElement());
    addReadStep(claim.read(), claim.element());
    return fromTemplate(
        "The read lacks {}, so it saw only part of {}.",
        formatWitness(claim.laterElement()),
        formatter.formatLabel(claim.writer()));
  }

  private Sentence explainDirtyUpdate(Claim.DirtyUpdate claim) {
    addStep(
        "{} and failed.", citeAppend(claim.failedWriter(), claim.read(), claim.failedElement()));
    addStep("{} and committed.", citeAppend(claim.writer(), claim.read(), claim.element()));
    addReadStep(claim.read(), claim.failedElement(), claim.element());
    return fromTemplate(
        "So {} committed a list that includes the uncommitted {}.",
        formatter.formatLabel(claim.writer()),
        formatWitness(claim.failedElement()));
  }

  private Sentence explainInternal(ReadReference read) {
    ProofTransaction reader = formatter.getTransaction(read.transaction());
    String key = formatter.getKey(read);
    int previousIndex = reader.findPreviousRead(key, read.operation());
    List<String> appends = reader.listAppends(key, previousIndex + 1, read.operation());
    int omittedCount = Math.max(0, appends.size() - MAX_LISTED_APPEND_COUNT);
    List<String> listedAppends = appends.subList(omittedCount, appends.size());
    String[] witnesses = listedAppends.toArray(String[]::new);
    if (previousIndex >= 0) {
      ReadReference previousRead = new ReadReference(reader.rank(), previousIndex);
      List<String> expected = new ArrayList<>(formatter.getElements(previousRead));
      expected.addAll(appends);
      witnesses = findFirstDifference(expected, formatter.getElements(read));
      addReadStep(previousRead, witnesses);
    }
    if (omittedCount > 0) {
      addStep(
          "{} made {} appends to this key before the following ones.",
          formatter.formatLabel(reader.rank()),
          omittedCount);
    }
    listedAppends.forEach(element -> addStep("{}.", citeAppend(reader.rank(), read, element)));
    addStep("Then {}.", formatter.citeRead(read, witnesses));
    return fromTemplate(
        previousIndex >= 0
            ? "The second read must return the first one's list, plus any appends that its own transaction made in between."
            : "The read must end with the appends that its own transaction made before it.");
  }

  private Sentence explainMissedOwnAppend(Claim.MissedOwnAppend claim) {
    addStep("{}.", citeAppend(claim.read().transaction(), claim.read(), claim.element()));
    addStep("Then {}.", formatter.citeRead(claim.read()));
    return fromTemplate(
        "The read lacks {}, but a transaction sees its own appends at every isolation level.",
        formatWitness(claim.element()));
  }

  private Sentence explainFutureRead(Claim.FutureRead claim) {
    addReadStep(claim.read(), claim.element());
    addStep("Then {}.", citeAppend(claim.read().transaction(), claim.read(), claim.element()));
    return fromTemplate(
        "The read returned {} before it was appended.", formatWitness(claim.element()));
  }

  private Sentence explainDuplicateElements(Claim.DuplicateElements claim) {
    addReadStep(claim.read(), claim.element());
    return fromTemplate(
        "The list repeats {}, but no element is appended to a key twice.",
        formatWitness(claim.element()));
  }

  private Sentence explainIncompatibleOrder(Claim.IncompatibleOrder claim) {
    String[] difference =
        findFirstDifference(
            formatter.getElements(claim.read()), formatter.getElements(claim.otherRead()));
    addReadStep(claim.read(), difference[0]);
    addReadStep(claim.otherRead(), difference[1]);
    return fromTemplate(
        "A list only grows, so one read must be a prefix of the other, but one has {} where the other has {}.",
        formatWitness(difference[0]),
        formatWitness(difference[1]));
  }

  private Sentence explainConflictingAppends(Claim.ConflictingAppends claim) {
    addStep("{} and committed.", citeAppend(claim.writer(), claim.read(), claim.element()));
    addStep(
        "{} and committed.", citeAppend(claim.otherWriter(), claim.read(), claim.otherElement()));
    addReadStep(claim.read(), claim.element(), claim.otherElement());
    addReadStep(claim.otherRead(), claim.element(), claim.otherElement());
    return fromTemplate(
        "A list only grows, so the reads disagree on whether {} or {} was appended first.",
        formatWitness(claim.element()),
        formatWitness(claim.otherElement()));
  }

  private Sentence explainReorderedAppends(Claim.ReorderedAppends claim) {
    addAppendOrderStep(claim.writer(), claim.read(), claim.earlierElement(), claim.element());
    addReadStep(claim.read(), claim.earlierElement(), claim.element());
    return fromTemplate(
        "The list has {} without {} before it.",
        formatWitness(claim.element()),
        formatWitness(claim.earlierElement()));
  }

  private Sentence explainGarbageRead(Claim.GarbageRead claim) {
    addReadStep(claim.read(), claim.element());
    String clientNote = formatter.getTransaction(claim.read().transaction()).error();
    if (clientNote != null) {
      addStep("Its client noted that {}.", clientNote.replaceAll("\\p{Cc}", "?"));
    }
    return fromTemplate(
        "No transaction in the history appended {} to this key.", formatWitness(claim.element()));
  }

  private Sentence explainLostWrite(Claim.LostWrite claim) {
    addStep("{} and committed.", citeAppend(claim.writer(), claim.read(), claim.element()));
    addStep("{}.", edgeExplainer.explainClockWitness(proof.clockWitnesses().getFirst()));
    addStep("In the final sweep, {}.", formatter.citeRead(claim.read()));
    return fromTemplate(
        "The database lost the committed element {}.", formatWitness(claim.element()));
  }

  private Sentence explainLostUpdate(Claim.LostUpdate claim) {
    for (ReadReference read : List.of(claim.read(), claim.otherRead())) {
      String element =
          formatter
              .getTransaction(read.transaction())
              .listAppends(formatter.getKey(read))
              .getFirst();
      addStep(
          "{}; then {} and committed.",
          formatter.citeRead(read),
          citeAppend(read.transaction(), read, element));
    }
    return fromTemplate(
        "Both updated the same version, so whichever committed second did not see the other's append.");
  }

  private void explainCommitWitness(CommitWitness witness) {
    addStep(
        "The client of {} got no outcome, but the transaction committed"
            + (formatter.getTransaction(witness.read().transaction()).sweep()
                ? ": {}, and {}."
                : ", unless this is a dirty read: {}, and {}."),
        formatter.formatLabel(witness.transaction()),
        citeAppend(witness.transaction(), witness.read(), witness.element()),
        formatter.citeRead(witness.read(), witness.element()));
  }

  /** Returns the elements of two unequal lists at the first index where they differ. */
  private static String[] findFirstDifference(List<String> first, List<String> second) {
    int index = Arrays.mismatch(first.toArray(), second.toArray());
    return List.of(first, second).stream()
        .filter(list -> index < list.size())
        .map(list -> list.get(index))
        .toArray(String[]::new);
  }

  private Sentence citeAppend(long writer, ReadReference readOfKey, String element) {
    return formatter.citeAppend(writer, formatter.getKey(readOfKey), element);
  }

  private void addAppendOrderStep(
      long writer, ReadReference readOfKey, String first, String second) {
    addStep(
        "{}; then {}.",
        citeAppend(writer, readOfKey, first),
        citeAppend(writer, readOfKey, second));
  }

  private void addReadStep(ReadReference read, String... witnesses) {
    addStep("{}.", formatter.citeRead(read, witnesses));
  }

  private void addStep(String template, Object... arguments) {
    steps.add(new Step(null, fromTemplate(template, arguments)));
  }
}
