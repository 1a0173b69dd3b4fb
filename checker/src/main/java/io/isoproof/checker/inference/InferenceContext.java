package io.isoproof.checker.inference;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.history.HistorySource;
import java.util.Queue;

/**
 * What all inference threads share. Every component is thread-safe.
 *
 * @param retractions keys that lost their order after they gave edges
 */
record InferenceContext(
    HistorySource history,
    InferenceSettings settings,
    DependencyGraph graph,
    FindingSampler findings,
    Queue<Retraction> retractions) {}
