package io.isoproof.checker.evidence;

import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.proof.ReadReference;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A transaction from the history's slow path, with its appends and ok reads indexed by key. */
final class LoadedTransaction {
  private final long rank;
  private final RecordedTransaction recorded;

  /** The distinct keys in ascending order. The other lists are grouped by key in that order. */
  private final LongArrayList keys = new LongArrayList();

  private final LongArrayList appends = new LongArrayList();
  private final List<ObservedRead> reads = new ArrayList<>();
  private final IntArrayList appendOffsets = new IntArrayList();
  private final IntArrayList readOffsets = new IntArrayList();

  /** A read with a result, and the number of the transaction's appends to its key before it. */
  record ObservedRead(
      ReadReference reference, LongList values, int earlierAppendCount, boolean hasMissingRow) {}

  LoadedTransaction(long rank, RecordedTransaction recorded) {
    this.rank = rank;
    this.recorded = recorded;
    List<MicroOperation> operations = recorded.microOperations();
    int[] indexes = IntStream.range(0, operations.size()).toArray();
    IntArrays.stableSort(
        indexes,
        (first, second) -> Long.compare(operations.get(first).key(), operations.get(second).key()));
    for (int index : indexes) {
      MicroOperation operation = operations.get(index);
      if (keys.isEmpty() || keys.topLong() != operation.key()) {
        keys.add(operation.key());
        addOffsets();
      }
      if (operation instanceof MicroOperation.Append append) {
        appends.add(append.value());
      } else if (isOk() && operation instanceof MicroOperation.Read read && read.values() != null) {
        List<Long> values = read.values();
        reads.add(
            new ObservedRead(
                new ReadReference(rank, index),
                values instanceof LongList list ? list : new LongArrayList(values),
                appends.size() - appendOffsets.topInt(),
                read.hasMissingRow()));
      }
    }
    addOffsets();
  }

  private void addOffsets() {
    appendOffsets.add(appends.size());
    readOffsets.add(reads.size());
  }

  static boolean isPrefix(LongList prefix, LongList list) {
    return prefix.size() <= list.size() && prefix.equals(list.subList(0, prefix.size()));
  }

  long getRank() {
    return rank;
  }

  RecordedTransaction getRecorded() {
    return recorded;
  }

  boolean isOk() {
    return recorded.outcome() == Outcome.OK;
  }

  LongList getKeys() {
    return keys;
  }

  LongList getAppends(long key) {
    int index = findKeyIndex(key);
    return index < 0
        ? LongList.of()
        : appends.subList(appendOffsets.getInt(index), appendOffsets.getInt(index + 1));
  }

  List<ObservedRead> getReads(long key) {
    int index = findKeyIndex(key);
    return index < 0
        ? List.of()
        : reads.subList(readOffsets.getInt(index), readOffsets.getInt(index + 1));
  }

  private int findKeyIndex(long key) {
    return Arrays.binarySearch(keys.elements(), 0, keys.size(), key);
  }

  /** Returns the first read of {@code key} that matches. Inference guarantees that one exists. */
  ObservedRead findRead(long key, Predicate<ObservedRead> filter) {
    return getReads(key).stream()
        .filter(filter)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "transaction " + rank + " lacks the expected read of key " + key));
  }
}
