package io.isoproof.checker.count;

import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Claim;
import io.isoproof.proof.Proof;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The anomalies that one declaration covers: those of exactly {@code type} that have an edge of
 * each of {@code edgeKinds}, and any others.
 *
 * @param edgeKinds some of {@link #EDGE_KINDS}
 */
public record AnomalyPattern(AnomalyType type, List<String> edgeKinds) {
  /** A predicate edge counts as rw, and a snapshot-ww edge as both rw and ww. */
  public static final List<String> EDGE_KINDS = List.of("process", "realtime", "rw", "wr", "ww");

  /** The most patterns in one check, each of which has a bit in a long. */
  public static final int MAX_COUNT = Long.SIZE;

  private static final int SNAPSHOT_KINDS =
      1 << EdgeKind.SNAPSHOT_WRITE_WRITE | 1 << EdgeKind.PREDICATE_SNAPSHOT_WRITE_WRITE;

  public AnomalyPattern {
    edgeKinds = edgeKinds.stream().sorted().distinct().toList();
    if (!EDGE_KINDS.containsAll(edgeKinds)) {
      throw new IllegalArgumentException(
          "edgeKinds must be among " + EDGE_KINDS + ", but is " + edgeKinds);
    }
  }

  /** Returns the narrowest pattern that covers {@code proof}. */
  public static AnomalyPattern describeProof(Proof proof) {
    return describeKinds(
        proof.type(),
        proof.claim() instanceof Claim.Cycle cycle
            ? cycle.edges().stream()
                .mapToInt(edge -> 1 << EdgeKind.findKind(edge))
                .reduce(0, (left, right) -> left | right)
            : 0);
  }

  public static AnomalyPattern describeCategory(Category category) {
    return describeKinds(category.type(), category.edgeKinds());
  }

  /** Returns the narrowest pattern for edges with the {@code names} that proofs and counts use. */
  public static AnomalyPattern describeEdges(AnomalyType type, List<String> names) {
    return describeKinds(
        type,
        IntStream.range(0, EdgeKind.COUNT)
            .filter(kind -> kind != EdgeKind.READ_AUXILIARY)
            .filter(kind -> names.contains(EdgeKind.getName(kind)))
            .reduce(0, (bits, kind) -> bits | 1 << kind));
  }

  /** Returns a bit for each {@link EdgeKind} that counts as {@code name}. */
  public static int selectKinds(String name) {
    return switch (name) {
      case "process" -> 1 << EdgeKind.PROCESS;
      case "realtime" -> 1 << EdgeKind.REALTIME;
      case "rw" -> 1 << EdgeKind.READ_WRITE | 1 << EdgeKind.PREDICATE_READ_WRITE | SNAPSHOT_KINDS;
      case "wr" -> 1 << EdgeKind.WRITE_READ;
      case "ww" -> 1 << EdgeKind.WRITE_WRITE | SNAPSHOT_KINDS;
      default -> throw new IllegalArgumentException("name is no kind of edge: " + name);
    };
  }

  /** Returns whether this covers every anomaly that {@code other} covers. */
  public boolean includes(AnomalyPattern other) {
    return type == other.type && other.edgeKinds.containsAll(edgeKinds);
  }

  public boolean isIncludedIn(Collection<AnomalyPattern> patterns) {
    return patterns.stream().anyMatch(pattern -> pattern.includes(this));
  }

  /** Returns a name such as {@code G-single-item [rw, ww]}. */
  public String formatName() {
    return type + (edgeKinds.isEmpty() ? "" : " " + edgeKinds);
  }

  private static AnomalyPattern describeKinds(AnomalyType type, int kinds) {
    return new AnomalyPattern(
        type, EDGE_KINDS.stream().filter(name -> (selectKinds(name) & kinds) != 0).toList());
  }
}
