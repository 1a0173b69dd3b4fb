package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import java.util.ArrayDeque;
import java.util.List;

/** The latest committed appends of a process, which the sweep expects to read. Thread-safe. */
final class RecentAppends {
  private final ArrayDeque<MicroOperation.Append> appends = new ArrayDeque<>();
  private final int capacity;

  RecentAppends(int capacity) {
    this.capacity = capacity;
  }

  synchronized void addAppends(List<MicroOperation> committedOperations) {
    for (MicroOperation operation : committedOperations) {
      if (operation instanceof MicroOperation.Append append) {
        if (appends.size() == capacity) {
          appends.removeFirst();
        }
        appends.addLast(append);
      }
    }
  }

  /** Returns the appends, oldest first, and removes them. */
  synchronized List<MicroOperation.Append> takeAppends() {
    List<MicroOperation.Append> result = List.copyOf(appends);
    appends.clear();
    return result;
  }
}
