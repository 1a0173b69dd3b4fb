package io.isoproof.checker.inference.finishing;

import io.isoproof.checker.graph.EdgeBuffer;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.EdgeSink;
import io.isoproof.checker.graph.RankSet;
import io.isoproof.checker.inference.key.Append;
import io.isoproof.checker.inference.key.ElementTable;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.checker.inference.rules.AppendOrderRules;
import io.isoproof.checker.inference.rules.InferenceContext;
import it.unimi.dsi.fastutil.Arrays;
import java.util.function.LongPredicate;

/**
 * Gives a retired key the edges that its unread appends are expected to have at the end of the
 * history, while their pages are still in memory. Any other outcome takes the slow path, which
 * reverts them, so no final graph has a wrong edge. One thread owns an instance.
 */
public final class KeyFinalizer {
  /** What a key's edges assume about the rest of the history. */
  public enum Finalization {
    /** Nothing: the key has one version order, which holds all of its ok appends. */
    COMPLETE,

    /** A read returns the unread ok appends in rank order. */
    EXPECTS_READ,

    /** The key has no further operation. */
    EXPECTS_NO_READ,

    /** Nothing, but the key needs the {@link KeyFinisher}. */
    NONE
  }

  private final boolean expectsSweep;
  private final RankSet observedRanks;
  private final RankSet guessedRanks;
  private final EdgeSink adder;
  private final EdgeSink remover;
  private final UnreadAppendLinker linker;
  private long unreadAppendCount;
  private long unreadIndeterminateCount;

  public KeyFinalizer(InferenceContext context, EdgeBuffer edges) {
    expectsSweep = context.settings().expectsSweep();
    observedRanks = context.graph().getObservedRanks();
    guessedRanks = context.graph().getGuessedRanks();
    adder = edges::addEdge;
    remover = edges::removeEdge;
    linker = new UnreadAppendLinker(context.settings().maxDirectFanOut());
  }

  /** Returns the unread appends of the keys that expect no read, minus those of reverted ones. */
  public long getUnreadAppendCount() {
    return unreadAppendCount;
  }

  /** Returns how many of those appends belong to indeterminate transactions. */
  public long getUnreadIndeterminateCount() {
    return unreadIndeterminateCount;
  }

  /** Returns the finalization of a key without adding an edge. */
  public static Finalization classifyKey(KeyState state) {
    return hasIncompleteOrder(state) || hasUnreadOkAppend(state)
        ? Finalization.NONE
        : Finalization.COMPLETE;
  }

  /** Adds the expected edges. It may renumber the elements outside the version order. */
  public Finalization finalizeKey(KeyState state) {
    if (!state.isResolved() || state.sweepReader != KeyState.NONE) {
      return classifyKey(state);
    }
    if (!expectsSweep) {
      return expectNoRead(state);
    }
    return hasUnreadOkAppend(state) ? expectRead(state) : Finalization.COMPLETE;
  }

  /** Undoes the {@link #finalizeKey} of an equal state that returned {@code finalization}. */
  public void revertFinalization(KeyState state, Finalization finalization) {
    switch (finalization) {
      case EXPECTS_READ -> visitExpectedOrder(state, remover);
      case EXPECTS_NO_READ -> {
        countUnreadAppends(state, selectAppends(state), -1);
        linker.visitEdges(remover);
      }
      case COMPLETE, NONE -> {}
    }
  }

  /** Returns how many leading elements of a finalized key the next read is expected to return. */
  public static int computeExpectedLength(KeyState state) {
    int length = state.length;
    while (length < state.elements.size() && Append.isOk(state.elements.getAppend(length))) {
      length++;
    }
    return length;
  }

  /** Extends the version order by the expected read, whose ww and rw edges exist already. */
  public static void applyExpectedRead(KeyState state, long reader, boolean isSweep) {
    state.length = computeExpectedLength(state);
    state.resolvedLength = state.length;
    state.witness = reader;
    state.workloadRead = isSweep ? state.workloadRead : KeyState.packRead(reader, state.length);
    state.lastWriter = Append.getRank(state.getAppendAt(state.length - 1));
    state.tailReaders.clear();
  }

