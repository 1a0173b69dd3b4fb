package io.isoproof.coordinator.run;

import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.run.log.MetricsSample;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Logs one {@link MetricsSample} a second. Owned by the event loop. */
final class MetricsSampler {
  private final RunContext context;
  private final WorkloadMetrics workload;
  private final RecorderSupervisor recorders;
  private final ResourceUsage resourceUsage = new ResourceUsage();
  private final Throttle errorThrottle = new Throttle(Duration.ofSeconds(10));
  private long workloadStartMillis;
  private long lastSampleMillis;
  private long millisWithoutCommit;
  private boolean sampling;
  private @Nullable MetricsSample lastSample;

  MetricsSampler(RunContext context, WorkloadMetrics workload, RecorderSupervisor recorders) {
    this.context = context;
    this.workload = workload;
    this.recorders = recorders;
    context.fleet().addReportListener(resourceUsage::addReport);
    context
        .loop()
        .addPeriodicTask(
            Duration.ZERO,
            () -> {
              if (sampling
                  && EventLoop.getClockMillis() - lastSampleMillis
                      >= WorkloadMetrics.STATUS_PERIOD_MILLIS) {
                logSample(EventLoop.getClockMillis());
              }
            });
  }

  /** Starts sampling a workload that has already run for {@code elapsedMillis}. */
  void startSampling(long elapsedMillis) {
    sampling = true;
    lastSampleMillis = EventLoop.getClockMillis();
    workloadStartMillis = lastSampleMillis - elapsedMillis;
  }

  /** Logs the counts that no sample has yet, and stops sampling. */
  void stopSampling() {
    if (sampling) {
      logSample(EventLoop.getClockMillis() + WorkloadMetrics.STATUS_PERIOD_MILLIS);
      sampling = false;
    }
  }

  /** Returns the time since the workload started, up to the end of sampling. */
  long getElapsedMillis() {
    return (sampling ? EventLoop.getClockMillis() : lastSampleMillis) - workloadStartMillis;
  }

  @Nullable MetricsSample getLastSample() {
    return lastSample;
  }

  private void logSample(long endMillis) {
    WorkloadMetrics.Counts counts = workload.takeCounts(endMillis);
    MetricsSample sample =
        new MetricsSample(
            System.currentTimeMillis() + endMillis - EventLoop.getClockMillis(),
            endMillis - workloadStartMillis,
            endMillis - lastSampleMillis,
            counts.okCount(),
            counts.failCount(),
            counts.indeterminateCount(),
            workload.computeRecordedTotal(),
            workload.takeTransactionLatency(),
            workload.takeRecordingLatency(),
            recorders.listHealth(),
            resourceUsage.summarizeRoles());
    lastSample = sample;
    lastSampleMillis = endMillis;
    context.log().appendRecord(sample);
    millisWithoutCommit = sample.okCount() > 0 ? 0 : millisWithoutCommit + sample.intervalMillis();
    workload
        .takeLastError()
        .filter(_ -> millisWithoutCommit > 5_000 && errorThrottle.tryAcquire())
        .ifPresent(error -> context.printMessage("no transaction commits; last error: " + error));
  }
}
