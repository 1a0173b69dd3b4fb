package io.isoproof.benchmarks.witness.comparison;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.LongPredicate;

/**
 * The fingerprints that one side has more often than the other. Equal fingerprints cancel, so its
 * size stays small if both sides are added in about the same order. Owned by one thread.
 */
final class MultisetDifference {
  private static final int MAX_SIZE = 100_000_000;

  enum Side {
    WITNESS(1),
    HISTORY(-1);

    private final int sign;

    Side(int sign) {
      this.sign = sign;
    }
  }

  private final Long2IntOpenHashMap balances = new Long2IntOpenHashMap(1 << 17);

  void addFingerprints(Side side, long[] fingerprints) {
    for (long fingerprint : fingerprints) {
      changeBalance(fingerprint, side.sign);
    }
    if (balances.size() > MAX_SIZE) {
      throw new IllegalArgumentException(
          "over %d fingerprints are unmatched; expected the collector's files and the history of one run"
              .formatted(MAX_SIZE));
    }
  }

  boolean hasExcess(Side side, long fingerprint) {
    return balances.get(fingerprint) * side.sign > 0;
  }

  /** Removes one occurrence of {@code fingerprint} if {@code side} has an excess of it. */
  boolean removeExcess(Side side, long fingerprint) {
    boolean hasExcess = hasExcess(side, fingerprint);
    if (hasExcess) {
      changeBalance(fingerprint, -side.sign);
    }
    return hasExcess;
  }

  long countExcess(Side side, LongPredicate filter) {
    return balances.long2IntEntrySet().stream()
        .filter(entry -> filter.test(entry.getLongKey()))
        .mapToLong(entry -> Math.max(0, entry.getIntValue() * side.sign))
        .sum();
  }

  private void changeBalance(long fingerprint, int change) {
    if (balances.addTo(fingerprint, change) == -change) {
      balances.remove(fingerprint);
    }
  }
}
