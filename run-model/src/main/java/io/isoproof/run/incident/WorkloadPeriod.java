package io.isoproof.run.incident;

import io.isoproof.history.HistorySource;
import io.isoproof.run.log.RunLog;
import java.util.Optional;

/**
 * The wall times of a workload, in milliseconds.
 *
 * @param startMillis the origin of the times in every report
 */
public record WorkloadPeriod(long startMillis, long endMillis) {
  /** A time in 2001. Smaller wall times count from the start of a Jepsen test, not from 1970. */
  public static final long MIN_CALENDAR_MILLIS = 1_000_000_000_000L;

  /** Returns the period in {@code log}, or else that of the transactions. */
  public static WorkloadPeriod measurePeriod(RunLog log, HistorySource history) {
    return findPeriod(log).orElseGet(() -> measureTransactions(history));
  }

  public static Optional<WorkloadPeriod> findPeriod(RunLog log) {
    return log.findWorkloadStartMillis()
        .map(start -> new WorkloadPeriod(start, start + log.getWorkloadMillis()));
  }

  private static WorkloadPeriod measureTransactions(HistorySource history) {
    long count = history.getTransactionCount();
    if (count == 0) {
      return new WorkloadPeriod(0, 0);
    }
    long firstMillis = readStartMillis(history, 0);
    long startMillis = firstMillis < MIN_CALENDAR_MILLIS ? 0 : firstMillis;
    return new WorkloadPeriod(
        startMillis, Math.max(startMillis, readStartMillis(history, count - 1)));
  }

  private static long readStartMillis(HistorySource history, long rank) {
    return history.getTransaction(rank).timing().wallStartMicros() / 1000;
  }
}
