package io.isoproof.checker.graph;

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

  private EdgeKind() {}
}