  private static boolean hasIncompleteOrder(KeyState state) {
    return !state.isResolved()
        || (state.sweepReader != KeyState.NONE && state.shortestSweptLength < state.length);
  }

  private static boolean hasUnreadOkAppend(KeyState state) {
    boolean found = false;
    for (int element = state.length; element < state.elements.size(); element++) {
      found |= Append.isOk(state.elements.getAppend(element));
    }
    return found;
  }

  private Finalization expectNoRead(KeyState state) {
    int indeterminateCount = countUnreadIndeterminateAppends(state, _ -> true);
    // Other threads add observed ranks but never remove one, so only "all of them" is final.
    state.linksIndeterminateAppends =
        indeterminateCount > 0
            && indeterminateCount
                == countUnreadIndeterminateAppends(state, observedRanks::contains);
    if (!state.linksIndeterminateAppends && !hasUnreadOkAppend(state)) {
      return Finalization.COMPLETE;
    }
    int appendCount = selectAppends(state);
    if (linker.needsAuxiliaryVertex()) {
      state.linksIndeterminateAppends = false;
      return Finalization.NONE;
    }
    countUnreadAppends(state, appendCount, 1);
    linker.visitEdges(adder);
    return Finalization.EXPECTS_NO_READ;
  }

  private int selectAppends(KeyState state) {
    return linker.selectAppends(
        state, state.linksIndeterminateAppends ? Append::mayCommit : Append::isOk);
  }

  private void countUnreadAppends(KeyState state, int appendCount, int sign) {
    unreadAppendCount += (long) sign * appendCount;
    if (state.linksIndeterminateAppends) {
      unreadIndeterminateCount += (long) sign * countUnreadIndeterminateAppends(state, _ -> true);
    }
  }

  private static int countUnreadIndeterminateAppends(KeyState state, LongPredicate writerFilter) {
    int count = 0;
    for (int element = state.length; element < state.elements.size(); element++) {
      long append = state.elements.getAppend(element);
      if (Append.getStatus(append) == Append.INDETERMINATE
          && writerFilter.test(Append.getRank(append))) {
        count++;
      }
    }
    return count;
  }

  private Finalization expectRead(KeyState state) {
    ElementTable elements = state.elements;
    int end = state.length;
    for (int element = end; element < elements.size(); element++) {
      if (Append.isOk(elements.getAppend(element))) {
        elements.swapElements(element, end++);
      }
    }
    Arrays.quickSort(
        state.length,
        end,
        (left, right) -> Long.compare(elements.getAppend(left), elements.getAppend(right)),
        elements::swapElements);
    if (!AppendOrderRules.isRegularExtension(state, end)) {
      return Finalization.NONE;
    }
    if (Append.getRank(state.getAppendAt(state.length))
        != Append.getRank(state.getAppendAt(end - 1))) {
      for (int index = state.length; index < end; index++) {
        guessedRanks.add(Append.getRank(state.getAppendAt(index)));
      }
    }
    visitExpectedOrder(state, adder);
    return Finalization.EXPECTS_READ;
  }

  private static void visitExpectedOrder(KeyState state, EdgeSink sink) {
    long firstWriter = Append.getRank(state.getAppendAt(state.length));
    for (int index = 0; index < state.tailReaders.size(); index++) {
      long reader = state.tailReaders.getLong(index);
      sink.acceptEdge(
          KeyState.getTailRank(reader),
          firstWriter,
          EdgeKind.selectAntiDependency(KeyState.hasMissingRow(reader)));
    }
    long previous = state.lastWriter;
    for (int index = state.length, end = computeExpectedLength(state); index < end; index++) {
      long writer = Append.getRank(state.getAppendAt(index));
      if (previous != KeyState.NONE) {
        sink.acceptEdge(previous, writer, EdgeKind.WRITE_WRITE);
      }
      previous = writer;
    }
  }
}
