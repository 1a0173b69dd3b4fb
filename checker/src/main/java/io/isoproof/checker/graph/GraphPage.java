package io.isoproof.checker.graph;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The edges into a fixed range of vertices. Any thread may queue changes; one {@link PageBuilder}
 * at a time applies them.
 */
public final class GraphPage {
  private final long baseVertex;
  private final Queue<LongArrayList> spareLists;
  private @Nullable LongArrayList additions;
  private @Nullable LongArrayList removals;
  private Adjacency adjacency = Adjacency.EMPTY;
  private int version;

  GraphPage(long baseVertex, Queue<LongArrayList> spareLists) {
    this.baseVertex = baseVertex;
    this.spareLists = spareLists;
  }

  public long getBaseVertex() {
    return baseVertex;
  }

  public Adjacency getAdjacency() {
    return adjacency;
  }

  /** Returns a number that increases whenever the adjacency changes. */
  public int getVersion() {
    return version;
  }

  public synchronized int getPendingCount() {
    return (additions == null ? 0 : additions.size()) + (removals == null ? 0 : removals.size());
  }

  synchronized void queueAdditions(long[] edges, int count) {
    if (additions == null) {
      // Spare lists have room for a whole page, which the few late edges would waste.
      LongArrayList spare = version == 0 ? spareLists.poll() : null;
      additions = spare == null ? new LongArrayList() : spare;
    }
    additions.addElements(additions.size(), edges, 0, count);
  }

  synchronized void queueRemoval(long edge) {
    if (removals == null) {
      removals = new LongArrayList();
    }
    removals.add(edge);
  }

  /** The {@link PendingEdge}s to add and to remove. */
  record Changes(LongArrayList additions, LongArrayList removals) {}

  /** Returns the queued changes, which the caller must apply. */
  synchronized Changes drainChanges() {
    Changes changes =
        new Changes(
            Objects.requireNonNullElseGet(additions, LongArrayList::new),
            Objects.requireNonNullElseGet(removals, LongArrayList::new));
    additions = null;
    removals = null;
    version++;
    return changes;
  }

  /** Passes a drained list on to a later page, if it was sized for a whole page. */
  void recycleList(LongArrayList list) {
    if (version == 1) {
      list.clear();
      spareLists.add(list);
    }
  }

  void setAdjacency(Adjacency adjacency) {
    this.adjacency = adjacency;
  }
}
