package io.isoproof.proof;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.isoproof.history.HistorySource;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.QueryKind;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link RecordedTransaction} with its rank, and with display names for keys and elements. */
public record ProofTransaction(
    long rank,
    String id,
    ProofProcess process,
    Outcome outcome,
    boolean sweep,
    List<Operation> operations,
    Timing timing,
    @JsonSetter(nulls = Nulls.SET) @Nullable String node,
    @JsonSetter(nulls = Nulls.SET) @Nullable String error,
    @JsonSetter(nulls = Nulls.SET) @Nullable String databaseTransactionId) {

  /** Reads the transaction at {@code rank}, which may decode a whole block of {@code history}. */
  public static ProofTransaction readFrom(HistorySource history, long rank) {
    return fromRecorded(history, rank, history.getTransaction(rank));
  }

  /** Converts {@code recorded}, which is the transaction at {@code rank} in {@code history}. */
  public static ProofTransaction fromRecorded(
      HistorySource history, long rank, RecordedTransaction recorded) {
    return new ProofTransaction(
        rank,
        recorded.id(),
        ProofProcess.fromId(history, recorded.process()),
        recorded.outcome(),
        recorded.sweep(),
        recorded.microOperations().stream()
            .map(operation -> formatOperation(history, operation))
            .toList(),
        recorded.timing(),
        recorded.node(),
        recorded.error(),
        recorded.databaseTransactionId());
  }

  /** Returns the elements that this transaction appends to {@code key}, in order. */
  public List<String> listAppends(String key) {
    return listAppends(key, 0, operations.size());
  }

  /**
   * Returns the elements that the operations in {@code [fromIndex, toIndex)} append to {@code key}.
   */
  public List<String> listAppends(String key, int fromIndex, int toIndex) {
    List<String> elements = new ArrayList<>();
    for (Operation operation : operations.subList(fromIndex, toIndex)) {
      if (operation instanceof Operation.Append append && append.key().equals(key)) {
        elements.add(append.element());
      }
    }
    return elements;
  }

  /**
   * Returns the index of the last read of {@code key} with a result before {@code index}, or -1.
   */
  public int findPreviousRead(String key, int index) {
    for (int previous = index - 1; previous >= 0; previous--) {
      if (operations.get(previous) instanceof Operation.Read read
          && read.key().equals(key)
          && read.elements() != null) {
        return previous;
      }
    }
    return -1;
  }

  private static Operation formatOperation(HistorySource history, MicroOperation operation) {
    String key = history.formatKey(operation.key());
    return switch (operation) {
      case MicroOperation.Append(_, long value) ->
          new Operation.Append(key, history.formatElement(value));
      case MicroOperation.Read(_, List<Long> values, QueryKind queryKind) ->
          new Operation.Read(
              key,
              values == null ? null : values.stream().map(history::formatElement).toList(),
              queryKind);
    };
  }
}
