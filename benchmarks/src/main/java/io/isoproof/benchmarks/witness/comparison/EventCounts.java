package io.isoproof.benchmarks.witness.comparison;

import io.isoproof.benchmarks.witness.Fingerprints;
import java.util.Locale;

/** Counts fingerprints by kind. Owned by one thread. */
final class EventCounts {
  private long callCount;
  private long okCount;
  private long failCount;
  private long indeterminateCount;

  void addFingerprints(long[] fingerprints) {
    for (long fingerprint : fingerprints) {
      switch (Fingerprints.getKind(fingerprint)) {
        case CALL -> callCount++;
        case OK -> okCount++;
        case FAIL -> failCount++;
        case INDETERMINATE -> indeterminateCount++;
      }
    }
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%,d calls (%,d ok, %,d failed, %,d indeterminate)",
        callCount,
        okCount,
        failCount,
        indeterminateCount);
  }
}
