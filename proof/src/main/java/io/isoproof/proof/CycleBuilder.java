package io.isoproof.proof;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/** Lets JSON omit the conflicting reads of a {@link Claim.Cycle}. The parsing thread owns it. */
final class CycleBuilder {
  private final List<Edge> edges;
  private List<ReadReference> conflictingReads = List.of();

  @JsonCreator
  CycleBuilder(@JsonProperty("edges") List<Edge> edges) {
    this.edges = edges;
  }

  CycleBuilder withConflictingReads(List<ReadReference> reads) {
    conflictingReads = reads;
    return this;
  }

  Claim.Cycle build() {
    return new Claim.Cycle(edges, conflictingReads);
  }
}
