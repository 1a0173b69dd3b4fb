package io.isoproof.workload;

import io.isoproof.workload.WorkerActivity.Level;
import io.isoproof.workload.WorkerActivity.Period;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Turns one process's statuses into {@link WorkerActivity} records. Not thread-safe. */
public final class ActivityTracker {
  private static final long STATUS_INTERVAL_MILLIS = 1_000;

  /** After a longer interval between statuses, as in a pause, the commit times are unknown. */
  private static final long MAX_STATUS_INTERVAL_MILLIS = 4_000;

  /** A longer interval between statuses may include a short pause, which is no outage. */
  public static final long MAX_TIMELY_INTERVAL_MILLIS = 1_250;

  /**
   * A record spans this fraction of the time so far, which gives under 140 records in two hours.
   */
  private static final double RECORD_SPAN_FRACTION = 0.05;

  private final List<Period> periods = new ArrayList<>();
  private final CommitSpans commitSpans;
  private final long originClockMillis;
  private final long startMillis;
  private final long durationMillis;
  private long lastStatusMillis;
  private long lastRecordMillis;
  private long lastTransactionCount;
  private long lastAppendOkCount;
  private long lastReadOkCount;
  private long pendingAppendOkCount;
  private boolean tracking;

  /** Starts tracking at {@code clockMillis}, a reading of {@link WorkerStatus#clockMillis}. */
  public ActivityTracker(WorkerRequest.Start start, long clockMillis, CommitSpans commitSpans) {
    this.commitSpans = commitSpans;
    tracking = start.durationMillis() < Long.MAX_VALUE;
    durationMillis = start.durationMillis();
    originClockMillis = start.originClockMillis();
    startMillis = clockMillis - originClockMillis;
    lastStatusMillis = startMillis;
    lastRecordMillis = startMillis;
  }

  /** Returns {@link WorkerStatus#workloadMillis} at {@code clockMillis}. */
  public long computeWorkloadMillis(long clockMillis) {
    return clockMillis - originClockMillis;
  }

  /** Returns whether {@code status} shows a workload that runs past its planned end. */
  public boolean isOverdue(WorkerStatus status) {
    return status.phase() == WorkerStatus.Phase.RUNNING
        && status.clockMillis() - originClockMillis >= durationMillis;
  }

  /**
   * Returns the record that is due, if any.
   *
   * @param readOkCount the process's committed transactions of the workload that have a read
   */
  public Optional<WorkerActivity> addStatus(WorkerStatus status, long readOkCount) {
    if (!tracking) {
      return Optional.empty();
    }
    tracking = status.phase() == WorkerStatus.Phase.RUNNING;
    long nowMillis = status.clockMillis() - originClockMillis;
    if (nowMillis - lastStatusMillis <= MAX_STATUS_INTERVAL_MILLIS) {
      boolean lacksReads =
          status.appendOkCount() > lastAppendOkCount && readOkCount == lastReadOkCount;
      boolean isPauseInOutage =
          nowMillis - lastStatusMillis > MAX_TIMELY_INTERVAL_MILLIS
              && !commitSpans.tryAddStall(
                  originClockMillis + lastStatusMillis, status.clockMillis());
      // The process did not run while its status was overdue.
      long endMillis = isPauseInOutage ? lastStatusMillis + STATUS_INTERVAL_MILLIS : nowMillis;
      findLevel(status).ifPresent(level -> addPeriod(endMillis, level, lacksReads));
      pendingAppendOkCount += status.appendOkCount() - lastAppendOkCount;
    }
    lastStatusMillis = nowMillis;
    lastTransactionCount = status.countTransactions();
    lastAppendOkCount = status.appendOkCount();
    lastReadOkCount = readOkCount;
    if (periods.isEmpty()
        || (tracking
            && nowMillis - lastRecordMillis < (nowMillis - startMillis) * RECORD_SPAN_FRACTION)) {
      return Optional.empty();
    }
    WorkerActivity activity =
        new WorkerActivity(
            List.copyOf(periods), pendingAppendOkCount, commitSpans.takeSpans(originClockMillis));
    periods.clear();
    pendingAppendOkCount = 0;
    lastRecordMillis = nowMillis;
    return Optional.of(activity);
  }

  private Optional<Level> findLevel(WorkerStatus status) {
    if (status.appendOkCount() > lastAppendOkCount) {
      return Optional.of(Level.APPENDS_COMMITTED);
    }
    if (status.countTransactions() > lastTransactionCount) {
      return Optional.of(Level.TRANSACTIONS_ENDED);
    }
    return status.isRecording() ? Optional.of(Level.RUNNING) : Optional.empty();
  }

  private void addPeriod(long endMillis, Level level, boolean lacksReads) {
    boolean extendsLast =
        !periods.isEmpty()
            && periods.getLast().level() == level
            && periods.getLast().lacksReads() == lacksReads
            && periods.getLast().endMillis() == lastStatusMillis;
    periods.add(
        new Period(
            extendsLast ? periods.removeLast().startMillis() : lastStatusMillis,
            endMillis,
            level,
            lacksReads));
  }
}
