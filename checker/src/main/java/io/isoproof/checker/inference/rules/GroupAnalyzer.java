package io.isoproof.checker.inference.rules;

import io.isoproof.checker.count.DirectCounter;
import io.isoproof.checker.inference.finding.FindingSampler;
import io.isoproof.checker.inference.grouping.GroupedBlock;
import io.isoproof.checker.inference.grouping.KeyOrderedGroups;
import io.isoproof.checker.inference.grouping.OperationHeader;
import io.isoproof.checker.inference.key.Append;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.TransactionBlock;
import io.isoproof.proof.AnomalyType;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.Arrays;

/**
 * Applies a batch's operations on one key, and checks the transactions that use the key more than
 * once. One thread owns an instance.
 */
public final class GroupAnalyzer {
  static final int NONE = -1;

  /** Bounds the heap of the reads that wait for {@link DependencyResolver#resolveKnownWriters}. */
  private static final int MAX_UNRESOLVED_OPERATION_COUNT = 4096;

  private final FindingSampler findings;
  private final DirectCounter counter;
  private final ElementRecorder recorder;
  private final DependencyResolver resolver;

  /** The elements that the current transaction has appended to the key so far. */
  private final LongArrayList ownAppends = new LongArrayList();

  /** The elements that it has read from the key before {@link #firstUnindexedOperation}. */
  private LongSet ownReadValues = LongSets.EMPTY_SET;

  private int firstUnindexedOperation;

  /** The lengths of the versions of the key for which it has been counted as a lost update. */
  private IntSet countedVersions = IntSets.EMPTY_SET;

  public GroupAnalyzer(
      FindingSampler findings,
      DirectCounter counter,
      ElementRecorder recorder,
      DependencyResolver resolver) {
    this.counter = counter;
    this.findings = findings;
    this.recorder = recorder;
    this.resolver = resolver;
  }

  /** Applies the groups {@code [fromGroup, toGroup)}, which belong to the key of {@code state}. */
  public void analyzeGroups(KeyState state, KeyOrderedGroups groups, int fromGroup, int toGroup) {
    int unresolvedCount = 0;
    for (int group = fromGroup; group < toGroup; group++) {
      GroupedBlock block = groups.getBlock(group);
      int from = groups.getFirstOperation(group);
      int to = groups.getEndOperation(group);
      recordGroup(state, block, from, to);
      unresolvedCount += to - from;
      if (group == toGroup - 1
          || recorder.mayBreakAppendOrder()
          || unresolvedCount > MAX_UNRESOLVED_OPERATION_COUNT) {
        resolver.resolveKnownWriters(state);
        // A retraction assumes that exactly the operations below endRank have been resolved.
        state.endRank = block.endRank;
        state.operationCount += unresolvedCount;
        unresolvedCount = 0;
      }
    }
  }

  private void recordGroup(KeyState state, GroupedBlock block, int from, int to) {
    recorder.beginGroup();
    for (int operation = from; operation < to; ) {
      int header = block.getHeader(operation);
      int row = OperationHeader.getRow(header);
      int end = operation + 1;
      while (end < to && OperationHeader.getRow(block.getHeader(end)) == row) {
        end++;
      }
      long rank = block.baseRank + row;
      if (end > operation + 1) {
        analyzeTransaction(state, block, operation, end);
      } else if (OperationHeader.isRead(header)) {
        recorder.recordRead(state, rank, header, block.elements, block.getReadRange(operation));
      } else {
        recorder.recordAppend(
            state,
            block.getAppendedValue(operation),
            Append.pack(rank, OperationHeader.getOutcome(header), 0, false));
      }
      operation = end;
    }
    recorder.flushDivergentRead(state, block.elements);
  }

