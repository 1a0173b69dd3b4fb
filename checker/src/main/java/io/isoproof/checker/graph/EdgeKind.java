package io.isoproof.checker.graph;

import io.isoproof.proof.Edge;
import it.unimi.dsi.fastutil.ints.IntList;

/** The kinds of stored edge. They are integers because edges are packed into longs. */
public final class EdgeKind {
  public static final int WRITE_WRITE = 0;
  public static final int WRITE_READ = 1;
  public static final int PROCESS = 2;
  public static final int READ_WRITE = 3;

  /** An rw edge between two appenders of its key, which snapshot isolation treats as ww. */
  public static final int SNAPSHOT_WRITE_WRITE = 4;

  /** The first half of an rw edge that passes through an auxiliary vertex. */
  public static final int READ_AUXILIARY = 5;

  /** An rw edge whose read is a missing row. */
  public static final int PREDICATE_READ_WRITE = 6;

  /** A {@link #SNAPSHOT_WRITE_WRITE} edge whose read is a missing row. */
  public static final int PREDICATE_SNAPSHOT_WRITE_WRITE = 7;

  /** The number of low bits that hold the kind in a packed edge. */
  public static final int BITS = 3;

  public static final int MASK = (1 << BITS) - 1;

  /** The kind of a real-time edge, which the stored graph does not have. */
  public static final int REALTIME = MASK + 1;

  /** The number of kinds, stored or not. */
  public static final int COUNT = REALTIME + 1;

  /** Among parallel edges, a proof or a count uses the first kind here that its type allows. */
  public static final IntList PREFERENCE_ORDER =
      IntList.of(
          WRITE_READ,
          WRITE_WRITE,
          PROCESS,
          REALTIME,
          SNAPSHOT_WRITE_WRITE,
          PREDICATE_SNAPSHOT_WRITE_WRITE,
          READ_WRITE,
          PREDICATE_READ_WRITE);

  private EdgeKind() {}

  /** Returns whether an edge of {@code kind} counts as rw in the class of a cycle. */
  public static boolean isAntiDependency(int kind) {
    return getAntiDependencyBit(kind) != 0;
  }

  static int getAntiDependencyBit(int kind) {
    return (1 << READ_WRITE | 1 << PREDICATE_READ_WRITE) >>> kind & 1;
  }

  public static boolean isPredicate(int kind) {
    return kind == PREDICATE_READ_WRITE || kind == PREDICATE_SNAPSHOT_WRITE_WRITE;
  }

  /** Returns the kind of the edge from a read to an append that it lacks. */
  public static int selectAntiDependency(boolean hasMissingRow) {
    return hasMissingRow ? PREDICATE_READ_WRITE : READ_WRITE;
  }

  public static int findKind(Edge edge) {
    return switch (edge) {
      case Edge.WriteWrite _ -> WRITE_WRITE;
      case Edge.WriteRead _ -> WRITE_READ;
      case Edge.ProcessOrder _ -> PROCESS;
      case Edge.ReadWrite _ -> READ_WRITE;
      case Edge.SnapshotWriteWrite _ -> SNAPSHOT_WRITE_WRITE;
      case Edge.PredicateReadWrite _ -> PREDICATE_READ_WRITE;
      case Edge.PredicateSnapshotWriteWrite _ -> PREDICATE_SNAPSHOT_WRITE_WRITE;
      case Edge.RealtimeOrder _ -> REALTIME;
    };
  }

  /** Returns the name that an edge of {@code kind} has in a proof. */
  public static String getName(int kind) {
    return switch (kind) {
      case WRITE_WRITE -> "ww";
      case WRITE_READ -> "wr";
      case PROCESS -> "process";
      case READ_WRITE -> "rw";
      case SNAPSHOT_WRITE_WRITE -> "snapshot-ww";
      case PREDICATE_READ_WRITE -> "rwp";
      case PREDICATE_SNAPSHOT_WRITE_WRITE -> "snapshot-wwp";
      case REALTIME -> "realtime";
      default -> throw new IllegalArgumentException("no proof has an edge of kind " + kind);
    };
  }
}
