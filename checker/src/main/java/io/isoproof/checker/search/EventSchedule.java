package io.isoproof.checker.search;

import static io.isoproof.checker.search.CycleAutomaton.RESTRICTED;
import static io.isoproof.checker.search.CycleAutomaton.UNRESTRICTED;
import static io.isoproof.checker.search.CycleAutomaton.getState;
import static io.isoproof.checker.search.CycleAutomaton.getVertex;
import static io.isoproof.checker.search.CycleAutomaton.packNode;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.storage.OffHeapLongArray;
import io.isoproof.checker.storage.OffHeapLongMap;
import io.isoproof.checker.storage.RankMultimap;
import io.isoproof.checker.storage.Storage;
import java.util.Arrays;

/**
 * A sequence of the starts and commits of transactions, whose end can be undone. An event is a node
 * of {@link CycleAutomaton}. The order of the starts is that of the unread appends. One thread owns
 * an instance.
 */
final class EventSchedule implements AutoCloseable {
  static final long NO_WRITER = -1;

  /** Added to a stored writer, because a map cannot store 0. */
  private static final long WRITER_OFFSET = 2;

  private final RankMultimap keysByWriter;
  private final NodeMarks marks;
  private final OffHeapLongArray events;
  private final OffHeapLongMap lastWritersByKey;

  /** For each key of each started writer, the writer that started before it. */
  private final OffHeapLongMap previousWriters;

  private long size;

  /** Creates an empty schedule, which marks its events as finished in {@code marks}. */
  EventSchedule(
      DependencyGraph graph, RankMultimap keysByWriter, NodeMarks marks, Storage storage) {
    this.keysByWriter = keysByWriter;
    this.marks = marks;
    events =
        new OffHeapLongArray(
            storage, storage.bulkPool(), 2L * graph.getPageCount() * graph.getPageSize());
    lastWritersByKey = new OffHeapLongMap(storage.summaryPool(), storage.pageLimiter());
    previousWriters = new OffHeapLongMap(storage.summaryPool(), storage.pageLimiter());
  }

  static long packStart(long vertex) {
    return packNode(vertex, RESTRICTED);
  }

  static long packCommit(long vertex) {
    return packNode(vertex, UNRESTRICTED);
  }

  static boolean isStart(long event) {
    return getState(event) == RESTRICTED;
  }

  long getSize() {
    return size;
  }

  long getEvent(long index) {
    return events.get(index);
  }

  boolean contains(long event) {
    return marks.getMark(event) == NodeMarks.FINISHED;
  }

  void addEvent(long event) {
    events.set(size++, event);
    marks.setMark(event, NodeMarks.FINISHED);
    if (isStart(event)) {
      long writer = getVertex(event);
      long[] keys = keysByWriter.listValues(writer);
      for (int index = 0; index < keys.length; index++) {
        previousWriters.put(
            RankMultimap.packIndex(writer, index), getLastWriter(keys[index]) + WRITER_OFFSET);
        lastWritersByKey.put(keys[index], writer + WRITER_OFFSET);
      }
    }
  }

  long removeLastEvent() {
    long event = events.get(--size);
    marks.clearMark(event);
    if (isStart(event)) {
      long[] keys = keysByWriter.listValues(getVertex(event));
      for (int index = 0; index < keys.length; index++) {
        lastWritersByKey.put(
            keys[index], previousWriters.get(RankMultimap.packIndex(getVertex(event), index)));
      }
    }
    return event;
  }

  /** Returns the ascending keys on which the order of {@code writer} is unknown. */
  long[] listKeys(long writer) {
    return keysByWriter.listValues(writer);
  }

  /** Returns the last writer of {@code key} that has started, or {@link #NO_WRITER}. */
  long getLastWriter(long key) {
    return Math.max(NO_WRITER, lastWritersByKey.get(key) - WRITER_OFFSET);
  }

  /**
   * Returns the writer that {@code writer} directly follows on {@code key}, or would if it started.
   */
  long getPreviousWriter(long writer, long key) {
    return contains(packStart(writer))
        ? previousWriters.get(
                RankMultimap.packIndex(writer, Arrays.binarySearch(listKeys(writer), key)))
            - WRITER_OFFSET
        : getLastWriter(key);
  }

  @Override
  public void close() {
    events.releaseMemory();
  }
}
