package io.isoproof.core.storage;

/** How far a run got, which decides how retention treats it. */
public enum RunCompletion {
  /** The history is not sealed, so {@code isoproof heal} may need the run's files. */
  UNFINISHED,
  /** The run ended before its workload, so it displaces no other run. */
  FAILED_START,
  /** The workload ran, and the run has its final outcome. */
  FINISHED
}
