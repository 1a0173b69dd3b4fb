package io.isoproof.run.state;

import java.util.Locale;

/**
 * How far the most advanced live checker is behind.
 *
 * @param millis the age of the oldest recorded transaction that it has not analyzed, or of a
 *     request that it has not answered
 * @param transactionCount the recorded transactions that it has not analyzed
 */
public record CheckerLag(long millis, long transactionCount) {
  String formatLag() {
    return String.format(
        Locale.ROOT, "checker %,d s behind (%,d txn)", millis / 1000, transactionCount);
  }
}
