package io.isoproof.run.outcome;

/** A half-open range of times, measured from the start of the workload. */
record Interval(long startMillis, long endMillis) {
  long getLengthMillis() {
    return endMillis - startMillis;
  }
}
