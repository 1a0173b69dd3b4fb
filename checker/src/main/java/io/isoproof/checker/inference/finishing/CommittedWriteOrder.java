package io.isoproof.checker.inference.finishing;

import io.isoproof.checker.graph.EdgeBuffer;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.RankSet;
import io.isoproof.checker.inference.key.Append;
import io.isoproof.checker.inference.key.DivergentReads;
import io.isoproof.checker.inference.key.KeyState;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The order of a key's certainly committed writers, from all of its reads. Dirty reads cannot
 * change it: without the elements of other writers, each read is a prefix of the final list. One
 * thread owns an instance.
 */
public final class CommittedWriteOrder {
  private final KeyState state;
  private final RankSet sweptRanks;

  /** The committed writer of each element in the read that has the most. */
  private final LongList writers = new LongArrayList();

  private long longestReader;

  /** The first read that has another writer at {@link #conflictIndex} of {@link #writers}. */
  private long conflictingReader = KeyState.NONE;

  private long conflictingWriter;
  private int conflictIndex;

  public CommittedWriteOrder(KeyState state, RankSet sweptRanks) {
    this.state = state;
    this.sweptRanks = sweptRanks;
    longestReader = state.witness;
    int[] countsByLength = new int[state.length + 1];
    for (int index = 0; index < state.length; index++) {
      if (Append.hasCommitted(state.getAppendAt(index), sweptRanks)) {
        writers.add(Append.getRank(state.getAppendAt(index)));
      }
      countsByLength[index + 1] = writers.size();
    }
    if (state.divergentReads != null) {
      mergeReads(state.divergentReads, countsByLength);
    }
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

  /** Returns the ranks of the transactions whose reads witness the edges. */
  public LongList listReaders() {
    return LongArrayList.toList(
        LongStream.of(longestReader, conflictingReader)
            .filter(rank -> rank != KeyState.NONE)
            .distinct());
  }

  /** Adds the ww edges among the committed writers, unless the version order has given them. */
  public void addEdges(EdgeBuffer edges) {
    if (state.ordered && writers.size() == state.length) {
      return;
    }
    for (int index = 1; index < writers.size(); index++) {
      edges.addEdge(writers.getLong(index - 1), writers.getLong(index), EdgeKind.WRITE_WRITE);
    }
    if (conflictingReader != KeyState.NONE) {
      edges.addEdge(writers.getLong(conflictIndex), conflictingWriter, EdgeKind.WRITE_WRITE);
      edges.addEdge(conflictingWriter, writers.getLong(conflictIndex), EdgeKind.WRITE_WRITE);
    } else if (!writers.isEmpty()) {
      linkUnreadWriters(edges);
    }
  }

  private void mergeReads(DivergentReads reads, int[] countsByLength) {
    int[] countsByNode = new int[reads.getNodes().size()];
    for (int number = 0;
        number < countsByNode.length && conflictingReader == KeyState.NONE;
        number++) {
      DivergentReads.Node node = reads.getNodes().get(number);
      int count = node.parent() < 0 ? countsByLength[~node.parent()] : countsByNode[node.parent()];
      long append = state.elements.getAppend(state.elements.findElement(node.value()));
      if (Append.hasCommitted(append, sweptRanks)) {
        mergeWriter(count++, Append.getRank(append), reads.getReader(number));
      }
      countsByNode[number] = count;
    }
  }

  private void mergeWriter(int index, long writer, long reader) {
    if (index == writers.size()) {
      writers.add(writer);
      longestReader = reader;
    } else if (writers.getLong(index) != writer) {
      conflictingReader = reader;
      conflictingWriter = writer;
      conflictIndex = index;
    }
  }

  /** A writer with more appends than the longest read contains follows that read's last writer. */
  private void linkUnreadWriters(EdgeBuffer edges) {
    Long2IntOpenHashMap readCounts = new Long2IntOpenHashMap();
    writers.forEach((long writer) -> readCounts.addTo(writer, 1));
    for (int element = 0; element < state.elements.size(); element++) {
      long append = state.elements.getAppend(element);
      if (Append.hasCommitted(append, sweptRanks)
          && readCounts.addTo(Append.getRank(append), -1) == 0) {
        edges.addEdge(
            writers.getLong(writers.size() - 1), Append.getRank(append), EdgeKind.WRITE_WRITE);
      }
    }
  }
}