  private void analyzeTransaction(KeyState state, GroupedBlock block, int from, int to) {
    if (to - from > Append.MAX_ORDINAL) {
      throw new HistoryFormatException(
          "a transaction has more than the limit of "
              + Append.MAX_ORDINAL
              + " operations on one key");
    }
    long rank = block.getRank(from);
    int lastAppend = to - 1;
    while (lastAppend >= from && OperationHeader.isRead(block.getHeader(lastAppend))) {
      lastAppend--;
    }
    ownAppends.clear();
    firstUnindexedOperation = from;
    ownReadValues = LongSets.EMPTY_SET;
    countedVersions = IntSets.EMPTY_SET;
    int ordinal = 0;
    int previousRead = NONE;
    boolean isConsistent = true;
    for (int operation = from; operation < to; operation++) {
      int header = block.getHeader(operation);
      long argument = block.getArgument(operation);
      if (OperationHeader.isRead(header)) {
        boolean isPrefix = recorder.recordRead(state, rank, header, block.elements, argument);
        int length = TransactionBlock.getReadLength(argument);
        if (isPrefix
            && ordinal == 0
            && operation < lastAppend
            && !OperationHeader.hasMissingRow(header, length)) {
          checkLostUpdate(state, rank, length);
        }
        if (!isInternallyConsistent(block, from, previousRead, operation)) {
          isConsistent = false;
          findings.addFinding(AnomalyType.INTERNAL, state, rank, 0, operation - from);
          counter.countAnomaly(AnomalyType.INTERNAL, rank);
        }
        if (!isConsistent
            && ordinal > 0
            && (counter.isCounted(AnomalyType.MISSED_OWN_APPEND)
                || findings.mayKeep(AnomalyType.MISSED_OWN_APPEND, state.key, rank))) {
          checkOwnAppends(state, rank, block.elements, argument);
        }
        previousRead = operation;
      } else {
        ownAppends.add(argument);
        long append =
            Append.pack(
                rank, OperationHeader.getOutcome(header), ordinal++, operation < lastAppend);
        if (recorder.recordAppend(state, argument, append)
            && isReadIn(block, operation, argument)) {
          findings.addFinding(AnomalyType.FUTURE_READ, state, rank, 0, argument);
          counter.countAnomaly(AnomalyType.FUTURE_READ, rank);
        }
      }
    }
  }

  private void checkOwnAppends(KeyState state, long rank, long[] pool, long range) {
    LongSet values =
        new LongOpenHashSet(
            pool,
            TransactionBlock.getReadLength(range) == 0 ? 0 : TransactionBlock.getReadOffset(range),
            TransactionBlock.getReadLength(range));
    ownAppends
        .longStream()
        .filter(value -> !values.contains(value))
        .findFirst()
        .ifPresent(
            value -> {
              findings.addFinding(AnomalyType.MISSED_OWN_APPEND, state, rank, 0, value);
              counter.countAnomaly(AnomalyType.MISSED_OWN_APPEND, rank);
            });
  }

  private void checkLostUpdate(KeyState state, long rank, int length) {
    long firstUpdater = state.updaters.getOrDefault(length, rank);
    if (firstUpdater == rank) {
      state.addUpdater(length, rank);
    } else {
      findings.addFinding(AnomalyType.LOST_UPDATE, state, rank, firstUpdater, 0);
      if (counter.isCounted(AnomalyType.LOST_UPDATE) && !countedVersions.contains(length)) {
        countedVersions = countedVersions.isEmpty() ? new IntOpenHashSet(1) : countedVersions;
        countedVersions.add(length);
        counter.countAnomaly(AnomalyType.LOST_UPDATE, rank);
      }
    }
  }

  /** Returns whether a read is the previous read, or any list, followed by the appends since. */
  static boolean isInternallyConsistent(GroupedBlock block, int from, int previousRead, int read) {
    int firstAppend = previousRead == NONE ? from : previousRead + 1;
    int start = TransactionBlock.getReadOffset(block.getArgument(read));
    int end = start + TransactionBlock.getReadLength(block.getArgument(read));
    int suffixStart = end - (read - firstAppend);
    if (suffixStart < start) {
      return false;
    }
    for (int append = firstAppend; append < read; append++) {
      if (block.elements[suffixStart + append - firstAppend] != block.getAppendedValue(append)) {
        return false;
      }
    }
    if (previousRead == NONE) {
      return true;
    }
    int previousStart = TransactionBlock.getReadOffset(block.getArgument(previousRead));
    int previousLength = TransactionBlock.getReadLength(block.getArgument(previousRead));
    return previousLength == suffixStart - start
        && (previousLength == 0
            || previousStart == start
            || Arrays.equals(
                block.elements,
                start,
                suffixStart,
                block.elements,
                previousStart,
                previousStart + previousLength));
  }

  /**
   * Returns whether a read of the current transaction before operation {@code to} has {@code
   * value}.
   */
  private boolean isReadIn(GroupedBlock block, int to, long value) {
    for (; firstUnindexedOperation < to; firstUnindexedOperation++) {
      if (OperationHeader.isRead(block.getHeader(firstUnindexedOperation))) {
        long range = block.getArgument(firstUnindexedOperation);
        ownReadValues = ownReadValues.isEmpty() ? new LongOpenHashSet() : ownReadValues;
        for (int index = 0; index < TransactionBlock.getReadLength(range); index++) {
          ownReadValues.add(block.elements[TransactionBlock.getReadOffset(range) + index]);
        }
      }
    }
    return ownReadValues.contains(value);
  }
}
