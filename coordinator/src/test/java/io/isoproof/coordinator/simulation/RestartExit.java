package io.isoproof.coordinator.simulation;

/** How the last node of a simulated cluster exits, once, soon after a restart. */
enum RestartExit {
  NONE,

  /** The node exits at the end of its recovery, with a code that the plugin declares normal. */
  DECLARED_IN_RECOVERY,

  /** The same with another code. */
  UNDECLARED_IN_RECOVERY,

  /** {@link DatabaseDefect#NODE_EXIT} occurs at the node's first commit. */
  AT_FIRST_COMMIT
}
