package io.isoproof.checker.evidence;

import io.isoproof.checker.evidence.LoadedTransaction.ObservedRead;
import io.isoproof.checker.inference.finding.Finding;
import io.isoproof.checker.inference.finishing.CommittedWriteOrder.Conflict;
import io.isoproof.checker.inference.finishing.CommittedWriteOrder.Observation;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Claim;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Locates the operations behind one {@link Finding}. One thread owns an instance. */
final class DirectClaims {
  private final TransactionCache history;
  private final Finding finding;
  private final long key;
  private final long value;
  private final LoadedTransaction reader;

  DirectClaims(TransactionCache history, Finding finding) {
    this.history = history;
    this.finding = finding;
    key = finding.key();
    value = finding.element();
    reader = history.loadTransaction(finding.reader());
  }

  static Claim createConflictClaim(TransactionCache history, long key, Conflict conflict) {
    Observation first = conflict.first();
    Observation other = conflict.other();
    DirectClaims firstClaims = forObservation(history, key, first);
    if (other == null) {
      Claim.ReorderedAppends claim = firstClaims.createReorderedAppends();
      return new Claim.ReorderedCommittedAppends(
          claim.read(), claim.writer(), claim.earlierElement(), claim.element());
    }
    DirectClaims otherClaims = forObservation(history, key, other);
    return new Claim.ConflictingAppends(
        firstClaims.findReadWithoutPreceding(other.value()).reference(),
        first.writer(),
        firstClaims.formatElement(),
        otherClaims.findReadWithoutPreceding(first.value()).reference(),
        other.writer(),
        otherClaims.formatElement());
  }

  private static DirectClaims forObservation(
      TransactionCache history, long key, Observation observation) {
    return new DirectClaims(
        history,
        new Finding(
            AnomalyType.INCOMPATIBLE_ORDER,
            key,
            observation.reader(),
            observation.writer(),
            observation.value(),
            0));
  }

  Claim createClaim() {
    return switch (finding.type()) {
      case G1A ->
          new Claim.AbortedRead(
              findReadWithElement().reference(), finding.other(), formatElement());
      case G1B -> createIntermediateRead();
      case DIRTY_UPDATE -> createDirtyUpdate();
      case INTERNAL -> createInternal();
      case MISSED_OWN_APPEND -> createMissedOwnAppend();
      case FUTURE_READ -> new Claim.FutureRead(findReadWithElement().reference(), formatElement());
      case DUPLICATE_ELEMENTS ->
          new Claim.DuplicateElements(
              reader
                  .findRead(
                      key, read -> read.values().indexOf(value) != read.values().lastIndexOf(value))
                  .reference(),
              formatElement());
      case INCOMPATIBLE_ORDER -> findIncompatibleReads().orElseGet(this::createReorderedAppends);
      case GARBAGE_READ ->
          new Claim.GarbageRead(findReadWithElement().reference(), formatElement());
      case LOST_WRITE ->
          new Claim.LostWrite(
              reader.findRead(key, read -> !read.hasMissingRow()).reference(),
              finding.other(),
              formatElement());
      case LOST_UPDATE -> createLostUpdate();
      default -> throw new IllegalArgumentException(finding.type() + " is a cycle type");
    };
  }

  private String formatElement() {
    return history.formatElement(value);
  }

  private LoadedTransaction loadOther() {
    return history.loadTransaction(finding.other());
  }

  private ObservedRead findReadWithElement() {
    return findReadWhere(_ -> true);
  }

  /** Returns the reader's first read that contains the element and satisfies {@code filter}. */
  private ObservedRead findReadWhere(Predicate<LongList> filter) {
    return reader.findRead(
        key, read -> read.values().contains(value) && filter.test(read.values()));
  }

  private ObservedRead findReadWithoutPreceding(long otherValue) {
    return findReadWhere(values -> !values.subList(0, values.indexOf(value)).contains(otherValue));
  }

  private Claim createIntermediateRead() {
    LongList appends = loadOther().getAppends(key);
    long later = appends.getLong(appends.indexOf(value) + 1);
    ObservedRead read = findReadWhere(values -> !values.contains(later));
    return new Claim.IntermediateRead(
        read.reference(), finding.other(), formatElement(), history.formatElement(later));
  }

  private Claim.ReorderedAppends createReorderedAppends() {
    long earlier = getPrecedingValue(loadOther().getAppends(key));
    ObservedRead read = findReadWithoutPreceding(earlier);
    return new Claim.ReorderedAppends(
        read.reference(), finding.other(), history.formatElement(earlier), formatElement());
  }

  private Claim createDirtyUpdate() {
    LongList failedAppends = history.loadTransaction(finding.failedWriter()).getAppends(key);
    ObservedRead read =
        findReadWhere(
            values ->
                values.indexOf(value) > 0 && failedAppends.contains(getPrecedingValue(values)));
    return new Claim.DirtyUpdate(
        read.reference(),
        finding.failedWriter(),
        history.formatElement(getPrecedingValue(read.values())),
        finding.other(),
        formatElement());
  }

  private long getPrecedingValue(LongList values) {
    return values.getLong(values.indexOf(value) - 1);
  }

  private Claim createInternal() {
    List<ObservedRead> reads = reader.getReads(key);
    int index = 0;
    while (index + reads.get(index).earlierAppendCount() != value) {
      index++;
    }
    return new Claim.Internal(reads.get(index).reference());
  }

  private Claim createMissedOwnAppend() {
    int ordinal = reader.getAppends(key).indexOf(value);
    ObservedRead read =
        reader.findRead(
            key, each -> each.earlierAppendCount() > ordinal && !each.values().contains(value));
    return new Claim.MissedOwnAppend(read.reference(), formatElement());
  }

  private Optional<Claim> findIncompatibleReads() {
    for (ObservedRead read : reader.getReads(key)) {
      for (ObservedRead other : loadOther().getReads(key)) {
        if (!LoadedTransaction.isPrefix(read.values(), other.values())
            && !LoadedTransaction.isPrefix(other.values(), read.values())) {
          return Optional.of(new Claim.IncompatibleOrder(other.reference(), read.reference()));
        }
      }
    }
    return Optional.empty();
  }

  private Claim createLostUpdate() {
    for (ObservedRead read : reader.getReads(key)) {
      for (ObservedRead other : loadOther().getReads(key)) {
        if (read.earlierAppendCount() == 0
            && other.earlierAppendCount() == 0
            && !read.hasMissingRow()
            && !other.hasMissingRow()
            && read.values().equals(other.values())) {
          return new Claim.LostUpdate(other.reference(), read.reference());
        }
      }
    }
    throw new IllegalStateException("no two equal reads explain " + finding);
  }
}
