package io.isoproof.checker.inference;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.inference.finishing.CommittedWriteOrder;
import io.isoproof.checker.inference.key.KeyState;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntToLongFunction;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Read-only access, from any thread, to what inference knows about one key, until inference
 * continues.
 */
public final class KeyView {
  private final KeyState state;

  private final DependencyGraph graph;
  private @Nullable ObservedOrder committedOrder;

  /**
   * A list that reads of the key start with.
   *
   * @param indexFinder returns the index of a value in the list, or -1
   * @param witnessFinder returns the rank of a transaction that read at least a given number of its
   *     elements
   */
  public record ObservedOrder(LongToIntFunction indexFinder, IntToLongFunction witnessFinder) {}

  KeyView(KeyState state, DependencyGraph graph) {
    this.graph = graph;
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

  /** Returns the number of distinct elements that were appended or read. */
  public int getElementCount() {
    return state.elements.size();
  }

  /** Returns the list that gives the key's edges. Those of an unordered key are only ww. */
  public ObservedOrder getOrder() {
    return state.ordered
        ? new ObservedOrder(this::findIndex, this::findWitness)
        : getCommittedOrder();
  }

  /** Returns why no order of the certainly committed appends explains the reads. */
  public Optional<CommittedWriteOrder.Conflict> findConflict() {
    return new CommittedWriteOrder(state, graph).findConflict();
  }

  /** Returns whether a read of the final sweep returned one of {@code values}. */
  public boolean isAnySwept(LongList values) {
    return values
        .longStream()
        .mapToInt(state.elements::findElement)
        .anyMatch(element -> element >= 0 && state.isSwept(element));
  }

  private synchronized ObservedOrder getCommittedOrder() {
    if (committedOrder == null) {
      CommittedWriteOrder order = new CommittedWriteOrder(state, graph);
      long reader = order.getReader();
      Long2IntMap indexes = new Long2IntOpenHashMap();
      indexes.defaultReturnValue(-1);
      order.listValues().forEach((long value) -> indexes.put(value, indexes.size()));
      committedOrder = new ObservedOrder(indexes::get, _ -> reader);
    }
    return committedOrder;
  }

  private int findIndex(long value) {
    int element = state.elements.findElement(value);
    return element < state.length ? element : -1;
  }

  private long findWitness(int length) {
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
}
