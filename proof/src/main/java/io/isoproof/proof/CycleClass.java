package io.isoproof.proof;

/** The classes of dependency cycle, most severe first. Each class includes those before it. */
public enum CycleClass {
  /** No wr or rw edge (Adya, "Weak Consistency"). */
  G0,
  /** No rw edge (Adya). */
  G1C,
  /** At most one rw edge (Adya). */
  G_SINGLE,
  /** No two adjacent rw edges (Cerone and Gotsman, "Analysing Snapshot Isolation"). */
  G_NONADJACENT,
  /** Any cycle (Adya). */
  G2;

  public boolean includes(CycleClass other) {
    return compareTo(other) >= 0;
  }
}
