package io.isoproof.checker.oracle;

import static io.isoproof.checker.oracle.Oracle.streamAppends;

import io.isoproof.history.MicroOperation;
import io.isoproof.history.MicroOperation.Append;
import io.isoproof.history.MicroOperation.Read;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tries every commit order, and every snapshot in it, for an execution that a model's operational
 * definition permits and that returns the recorded reads. One thread owns an instance.
 */
final class ExecutionSearch {
  private final String level;
  private final boolean hasProcessOrder;
  private final boolean hasRealtimeOrder;
  private final List<RecordedTransaction> transactions;
  private final List<RecordedTransaction> commitOrder = new ArrayList<>();

  /** Takes the model by name, so that the table of models is tested too. */
  ExecutionSearch(String modelName, List<RecordedTransaction> committedTransactions) {
    level = modelName.replaceFirst("^(strong-session|strong|strict)-", "");
    hasProcessOrder = !level.equals(modelName);
    hasRealtimeOrder = hasProcessOrder && !modelName.contains("session");
    transactions = committedTransactions;
  }

  boolean findExecution() {
    if (commitOrder.size() == transactions.size()) {
      return transactions.stream().flatMap(Oracle::streamReads).allMatch(this::followsCommitOrder);
    }
    for (RecordedTransaction next : transactions) {
      if (!commitOrder.contains(next)
          && containsPredecessors(commitOrder, next)
          && canCommitNext(next)) {
        commitOrder.add(next);
        if (findExecution()) {
          return true;
        }
        commitOrder.removeLast();
      }
    }
    return false;
  }

  private boolean canCommitNext(RecordedTransaction next) {
    return matchesAllReads(next, ExecutionSearch::containsOwnAppends)
        && switch (level) {
          case "serializable" -> readsFromSnapshot(next, commitOrder);
          case "snapshot-isolation" ->
              streamPrefixes(commitOrder)
                  .anyMatch(
                      snapshot ->
                          containsPredecessors(snapshot, next)
                              && !hasWriteConflict(next, snapshot)
                              && readsFromSnapshot(next, snapshot));
          // A read locks the rows that it returns, so a missing row can be inserted at any time.
          case "repeatable-read" ->
              matchesAllReads(
                  next,
                  (read, ownAppends) ->
                      read.hasMissingRow() || readsLatestVersion(read, ownAppends));
          case "read-committed" ->
              matchesAllReads(
                  next,
                  (read, ownAppends) ->
                      readsLatestVersion(read, ownAppends) || readsCommittedVersion(read));
          case "read-uncommitted" -> true;
          default -> throw new IllegalArgumentException("no definition of " + level);
        };
  }

  private static boolean containsOwnAppends(Read read, List<Append> ownAppends) {
    return read.values().containsAll(computeList(read.key(), List.of(), ownAppends));
  }

  private boolean containsPredecessors(
      List<RecordedTransaction> visible, RecordedTransaction next) {
    return transactions.stream()
        .filter(other -> mustPrecede(other, next))
        .allMatch(visible::contains);
  }

  private boolean mustPrecede(RecordedTransaction first, RecordedTransaction second) {
    return first.outcome() == Outcome.OK
        && ((hasProcessOrder
                && first.process() == second.process()
                && transactions.indexOf(first) < transactions.indexOf(second))
            || (hasRealtimeOrder && Oracle.endsBefore(first, second)));
  }

  private boolean hasWriteConflict(RecordedTransaction next, List<RecordedTransaction> snapshot) {
    List<RecordedTransaction> concurrent = commitOrder.subList(snapshot.size(), commitOrder.size());
    return streamAppends(next)
        .anyMatch(append -> !computeList(append.key(), concurrent, List.of()).isEmpty());
  }

  private static boolean readsFromSnapshot(
      RecordedTransaction next, List<RecordedTransaction> snapshot) {
    return matchesAllReads(
        next,
        (read, ownAppends) -> read.values().equals(computeList(read.key(), snapshot, ownAppends)));
  }

  private boolean readsLatestVersion(Read read, List<Append> ownAppends) {
    return read.values().equals(computeList(read.key(), commitOrder, ownAppends));
  }

  private boolean readsCommittedVersion(Read read) {
    return streamPrefixes(commitOrder)
        .anyMatch(visible -> read.values().equals(computeList(read.key(), visible, List.of())));
  }

  /** Returns whether the read, without its uncommitted elements, is a prefix of the final list. */
  private boolean followsCommitOrder(Read read) {
    List<Long> finalList = computeList(read.key(), commitOrder, List.of());
    return streamPrefixes(finalList)
        .anyMatch(read.values().stream().filter(finalList::contains).toList()::equals);
  }

  /** Tests each read of an ok transaction, together with the transaction's earlier appends. */
  private static boolean matchesAllReads(
      RecordedTransaction transaction, BiPredicate<Read, List<Append>> isPermitted) {
    List<Append> ownAppends = new ArrayList<>();
    for (MicroOperation operation : transaction.microOperations()) {
      if (operation instanceof Append append) {
        ownAppends.add(append);
      } else if (transaction.outcome() == Outcome.OK
          && !isPermitted.test((Read) operation, ownAppends)) {
        return false;
      }
    }
    return true;
  }

  private static List<Long> computeList(
      long key, List<RecordedTransaction> writers, List<Append> ownAppends) {
    return Stream.concat(writers.stream().flatMap(Oracle::streamAppends), ownAppends.stream())
        .filter(append -> append.key() == key)
        .map(Append::value)
        .toList();
  }

  private static <T> Stream<List<T>> streamPrefixes(List<T> list) {
    return IntStream.rangeClosed(0, list.size()).mapToObj(length -> list.subList(0, length));
  }
}
