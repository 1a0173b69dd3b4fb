package io.isoproof.coordinator.supervisor;

import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.log.MetricsSample;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Logs one {@link MetricsSample} a second. Owned by the event loop. */
public final class MetricsSampler {
  private static final long NOTICE_DELAY_MILLIS = 5_000;

  private final RunContext context;
  private final WorkloadMetrics workload;
  private final RecorderSupervisor recorders;
  private final ResourceUsage resourceUsage;
  private final Throttle errorThrottle;
  private long workloadStartMillis;
  private long samplingStartMillis;
  private long lastSampleMillis;
  private long millisWithoutCommit;
  private boolean sampling;
  private @Nullable MetricsSample lastSample;

  MetricsSampler(RunContext context, WorkloadMetrics workload, RecorderSupervisor recorders) {
    this.context = context;
    errorThrottle = context.createThrottle(Duration.ofSeconds(10));
    this.workload = workload;
    this.recorders = recorders;
    resourceUsage = new ResourceUsage(context);
    context.fleet().addReportListener(resourceUsage::addReport);
    context
        .loop()
        .addPeriodicTask(
            Duration.ZERO,
            () -> {
              if (sampling
                  && context.getClockMillis() - lastSampleMillis
                      >= WorkloadMetrics.STATUS_PERIOD_MILLIS) {
                logSample(context.getClockMillis());
              }
            });
  }

  /** Starts sampling a workload that has already run for {@code elapsedMillis}. */
  public void startSampling(long elapsedMillis) {
    sampling = true;
    lastSampleMillis = context.getClockMillis();
    samplingStartMillis = lastSampleMillis;
    workloadStartMillis = lastSampleMillis - elapsedMillis;
  }

  /** Logs the counts that no sample has yet, and stops sampling. */
  public void stopSampling() {
    if (sampling) {
      logSample(context.getClockMillis() + WorkloadMetrics.STATUS_PERIOD_MILLIS);
      sampling = false;
    }
  }

  /** Returns the time since the workload started, up to the end of sampling. */
  public long getElapsedMillis() {
    return (sampling ? context.getClockMillis() : lastSampleMillis) - workloadStartMillis;
  }

  public @Nullable MetricsSample getLastSample() {
    return lastSample;
  }

  private void logSample(long endMillis) {
    WorkloadMetrics.Counts counts = workload.takeCounts(endMillis);
    MetricsSample sample =
        new MetricsSample(
            context.getWallTimeMillis() + endMillis - context.getClockMillis(),
            endMillis - workloadStartMillis,
            endMillis - lastSampleMillis,
            counts.okCount(),
            counts.failCount(),
            counts.indeterminateCount(),
            workload.computeRecordedTotal(),
            workload.takeTransactionLatency(),
            workload.takeRecordingLatency(),
            recorders.listHealth(),
            resourceUsage.summarizeRoles(workload.findSaturatedRoles()),
            List.of());
    lastSample = sample;
    lastSampleMillis = endMillis;
    context.log().appendRecord(sample);
    millisWithoutCommit = sample.okCount() > 0 ? 0 : millisWithoutCommit + sample.intervalMillis();
    workload
        .takeLastError()
        .filter(_ -> millisWithoutCommit > NOTICE_DELAY_MILLIS && errorThrottle.tryAcquire())
        .ifPresent(error -> context.printMessage("no transaction commits; last error: " + error));
    reportStaleCounts();
  }

  /** The counts come through the agents, so they stop although the workers may still commit. */
  private void reportStaleCounts() {
    long silenceMillis =
        context.getClockMillis() - Math.max(samplingStartMillis, workload.getLastStatusMillis());
    if (silenceMillis > NOTICE_DELAY_MILLIS + context.fleet().getReportDelayMillis()
        && getElapsedMillis() < context.getConfiguration().duration().toMillis()
        && errorThrottle.tryAcquire()) {
      context.printMessage(
          "no worker process has reported for %d s, so the progress omits what they did since"
              .formatted(silenceMillis / 1_000));
    }
  }
}
