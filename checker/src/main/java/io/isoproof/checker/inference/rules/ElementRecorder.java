package io.isoproof.checker.inference.rules;

import io.isoproof.checker.count.DirectCounter;
import io.isoproof.checker.inference.finding.FindingSampler;
import io.isoproof.checker.inference.grouping.OperationHeader;
import io.isoproof.checker.inference.key.Append;
import io.isoproof.checker.inference.key.DivergentReads;
import io.isoproof.checker.inference.key.ElementTable;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.checker.inference.retraction.Retraction;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.HistorySource;
import io.isoproof.history.TransactionBlock;
import io.isoproof.proof.AnomalyType;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/**
 * Records the appends and reads of one group of a block in its key's state, and extends the version
 * order. One thread owns an instance.
 */
public final class ElementRecorder {
  private static final int NO_OFFSET = -1;

  private final InferenceContext context;
  private final FindingSampler findings;
  private final DirectCounter counter;
  private final DependencyResolver resolver;
  private final DivergentReads divergentReads;

  /** The pool range that is known to be a prefix of the version order. */
  private int matchedOffset;

  private int matchedLength;

  /** The pool range of the last read that was no such prefix, and its elements. */
  private int divergentOffset;

  private int divergentLength;
  private final LongOpenHashSet divergentValues = new LongOpenHashSet();

  /** The length of its prefix without a repeated element, and a reader of that prefix. */
  private int distinctLength;

  private long divergentReader;

  private boolean mayBreakAppendOrder;

  private long readCount;

  private long committedAppendCount;

  public ElementRecorder(
      InferenceContext context,
      DirectCounter counter,
      DependencyResolver resolver,
      DivergentReads divergentReads) {
    this.counter = counter;
    this.resolver = resolver;
    this.divergentReads = divergentReads;
    this.context = context;
    this.findings = context.findings();
  }

  public long getReadCount() {
    return readCount;
  }

  /** Returns the number of ok appends, plus the indeterminate ones that a read returned. */
  public long getCommittedAppendCount() {
    return committedAppendCount;
  }

  /** Counts the operations that {@link RegularKeyAnalyzer} has applied. */
  void addCounts(int addedReadCount, int okAppendCount) {
    readCount += addedReadCount;
    committedAppendCount += okAppendCount;
  }

  void beginGroup() {
    matchedOffset = NO_OFFSET;
    matchedLength = 0;
    divergentOffset = NO_OFFSET;
    mayBreakAppendOrder = false;
  }

  /**
   * Returns whether the group may have given the {@link AppendOrderRules} an element to check.
   * Their findings cite the key's current witness, which must not depend on the batch size.
   */
  boolean mayBreakAppendOrder() {
    return mayBreakAppendOrder;
  }

  /** Logs the pending divergent read. Call this at the end of a group. */
  void flushDivergentRead(KeyState state, long[] pool) {
    if (divergentOffset != NO_OFFSET && context.settings().mayPermitDirtyReads()) {
      divergentReads.addRead(state, divergentReader, pool, divergentOffset, distinctLength);
    }
  }

  /** Records an {@link Append}, and returns whether an earlier read returned its element. */
  boolean recordAppend(KeyState state, long value, long append) {
    ElementTable elements = state.elements;
    committedAppendCount += Append.isOk(append) ? 1 : 0;
    int element = elements.findElement(value);
    if (element < 0) {
      elements.addElement(value, append);
      return false;
    }
    if (elements.getAppend(element) != Append.UNKNOWN) {
      throw describeDuplicateAppend(state.key, value, elements.getAppend(element), append);
    }
    elements.setAppend(element, append);
    mayBreakAppendOrder = true;
    checkReadAppend(state, element);
    return true;
  }

  /** Records a read of a range of {@code pool}, and returns whether it is a prefix of the order. */
  boolean recordRead(KeyState state, long rank, int header, long[] pool, long range) {
    readCount++;
    int offset = TransactionBlock.getReadOffset(range);
    int length = TransactionBlock.getReadLength(range);
    if (OperationHeader.hasMissingRow(header, length)) {
      // It does not count as the sweep's read of the key, so it shows no lost write.
      context.graph().noteMissingRow();
      resolver.addMissingRow(rank);
      return true;
    }
    boolean isSweep = OperationHeader.isSweep(header);
    if (isSweep) {
      state.markSweepRead(rank, length, context.graph().getSweepKinds());
    }
    int knownLength = offset == matchedOffset ? matchedLength : 0;
    if (length > knownLength) {
      if (length > state.length && !isSweep) {
        state.workloadRead = KeyState.packRead(rank, length);
      }
      if (!mergeRead(state, rank, pool, offset, knownLength, length)) {
        discardOrder(state, rank);
        recordDivergentRead(state, rank, pool, offset, length);
        if (isSweep) {
          markSweptElements(state, pool, offset, length);
        }
        return false;
      }
      matchedOffset = offset;
      matchedLength = length;
    }
    if (isSweep) {
      state.sweptLength = Math.max(state.sweptLength, length);
    }
    resolver.addRead(rank, length);
    return true;
  }

