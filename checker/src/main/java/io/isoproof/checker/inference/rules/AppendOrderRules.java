package io.isoproof.checker.inference.rules;

import io.isoproof.checker.count.DirectCounter;
import io.isoproof.checker.inference.finding.Finding;
import io.isoproof.checker.inference.finding.FindingSampler;
import io.isoproof.checker.inference.key.Append;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.proof.AnomalyType;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;

/**
 * Finds dirty updates, intermediate reads and reordered appends in a key's version order. One
 * thread owns an instance.
 */
public final class AppendOrderRules {
  /** A predecessor is nearly always this close, and then needs no index. */
  private static final int MAX_SCANNED_LENGTH = 16;

  private final FindingSampler findings;
  private final DirectCounter counter;
  private final LongSet sequences = new LongOpenHashSet();

  /** The sequences of the intermediate appends among the first {@link #indexedLength} elements. */
  private LongSet indexedSequences = LongSets.EMPTY_SET;

  private int indexedLength;

  AppendOrderRules(FindingSampler findings, DirectCounter counter) {
    this.counter = counter;
    this.findings = findings;
  }

  /** Call this before {@link #checkElement} gets another key. */
  void beginKey() {
    indexedLength = 0;
  }

  /** Checks the element at {@code index} of the version order against those before it. */
  void checkElement(KeyState state, int index) {
    long append = state.getAppendAt(index);
    long previous = index == 0 ? Append.UNKNOWN : state.getAppendAt(index - 1);
    long writer = Append.getRank(append);
    long value = state.elements.getValue(index);
    if (Append.getStatus(previous) == Append.FAILED && Append.mayCommit(append)) {
      findings.addFinding(
          new Finding(
              AnomalyType.DIRTY_UPDATE,
              state.key,
              state.witness,
              writer,
              value,
              Append.getRank(previous)));
      counter.countAnomaly(AnomalyType.DIRTY_UPDATE, writer);
    }
    if (Append.isIntermediate(previous) && !isSuccessor(previous, append)) {
      state.interleaved = true;
    }
    if (isReordered(state, index)) {
      state.interleaved = true;
      findings.addFinding(AnomalyType.INCOMPATIBLE_ORDER, state, state.witness, writer, value);
      countIncompatibleKey(state, writer);
    }
  }

  /**
   * Counts a key that has a read which is incompatible with its version order, unless the key has
   * been counted. A reordered append comes first even if its check is still pending, so that the
   * count's transaction does not depend on the batch size.
   *
   * @param rank the transaction of the count, if no append is reordered
   */
  void countIncompatibleRead(KeyState state, long rank) {
    beginKey();
    for (int index = state.resolvedLength;
        index < state.length
            && !state.isCountedAsIncompatible
            && state.getAppendAt(index) != Append.UNKNOWN;
        index++) {
      if (isReordered(state, index)) {
        countIncompatibleKey(state, Append.getRank(state.getAppendAt(index)));
      }
    }
    countIncompatibleKey(state, rank);
  }

  private void countIncompatibleKey(KeyState state, long rank) {
    if (!state.isCountedAsIncompatible) {
      state.isCountedAsIncompatible = true;
      counter.countAnomaly(AnomalyType.INCOMPATIBLE_ORDER, rank);
    }
  }

  private boolean isReordered(KeyState state, int index) {
    long append = state.getAppendAt(index);
    return !Append.isFirst(append) && !hasPredecessorBefore(state, append, index);
  }

  /**
   * Checks that a read of {@code length} elements has the successor of each intermediate append.
   */
  void checkRead(KeyState state, long reader, int length) {
    if (!counter.isCounted(AnomalyType.G1B)
        && !findings.mayKeep(AnomalyType.G1B, state.key, reader)) {
      return;
    }
    int from = state.interleaved ? 0 : length - 1;
    sequences.clear();
    for (int index = from; state.interleaved && index < length; index++) {
      sequences.add(Append.getSequence(state.getAppendAt(index)));
    }
    boolean isCounted = false;
    for (int index = from; index < length; index++) {
      long append = state.getAppendAt(index);
      if (Append.isIntermediate(append)
          && Append.getRank(append) != reader
          && !sequences.contains(Append.getSequence(append) + 1)) {
        findings.addFinding(
            AnomalyType.G1B, state, reader, Append.getRank(append), state.elements.getValue(index));
        if (!isCounted) {
          isCounted = true;
          counter.countAnomaly(AnomalyType.G1B, Append.getRank(append));
        }
      }
    }
  }

  /**
   * Returns whether a read of the first {@code length} elements would break none of these rules.
   */
  public static boolean isRegularExtension(KeyState state, int length) {
    long previous = state.length == 0 ? Append.UNKNOWN : state.getAppendAt(state.length - 1);
    for (int index = state.length; index < length; index++) {
      long append = state.getAppendAt(index);
      if (Append.getStatus(previous) == Append.FAILED || !isRegularSuccessor(previous, append)) {
        return false;
      }
      previous = append;
    }
    return !state.interleaved && !Append.isIntermediate(previous);
  }

  /** Returns whether {@code append} neither interrupts nor reorders a writer's appends. */
  static boolean isRegularSuccessor(long previous, long append) {
    return Append.isIntermediate(previous) ? isSuccessor(previous, append) : Append.isFirst(append);
  }

  private boolean hasPredecessorBefore(KeyState state, long append, int index) {
    for (int earlier = index - 1; earlier >= Math.max(0, index - MAX_SCANNED_LENGTH); earlier--) {
      if (isSuccessor(state.getAppendAt(earlier), append)) {
        return true;
      }
    }
    if (indexedLength == 0) {
      indexedSequences = new LongOpenHashSet();
    }
    for (; indexedLength < index; indexedLength++) {
      if (Append.isIntermediate(state.getAppendAt(indexedLength))) {
        indexedSequences.add(Append.getSequence(state.getAppendAt(indexedLength)));
      }
    }
    return indexedSequences.contains(Append.getSequence(append) - 1);
  }

  private static boolean isSuccessor(long previous, long append) {
    return Append.isIntermediate(previous)
        && Append.getSequence(previous) + 1 == Append.getSequence(append);
  }
}
