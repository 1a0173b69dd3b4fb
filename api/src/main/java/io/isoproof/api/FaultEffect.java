package io.isoproof.api;

/** What a fault does to its targets. It is all that a run's schedule and outcome know of a kind. */
public enum FaultEffect {
  /** The targets are down until the heal starts them. */
  STOPS_NODE,
  /** The targets do not run until the heal resumes them. */
  SUSPENDS_NODE,
  /** The targets keep running. */
  IMPAIRS_NODE,
  /**
   * The targets are no members of their cluster until the heal, whether they run or not. They are a
   * minority, and count as down until their own copies show an append from after the heal.
   */
  REMOVES_NODE,
  /** The targets' network links lose packets. */
  IMPAIRS_LINKS;

  /** Returns whether the targets do not run while the fault is active. */
  public boolean haltsTargets() {
    return this == STOPS_NODE || this == SUSPENDS_NODE;
  }

  /** Returns whether the targets count toward no majority while the fault is active. */
  public boolean disablesTargets() {
    return haltsTargets() || this == REMOVES_NODE;
  }

  /** Returns whether the application may wait for a clean stop of the targets. */
  public boolean mayStopTargets() {
    return this == STOPS_NODE || this == REMOVES_NODE;
  }
}
