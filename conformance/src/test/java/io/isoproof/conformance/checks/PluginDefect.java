package io.isoproof.conformance.checks;

/** A defect to plant in {@link ListPlugin}, and the checks that must fail because of it. */
enum PluginDefect {
  NONE(""),
  /** No violation: the transaction timeout does not apply to {@code tearDown}. */
  SLOW_TEAR_DOWN(""),
  /** No violation: the transaction timeout does not apply to {@code setUp}. */
  SLOW_SET_UP(""),
  TIMEOUT_AS_FAILURE("timeout late-commit"),
  CONNECTION_LOSS_AS_FAILURE("connection-loss"),
  ABSENCE_AFTER_TIMEOUT_AS_FAILURE("late-commit"),
  /** The server aborts a transaction that is idle for almost the client's timeout. */
  ABSENCE_AS_FAILURE_WITH_IDLE_TIMEOUT("late-commit"),
  DRIVER_RETRY("retries"),
  AUTO_COMMIT("atomicity"),
  SWALLOWED_ERROR("acknowledgement"),
  SWALLOWED_TIMEOUT_OF_ONE_REQUEST("acknowledgement"),
  IGNORED_TIMEOUT("blocking"),
  UNREPORTED_DISCONNECTION("reconnection"),
  NO_RESULT_FOR_MISSING_KEY("read-results"),
  NO_COMMIT("commit"),
  SORTED_ELEMENTS("operation-order"),
  DOUBLE_PRECISION_ELEMENTS("large-numbers"),
  ROUTED_PINNED_READ("pinned-reads"),
  PINNED_READ_WITHOUT_DATA("pinned-reads"),
  INTACT_ELEMENT_AS_CORRUPT("commit"),
  FIRST_PAGE_ONLY("bulk-read"),
  FIRST_ROWS_ONLY("bulk-read"),
  FIRST_ELEMENTS_ONLY("bulk-read"),
  PINNED_FIRST_PAGE_ONLY("bulk-read"),
  SCAN_WITHOUT_LAST_KEY("bulk-read"),
  EXCLUSIVE_RANGE_END("queries"),
  RANGE_BEYOND_LAST_KEY("queries"),
  MISSING_ROW_AS_EMPTY_ROW("queries"),
  PINNED_EXCLUSIVE_RANGE_END("queries"),
  IGNORED_PAUSE("pauses"),
  FIXED_TABLE_NAME("run-isolation"),
  TEAR_DOWN_BY_PREFIX("run-isolation"),
  FAILING_TEAR_DOWN("run-isolation tear-down"),
  NON_IDEMPOTENT_SET_UP("repeated-set-up"),
  ALWAYS_READY("readiness"),
  CONNECTION_IN_OPEN_DATABASE("readiness"),
  UNKNOWN_PRIMARY("primaries"),
  MISSING_DRIVER_CLASS("set-up"),
  /** Not a defect: the client connects to the server's own address, as after discovery. */
  ADDRESS_DISCOVERY("");

  final String failingChecks;

  PluginDefect(String failingChecks) {
    this.failingChecks = failingChecks;
  }
}
