package io.isoproof.proof.verify;

import static io.isoproof.proof.verify.Requirements.requireThat;

import io.isoproof.history.HistorySource;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.TransactionBlock;
import io.isoproof.proof.Claim;
import io.isoproof.proof.ClockWitness;
import io.isoproof.proof.Edge;
import io.isoproof.proof.InvalidProofException;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Checks what only the history can confirm: that a proof quotes it correctly, and that what the
 * proof claims to be absent is absent. Any thread may use an instance.
 */
public final class HistoryVerifier {
  private final HistorySource history;

  public HistoryVerifier(HistorySource history) {
    this.history = history;
  }

  /**
   * Confirms a proof that {@link ProofVerifier} has accepted.
   *
   * @throws InvalidProofException if the history contradicts it or cannot confirm it
   */
  public void confirmProof(Proof proof) {
    // A live check ranks transactions differently from a later check of the same run.
    Map<Long, Long> historyRanks = new HashMap<>();
    proof
        .transactions()
        .forEach(
            transaction -> historyRanks.put(transaction.rank(), confirmTransaction(transaction)));
    confirmOrder(proof, rank -> Objects.requireNonNull(historyRanks.get(rank)));
    if (proof.claim() instanceof Claim.GarbageRead(var read, String element)) {
      confirmNeverAppended(new Evidence(proof).resolveRead(read).key(), element);
    } else if (proof.claim() instanceof Claim.LostWrite(var read, _, String element)) {
      confirmAbsentFromSweep(new Evidence(proof).resolveRead(read).key(), element);
    }
  }

  private long confirmTransaction(ProofTransaction quoted) {
    long rank = findRank(quoted);
    ProofTransaction expected =
        new ProofTransaction(
            rank,
            quoted.id(),
            quoted.process(),
            quoted.outcome(),
            quoted.sweep(),
            quoted.operations(),
            quoted.timing(),
            quoted.node(),
            quoted.error(),
            quoted.databaseTransactionId());
    requireThat(
        ProofTransaction.readFrom(history, rank).equals(expected),
        "the transaction with ID %s differs from the history's",
        quoted.id());
    return rank;
  }

  private long findRank(ProofTransaction quoted) {
    if (quoted.rank() >= 0
        && quoted.rank() < history.getTransactionCount()
        && history.getTransaction(quoted.rank()).id().equals(quoted.id())) {
      return quoted.rank();
    }
    return scanHistory(
            block ->
                Arrays.stream(block.getProcesses(), 0, block.getRowCount())
                    .anyMatch(process -> process == quoted.process()),
            transaction -> transaction.id().equals(quoted.id()))
        .orElseThrow(
            () ->
                new InvalidProofException(
                    "the history has no transaction with ID "
                        + quoted.id()
                        + " in process "
                        + quoted.process()));
  }

  private void confirmOrder(Proof proof, LongUnaryOperator historyRank) {
    for (ClockWitness witness : proof.clockWitnesses()) {
      requireThat(
          history
              .findClockEvidence(
                  historyRank.applyAsLong(witness.from()), historyRank.applyAsLong(witness.to()))
              .isPresent(),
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

  private void confirmNeverAppended(String key, String element) {
    confirmAbsence(
        key,
        "appends element " + element + " to key " + key,
        (_, operation) ->
            operation instanceof MicroOperation.Append append
                && history.formatElement(append.value()).equals(element));
  }

  private void confirmAbsentFromSweep(String key, String element) {
    confirmAbsence(
        key,
        "reads element " + element + " of key " + key + " in the final sweep",
        (transaction, operation) ->
            transaction.sweep()
                && transaction.outcome() == Outcome.OK
                && operation instanceof MicroOperation.Read(_, List<Long> values)
                && values != null
                && values.stream().map(history::formatElement).anyMatch(element::equals));
  }

  private void confirmAbsence(
      String key,
      String description,
      BiPredicate<RecordedTransaction, MicroOperation> contradictsClaim) {
    OptionalLong rank =
        scanHistory(
            block ->
                Arrays.stream(block.getKeys(), 0, block.getKeyCount())
                    .mapToObj(history::formatKey)
                    .anyMatch(key::equals),
            transaction ->
                transaction.microOperations().stream()
                    .anyMatch(
                        operation ->
                            history.formatKey(operation.key()).equals(key)
                                && contradictsClaim.test(transaction, operation)));
    if (rank.isPresent()) {
      throw new InvalidProofException(
          "the history's transaction with ID "
              + history.getTransaction(rank.getAsLong()).id()
              + " "
              + description);
    }
    requireThat(
        history.getGaps().isEmpty(),
        "the history has gaps, which may hold a transaction that %s",
        description);
  }

  /**
   * Returns the lowest rank that matches, creating objects only for blocks that pass the filter.
   */
  private OptionalLong scanHistory(
      Predicate<TransactionBlock> blockFilter, Predicate<RecordedTransaction> matches) {
    return IntStream.range(0, history.getBlockCount())
        .parallel()
        .boxed()
        .flatMapToLong(
            blockIndex -> {
              TransactionBlock block = new TransactionBlock();
              history.readBlock(blockIndex, block);
              if (!blockFilter.test(block)) {
                return LongStream.empty();
              }
              List<RecordedTransaction> transactions = history.readTransactions(blockIndex);
              return IntStream.range(0, transactions.size())
                  .filter(row -> matches.test(transactions.get(row)))
                  .mapToLong(row -> history.getBlockBase(blockIndex) + row);
            })
        .findFirst();
  }
}
