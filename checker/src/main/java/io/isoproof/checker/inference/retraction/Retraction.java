package io.isoproof.checker.inference.retraction;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.inference.key.Append;
import io.isoproof.checker.inference.key.KeyState;

/**
 * The version order from which a key gave edges before its reads proved incompatible. Instances are
 * immutable.
 */
public final class Retraction {
  private final long key;
  private final long firstRank;
  private final long endRank;

  /** For a list length, the last committed writer within it and the first one after it. */
  private final long[] previousWriters;

  private final long[] nextWriters;

  public Retraction(KeyState state) {
    key = state.key;
    firstRank = state.firstRank;
    endRank = state.endRank;
    int length = state.resolvedLength;
    previousWriters = new long[length + 1];
    nextWriters = new long[length + 1];
    previousWriters[0] = KeyState.NONE;
    nextWriters[length] = KeyState.NONE;
    for (int index = 0; index < length; index++) {
      previousWriters[index + 1] = getWriterOrDefault(state, index, previousWriters[index]);
    }
    for (int index = length - 1; index >= 0; index--) {
      nextWriters[index] = getWriterOrDefault(state, index, nextWriters[index + 1]);
    }
  }

  long getKey() {
    return key;
  }

  int getElementCount() {
    return nextWriters.length - 1;
  }

  long getFirstRank() {
    return firstRank;
  }

  long getEndRank() {
    return endRank;
  }

  void removeWriteEdges(DependencyGraph graph) {
    for (int length = 1; length < previousWriters.length; length++) {
      removeEdge(graph, previousWriters[length - 1], previousWriters[length], EdgeKind.WRITE_WRITE);
    }
  }

  /** Removes the edges, if any, that a read of {@code length} elements gave. */
  void removeReadEdges(DependencyGraph graph, long reader, int length, boolean hasMissingRow) {
    if (reader < endRank && length < nextWriters.length) {
      removeEdge(graph, previousWriters[length], reader, EdgeKind.WRITE_READ);
      removeEdge(graph, reader, nextWriters[length], EdgeKind.selectAntiDependency(hasMissingRow));
    }
  }

  private static long getWriterOrDefault(KeyState state, int index, long defaultRank) {
    long append = state.getAppendAt(index);
    return Append.mayCommit(append) ? Append.getRank(append) : defaultRank;
  }

  private static void removeEdge(DependencyGraph graph, long source, long target, int kind) {
    if (source != KeyState.NONE && target != KeyState.NONE && source != target) {
      graph.removeEdge(source, target, kind);
    }
  }
}
