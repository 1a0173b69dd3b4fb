package io.isoproof.benchmarks.generator;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Query;
import io.isoproof.history.QueryKind;
import io.isoproof.history.batch.Request;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** One cluster's lists, under snapshot isolation. The simulation thread owns it. */
final class SnapshotStore {
  private final Long2ObjectOpenHashMap<IntArrayList> listsByKey = new Long2ObjectOpenHashMap<>();
  private final LongArrayList result = new LongArrayList();
  private int pendingLostUpdateCount;

  /** For each operation of a transaction, its key's list and the length that is visible. */
  static final class Snapshot {
    private final List<IntArrayList> lists = new ArrayList<>();
    private final IntArrayList lengths = new IntArrayList();

    private boolean isOutdated(int index) {
      return lists.get(index).size() > lengths.getInt(index);
    }
  }

  /** Makes the next transaction commit whose only conflict is on a key that it first read. */
  void requestLostUpdate() {
    pendingLostUpdateCount++;
  }

  int getPendingLostUpdateCount() {
    return pendingLostUpdateCount;
  }

  void takeSnapshot(List<MicroOperation> operations, Snapshot target) {
    target.lists.clear();
    target.lengths.clear();
    for (MicroOperation operation : operations) {
      IntArrayList list = listsByKey.computeIfAbsent(operation.key(), _ -> new IntArrayList());
      target.lists.add(list);
      target.lengths.add(list.size());
    }
  }

  /** Returns false, and changes nothing, if a key of an append has changed since the snapshot. */
  boolean tryCommit(List<MicroOperation> operations, Snapshot snapshot, boolean mayLoseUpdate) {
    int conflictCount = 0;
    long conflictKey = 0;
    for (int index = 0; index < operations.size(); index++) {
      if (operations.get(index) instanceof MicroOperation.Append append
          && snapshot.isOutdated(index)) {
        conflictCount++;
        conflictKey = append.key();
      }
    }
    if (conflictCount == 1
        && mayLoseUpdate
        && pendingLostUpdateCount > 0
        && isReadAndThenAppended(operations, conflictKey)) {
      pendingLostUpdateCount--;
    } else if (conflictCount > 0) {
      return false;
    }
    for (int index = 0; index < operations.size(); index++) {
      if (operations.get(index) instanceof MicroOperation.Append append) {
        snapshot.lists.get(index).add(Math.toIntExact(append.value()));
      }
    }
    return true;
  }

  /** Sets the result of each read in {@code request}, which has {@code operations}. */
  void addResults(List<MicroOperation> operations, Snapshot snapshot, Request request) {
    for (int index = 0; index < operations.size(); index++) {
      if (!(operations.get(index) instanceof MicroOperation.Read read)) {
        continue;
      }
      result.clear();
      for (int position = 0; position < snapshot.lengths.getInt(index); position++) {
        result.add(snapshot.lists.get(index).getInt(position));
      }
      for (int earlier = 0; earlier < index; earlier++) {
        if (operations.get(earlier) instanceof MicroOperation.Append(long key, long value)
            && key == read.key()) {
          result.add(value);
        }
      }
      request.setResult(index, result.elements(), 0, result.size());
      Query query = read.getQuery();
      if (query != null) {
        request.setQueryKind(index, QueryKind.valueOf(query.getPattern().name()));
      }
    }
  }

  /** A read after the append would be an incompatible order, whose key gives no cycle. */
  private static boolean isReadAndThenAppended(List<MicroOperation> operations, long key) {
    List<MicroOperation> uses =
        operations.stream().filter(operation -> operation.key() == key).toList();
    return uses.getFirst() instanceof MicroOperation.Read
        && uses.getLast() instanceof MicroOperation.Append;
  }
}
