package io.isoproof.benchmarks.check;

import java.util.Locale;

/** The form in which the check command receives a generated history. */
enum HistoryFormat {
  RUN,
  EDN,
  JSON,
  JSONL;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
