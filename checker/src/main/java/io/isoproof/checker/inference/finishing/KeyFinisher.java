package io.isoproof.checker.inference.finishing;

import io.isoproof.checker.count.DirectCounter;
import io.isoproof.checker.graph.EdgeBuffer;
import io.isoproof.checker.inference.key.Append;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.checker.inference.rules.DependencyResolver;
import io.isoproof.checker.inference.rules.InferenceContext;
import io.isoproof.proof.AnomalyType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Draws the conclusions that need the whole history, for one key at a time: garbage reads, lost
 * writes, and the edges of appends that no read returned. One thread owns an instance.
 */
public final class KeyFinisher {
  /** One for the rw edges of a key, and one for its predicate edges. */
  public static final int AUXILIARY_VERTICES_PER_KEY = 2;

  private final InferenceContext context;
  private final DirectCounter counter;
  private final DependencyResolver resolver;
  private final EdgeBuffer edges;
  private final LostWriteDetector lostWriteDetector;
  private final UnreadAppendLinker linker;
  private final LongList auxiliaryKeys = new LongArrayList();
  private long unreadAppendCount;
  private long unreadIndeterminateCount;

  public KeyFinisher(
      InferenceContext context,
      DirectCounter counter,
      DependencyResolver resolver,
      EdgeBuffer edges,
      LostWriteDetector lostWriteDetector) {
    this.context = context;
    this.counter = counter;
    this.resolver = resolver;
    this.edges = edges;
    this.lostWriteDetector = lostWriteDetector;
    linker = new UnreadAppendLinker(context.settings().maxDirectFanOut());
  }

  /** Returns the finished keys that still need {@link #linkAuxiliaryVertex}. */
  public LongList getAuxiliaryKeys() {
    return auxiliaryKeys;
  }

  public long getUnreadAppendCount() {
    return unreadAppendCount;
  }

  /** Returns how many of the unread appends belong to indeterminate transactions that committed. */
  public long getUnreadIndeterminateCount() {
    return unreadIndeterminateCount;
  }

  /**
   * Returns whether the key is now among {@link #getAuxiliaryKeys}.
   *
   * @param hasReleasedDigests whether {@code ReleasedDigests} stand for the longest read of an
   *     unswept key
   */
  public boolean finishKey(KeyState state, boolean hasReleasedDigests) {
    int digestedLength =
        hasReleasedDigests && state.sweepReader == KeyState.NONE ? state.length : 0;
    resolver.resolveAllElements(state);
    for (int element = 0; element < state.elements.size(); element++) {
      finishElement(state, element, element < digestedLength);
    }
    if (state.ordered) {
      linker.selectAppends(state, this::hasCommitted);
      linker.visitEdges(edges::addEdge);
      if (linker.needsAuxiliaryVertex()) {
        auxiliaryKeys.add(state.key);
        return true;
      }
    }
    return false;
  }

  /**
   * Adds the rw edges from a finished key's readers to its unread appends, through the {@link
   * #AUXILIARY_VERTICES_PER_KEY} vertices from {@code vertex} on.
   */
  public void linkAuxiliaryVertex(KeyState state, long vertex) {
    linker.selectAppends(state, this::hasCommitted);
    linker.visitAuxiliaryEdges(vertex, edges::addEdge);
  }

  private boolean hasCommitted(long append) {
    return Append.hasCommitted(append, context.graph().getObservedRanks());
  }

  private void finishElement(KeyState state, int element, boolean isDigested) {
    long append = state.elements.getAppend(element);
    long reader = state.getReader(element);
    long value = state.elements.getValue(element);
    if (append == Append.UNKNOWN) {
      context.findings().addFinding(AnomalyType.GARBAGE_READ, state, reader, 0, value);
      counter.countAnomaly(AnomalyType.GARBAGE_READ, reader);
      return;
    }
    if (!hasCommitted(append)) {
      return;
    }
    if (reader == KeyState.UNREAD) {
      unreadAppendCount++;
      unreadIndeterminateCount += Append.getStatus(append) == Append.OK ? 0 : 1;
    }
    if (context.hasSweep() && !isDigested && !state.isSwept(element)) {
      lostWriteDetector.checkMissingElement(state, element, counter);
    }
  }
}
