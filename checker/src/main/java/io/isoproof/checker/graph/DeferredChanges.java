package io.isoproof.checker.graph;

import io.isoproof.checker.storage.PackedColumn;
import io.isoproof.checker.storage.PackedColumnWriter;
import io.isoproof.checker.storage.ReadAhead;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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

  long countChanges() {
    return (long) additions.size()
        + removals.size()
        + (earlier == null ? 0 : earlier.countChanges());
  }

  /** Adds the whole list to {@code target}, and releases its columns. */
  void moveTo(GraphPage.Changes target, PackedColumnWriter writer, ReadAhead readAhead) {
    readAhead.requestColumn(additions);
    readAhead.requestColumn(removals);
    moveColumn(additions, target.additions(), writer);
    moveColumn(removals, target.removals(), writer);
    if (earlier != null) {
      earlier.moveTo(target, writer, readAhead);
    }
  }

  private static void moveColumn(
      PackedColumn column, LongArrayList target, PackedColumnWriter writer) {
    int offset = target.size();
    target.size(offset + column.size());
    column.copyValues(target.elements(), offset);
    writer.releaseColumn(column);
  }
}
