package io.isoproof.checker.graph;

/** Receives edges of an {@link EdgeKind}, to add or to remove them. */
public interface EdgeSink {
  void acceptEdge(long source, long target, int kind);
}
