package io.isoproof.checker.graph;

import io.isoproof.checker.storage.PackedColumn;
import io.isoproof.checker.storage.PackedColumnWriter;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;

/**
 * Queued changes of a page that wait off-heap for its next build, as a list with the newest first.
 * Immutable.
 *
 * @param depth the length of the list
 */
record DeferredChanges(
    PackedColumn additions, PackedColumn removals, @Nullable DeferredChanges earlier, int depth) {
  static DeferredChanges storeChanges(
      GraphPage.Changes changes, @Nullable DeferredChanges earlier, PackedColumnWriter writer) {
    return new DeferredChanges(
        writer.writeColumn(changes.additions().elements(), changes.additions().size()),
        writer.writeColumn(changes.removals().elements(), changes.removals().size()),
        earlier,
        earlier == null ? 1 : earlier.depth + 1);
  }

  /** Adds the whole list to {@code target}, and releases its columns. */
  void moveTo(GraphPage.Changes target, PackedColumnWriter writer) {
    moveColumn(additions, target.additions(), writer);
    moveColumn(removals, target.removals(), writer);
    if (earlier != null) {
      earlier.moveTo(target, writer);
    }
  }

  private static void moveColumn(PackedColumn column, LongList target, PackedColumnWriter writer) {
    for (int index = 0; index < column.size(); index++) {
      target.add(column.get(index));
    }
    writer.releaseColumn(column);
  }
}
