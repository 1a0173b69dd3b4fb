package io.isoproof.checker.oracle;

import io.isoproof.history.MicroOperation.Append;
import io.isoproof.history.MicroOperation.Read;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.proof.ConsistencyModel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides a small history by trying every outcome of its indeterminate transactions and every
 * execution. It knows no dependency graph and no anomaly type.
 */
record Oracle(List<RecordedTransaction> history) {
  boolean satisfiesModel(ConsistencyModel model) {
    return satisfiesModels(List.of(model), /* forbidsAbortedReads= */ false);
  }

  /** Returns whether one outcome of the indeterminate transactions satisfies all {@code models}. */
  boolean satisfiesModels(List<ConsistencyModel> models, boolean forbidsAbortedReads) {
    return readsOnlyAppendedElements()
        && searchOutcomes(
            0,
            List.of(),
            committed ->
                history.stream()
                        .allMatch(
                            each ->
                                committed.contains(each)
                                    || models.stream()
                                        .noneMatch(model -> isKnownCommitted(each, model)))
                    && (!forbidsAbortedReads
                        || history.stream()
                            .allMatch(
                                each ->
                                    committed.contains(each)
                                        || streamAppends(each).noneMatch(this::isObserved)))
                    && models.stream()
                        .allMatch(
                            model ->
                                new ExecutionSearch(model.toString(), committed).findExecution()));
  }

  /**
   * Returns whether the sweep lacks an append that was known to be committed before it started.
   *
   * @param requireCertainty whether to exclude an append that is in a read which may follow the
   *     sweep's start
   */
  boolean hasLostWrite(ConsistencyModel model, boolean requireCertainty) {
    for (RecordedTransaction sweep : history.stream().filter(RecordedTransaction::sweep).toList()) {
      List<RecordedTransaction> finalReaders =
          requireCertainty
              ? history.stream().filter(reader -> !endsBefore(reader, sweep)).toList()
              : List.of(sweep);
      if (history.stream()
          .filter(writer -> isConfirmedBy(witness -> endsBefore(witness, sweep), writer, model))
          .flatMap(Oracle::streamAppends)
          .anyMatch(
              append ->
                  streamReads(sweep)
                          .anyMatch(read -> read.key() == append.key() && !read.hasMissingRow())
                      && finalReaders.stream().noneMatch(reader -> observes(reader, append)))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the sweep lacks an append whose commit is not known to follow it. */
  boolean hasUnsweptAppend(ConsistencyModel model) {
    return history.stream()
        .filter(RecordedTransaction::sweep)
        .anyMatch(
            sweep ->
                history.stream()
                    .filter(
                        writer ->
                            isConfirmedBy(witness -> !endsBefore(sweep, witness), writer, model))
                    .flatMap(Oracle::streamAppends)
                    .anyMatch(append -> !observes(sweep, append)));
  }

  /** Returns whether two committed transactions have unread appends to a key that neither read. */
  boolean hasBlindUnreadAppends() {
    List<Long> keys = new ArrayList<>();
    for (RecordedTransaction writer : history) {
      streamAppends(writer)
          .filter(
              append ->
                  isKnownCommitted(writer, ConsistencyModel.SNAPSHOT_ISOLATION)
                      && !isObserved(append)
                      && !readsKey(writer, append.key()))
          .map(Append::key)
          .distinct()
          .forEach(keys::add);
    }
    return Set.copyOf(keys).size() < keys.size();
  }

  static boolean endsBefore(RecordedTransaction first, RecordedTransaction second) {
    return first.timing().endStamp() < second.timing().startStamp();
  }

  static Stream<Append> streamAppends(RecordedTransaction transaction) {
    return transaction.microOperations().stream()
        .filter(Append.class::isInstance)
        .map(Append.class::cast);
  }

  /** Returns the reads whose results the client can rely on. */
  static Stream<Read> streamReads(RecordedTransaction transaction) {
    return transaction.microOperations().stream()
        .filter(operation -> transaction.outcome() == Outcome.OK && operation instanceof Read)
        .map(Read.class::cast);
  }

  private boolean searchOutcomes(
      int index,
      List<RecordedTransaction> committed,
      Predicate<List<RecordedTransaction>> isPermitted) {
    if (index == history.size()) {
      return isPermitted.test(committed);
    }
    RecordedTransaction transaction = history.get(index);
    return (transaction.outcome() != Outcome.OK
            && searchOutcomes(index + 1, committed, isPermitted))
        || (transaction.outcome() != Outcome.FAIL
            && searchOutcomes(
                index + 1,
                Stream.concat(committed.stream(), Stream.of(transaction)).toList(),
                isPermitted));
  }

  private boolean readsOnlyAppendedElements() {
    List<Append> appends = history.stream().flatMap(Oracle::streamAppends).toList();
    return history.stream()
        .flatMap(Oracle::streamReads)
        .allMatch(
            read ->
                read.values().stream()
                        .filter(value -> appends.contains(new Append(read.key(), value)))
                        .distinct()
                        .count()
                    == read.values().size());
  }

  private boolean isKnownCommitted(RecordedTransaction transaction, ConsistencyModel model) {
    return transaction.outcome() == Outcome.OK
        || (transaction.outcome() == Outcome.INDETERMINATE
            && history.stream()
                .filter(reader -> readsCommittedData(reader, model))
                .anyMatch(
                    reader ->
                        streamAppends(transaction).anyMatch(append -> observes(reader, append))));
  }

  /** No transaction is open during the final sweep, so its reads are never dirty. */
  private static boolean readsCommittedData(RecordedTransaction reader, ConsistencyModel model) {
    return reader.sweep() || !model.toString().endsWith("read-uncommitted");
  }

  private boolean isConfirmedBy(
      Predicate<RecordedTransaction> witnessFilter,
      RecordedTransaction writer,
      ConsistencyModel model) {
    return history.stream()
        .filter(witnessFilter)
        .anyMatch(
            witness ->
                switch (writer.outcome()) {
                  case OK -> witness.equals(writer);
                  case INDETERMINATE ->
                      readsCommittedData(witness, model)
                          && streamAppends(writer).anyMatch(each -> observes(witness, each));
                  case FAIL -> false;
                });
  }

  private boolean isObserved(Append append) {
    return history.stream().anyMatch(reader -> observes(reader, append));
  }

  private static boolean observes(RecordedTransaction reader, Append append) {
    return streamReads(reader)
        .anyMatch(read -> read.key() == append.key() && read.values().contains(append.value()));
  }

  private static boolean readsKey(RecordedTransaction reader, long key) {
    return streamReads(reader).anyMatch(read -> read.key() == key);
  }
}
