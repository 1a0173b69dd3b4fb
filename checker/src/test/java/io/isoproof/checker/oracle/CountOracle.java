package io.isoproof.checker.oracle;

import static io.isoproof.checker.oracle.Oracle.streamAppends;
import static io.isoproof.checker.oracle.Oracle.streamReads;

import io.isoproof.history.MicroOperation;
import io.isoproof.history.MicroOperation.Append;
import io.isoproof.history.MicroOperation.Read;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.proof.AnomalyType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lists the anomalies of a small history that are not cycles, by testing the definition of each
 * unit on every operation. An anomaly is given as the transaction at which it is counted.
 */
record CountOracle(List<RecordedTransaction> history, boolean permitsDirtyReads) {
  /** A read of an ok transaction, and that transaction's earlier operations on the key. */
  private record Observation(RecordedTransaction reader, Read read, List<MicroOperation> earlier) {
    List<Long> listEarlierAppends() {
      return listAppendedValues(earlier);
    }
  }

  /**
   * The checker depends on ranks for the transaction of these types, so only their number counts.
   */
  static boolean hasDefinedTransaction(AnomalyType type) {
    return type != AnomalyType.INCOMPATIBLE_ORDER && type != AnomalyType.DUPLICATE_ELEMENTS;
  }

  List<RecordedTransaction> listAnomalies(AnomalyType type) {
    return switch (type) {
      case LOST_WRITE -> listWriters(this::isLost);
      case G1A -> listWriters(append -> hasFailed(append) && isObserved(append, _ -> true));
      case DIRTY_UPDATE -> listWriters(append -> !hasFailed(append) && followsFailure(append));
      case G1B -> streamObservations().flatMap(each -> findPartialWriter(each).stream()).toList();
      case FUTURE_READ -> listWriters(this::isReadByItsWriterEarlier);
      case GARBAGE_READ -> listGarbageReaders();
      case DUPLICATE_ELEMENTS ->
          listReaders(
              each -> Set.copyOf(each.read().values()).size() < each.read().values().size());
      case INTERNAL -> listReaders(each -> !isInternallyConsistent(each));
      case MISSED_OWN_APPEND ->
          listReaders(each -> !each.read().values().containsAll(each.listEarlierAppends()));
      case LOST_UPDATE -> listLaterUpdaters();
      case INCOMPATIBLE_ORDER -> listIncompatibleKeys();
      default -> throw new IllegalArgumentException(type + " is a cycle type");
    };
  }

  Optional<RecordedTransaction> findWriter(long key, long value) {
    return history.stream()
        .filter(each -> each.microOperations().contains(new Append(key, value)))
        .findFirst();
  }

  boolean hasCommitted(RecordedTransaction writer, Predicate<RecordedTransaction> readerFilter) {
    return writer.outcome() == Outcome.OK
        || (writer.outcome() == Outcome.INDETERMINATE
            && streamAppends(writer).anyMatch(append -> isObserved(append, readerFilter)));
  }

  private Stream<Observation> streamObservations() {
    List<Observation> observations = new ArrayList<>();
    for (RecordedTransaction reader : history) {
      List<MicroOperation> operations = reader.microOperations();
      for (int index = 0; index < operations.size(); index++) {
        if (reader.outcome() == Outcome.OK && operations.get(index) instanceof Read read) {
          observations.add(
              new Observation(reader, read, selectKey(operations.subList(0, index), read.key())));
        }
      }
    }
    return observations.stream();
  }

  private static List<MicroOperation> selectKey(List<MicroOperation> operations, long key) {
    return operations.stream().filter(operation -> operation.key() == key).toList();
  }

  private static List<Long> listAppendedValues(List<MicroOperation> operations) {
    return operations.stream()
        .filter(Append.class::isInstance)
        .map(operation -> ((Append) operation).value())
        .toList();
  }

  private List<RecordedTransaction> listReaders(Predicate<Observation> filter) {
    return streamObservations().filter(filter).map(Observation::reader).toList();
  }

  private List<RecordedTransaction> listWriters(Predicate<Append> filter) {
    return history.stream()
        .flatMap(writer -> streamAppends(writer).filter(filter).map(_ -> writer))
        .toList();
  }

  private RecordedTransaction getWriter(Append append) {
    return findWriter(append.key(), append.value()).orElseThrow();
  }

  private boolean hasFailed(Append append) {
    return getWriter(append).outcome() == Outcome.FAIL;
  }

  private boolean isObserved(Append append, Predicate<RecordedTransaction> readerFilter) {
    return history.stream()
        .filter(readerFilter)
        .flatMap(Oracle::streamReads)
        .anyMatch(read -> read.key() == append.key() && read.values().contains(append.value()));
  }

