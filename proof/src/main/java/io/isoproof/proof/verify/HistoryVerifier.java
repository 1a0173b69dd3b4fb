package io.isoproof.proof.verify;

import static io.isoproof.proof.verify.Requirements.requireThat;

import io.isoproof.history.ClockEvidence;
import io.isoproof.history.HistorySource;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.PossibleLoss;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.proof.Claim;
import io.isoproof.proof.ClockWitness;
import io.isoproof.proof.Edge;
import io.isoproof.proof.InvalidProofException;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.LongUnaryOperator;

/**
 * Checks what only the history can confirm: that a proof quotes it correctly, and that what the
 * proof claims to be absent is absent. Any thread may use an instance.
 */
public final class HistoryVerifier {
  private final HistorySource history;
  private final HistorySearch search;

  public HistoryVerifier(HistorySource history) {
    this.history = history;
    search = new HistorySearch(history);
  }

  /**
   * Confirms a proof that {@link ProofVerifier} has accepted.
   *
   * @throws InvalidProofException if the history contradicts it or cannot confirm it
   */
  public void confirmProof(Proof proof) {
    List<Optional<ProofTransaction>> originals =
        proof.transactions().parallelStream().map(search::findOriginal).toList();
    Map<Long, Long> historyRanks = new HashMap<>();
    for (int index = 0; index < originals.size(); index++) {
      ProofTransaction quoted = proof.transactions().get(index);
      historyRanks.put(quoted.rank(), confirmTransaction(quoted, originals.get(index)));
    }
    LongUnaryOperator historyRank = rank -> Objects.requireNonNull(historyRanks.get(rank));
    confirmOrder(proof, historyRank);
    confirmSweepKinds(proof, historyRank);
    if (proof.claim() instanceof Claim.GarbageRead(var read, String element)) {
      confirmNeverAppended(new Evidence(proof).resolveRead(read).key(), element);
    } else if (proof.claim() instanceof Claim.LostWrite(var read, _, String element)) {
      confirmAbsentFromSweep(new Evidence(proof).resolveRead(read).key(), element);
    }
  }

  private long confirmTransaction(ProofTransaction quoted, Optional<ProofTransaction> found) {
    ProofTransaction original =
        found.orElseThrow(
            () ->
                new InvalidProofException(
                    "the history has no transaction with ID %s, process %s and wallStartMicros %s"
                        .formatted(
                            quoted.id(), quoted.process(), quoted.timing().wallStartMicros())));
    ProofTransaction expected =
        new ProofTransaction(
            original.rank(),
            quoted.id(),
            quoted.process().resolveName(history),
            quoted.outcome(),
            quoted.sweep(),
            quoted.operations(),
            quoted.timing(),
            quoted.node(),
            quoted.error(),
            quoted.databaseTransactionId());
    requireThat(
        original.equals(expected),
        "the transaction with ID %s differs from the history's",
        quoted.id());
    return original.rank();
  }

  private void confirmOrder(Proof proof, LongUnaryOperator historyRank) {
    for (ClockWitness witness : proof.clockWitnesses()) {
      requireThat(
          history
                  .findClockEvidence(
                      historyRank.applyAsLong(witness.from()),
                      historyRank.applyAsLong(witness.to()))
                  .isPresent()
              || isRecordedChain(witness.evidence()),
          "the history does not order transaction %s before %s in real time",
          witness.from(),
          witness.to());
    }
    if (proof.claim() instanceof Claim.Cycle(List<Edge> edges, _)) {
      for (Edge edge : edges) {
        requireThat(
            !(edge instanceof Edge.ProcessOrder)
                || historyRank.applyAsLong(edge.from()) < historyRank.applyAsLong(edge.to()),
            "the history does not order transaction %s before %s in their process",
            edge.from(),
            edge.to());
      }
    }
  }

  /** A chain of recorded messages proves its order even if the timeline uses other clocks. */
  private boolean isRecordedChain(ClockEvidence evidence) {
    return evidence instanceof ClockEvidence.MessageChain(var samples)
        && !samples.isEmpty()
        && samples.stream().allMatch(history::containsClockSample);
  }

  /** A proof quotes only whether a transaction is in the sweep, where some reads may lag. */
  private void confirmSweepKinds(Proof proof, LongUnaryOperator historyRank) {
    LongSet cycleRanks = new LongOpenHashSet();
    if (proof.claim() instanceof Claim.Cycle(List<Edge> edges, _)) {
      edges.forEach(edge -> cycleRanks.add(edge.from()));
    }
    for (ProofTransaction quoted : proof.transactions()) {
      boolean showsLoss =
          proof.claim() instanceof Claim.LostWrite loss
              && loss.read().transaction() == quoted.rank();
      if (quoted.sweep() && (showsLoss || cycleRanks.contains(quoted.rank()))) {
        SweepKind kind = history.getTransaction(historyRank.applyAsLong(quoted.rank())).sweepKind();
        requireThat(
            !showsLoss || kind == SweepKind.CONCLUSIVE,
            "the transaction with ID %s is not conclusive, so what it lacks may only be delayed",
            quoted.id());
        requireThat(
            kind != SweepKind.PINNED,
            "the transaction with ID %s is pinned to one node, so it is part of no cycle",
            quoted.id());
      }
    }
  }

  private void confirmNeverAppended(String key, String element) {
    confirmAbsence(
        key,
        "appends element " + element + " to key " + key,
        (_, operation) ->
            operation instanceof MicroOperation.Append append
                && history.formatElement(append.value()).equals(element));
    Optional<String> lossReason = PossibleLoss.findReason(history);
    requireThat(
        lossReason.isEmpty(),
        "element %s of key %s may have had a writer. %s",
        element,
        key,
        lossReason.orElse(""));
  }

  private void confirmAbsentFromSweep(String key, String element) {
    String description = "reads element " + element + " of key " + key + " in the final sweep";
    search
        .findDigestWithElement(key, element)
        .ifPresent(
            rank -> {
              throw describeContradiction(history.getTransaction(rank).id(), description);
            });
    confirmAbsence(
        key,
        description,
        (transaction, operation) ->
            transaction.sweep()
                && transaction.outcome() == Outcome.OK
                && operation instanceof MicroOperation.Read(_, List<Long> values, _)
                && values != null
                && values.stream().map(history::formatElement).anyMatch(element::equals));
  }

  private static InvalidProofException describeContradiction(String id, String description) {
    return new InvalidProofException("the history's transaction with ID " + id + " " + description);
  }

  private void confirmAbsence(
      String key,
      String description,
      BiPredicate<RecordedTransaction, MicroOperation> contradictsClaim) {
    Optional<ProofTransaction> contradiction =
        search.findByKey(
            key,
            transaction ->
                transaction.microOperations().stream()
                    .anyMatch(
                        operation ->
                            history.formatKey(operation.key()).equals(key)
                                && contradictsClaim.test(transaction, operation)));
    if (contradiction.isPresent()) {
      throw describeContradiction(contradiction.get().id(), description);
    }
    requireThat(
        history.getGaps().isEmpty(),
        "the history has gaps, which may hold a transaction that %s",
        description);
  }
}
