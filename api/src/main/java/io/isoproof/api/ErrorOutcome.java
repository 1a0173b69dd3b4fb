package io.isoproof.api;

/** What an error implies about its transaction. */
public enum ErrorOutcome {
  /** The transaction did not commit and never will. */
  FAILED,
  /** The transaction may have committed, or may commit later. */
  INDETERMINATE
}
