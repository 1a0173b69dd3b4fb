package io.isoproof.coordinator.simulation;

/** How the last node of a simulated cluster exits, once, soon after a restart. */
enum RestartExit {
  NONE,

  /** A correct node exits in its recovery, and has not opened its port. */
  BEFORE_LISTENING,

  /** A correct node opens its port at once, and exits in its recovery. */
  WHILE_LISTENING,

  /** {@link DatabaseDefect#NODE_EXIT} occurs at the node's first commit. */
  AT_FIRST_COMMIT
}
