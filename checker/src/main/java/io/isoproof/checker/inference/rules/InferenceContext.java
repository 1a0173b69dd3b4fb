package io.isoproof.checker.inference.rules;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.inference.finding.FindingSampler;
import io.isoproof.checker.inference.retraction.RetractionQueue;
import io.isoproof.history.HistorySource;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What all inference threads share. Every component is thread-safe.
 *
 * @param retractions keys that lost their order after they gave edges
 * @param firstSweepRank the lowest rank of an ok sweep transaction in the blocks decoded so far
 */
public record InferenceContext(
    HistorySource history,
    InferenceSettings settings,
    DependencyGraph graph,
    FindingSampler findings,
    RetractionQueue retractions,
    AtomicLong firstSweepRank) {
  public boolean hasSweep() {
    return firstSweepRank.get() != Long.MAX_VALUE;
  }
}
