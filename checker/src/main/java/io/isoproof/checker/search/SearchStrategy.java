package io.isoproof.checker.search;

import java.util.concurrent.atomic.LongAdder;

/** The alternatives that journal/checker-search.md compares. A system property selects one. */
enum SearchStrategy {
  /** Roots are chosen by two edges, and a search ignores what is below its root. */
  TWO_EDGE_ROOTS,
  /** Every vertex with a higher-ranked or indeterminate predecessor is a root. */
  ONE_EDGE_ROOTS,
  EVERY_ROOT,
  /** Every vertex is a root, and a search ignores only what is below its page. */
  PAGE_BOUND,
  /** Indeterminate transactions below the root are ignored like others. */
  RANKED_INDETERMINATE,
  /** One thread searches all pages with shared marks, and stops at the first cycle of each type. */
  SINGLE_PASS,
  /** Strongly connected components come first. Only vertices in a cyclic one are roots. */
  COMPONENTS_FIRST;

  private static final String PROPERTY = "isoproof.searchStrategy";

  static final boolean IS_MEASURED = System.getProperty(PROPERTY) != null;
  static final SearchStrategy SELECTED = valueOf(System.getProperty(PROPERTY, "TWO_EDGE_ROOTS"));
  static final LongAdder VISIT_COUNT = new LongAdder();
  static final LongAdder THREAD_NANOS = new LongAdder();

  static {
    if (IS_MEASURED) {
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(
                  () ->
                      System.err.printf(
                          "search: %.1f million visits, %.2f thread-seconds%n",
                          VISIT_COUNT.doubleValue() / 1e6, THREAD_NANOS.doubleValue() / 1e9)));
    }
  }

  boolean isSelected() {
    return this == SELECTED;
  }
}
