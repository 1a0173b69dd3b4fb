package io.isoproof.proof;

import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.QueryKind;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Timing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Parses a compact notation. Semicolons separate transactions, whose ranks are their indexes.
 * {@code a71} appends 1 to key 7, and {@code r712} reads key 7 as [1, 2]. {@code q712} does so in a
 * query. A transaction is ok, has its own process and overlaps all others, unless it has the token
 * {@code fail}, {@code info}, {@code sweep}, {@code sweep-routed}, {@code sweep-pinned}, {@code p3}
 * (process 3) or {@code t25} (stamps 2 and 5).
 */
public final class TestHistories {
  private TestHistories() {}

  public static List<RecordedTransaction> parseTransactions(String notation) {
    List<RecordedTransaction> transactions = new ArrayList<>();
    for (String text : notation.split(";", -1)) {
      transactions.add(parseTransaction(transactions.size(), text.strip()));
    }
    return transactions;
  }

  public static Proof createProof(String notation, Claim claim, CommitWitness... witnesses) {
    return new ProofAssembler(new InMemoryHistory(parseTransactions(notation)))
        .assembleProof(
            claim,
            rank ->
                Arrays.stream(witnesses)
                    .filter(witness -> witness.transaction() == rank)
                    .findFirst()
                    .orElseThrow());
  }

  public static Proof createCycleProof(String notation, Edge... edges) {
    return createProof(notation, new Claim.Cycle(List.of(edges)));
  }

  private static RecordedTransaction parseTransaction(int rank, String text) {
    Outcome outcome = Outcome.OK;
    SweepKind sweep = SweepKind.NONE;
    long process = 10L + rank;
    Timing timing = Timing.of(0, 9);
    List<MicroOperation> operations = new ArrayList<>();
    for (String token : text.split(" ", -1)) {
      List<Long> digits = token.chars().skip(1).mapToObj(digit -> (long) digit - '0').toList();
      switch (token.charAt(0)) {
        case 'f' -> outcome = Outcome.FAIL;
        case 'i' -> outcome = Outcome.INDETERMINATE;
        case 's' ->
            sweep =
                switch (token) {
                  case "sweep-routed" -> SweepKind.ROUTED;
                  case "sweep-pinned" -> SweepKind.PINNED;
                  default -> SweepKind.CONCLUSIVE;
                };
        case 'p' -> process = digits.getFirst();
        case 't' -> timing = Timing.of(digits.getFirst(), digits.getLast());
        case 'a' -> operations.add(new MicroOperation.Append(digits.getFirst(), digits.getLast()));
        case 'r', 'q' ->
            operations.add(
                new MicroOperation.Read(
                    digits.getFirst(),
                    digits.subList(1, digits.size()),
                    token.charAt(0) == 'q' ? QueryKind.KEY_RANGE : QueryKind.NONE));
        default -> throw new IllegalArgumentException("unknown token " + token);
      }
    }
    return new RecordedTransaction(
        "0:" + rank, process, outcome, sweep, operations, timing, null, null, null);
  }
}
