package io.isoproof.checker.inference;

import io.isoproof.checker.graph.EdgeBuffer;
import io.isoproof.checker.graph.EdgeKind;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Adds the edges that the final sweep will probably give for an archived key's unread ok appends:
 * those of a read that returns them in rank order. The edges are removed when the key is restored
 * or finished, so no final graph has them. If the prediction was right, the removals cancel the new
 * edges, and the old pages need no rebuild or search. One thread owns an instance.
 */
final class EdgePredictor {
  private final EdgeBuffer edges;
  private final LongArrayList writers = new LongArrayList();

  private interface EdgeConsumer {
    void accept(long source, long target, int kind);
  }

  EdgePredictor(EdgeBuffer edges) {
    this.edges = edges;
  }

  /** Returns whether {@code state} has appends whose order was predicted. */
  boolean addPredictedEdges(KeyState state) {
    visitEdges(state, edges::addEdge);
    return !writers.isEmpty();
  }

  /** Undoes {@link #addPredictedEdges} for an equal state. */
  void removePredictedEdges(KeyState state) {
    visitEdges(state, edges::removeEdge);
  }

  private void visitEdges(KeyState state, EdgeConsumer consumer) {
    collectUnreadWriters(state);
    if (writers.isEmpty()) {
      return;
    }
    for (int index = 0; index < state.tailReaders.size(); index++) {
      consumer.accept(state.tailReaders.getLong(index), writers.getLong(0), EdgeKind.READ_WRITE);
    }
    for (int index = 0; index < writers.size(); index++) {
      long previous = index == 0 ? state.lastWriter : writers.getLong(index - 1);
      if (previous != KeyState.NONE) {
        consumer.accept(previous, writers.getLong(index), EdgeKind.WRITE_WRITE);
      }
    }
  }

  private void collectUnreadWriters(KeyState state) {
    writers.clear();
    if (state.isResolved()) {
      state.elements.addUnreadWriters(Append.OK, writers);
      Arrays.sort(writers.elements(), 0, writers.size());
    }
  }
}
