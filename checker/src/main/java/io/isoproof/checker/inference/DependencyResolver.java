package io.isoproof.checker.inference;

import io.isoproof.checker.graph.EdgeBuffer;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.SweepKinds;

/**
 * Adds the ww, wr and rw edges of a key as its version order and writers become known. Elements of
 * failed or nonexistent writers are skipped. One thread owns an instance.
 */
final class DependencyResolver {
  private final EdgeBuffer edges;
  private final AppendOrderRules rules;
  private final SweepKinds sweepKinds;

  DependencyResolver(EdgeBuffer edges, FindingSampler findings, SweepKinds sweepKinds) {
    this.sweepKinds = sweepKinds;
    this.edges = edges;
    this.rules = new AppendOrderRules(findings);
  }

  /** Resolves the version order up to the first element whose writer may be in a later block. */
  void resolveKnownWriters(KeyState state) {
    while (state.resolvedLength < state.length
        && state.getAppendAt(state.resolvedLength) != Append.UNKNOWN) {
      resolveNextElement(state);
    }
    resolveReads(state);
  }

  /** Resolves the whole version order, at the end of the history. */
  void resolveAllElements(KeyState state) {
    while (state.resolvedLength < state.length) {
      resolveNextElement(state);
    }
    resolveReads(state);
  }

  private void resolveNextElement(KeyState state) {
    int index = state.resolvedLength++;
    long append = state.getAppendAt(index);
    if (!Append.isFirst(append)
        || (index > 0 && Append.getAttributes(state.getAppendAt(index - 1)) != Append.OK)) {
      rules.checkElement(state, index);
    }
    if (!Append.mayCommit(append) || !state.ordered) {
      return;
    }
    long writer = Append.getRank(append);
    if (state.lastWriter != KeyState.NONE) {
      edges.addEdge(state.lastWriter, writer, EdgeKind.WRITE_WRITE);
    }
    state.lastWriter = writer;
    for (int reader = 0; reader < state.tailReaders.size(); reader++) {
      edges.addEdge(state.tailReaders.getLong(reader), writer, EdgeKind.READ_WRITE);
    }
    state.tailReaders.clear();
  }

  private void resolveReads(KeyState state) {
    long[] reads = state.waitingReads.elements();
    int readCount = state.waitingReads.size();
    // Reads that waited at the last call still wait unless the resolved prefix has grown.
    int waitingCount = state.blockedLength == state.resolvedLength ? state.blockedReadCount : 0;
    for (int index = waitingCount; index < readCount; index++) {
      int length = KeyState.getReadLength(reads[index]);
      if (length > state.resolvedLength) {
        reads[waitingCount++] = reads[index];
      } else {
        resolveRead(state, KeyState.getReadRank(reads[index]), length);
      }
    }
    state.waitingReads.removeElements(waitingCount, readCount);
    state.blockedLength = state.resolvedLength;
    state.blockedReadCount = waitingCount;
  }

  private void resolveRead(KeyState state, long reader, int length) {
    if (length > 0 && (state.interleaved || Append.isIntermediate(state.getAppendAt(length - 1)))) {
      rules.checkRead(state, reader, length);
    }
    if (!state.ordered || sweepKinds.isPinned(reader)) {
      return;
    }
    for (int index = length - 1; index >= 0; index--) {
      long append = state.getAppendAt(index);
      if (Append.mayCommit(append)) {
        edges.addEdge(Append.getRank(append), reader, EdgeKind.WRITE_READ);
        break;
      }
    }
    for (int index = length; index < state.resolvedLength; index++) {
      long append = state.getAppendAt(index);
      if (Append.mayCommit(append)) {
        edges.addEdge(reader, Append.getRank(append), EdgeKind.READ_WRITE);
        return;
      }
    }
    state.tailReaders.add(reader);
  }
}
