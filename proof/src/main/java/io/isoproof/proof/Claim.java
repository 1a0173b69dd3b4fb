package io.isoproof.proof;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.util.List;

/**
 * What a proof asserts about its transactions. Transactions are referenced by rank, and keys and
 * elements by display name. The key of a direct anomaly is the key of its {@code read}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Claim.Cycle.class, name = "cycle"),
  @JsonSubTypes.Type(value = Claim.AbortedRead.class, name = "aborted-read"),
  @JsonSubTypes.Type(value = Claim.IntermediateRead.class, name = "intermediate-read"),
  @JsonSubTypes.Type(value = Claim.DirtyUpdate.class, name = "dirty-update"),
  @JsonSubTypes.Type(value = Claim.Internal.class, name = "internal"),
  @JsonSubTypes.Type(value = Claim.MissedOwnAppend.class, name = "missed-own-append"),
  @JsonSubTypes.Type(value = Claim.FutureRead.class, name = "future-read"),
  @JsonSubTypes.Type(value = Claim.DuplicateElements.class, name = "duplicate-elements"),
  @JsonSubTypes.Type(value = Claim.IncompatibleOrder.class, name = "incompatible-order"),
  @JsonSubTypes.Type(value = Claim.ConflictingAppends.class, name = "conflicting-appends"),
  @JsonSubTypes.Type(value = Claim.ReorderedAppends.class, name = "reordered-appends"),
  @JsonSubTypes.Type(
      value = Claim.ReorderedCommittedAppends.class,
      name = "reordered-committed-appends"),
  @JsonSubTypes.Type(value = Claim.GarbageRead.class, name = "garbage-read"),
  @JsonSubTypes.Type(value = Claim.LostWrite.class, name = "lost-write"),
  @JsonSubTypes.Type(value = Claim.LostUpdate.class, name = "lost-update")
})
public sealed interface Claim {
  /**
   * Returns the type of anomaly that this claim establishes if it holds.
   *
   * @param assumesCommittedReads whether a commit witness could be a dirty read. A write cycle then
   *     violates only the models that forbid dirty reads, as G1c does
   */
  default AnomalyType classifyAnomaly(boolean assumesCommittedReads) {
    AnomalyType type = classifyAnomaly();
    return assumesCommittedReads && type.isWriteCycle()
        ? AnomalyType.ofCycle(CycleClass.G1C, type.getOrderScope())
        : type;
  }

  /** Returns the type that this claim establishes if no commit witness is a dirty read. */
  default AnomalyType classifyAnomaly() {
    return switch (this) {
      case Cycle cycle ->
          AnomalyType.ofCycle(
              cycle.classifyEdges(),
              cycle.findOrderScope(),
              cycle.edges().stream().anyMatch(Edge.Predicate.class::isInstance));
      case AbortedRead _ -> AnomalyType.G1A;
      case IntermediateRead _ -> AnomalyType.G1B;
      case DirtyUpdate _ -> AnomalyType.DIRTY_UPDATE;
      case Internal _ -> AnomalyType.INTERNAL;
      case MissedOwnAppend _ -> AnomalyType.MISSED_OWN_APPEND;
      case FutureRead _ -> AnomalyType.FUTURE_READ;
      case DuplicateElements _ -> AnomalyType.DUPLICATE_ELEMENTS;
      case IncompatibleOrder _,
          ConflictingAppends _,
          ReorderedAppends _,
          ReorderedCommittedAppends _ ->
          AnomalyType.INCOMPATIBLE_ORDER;
      case GarbageRead _ -> AnomalyType.GARBAGE_READ;
      case LostWrite _ -> AnomalyType.LOST_WRITE;
      case LostUpdate _ -> AnomalyType.LOST_UPDATE;
    };
  }

  /**
   * A minimal simple cycle: each edge ends where the next begins, and the last where the first
   * begins.
   *
   * @param conflictingReads reads that show that a key has no single order, so that it gives no
   *     shorter cycle
   */
  @JsonDeserialize(builder = CycleBuilder.class)
  record Cycle(
      List<Edge> edges,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ReadReference> conflictingReads)
      implements Claim {
    public Cycle {
      edges = List.copyOf(edges);
      conflictingReads = List.copyOf(conflictingReads);
    }

    public Cycle(List<Edge> edges) {
      this(edges, List.of());
    }

    private CycleClass classifyEdges() {
      for (int index = 0; index < edges.size(); index++) {
        if (edges.get(index).toItemEdge() instanceof Edge.ReadWrite
            && edges.get((index + 1) % edges.size()).toItemEdge() instanceof Edge.ReadWrite) {
          return CycleClass.G2;
        }
      }
      long readWriteCount = countEdges(Edge.ReadWrite.class);
      if (readWriteCount > 1) {
        return CycleClass.G_NONADJACENT;
      }
      if (readWriteCount == 1 || countEdges(Edge.SnapshotWriteWrite.class) > 0) {
        return CycleClass.G_SINGLE;
      }
      return countEdges(Edge.WriteRead.class) > 0 ? CycleClass.G1C : CycleClass.G0;
    }

    private OrderScope findOrderScope() {
      if (countEdges(Edge.RealtimeOrder.class) > 0) {
        return OrderScope.REALTIME;
      }
      return countEdges(Edge.ProcessOrder.class) > 0 ? OrderScope.PROCESS : OrderScope.NONE;
    }

    private long countEdges(Class<? extends Edge> kind) {
      return edges.stream().map(Edge::toItemEdge).filter(kind::isInstance).count();
    }
  }

  /** G1a: {@code read} contains the {@code element} of the failed {@code writer}. */
  record AbortedRead(ReadReference read, long writer, String element) implements Claim {}

  /**
   * G1b: {@code read} contains {@code element} but lacks {@code laterElement}; {@code writer},
   * which is not the reader, appended both, in this order.
   */
  record IntermediateRead(ReadReference read, long writer, String element, String laterElement)
      implements Claim {}

  /**
   * In {@code read}, the {@code failedElement} of {@code failedWriter} precedes the {@code element}
   * of {@code writer}, which did not fail.
   */
  record DirtyUpdate(
      ReadReference read, long failedWriter, String failedElement, long writer, String element)
      implements Claim {}

  /**
   * {@code read} differs from its transaction's previous read of the key followed by its appends
   * since then; or, with no previous read, it does not end with the transaction's earlier appends.
   */
  record Internal(ReadReference read) implements Claim {}

  /** {@code read} lacks an {@code element} that its own transaction appended before it. */
  record MissedOwnAppend(ReadReference read, String element) implements Claim {}

  /** {@code read} contains an {@code element} that its own transaction appends afterwards. */
  record FutureRead(ReadReference read, String element) implements Claim {}

  /** {@code read} contains {@code element} more than once. */
  record DuplicateElements(ReadReference read, String element) implements Claim {}

  /** Neither of two reads of one key is a prefix of the other. */
  record IncompatibleOrder(ReadReference read, ReadReference otherRead) implements Claim {}

  /**
   * Two reads of one key disagree on the order of two committed appends: {@code read} contains
   * {@code element} without {@code otherElement} before it, and {@code otherRead} the reverse.
   */
  record ConflictingAppends(
      ReadReference read,
      long writer,
      String element,
      ReadReference otherRead,
      long otherWriter,
      String otherElement)
      implements Claim {}

  /**
   * {@code writer} appended {@code earlierElement} and then {@code element}, but {@code read}
   * contains {@code element} without {@code earlierElement} before it.
   */
  record ReorderedAppends(ReadReference read, long writer, String earlierElement, String element)
      implements Claim {}

  /** {@link ReorderedAppends} of a committed {@code writer}. */
  record ReorderedCommittedAppends(
      ReadReference read, long writer, String earlierElement, String element) implements Claim {
    public ReorderedAppends toReorderedAppends() {
      return new ReorderedAppends(read, writer, earlierElement, element);
    }
  }

  /**
   * {@code read} contains an {@code element} that no transaction of the history appended to the
   * key.
   */
  record GarbageRead(ReadReference read, String element) implements Claim {}

  /**
   * {@code read}, in the final sweep, lacks the {@code element} of {@code writer}, which committed
   * before the read started. For an indeterminate writer, its commit witness ended before then.
   */
  record LostWrite(ReadReference read, long writer, String element) implements Claim {}

  /**
   * Two transactions read the same list before their first append to its key, and both append to
   * it.
   */
  record LostUpdate(ReadReference read, ReadReference otherRead) implements Claim {}
}
