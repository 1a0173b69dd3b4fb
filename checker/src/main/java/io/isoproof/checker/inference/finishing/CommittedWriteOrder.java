package io.isoproof.checker.inference.finishing;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.EdgeBuffer;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.RankSet;
import io.isoproof.checker.inference.key.Append;
import io.isoproof.checker.inference.key.DivergentReads;
import io.isoproof.checker.inference.key.DivergentReads.Read;
import io.isoproof.checker.inference.key.KeyState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The order of a key's certainly committed appends, from the read that has the most of them. Dirty
 * reads cannot change it: without the elements of other writers, each read is a prefix of the final
 * list. One thread owns an instance.
 */
public final class CommittedWriteOrder {
  private final KeyState state;
  private final DependencyGraph graph;

  /** For each prefix of the version order, the number of committed elements in it. */
  private final int[] countsByLength;

  /** The numbers of the committed elements of {@link #longestRead}. */
  private final IntList order = new IntArrayList();

  private Read longestRead;
  private int longestCount;
  private @Nullable Conflict conflict;

  /** An element in a read. Both transactions are ranks. */
  public record Observation(long reader, long writer, long value) {}

  /**
   * Why no order of the committed appends explains the reads.
   *
   * @param other an element that another read has instead of {@code first}, or null if {@code
   *     first} does not follow its writer's previous append
   */
  public record Conflict(Observation first, @Nullable Observation other) {}

  public CommittedWriteOrder(KeyState state, DependencyGraph graph) {
    this.state = state;
    this.graph = graph;
    countsByLength = new int[state.length + 1];
    for (int element = 0; element < state.length; element++) {
      countsByLength[element + 1] = countsByLength[element] + (hasCommitted(element) ? 1 : 0);
    }
    longestRead = new Read(state.witness, state.length, LongList.of());
    longestCount = countsByLength[state.length];
    DivergentReads.visitReads(state, graph, this::selectIfLonger);
    addCommittedElements(longestRead, 0, order);
  }

  /**
   * Adds the indeterminate writers of the elements that the final sweep read to {@code sweptRanks}.
   */
  public static void markSweptWriters(KeyState state, RankSet sweptRanks) {
    IntStream.range(0, state.elements.size())
        .filter(state::isSwept)
        .mapToLong(state.elements::getAppend)
        .filter(append -> Append.getStatus(append) == Append.INDETERMINATE)
        .forEach(append -> sweptRanks.add(Append.getRank(append)));
  }

  /** Returns the rank of a transaction with a read that starts with {@link #listValues}. */
  public long getReader() {
    return longestRead.reader();
  }

  /** Returns the list that witnesses the edges, with its uncommitted elements. */
  public LongList listValues() {
    return LongArrayList.toList(
        LongStream.concat(
            IntStream.range(0, longestRead.prefixLength()).mapToLong(state.elements::getValue),
            longestRead.suffix().longStream()));
  }

  public Optional<Conflict> findConflict() {
    if (state.ordered && !state.interleaved) {
      return Optional.empty();
    }
    if (matchesOrder(new Read(state.witness, state.length, LongList.of()), 0)) {
      DivergentReads.visitReads(state, graph, read -> matchesOrder(read, read.prefixLength()));
    }
    return Optional.ofNullable(conflict).or(this::findReorderedAppend);
  }

  /**
   * Adds the ww edges among the committed writers, unless the version order has given them.
   *
   * @param isComplete whether no read conflicts, so that the order has every append that was read
   */
  public void addEdges(EdgeBuffer edges, boolean isComplete) {
    if (order.isEmpty() || (state.ordered && order.size() == state.length)) {
      return;
    }
    BitSet orderedElements = new BitSet();
    long lastWriter = getWriter(order.getInt(0));
    for (int index = 0; index < order.size(); index++) {
      int element = order.getInt(index);
      orderedElements.set(element);
      edges.addEdge(lastWriter, getWriter(element), EdgeKind.WRITE_WRITE);
      lastWriter = getWriter(element);
    }
    for (int element = 0; isComplete && element < state.elements.size(); element++) {
      if (hasCommitted(element) && !orderedElements.get(element)) {
        edges.addEdge(lastWriter, getWriter(element), EdgeKind.WRITE_WRITE);
      }
    }
  }

  private boolean selectIfLonger(Read read) {
    int count = countsByLength[read.prefixLength()];
    if (count + read.suffix().size() > longestCount) {
      IntList elements = new IntArrayList();
      addCommittedElements(read, read.prefixLength(), elements);
      if (count + elements.size() > longestCount) {
        longestRead = read;
        longestCount = count + elements.size();
      }
    }
    return true;
  }

  /** Compares {@code read} from {@code fromIndex} on, and sets {@link #conflict} if it differs. */
  private boolean matchesOrder(Read read, int fromIndex) {
    IntList elements = new IntArrayList();
    addCommittedElements(read, fromIndex, elements);
    for (int index = 0; index < elements.size(); index++) {
      int expected = order.getInt(countsByLength[fromIndex] + index);
      if (elements.getInt(index) != expected) {
        conflict =
            new Conflict(
                createObservation(longestRead, expected),
                createObservation(read, elements.getInt(index)));
        return false;
      }
    }
    return true;
  }

  private Optional<Conflict> findReorderedAppend() {
    LongSet sequences = new LongOpenHashSet();
    for (int index = 0; index < order.size(); index++) {
      long append = state.elements.getAppend(order.getInt(index));
      if (!Append.isFirst(append) && !sequences.remove(Append.getSequence(append) - 1)) {
        return Optional.of(new Conflict(createObservation(longestRead, order.getInt(index)), null));
      }
      if (Append.isIntermediate(append)) {
        sequences.add(Append.getSequence(append));
      }
    }
    return Optional.empty();
  }

  private void addCommittedElements(Read read, int fromIndex, IntList elements) {
    for (int index = fromIndex; index < read.prefixLength() + read.suffix().size(); index++) {
      int element =
          index < read.prefixLength()
              ? index
              : state.elements.findElement(read.suffix().getLong(index - read.prefixLength()));
      if (hasCommitted(element)) {
        elements.add(element);
      }
    }
  }

  private Observation createObservation(Read read, int element) {
    return new Observation(read.reader(), getWriter(element), state.elements.getValue(element));
  }

  private boolean hasCommitted(int element) {
    return Append.hasCommitted(state.elements.getAppend(element), graph.getSweptRanks());
  }

  private long getWriter(int element) {
    return Append.getRank(state.elements.getAppend(element));
  }
}
