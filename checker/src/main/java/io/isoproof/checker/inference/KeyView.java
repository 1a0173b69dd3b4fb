package io.isoproof.checker.inference;

import io.isoproof.checker.graph.RankSet;
import io.isoproof.checker.inference.finishing.CommittedWriteOrder;
import io.isoproof.checker.inference.key.KeyState;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Read-only access to what inference knows about one key, until inference continues. */
public final class KeyView {
  private final KeyState state;

  private final RankSet sweptRanks;

  KeyView(KeyState state, RankSet sweptRanks) {
    this.sweptRanks = sweptRanks;
    this.state = state;
  }

  /** Returns whether all reads of the key are prefixes of one list without duplicates. */
  public boolean isOrdered() {
    return state.ordered;
  }

  /** Returns the ranks of the transactions whose reads show that the key is not ordered. */
  public LongList listConflictingReaders() {
    return state.ordered
        ? LongList.of()
        : LongArrayList.toList(LongStream.of(state.witness, state.conflictingReader).distinct());
  }

  /** Returns the ranks of the transactions whose reads give the ww edges of an unordered key. */
  public LongList listWriteOrderReaders() {
    return new CommittedWriteOrder(state, sweptRanks).listReaders();
  }

  /** Returns whether a read of the final sweep returned one of {@code values}. */
  public boolean isAnySwept(LongList values) {
    return values
        .longStream()
        .mapToInt(state.elements::findElement)
        .anyMatch(element -> element >= 0 && state.isSwept(element));
  }

  /** Returns the longest read of an ordered key. */
  public LongList getVersionOrder() {
    return LongArrayList.toList(
        IntStream.range(0, state.length).mapToLong(state.elements::getValue));
  }

  /** Returns the rank of a transaction that read at least {@code length} elements of the order. */
  public long findWitness(int length) {
    return length <= KeyState.getReadLength(state.workloadRead)
        ? KeyState.getReadRank(state.workloadRead)
        : state.witness;
  }

  /** Returns the rank of an ok transaction that read {@code value}. */
  public OptionalLong findReader(long value) {
    int element = state.elements.findElement(value);
    return element < 0 || state.getReader(element) == KeyState.UNREAD
        ? OptionalLong.empty()
        : OptionalLong.of(state.getReader(element));
  }

  /** Returns whether no read of the final sweep returned {@code value}. */
  boolean isMissingFromSweep(long value) {
    int element = state.elements.findElement(value);
    return element < 0 || !state.isSwept(element);
  }

  int computeExpectedLength(RankSet observedRanks) {
    return state.computeExpectedLength(observedRanks);
  }
}
