package io.isoproof.checker.inference;

import io.isoproof.checker.graph.EdgeBuffer;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.proof.AnomalyType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Draws the conclusions that need the whole history, for the keys of one partition: garbage reads,
 * lost writes, and the edges of appends that no read returned. One thread owns an instance.
 */
final class KeyFinisher {
  private final InferenceContext context;
  private final InferenceWorker worker;
  private final LostWriteDetector lostWriteDetector;
  private final List<AuxiliaryVertex> auxiliaryVertices = new ArrayList<>();
  private long unreadAppendCount;
  private long unreadIndeterminateCount;

  /** Stands for an rw edge from each of {@code readers} to each of {@code writers}. */
  record AuxiliaryVertex(long key, LongList readers, LongList writers) {
    void addEdges(long vertex, EdgeBuffer edges) {
      readers.forEach((long reader) -> edges.addEdge(reader, vertex, EdgeKind.READ_AUXILIARY));
      addEdgesToAll(edges, vertex, writers, EdgeKind.READ_WRITE);
    }
  }

  KeyFinisher(
      InferenceContext context, InferenceWorker worker, LostWriteDetector lostWriteDetector) {
    this.context = context;
    this.worker = worker;
    this.lostWriteDetector = lostWriteDetector;
  }

  /** Returns false if finishing does nothing, even after more reads of the whole version order. */
  static boolean needsFinishing(KeyState state) {
    if (hasIncompleteOrder(state)) {
      return true;
    }
    long unreadAppends = 0;
    for (int element = 0; element < state.elements.size(); element++) {
      long unreadMask = state.elements.getReader(element) >> 63;
      unreadAppends |= state.elements.getAppend(element) & unreadMask;
    }
    return Append.mayCommit(unreadAppends);
  }

  /**
   * For a key without unread ok appends, adds the indeterminate writers of which one must prove to
   * have committed for finishing to do anything. Adds none if the key needs finishing anyway.
   */
  static void addDecisiveWriters(KeyState state, LongList ranks) {
    if (!hasIncompleteOrder(state)) {
      state.elements.addUnreadWriters(Append.INDETERMINATE, ranks);
    }
  }

  private static boolean hasIncompleteOrder(KeyState state) {
    return !state.isResolved()
        || (state.sweepReader != KeyState.NONE && state.shortestSweptLength < state.length);
  }

  List<AuxiliaryVertex> getAuxiliaryVertices() {
    return auxiliaryVertices;
  }

  long getUnreadAppendCount() {
    return unreadAppendCount;
  }

  /** Returns how many of the unread appends belong to indeterminate transactions that committed. */
  long getUnreadIndeterminateCount() {
    return unreadIndeterminateCount;
  }

  void finishKey(KeyState state) {
    worker.resolver.resolveAllElements(state);
    state.sweptElements.or(state.collectSweptElements());
    LongList unreadWriters = new LongArrayList();
    for (int element = 0; element < state.elements.size(); element++) {
      finishElement(state, element, unreadWriters);
    }
    if (state.ordered && !unreadWriters.isEmpty()) {
      linkUnreadWriters(state, sortDistinct(unreadWriters));
    }
  }

  private void finishElement(KeyState state, int element, LongList unreadWriters) {
    long append = state.elements.getAppend(element);
    long reader = state.elements.getReader(element);
    long value = state.elements.getValue(element);
    if (append == Append.UNKNOWN) {
      context.findings().addFinding(AnomalyType.GARBAGE_READ, state, reader, 0, value);
      return;
    }
    if (!Append.hasCommitted(append, context.graph().getObservedRanks())) {
      return;
    }
    if (reader == ElementTable.UNREAD) {
      unreadWriters.add(Append.getRank(append));
      unreadAppendCount++;
      unreadIndeterminateCount += Append.getStatus(append) == Append.OK ? 0 : 1;
    }
    if (context.hasSweep() && !state.sweptElements.get(element)) {
      lostWriteDetector.checkMissingElement(state, element);
    }
  }

  /** Unread appends follow the whole version order and every read, in an unknown mutual order. */
  private void linkUnreadWriters(KeyState state, LongList writers) {
    if (state.lastWriter != KeyState.NONE) {
      addEdgesToAll(worker.edges, state.lastWriter, writers, EdgeKind.WRITE_WRITE);
    }
    LongSet writerSet = new LongOpenHashSet(writers);
    LongList readers = new LongArrayList();
    LongList appendingReaders = new LongArrayList();
    sortDistinct(state.tailReaders)
        .forEach(
            (long reader) -> (writerSet.contains(reader) ? appendingReaders : readers).add(reader));
    linkAppendingReaders(appendingReaders, writers);
    if (Math.min(readers.size(), writers.size()) <= context.settings().maxDirectFanOut()) {
      readers.forEach(
          (long reader) -> addEdgesToAll(worker.edges, reader, writers, EdgeKind.READ_WRITE));
    } else {
      auxiliaryVertices.add(new AuxiliaryVertex(state.key, readers, writers));
    }
  }

  /**
   * A path through an auxiliary vertex would lead from these readers back to themselves. Each of
   * them precedes all other writers, so edges through the first one give the same reachability.
   */
  private void linkAppendingReaders(LongList readers, LongList writers) {
    if (!readers.isEmpty()) {
      long first = readers.getLong(0);
      addEdgesToAll(worker.edges, first, writers, EdgeKind.SNAPSHOT_WRITE_WRITE);
      readers.forEach(
          (long reader) -> worker.edges.addEdge(reader, first, EdgeKind.SNAPSHOT_WRITE_WRITE));
    }
  }

  private static void addEdgesToAll(EdgeBuffer edges, long source, LongList targets, int kind) {
    targets.forEach((long target) -> edges.addEdge(source, target, kind));
  }

  private static LongList sortDistinct(LongList ranks) {
    long[] distinct = new LongOpenHashSet(ranks).toLongArray();
    Arrays.sort(distinct);
    return LongArrayList.wrap(distinct);
  }
}
