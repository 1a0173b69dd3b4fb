package io.isoproof.checker.graph;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The real-time order of a graph: a transaction precedes another if it does on any one timeline.
 * The times of different timelines must not be compared. Any thread may read an instance.
 */
public final class TimelineUnion {
  private static final IntList MAIN_INDEX = IntList.of(0);

  private final List<Timeline> timelines = new ArrayList<>();

  /** Has only the pages with supplementary times. */
  private final Int2ObjectMap<IntList> timelineIndexesByPage = new Int2ObjectOpenHashMap<>();

  public TimelineUnion(Timeline mainTimeline) {
    this(mainTimeline, List.of());
  }

  /** Creates a union with {@code supplements}, which are published and do not change. */
  public TimelineUnion(Timeline mainTimeline, List<Timeline> supplements) {
    timelines.add(mainTimeline);
    for (Timeline supplement : supplements) {
      for (int page : supplement.listTimedPages()) {
        timelineIndexesByPage
            .computeIfAbsent(page, _ -> new IntArrayList(MAIN_INDEX))
            .add(timelines.size());
      }
      timelines.add(supplement);
    }
  }

  /** Returns the only timeline that can change. */
  public Timeline getMainTimeline() {
    return timelines.getFirst();
  }

  /** Returns all timelines, the main one first. */
  public List<Timeline> getTimelines() {
    return timelines;
  }

  /** Returns the indexes in {@link #getTimelines} of those that can have times in a page. */
  public IntList getTimelineIndexes(int pageIndex) {
    return timelineIndexesByPage.getOrDefault(pageIndex, MAIN_INDEX);
  }

  /** Returns the timelines that can have times in a page. */
  public List<Timeline> listTimelines(int pageIndex) {
    return getTimelineIndexes(pageIndex).intStream().mapToObj(timelines::get).toList();
  }

  /** Returns the indexes of the pages that have times on a supplementary timeline. */
  public BitSet selectSupplementedPages() {
    BitSet pageIndexes = new BitSet();
    timelineIndexesByPage.keySet().forEach(pageIndexes::set);
    return pageIndexes;
  }
}
