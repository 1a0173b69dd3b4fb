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

  /** The number of low bits that hold the kind in a packed edge. */
  public static final int BITS = 3;

  public static final int MASK = (1 << BITS) - 1;

  /** The kind of a real-time edge, which the stored graph does not have. */
  public static final int REALTIME = MASK;

  /** Among parallel edges, a proof or a count uses the first kind here that its type allows. */
  public static final IntList PREFERENCE_ORDER =
      IntList.of(WRITE_READ, WRITE_WRITE, PROCESS, REALTIME, SNAPSHOT_WRITE_WRITE, READ_WRITE);

  private EdgeKind() {}

  public static int findKind(Edge edge) {
    return switch (edge) {
      case Edge.WriteWrite _ -> WRITE_WRITE;
      case Edge.WriteRead _ -> WRITE_READ;
      case Edge.ProcessOrder _ -> PROCESS;
      case Edge.ReadWrite _ -> READ_WRITE;
      case Edge.SnapshotWriteWrite _ -> SNAPSHOT_WRITE_WRITE;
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
      case REALTIME -> "realtime";
      default -> throw new IllegalArgumentException("no proof has an edge of kind " + kind);
    };
  }
}
