package io.isoproof.checker.search;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.proof.AnomalyType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * A closed walk that contains a cycle of {@code type} or of a type that it includes.
 *
 * @param ranks the transactions in edge order
 */
public record CycleCandidate(AnomalyType type, LongList ranks) {
  static CycleCandidate fromVertices(AnomalyType type, LongList vertices, DependencyGraph graph) {
    return new CycleCandidate(
        type,
        LongArrayList.toList(vertices.longStream().filter(vertex -> !graph.isAuxiliary(vertex))));
  }
}
