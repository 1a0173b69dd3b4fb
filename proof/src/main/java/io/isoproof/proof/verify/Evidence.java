package io.isoproof.proof.verify;

import static io.isoproof.proof.verify.Requirements.requireThat;

import io.isoproof.history.Outcome;
import io.isoproof.proof.ClockWitness;
import io.isoproof.proof.CommitWitness;
import io.isoproof.proof.InvalidProofException;
import io.isoproof.proof.Operation;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import io.isoproof.proof.ReadReference;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Resolves references to a proof's transactions and witnesses, and tracks which are unused. The
 * verifying thread owns an instance.
 */
final class Evidence {
  private final Table<Long, ProofTransaction> transactions;
  private final Table<Long, CommitWitness> commitWitnesses;
  private final Table<List<Long>, ClockWitness> clockWitnesses;
  private final Map<Operation.Append, Long> writers = new HashMap<>();

  Evidence(Proof proof) {
    transactions = new Table<>("transaction", proof.transactions(), ProofTransaction::rank);
    commitWitnesses =
        new Table<>(
            "commit witness for transaction", proof.commitWitnesses(), CommitWitness::transaction);
    clockWitnesses =
        new Table<>(
            "clock witness for transactions",
            proof.clockWitnesses(),
            witness -> List.of(witness.from(), witness.to()));
    for (ProofTransaction transaction : proof.transactions()) {
      for (Operation operation : transaction.operations()) {
        if (operation instanceof Operation.Append append) {
          requireThat(
              writers.put(append, transaction.rank()) == null,
              "element %s is appended to key %s twice",
              append.element(),
              append.key());
        }
      }
    }
  }

  ProofTransaction getTransaction(long rank) {
    return transactions.getEntry(rank);
  }

  ProofTransaction requireOutcome(long rank, Outcome expected) {
    ProofTransaction transaction = getTransaction(rank);
    requireThat(
        transaction.outcome() == expected,
        "transaction %s has outcome %s, not %s",
        rank,
        transaction.outcome(),
        expected);
    return transaction;
  }

  ResolvedRead resolveRead(ReadReference reference) {
    return resolveRead(reference.transaction(), reference.operation());
  }

  ResolvedRead resolveRead(long rank, int index) {
    ProofTransaction reader = requireOutcome(rank, Outcome.OK);
    if (index >= 0
        && index < reader.operations().size()
        && reader.operations().get(index)
            instanceof Operation.Read(String key, List<String> elements, _)
        && elements != null) {
      return new ResolvedRead(reader, index, key, elements);
    }
    throw new InvalidProofException(
        "operation " + index + " of transaction " + rank + " is not a read with a result");
  }

  void requireAppend(long rank, String key, String element) {
    Long writer = writers.get(new Operation.Append(key, element));
    requireThat(
        writer != null && writer == getTransaction(rank).rank(),
        "transaction %s does not append element %s to key %s",
        rank,
        element,
        key);
  }

  /** Returns the rank of an ok transaction by whose end the one at {@code rank} had committed. */
  long requireCommitted(long rank) {
    if (getTransaction(rank).outcome() != Outcome.INDETERMINATE) {
      return requireOutcome(rank, Outcome.OK).rank();
    }
    CommitWitness witness = commitWitnesses.getEntry(rank);
    ResolvedRead read = resolveRead(witness.read());
    requireAppend(rank, read.key(), witness.element());
    read.requirePresent(witness.element());
    return read.reader().rank();
  }

  void requireRealtimeOrder(long from, long to) {
    requireThat(
        ClockRules.provesOrder(
            clockWitnesses.getEntry(List.of(from, to)).evidence(),
            requireOutcome(from, Outcome.OK).timing(),
            getTransaction(to).timing()),
        "the clock evidence does not show that transaction %s ended before transaction %s started",
        from,
        to);
  }

  void requireAllUsed() {
    commitWitnesses.requireAllUsed();
    clockWitnesses.requireAllUsed();
    transactions.requireAllUsed();
  }

  private static final class Table<K, V> {
    private final String entryName;
    private final Map<K, V> entries = new HashMap<>();
    private final Set<K> unusedKeys = new LinkedHashSet<>();

    Table(String entryName, List<V> values, Function<V, K> keyExtractor) {
      this.entryName = entryName;
      for (V value : values) {
        K key = keyExtractor.apply(value);
        requireThat(unusedKeys.add(key), "duplicate %s %s", entryName, key);
        entries.put(key, value);
      }
    }

    V getEntry(K key) {
      V value = entries.get(key);
      if (value == null) {
        throw new InvalidProofException("missing " + entryName + " " + key);
      }
      unusedKeys.remove(key);
      return value;
    }

    void requireAllUsed() {
      if (!unusedKeys.isEmpty()) {
        throw new InvalidProofException(
            "not minimal: unused " + entryName + " " + unusedKeys.iterator().next());
      }
    }
  }
}