  private boolean mergeRead(
      KeyState state, long rank, long[] pool, int offset, int knownLength, int length) {
    int commonLength = Math.min(length, state.length);
    if (knownLength < commonLength
        && !state.elements.matchesValues(knownLength, commonLength, pool, offset)) {
      findings.addFinding(AnomalyType.INCOMPATIBLE_ORDER, state, rank, state.witness, 0);
      countIncompatibleRead(state, rank, pool, offset);
      return false;
    }
    mayBreakAppendOrder |=
        state.length > 0 && Append.getAttributes(state.getAppendAt(state.length - 1)) != Append.OK;
    for (int index = commonLength; index < length; index++) {
      long value = pool[offset + index];
      int element = state.elements.internElement(value);
      // An element that was read before is a duplicate, or is part of an incompatible read.
      if (state.isRead(element)) {
        return false;
      }
      long append = state.elements.getAppend(element);
      mayBreakAppendOrder |= Append.getAttributes(append) != Append.OK;
      if (!Append.isOk(append)) {
        recordFirstRead(state, element, rank);
      }
      state.extendOrder(element);
      state.witness = rank;
    }
    return true;
  }

  /** The first element of the version order that the read lacks was probably rolled back. */
  private void countIncompatibleRead(KeyState state, long rank, long[] pool, int offset) {
    if (!state.isCountedAsIncompatible) {
      int index = 0;
      while (state.elements.getValue(index) == pool[offset + index]) {
        index++;
      }
      resolver.getRules().countIncompatibleRead(state, findWriterOrDefault(state, index, rank));
    }
  }

  private static long findWriterOrDefault(KeyState state, int element, long defaultRank) {
    long append = state.elements.getAppend(element);
    return append == Append.UNKNOWN ? defaultRank : Append.getRank(append);
  }

  private void recordDivergentRead(KeyState state, long rank, long[] pool, int offset, int length) {
    if (offset != divergentOffset) {
      flushDivergentRead(state, pool);
      divergentOffset = offset;
      divergentLength = 0;
      divergentValues.clear();
      divergentValues.trim(2 * length);
      distinctLength = 0;
    }
    for (; divergentLength < length; divergentLength++) {
      long value = pool[offset + divergentLength];
      int element = state.elements.internElement(value);
      if (!state.isRead(element)) {
        recordFirstRead(state, element, rank);
      }
      if (!divergentValues.add(value)) {
        findings.addFinding(AnomalyType.DUPLICATE_ELEMENTS, state, rank, 0, value);
      } else if (distinctLength == divergentLength) {
        distinctLength++;
        divergentReader = rank;
      }
    }
    if (length > distinctLength) {
      int element = state.elements.findElement(pool[offset + distinctLength]);
      counter.countAnomaly(
          AnomalyType.DUPLICATE_ELEMENTS, findWriterOrDefault(state, element, rank));
    }
  }

  private static void markSweptElements(KeyState state, long[] pool, int offset, int length) {
    for (int index = offset; index < offset + length; index++) {
      state.markSwept(state.elements.findElement(pool[index]));
    }
  }

  private void recordFirstRead(KeyState state, int element, long rank) {
    state.setReader(element, rank);
    checkReadAppend(state, element);
  }

  /** Draws the conclusion from a read of an element whose writer did not report a commit. */
  private void checkReadAppend(KeyState state, int element) {
    long append = state.elements.getAppend(element);
    if (Append.getStatus(append) == Append.INDETERMINATE) {
      context.graph().getObservedRanks().add(Append.getRank(append));
      committedAppendCount++;
    } else if (Append.getStatus(append) == Append.FAILED) {
      findings.addFinding(
          AnomalyType.G1A,
          state,
          state.getReader(element),
          Append.getRank(append),
          state.elements.getValue(element));
      counter.countAnomaly(AnomalyType.G1A, Append.getRank(append));
    }
  }

  private void discardOrder(KeyState state, long reader) {
    if (!state.ordered) {
      return;
    }
    state.conflictingReader = reader;
    if (state.resolvedLength > 0) {
      context.retractions().addRetraction(new Retraction(state));
    }
    state.ordered = false;
  }

  private HistoryFormatException describeDuplicateAppend(
      long key, long value, long first, long second) {
    HistorySource history = context.history();
    String otherCause =
        history.getGaps().stream()
            .findFirst()
            .map(
                gap ->
                    ". Check whether this gap splits one transaction in two: " + gap.description())
            .orElse("");
    return new HistoryFormatException(
        "element %s is appended to key %s twice, by transactions %s and %s; the workload must append unique elements%s"
            .formatted(
                history.formatElement(value),
                history.formatKey(key),
                history.getTransaction(Append.getRank(first)).id(),
                history.getTransaction(Append.getRank(second)).id(),
                otherCause));
  }
}
