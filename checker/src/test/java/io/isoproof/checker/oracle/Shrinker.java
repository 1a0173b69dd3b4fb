package io.isoproof.checker.oracle;

import static java.util.stream.Collectors.joining;

import io.isoproof.history.MicroOperation;
import io.isoproof.history.MicroOperation.Append;
import io.isoproof.history.MicroOperation.Read;
import io.isoproof.history.QueryKind;
import io.isoproof.history.RecordedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Reduces a counterexample until no transaction or micro-operation can be removed. */
final class Shrinker {
  private Shrinker() {}

  static List<RecordedTransaction> shrinkHistory(
      List<RecordedTransaction> history, Predicate<List<RecordedTransaction>> fails) {
    return listReductions(history).stream()
        .filter(fails)
        .findFirst()
        .map(smaller -> shrinkHistory(smaller, fails))
        .orElse(history);
  }

  static String formatHistory(List<RecordedTransaction> history) {
    return history.stream()
        .map(
            transaction ->
                "  %s%s, process %d, stamps %d to %d: %s"
                    .formatted(
                        transaction.outcome(),
                        transaction.sweep() ? " sweep" : "",
                        transaction.process(),
                        transaction.timing().startStamp(),
                        transaction.timing().endStamp(),
                        transaction.microOperations()))
        .collect(joining("\n"));
  }

  private static List<List<RecordedTransaction>> listReductions(List<RecordedTransaction> history) {
    List<List<RecordedTransaction>> reductions = new ArrayList<>();
    for (int rank = 0; rank < history.size(); rank++) {
      List<RecordedTransaction> others = new ArrayList<>(history);
      RecordedTransaction transaction = others.remove(rank);
      reductions.addFirst(removeElements(others, transaction.microOperations()));
      for (int index = 0; index < transaction.microOperations().size(); index++) {
        List<MicroOperation> operations = new ArrayList<>(transaction.microOperations());
        MicroOperation removed = operations.remove(index);
        List<RecordedTransaction> edited = new ArrayList<>(history);
        edited.set(rank, replaceOperations(transaction, operations));
        reductions.add(removeElements(edited, List.of(removed)));
      }
    }
    return reductions;
  }

  /** Removes the elements of the appends in {@code removed} from all reads. */
  private static List<RecordedTransaction> removeElements(
      List<RecordedTransaction> history, List<MicroOperation> removed) {
    return history.stream()
        .map(
            transaction ->
                replaceOperations(
                    transaction,
                    transaction.microOperations().stream()
                        .map(operation -> filterRead(operation, removed))
                        .toList()))
        .toList();
  }

  private static MicroOperation filterRead(MicroOperation operation, List<MicroOperation> removed) {
    return operation instanceof Read(long key, List<Long> values, QueryKind kind) && values != null
        ? new Read(
            key,
            values.stream().filter(value -> !removed.contains(new Append(key, value))).toList(),
            kind)
        : operation;
  }

  private static RecordedTransaction replaceOperations(
      RecordedTransaction transaction, List<MicroOperation> operations) {
    return new RecordedTransaction(
        transaction.id(),
        transaction.process(),
        transaction.outcome(),
        transaction.sweep(),
        operations,
        transaction.timing(),
        null,
        null,
        null);
  }
}