  private boolean isLost(Append append) {
    RecordedTransaction writer = getWriter(append);
    List<RecordedTransaction> sweep = history.stream().filter(RecordedTransaction::sweep).toList();
    return hasCommitted(writer, reader -> reader.sweep() || !permitsDirtyReads)
        && !isObserved(append, RecordedTransaction::sweep)
        && sweep.stream()
            .filter(
                reader ->
                    streamReads(reader)
                        .anyMatch(read -> read.key() == append.key() && !read.hasMissingRow()))
            .anyMatch(
                reader ->
                    history.indexOf(writer) < history.indexOf(sweep.getFirst())
                        || !Oracle.endsBefore(reader, writer));
  }

  private boolean followsFailure(Append append) {
    return streamObservations()
        .map(Observation::read)
        .filter(read -> read.key() == append.key() && read.values().indexOf(append.value()) > 0)
        .map(read -> read.values().get(read.values().indexOf(append.value()) - 1))
        .flatMap(previous -> findWriter(append.key(), previous).stream())
        .anyMatch(writer -> writer.outcome() == Outcome.FAIL);
  }

  /** Returns the elements that the writer of {@code value} appends to {@code key}. */
  private List<Long> listSiblings(long key, long value) {
    return findWriter(key, value)
        .map(writer -> listAppendedValues(selectKey(writer.microOperations(), key)))
        .orElse(List.of(value));
  }

  private Optional<RecordedTransaction> findPartialWriter(Observation observation) {
    Read read = observation.read();
    return read.values().stream()
        .filter(
            value -> {
              List<Long> siblings = listSiblings(read.key(), value);
              int next = siblings.indexOf(value) + 1;
              return next < siblings.size() && !read.values().contains(siblings.get(next));
            })
        .flatMap(value -> findWriter(read.key(), value).stream())
        .filter(writer -> !writer.equals(observation.reader()))
        .findFirst();
  }

  private boolean isReadByItsWriterEarlier(Append append) {
    return streamObservations()
        .filter(each -> each.reader().equals(getWriter(append)))
        .anyMatch(
            each ->
                each.read().key() == append.key()
                    && each.read().values().contains(append.value())
                    && !each.earlier().contains(append));
  }

  private List<RecordedTransaction> listGarbageReaders() {
    Set<Append> seen = new HashSet<>();
    List<RecordedTransaction> readers = new ArrayList<>();
    for (Observation each : streamObservations().toList()) {
      long key = each.read().key();
      for (long value : each.read().values()) {
        if (findWriter(key, value).isEmpty() && seen.add(new Append(key, value))) {
          readers.add(each.reader());
        }
      }
    }
    return readers;
  }

  private static boolean isInternallyConsistent(Observation observation) {
    List<Long> expected = new ArrayList<>();
    boolean isWholeList = false;
    for (MicroOperation operation : observation.earlier()) {
      switch (operation) {
        case Append append -> expected.add(append.value());
        case Read read -> {
          expected = new ArrayList<>(read.values());
          isWholeList = true;
        }
      }
    }
    List<Long> values = observation.read().values();
    int start = isWholeList ? 0 : Math.max(0, values.size() - expected.size());
    return values.subList(start, values.size()).equals(expected);
  }

  private List<RecordedTransaction> listLaterUpdaters() {
    record Update(RecordedTransaction updater, Read version) {}
    Set<Read> updatedVersions = new HashSet<>();
    return streamObservations()
        .filter(each -> each.listEarlierAppends().isEmpty() && !each.read().hasMissingRow())
        .filter(each -> streamAppends(each.reader()).anyMatch(it -> it.key() == each.read().key()))
        .map(each -> new Update(each.reader(), new Read(each.read().key(), each.read().values())))
        .distinct()
        .filter(update -> !updatedVersions.add(update.version()))
        .map(Update::updater)
        .toList();
  }

  private List<RecordedTransaction> listIncompatibleKeys() {
    Set<Long> keys = new HashSet<>();
    return listReaders(
        each ->
            (hasReorderedAppend(each.read())
                    || streamObservations().anyMatch(other -> conflicts(each.read(), other.read())))
                && keys.add(each.read().key()));
  }

  private boolean hasReorderedAppend(Read read) {
    return IntStream.range(0, read.values().size())
        .anyMatch(
            index -> {
              List<Long> siblings = listSiblings(read.key(), read.values().get(index));
              int ordinal = siblings.indexOf(read.values().get(index));
              return ordinal > 0
                  && !read.values().subList(0, index).contains(siblings.get(ordinal - 1));
            });
  }

  static boolean conflicts(Read first, Read second) {
    int length = Math.min(first.values().size(), second.values().size());
    return first.key() == second.key()
        && !first.values().subList(0, length).equals(second.values().subList(0, length));
  }
}
