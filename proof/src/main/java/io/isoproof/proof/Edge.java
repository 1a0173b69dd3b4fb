package io.isoproof.proof;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/**
 * A reason why the committed transaction {@code from} precedes the committed transaction {@code
 * to}. Both are ranks, and they differ. The order of a key, of a process and of real time is
 * transitive, so the two need not be adjacent in it.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Edge.WriteWrite.class, name = "ww"),
  @JsonSubTypes.Type(value = Edge.SnapshotWriteWrite.class, name = "snapshot-ww"),
  @JsonSubTypes.Type(value = Edge.WriteRead.class, name = "wr"),
  @JsonSubTypes.Type(value = Edge.ReadWrite.class, name = "rw"),
  @JsonSubTypes.Type(value = Edge.PredicateReadWrite.class, name = "rwp"),
  @JsonSubTypes.Type(value = Edge.PredicateSnapshotWriteWrite.class, name = "snapshot-wwp"),
  @JsonSubTypes.Type(value = Edge.ProcessOrder.class, name = "process"),
  @JsonSubTypes.Type(value = Edge.RealtimeOrder.class, name = "realtime")
})
public sealed interface Edge {
  long from();

  long to();

  /** Returns the edge that has the same fields and the same class, but is no {@link Predicate}. */
  default Edge toItemEdge() {
    return switch (this) {
      case PredicateReadWrite edge ->
          new ReadWrite(edge.from(), edge.to(), edge.key(), edge.element(), edge.operation());
      case PredicateSnapshotWriteWrite edge ->
          new SnapshotWriteWrite(
              edge.from(),
              edge.to(),
              edge.key(),
              edge.fromElement(),
              edge.toElement(),
              edge.operation());
      default -> this;
    };
  }

  /**
   * The {@code witness}, a read by any transaction, contains {@code fromElement}; and it contains
   * {@code toElement} at a later index or not at all. The second case covers an unread append.
   */
  record WriteWrite(
      long from, long to, String key, String fromElement, String toElement, ReadReference witness)
      implements Edge {}

  /**
   * The first-committer-wins rule: {@code from} appended {@code fromElement}, and its own read at
   * index {@code operation} lacks {@code toElement}. Either {@code from} ww-precedes {@code to}, or
   * the two form a G-single cycle. The edge counts as ww, but a cycle that has one is never more
   * severe than {@link CycleClass#G_SINGLE}.
   */
  record SnapshotWriteWrite(
      long from, long to, String key, String fromElement, String toElement, int operation)
      implements Edge {}

  /**
   * The read at index {@code operation} of {@code to} contains the {@code element} of {@code from}.
   */
  record WriteRead(long from, long to, String key, String element, int operation) implements Edge {}

  /**
   * The read at index {@code operation} of {@code from} lacks the {@code element} of {@code to}.
   */
  record ReadWrite(long from, long to, String key, String element, int operation) implements Edge {}

  /** An edge whose read is a missing row: Adya's predicate anti-dependency. */
  sealed interface Predicate extends Edge {}

  /** A {@link ReadWrite} whose read is a missing row. */
  record PredicateReadWrite(long from, long to, String key, String element, int operation)
      implements Predicate {}

  /** A {@link SnapshotWriteWrite} whose read is a missing row. */
  record PredicateSnapshotWriteWrite(
      long from, long to, String key, String fromElement, String toElement, int operation)
      implements Predicate {}

  /** One process ran both, {@code from} first, and the outcome of {@code from} is ok. */
  record ProcessOrder(long from, long to) implements Edge {}

  /**
   * The outcome of {@code from} is ok, and its latest end is before the earliest start of {@code
   * to}.
   */
  record RealtimeOrder(long from, long to) implements Edge {}
}
