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
  private final Readers itemReaders =
      new Readers(EdgeKind.READ_WRITE, EdgeKind.SNAPSHOT_WRITE_WRITE);
  private final Readers predicateReaders =
      new Readers(EdgeKind.PREDICATE_READ_WRITE, EdgeKind.PREDICATE_SNAPSHOT_WRITE_WRITE);
  private long lastWriter;

  /** The readers of the last version whose edges have one pair of kinds. */
  private final class Readers {
    private final int kind;
    private final int appendingKind;

    // Apart from and among the writers.
    private final SparseRankSet otherReaders = new SparseRankSet();
    private final SparseRankSet appendingReaders = new SparseRankSet();

    private long firstAppendingReader;

    Readers(int kind, int appendingKind) {
      this.kind = kind;
      this.appendingKind = appendingKind;
    }

    void clear() {
      otherReaders.clear();
      appendingReaders.clear();
      firstAppendingReader = Long.MAX_VALUE;
    }

    void addReader(long reader) {
      if (writers.contains(reader)) {
        appendingReaders.add(reader);
        firstAppendingReader = Math.min(firstAppendingReader, reader);
      } else {
        otherReaders.add(reader);
      }
    }

    boolean needsAuxiliaryVertex() {
      return Math.min(otherReaders.size(), writers.size()) > maxDirectFanOut;
    }

    void visitEdges(EdgeSink sink) {
      if (appendingReaders.size() > 0) {
        // A path through an auxiliary vertex would lead from these readers back to themselves. Each
        // precedes all other writers, so edges through the first one give the same reachability.
        visitEdgesToWriters(firstAppendingReader, appendingKind, sink);
        appendingReaders.forEach(
            reader -> sink.acceptEdge(reader, firstAppendingReader, appendingKind));
      }
      if (otherReaders.size() > 0 && !needsAuxiliaryVertex()) {
        otherReaders.forEach(reader -> visitEdgesToWriters(reader, kind, sink));
      }
    }

    void visitAuxiliaryEdges(long vertex, EdgeSink sink) {
      if (needsAuxiliaryVertex()) {
        otherReaders.forEach(reader -> sink.acceptEdge(reader, vertex, EdgeKind.READ_AUXILIARY));
        visitEdgesToWriters(vertex, kind, sink);
      }
    }
  }

  UnreadAppendLinker(int maxDirectFanOut) {
    this.maxDirectFanOut = maxDirectFanOut;
  }

  /**
   * Selects the unread {@link Append}s of an ordered key that satisfy {@code isCommitted}, for the
   * other methods. Returns their number.
   */
  int selectAppends(KeyState state, LongPredicate isCommitted) {
    writers.clear();
    itemReaders.clear();
    predicateReaders.clear();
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
      (KeyState.hasMissingRow(reader) ? predicateReaders : itemReaders)
          .addReader(KeyState.getTailRank(reader));
    }
    return appendCount;
  }

  /** Returns whether {@link #visitEdges} omits the edges of {@link #visitAuxiliaryEdges}. */
  boolean needsAuxiliaryVertex() {
    return itemReaders.needsAuxiliaryVertex() || predicateReaders.needsAuxiliaryVertex();
  }

  void visitEdges(EdgeSink sink) {
    if (lastWriter != KeyState.NONE) {
      visitEdgesToWriters(lastWriter, EdgeKind.WRITE_WRITE, sink);
    }
    itemReaders.visitEdges(sink);
    predicateReaders.visitEdges(sink);
  }

  /**
   * Visits the edges through {@code firstVertex} and the vertex after it, which stand for one from
   * each reader to each writer.
   */
  void visitAuxiliaryEdges(long firstVertex, EdgeSink sink) {
    itemReaders.visitAuxiliaryEdges(firstVertex, sink);
    predicateReaders.visitAuxiliaryEdges(firstVertex + 1, sink);
  }

  private void visitEdgesToWriters(long source, int kind, EdgeSink sink) {
    writers.forEach(writer -> sink.acceptEdge(source, writer, kind));
  }
}
