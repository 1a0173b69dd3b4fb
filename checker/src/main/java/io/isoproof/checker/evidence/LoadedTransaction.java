package io.isoproof.checker.evidence;

import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.proof.ReadReference;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** A transaction from the history's slow path, with its appends and ok reads indexed by key. */
final class LoadedTransaction {
  private final long rank;
  private final RecordedTransaction recorded;
  private final Map<Long, KeyAccess> accesses = new LinkedHashMap<>();

  /** A read with a result, and the number of the transaction's appends to its key before it. */
  record ObservedRead(ReadReference reference, LongList values, int earlierAppendCount) {}

  /** What the transaction did to one key, in order. */
  record KeyAccess(LongList appends, List<ObservedRead> reads) {}

  LoadedTransaction(long rank, RecordedTransaction recorded) {
    this.rank = rank;
    this.recorded = recorded;
    List<MicroOperation> operations = recorded.microOperations();
    for (int index = 0; index < operations.size(); index++) {
      MicroOperation operation = operations.get(index);
      KeyAccess access =
          accesses.computeIfAbsent(
              operation.key(), _ -> new KeyAccess(new LongArrayList(), new ArrayList<>()));
      if (operation instanceof MicroOperation.Append append) {
        access.appends().add(append.value());
      } else if (isOk()
          && operation instanceof MicroOperation.Read(_, List<Long> values)
          && values != null) {
        access
            .reads()
            .add(
                new ObservedRead(
                    new ReadReference(rank, index),
                    new LongArrayList(values),
                    access.appends().size()));
      }
    }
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

  Set<Long> getKeys() {
    return accesses.keySet();
  }

  LongList getAppends(long key) {
    KeyAccess access = accesses.get(key);
    return access == null ? LongList.of() : access.appends();
  }

  List<ObservedRead> getReads(long key) {
    KeyAccess access = accesses.get(key);
    return access == null ? List.of() : access.reads();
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
