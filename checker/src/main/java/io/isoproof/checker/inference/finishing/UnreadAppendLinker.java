package io.isoproof.checker.inference.finishing;

import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.EdgeSink;
import io.isoproof.checker.graph.SparseRankSet;
import io.isoproof.checker.inference.key.Append;
import io.isoproof.checker.inference.key.KeyState;
import java.util.function.LongPredicate;

/**
 * Gives the edges of the appends that no read of their key returned. They follow the whole version
 * order and every read, in an unknown mutual order. One thread owns an instance.
 */
final class UnreadAppendLinker {
  private final int maxDirectFanOut;
  private final SparseRankSet writers = new SparseRankSet();

  // The readers of the last version, apart from and among the writers.
  private final SparseRankSet readers = new SparseRankSet();
  private final SparseRankSet appendingReaders = new SparseRankSet();

  private long firstAppendingReader;
  private long lastWriter;

  UnreadAppendLinker(int maxDirectFanOut) {
    this.maxDirectFanOut = maxDirectFanOut;
  }

  /**
   * Selects the unread {@link Append}s of an ordered key that satisfy {@code isCommitted}, for the
   * other methods. Returns their number.
   */
  int selectAppends(KeyState state, LongPredicate isCommitted) {
    writers.clear();
    readers.clear();
    appendingReaders.clear();
    firstAppendingReader = Long.MAX_VALUE;
    lastWriter = state.lastWriter;
    int appendCount = 0;
    for (int element = state.length; element < state.elements.size(); element++) {
      if (isCommitted.test(state.elements.getAppend(element))) {
        writers.add(Append.getRank(state.elements.getAppend(element)));
        appendCount++;
      }
    }
    for (int index = 0; appendCount > 0 && index < state.tailReaders.size(); index++) {
      long reader = state.tailReaders.getLong(index);
      if (writers.contains(reader)) {
        appendingReaders.add(reader);
        firstAppendingReader = Math.min(firstAppendingReader, reader);
      } else {
        readers.add(reader);
      }
    }
    return appendCount;
  }

  /** Returns whether {@link #visitEdges} omits the edges of {@link #visitAuxiliaryEdges}. */
  boolean needsAuxiliaryVertex() {
    return Math.min(readers.size(), writers.size()) > maxDirectFanOut;
  }

  void visitEdges(EdgeSink sink) {
    if (lastWriter != KeyState.NONE) {
      visitEdgesToWriters(lastWriter, EdgeKind.WRITE_WRITE, sink);
    }
    if (appendingReaders.size() > 0) {
      // A path through an auxiliary vertex would lead from these readers back to themselves. Each
      // precedes all other writers, so edges through the first one give the same reachability.
      visitEdgesToWriters(firstAppendingReader, EdgeKind.SNAPSHOT_WRITE_WRITE, sink);
      appendingReaders.forEach(
          reader -> sink.acceptEdge(reader, firstAppendingReader, EdgeKind.SNAPSHOT_WRITE_WRITE));
    }
    if (!needsAuxiliaryVertex()) {
      readers.forEach(reader -> visitEdgesToWriters(reader, EdgeKind.READ_WRITE, sink));
    }
  }

  /**
   * Visits the edges through {@code vertex}, which stand for one from each reader to each writer.
   */
  void visitAuxiliaryEdges(long vertex, EdgeSink sink) {
    readers.forEach(reader -> sink.acceptEdge(reader, vertex, EdgeKind.READ_AUXILIARY));
    visitEdgesToWriters(vertex, EdgeKind.READ_WRITE, sink);
  }

  private void visitEdgesToWriters(long source, int kind, EdgeSink sink) {
    writers.forEach(writer -> sink.acceptEdge(source, writer, kind));
  }
}
