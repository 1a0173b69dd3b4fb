package io.isoproof.checker.inference.retraction;

import java.util.ArrayList;
import java.util.List;

/** The keys that lost their order after they gave edges. Any thread may use an instance. */
public final class RetractionQueue {
  /** An element gives a ww edge, and a read gives a wr and an rw edge. */
  private static final int TYPICAL_EDGES_PER_ELEMENT = 3;

  private List<Retraction> retractions = new ArrayList<>();
  private long elementCount;

  public synchronized void addRetraction(Retraction retraction) {
    retractions.add(retraction);
    elementCount += retraction.getElementCount();
  }

  public synchronized long estimateEdgeCount() {
    return elementCount * TYPICAL_EDGES_PER_ELEMENT;
  }

  synchronized List<Retraction> drainRetractions() {
    List<Retraction> drained = retractions;
    retractions = new ArrayList<>();
    elementCount = 0;
    return drained;
  }
}
