package io.isoproof.checker.evidence;

import io.isoproof.checker.evidence.LoadedTransaction.ObservedRead;
import io.isoproof.checker.inference.Finding;
import io.isoproof.proof.Claim;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Optional;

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

  Claim createClaim() {
    return switch (finding.type()) {
      case G1A ->
          new Claim.AbortedRead(
              findReadWithElement().reference(), finding.other(), formatElement());
      case G1B -> createIntermediateRead();
      case DIRTY_UPDATE -> createDirtyUpdate();
      case INTERNAL -> createInternal();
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
              reader.getReads(key).getFirst().reference(), finding.other(), formatElement());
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
    return reader.findRead(key, read -> read.values().contains(value));
  }

  /** Returns the element at {@code distance} from the finding's element in {@code values}. */
  private String formatNeighbor(LongList values, int distance) {
    return history.formatElement(values.getLong(values.indexOf(value) + distance));
  }

  private Claim createIntermediateRead() {
    return new Claim.IntermediateRead(
        findReadWithElement().reference(),
        finding.other(),
        formatElement(),
        formatNeighbor(loadOther().getAppends(key), 1));
  }

  private Claim createReorderedAppends() {
    return new Claim.ReorderedAppends(
        findReadWithElement().reference(),
        finding.other(),
        formatNeighbor(loadOther().getAppends(key), -1),
        formatElement());
  }

  private Claim createDirtyUpdate() {
    ObservedRead read = findReadWithElement();
    return new Claim.DirtyUpdate(
        read.reference(),
        finding.failedWriter(),
        formatNeighbor(read.values(), -1),
        finding.other(),
        formatElement());
  }

  private Claim createInternal() {
    List<ObservedRead> reads = reader.getReads(key);
    int index = 0;
    while (index + reads.get(index).earlierAppendCount() != value) {
      index++;
    }
    return new Claim.Internal(reads.get(index).reference());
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
            && read.values().equals(other.values())) {
          return new Claim.LostUpdate(other.reference(), read.reference());
        }
      }
    }
    throw new IllegalStateException("no two equal reads explain " + finding);
  }
}
