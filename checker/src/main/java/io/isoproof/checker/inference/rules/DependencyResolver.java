package io.isoproof.checker.inference.rules;

import io.isoproof.checker.count.DirectCounter;
import io.isoproof.checker.graph.EdgeBuffer;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.SweepKinds;
import io.isoproof.checker.inference.finding.FindingSampler;
import io.isoproof.checker.inference.key.Append;
import io.isoproof.checker.inference.key.KeyState;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLists;

/**
 * Adds the ww, wr and rw edges of a key as its version order and writers become known. Elements of
 * failed or nonexistent writers are skipped. One thread owns an instance.
 */
public final class DependencyResolver {
  private final EdgeBuffer edges;
  private final AppendOrderRules rules;
  private final SweepKinds sweepKinds;

  /**
   * The reads of the current key that have not been tried yet, as {@link KeyState#packRead}, or the
   * complement of the rank for a missing row.
   */
  private final LongArrayList newReads = new LongArrayList();

  public DependencyResolver(
      EdgeBuffer edges, FindingSampler findings, DirectCounter counter, SweepKinds sweepKinds) {
    this.sweepKinds = sweepKinds;
    this.edges = edges;
    this.rules = new AppendOrderRules(findings, counter);
  }

  AppendOrderRules getRules() {
    return rules;
  }

  /** Queues a read of a prefix of the version order for {@link #resolveKnownWriters}. */
  void addRead(long rank, int length) {
    newReads.add(KeyState.packRead(rank, length));
  }

  /** Like {@link #addRead} of the empty list, but its anti-dependencies are predicate edges. */
  void addMissingRow(long rank) {
    newReads.add(~rank);
  }

  /** Resolves the version order up to the first element whose writer may be in a later block. */
  void resolveKnownWriters(KeyState state) {
    rules.beginKey();
    int oldLength = state.resolvedLength;
    while (state.resolvedLength < state.length
        && state.getAppendAt(state.resolvedLength) != Append.UNKNOWN) {
      resolveNextElement(state);
    }
    resolveReads(state, state.resolvedLength > oldLength);
  }

  /** Resolves the whole version order, at the end of the history. */
  public void resolveAllElements(KeyState state) {
    rules.beginKey();
    while (state.resolvedLength < state.length) {
      resolveNextElement(state);
    }
    resolveReads(state, true);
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
    linkTailReaders(state, writer, edges);
  }

  /** Adds the rw edges from the tail readers to the next {@code writer}, and removes them. */
  static void linkTailReaders(KeyState state, long writer, EdgeBuffer edges) {
    for (int readerIndex = 0; readerIndex < state.tailReaders.size(); readerIndex++) {
      long reader = state.tailReaders.getLong(readerIndex);
      edges.addEdge(
          KeyState.getTailRank(reader),
          writer,
          EdgeKind.selectAntiDependency(KeyState.hasMissingRow(reader)));
    }
    state.tailReaders.clear();
  }

  private void resolveReads(KeyState state, boolean retriesWaitingReads) {
    if (!state.waitingReads.isEmpty() && retriesWaitingReads) {
      newReads.addAll(0, state.waitingReads);
      state.waitingReads = LongLists.EMPTY_LIST;
    }
    for (int index = 0; index < newReads.size(); index++) {
      long read = newReads.getLong(index);
      if (read < 0) {
        resolveRead(state, ~read, 0, /* hasMissingRow= */ true);
      } else if (KeyState.getReadLength(read) > state.resolvedLength) {
        state.addWaitingRead(read);
      } else {
        resolveRead(
            state,
            KeyState.getReadRank(read),
            KeyState.getReadLength(read),
            /* hasMissingRow= */ false);
      }
    }
    newReads.clear();
  }

  private void resolveRead(KeyState state, long reader, int length, boolean hasMissingRow) {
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
        edges.addEdge(reader, Append.getRank(append), EdgeKind.selectAntiDependency(hasMissingRow));
        return;
      }
    }
    state.tailReaders.add(KeyState.packTailReader(reader, hasMissingRow));
  }
}
