package io.isoproof.benchmarks.witness;

import io.isoproof.api.MicroOperation;
import java.util.List;

/**
 * Computes the 64-bit fingerprints of calls and results. Bits 0 and 1 hold the {@link EventKind}. A
 * result shares its upper 32 bits with its call, and its other 30 bits are a hash of the
 * micro-operations and, for a committed transaction, of every element that was read.
 */
public final class Fingerprints {
  private static final long KIND_MASK = 3;
  private static final long PREFIX_MASK = -1L << Integer.SIZE;
  private static final List<EventKind> KINDS = List.of(EventKind.values());

  private Fingerprints() {}

  public static long hashCall(List<? extends MicroOperation> operations) {
    long hash = operations.size();
    for (MicroOperation operation : operations) {
      hash = mixValue(hash, operation.key());
      hash =
          operation instanceof MicroOperation.Append append
              ? mixValue(mixValue(hash, 1), append.value())
              : mixValue(hash, 2);
    }
    return hash & ~KIND_MASK;
  }

  /** Returns the fingerprint of a result. {@code call} is {@code hashCall(operations)}. */
  public static long hashResult(
      long call, EventKind outcome, List<? extends MicroOperation> operations) {
    long hash = call;
    if (outcome == EventKind.OK) {
      for (MicroOperation operation : operations) {
        if (operation instanceof MicroOperation.Read read) {
          hash = mixRead(hash, read);
        }
      }
    }
    return getPrefix(call) | (hash & ~PREFIX_MASK & ~KIND_MASK) | KINDS.indexOf(outcome);
  }

  public static EventKind getKind(long fingerprint) {
    return KINDS.get((int) (fingerprint & KIND_MASK));
  }

  /** Returns the bits that a call and its result share. */
  public static long getPrefix(long fingerprint) {
    return fingerprint & PREFIX_MASK;
  }

  private static long mixRead(long seed, MicroOperation.Read read) {
    long[] elements = read.getResult();
    if (elements == null) {
      return mixValue(seed, -1);
    }
    long hash = mixValue(seed, elements.length);
    for (long element : elements) {
      hash = mixValue(hash, element);
    }
    return hash;
  }

  private static long mixValue(long hash, long value) {
    long mixed = (hash * 0x9E3779B97F4A7C15L + value + 1) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 29)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 32);
  }
}
