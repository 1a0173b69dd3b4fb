package io.isoproof.coordinator.phase;

import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides the time from the end of the workload to the results into phases. Owned by the event
 * loop.
 */
final class VerdictTimer {
  private final RunContext context;
  private final Map<String, Long> millisByPhase = new LinkedHashMap<>();
  private long phaseStartMillis;

  VerdictTimer(RunContext context) {
    this.context = context;
    phaseStartMillis = context.getClockMillis();
  }

  /**
   * Records the time from the end of a predecessor's workload until now, if that has ended. Workers
   * end it on their own after its duration.
   *
   * @param elapsedMillis the time since the start of the workload
   * @param isMeasured whether a worker process reports that time. Otherwise it is the last sample's
   */
  void recordTakeover(RunLog predecessorLog, long elapsedMillis, boolean isMeasured) {
    long takeoverMillis =
        predecessorLog.getLastPhase().compareTo(RunPhase.RUNNING) > 0
            ? elapsedMillis
                + (isMeasured ? 0 : measureMillisSinceLastSample(predecessorLog))
                - predecessorLog.getWorkloadMillis()
            : measureOverrunMillis(elapsedMillis);
    if (takeoverMillis > 0) {
      millisByPhase.put("takeover", takeoverMillis);
    }
  }

  /** Starts the first phase, at the end of the workload or else of the takeover. */
  void startTimer(long elapsedMillis) {
    phaseStartMillis =
        context.getClockMillis()
            - (millisByPhase.isEmpty() ? measureOverrunMillis(elapsedMillis) : 0);
  }

  private long measureOverrunMillis(long elapsedMillis) {
    return Math.max(0, elapsedMillis - context.getConfiguration().duration().toMillis());
  }

  /** Compares the wall clocks of two coordinators, which is why no decision uses the result. */
  private long measureMillisSinceLastSample(RunLog predecessorLog) {
    List<MetricsSample> samples = predecessorLog.getSamples();
    return samples.isEmpty()
        ? 0
        : Math.max(0, context.getWallTimeMillis() - samples.getLast().timeMillis());
  }

  /** Attributes the time since the previous phase's end to {@code phaseName}. */
  void endPhase(String phaseName) {
    long nowMillis = context.getClockMillis();
    millisByPhase.merge(phaseName, nowMillis - phaseStartMillis, Long::sum);
    phaseStartMillis = nowMillis;
  }

  void addToResults() {
    context.printMessage(
        "the verdict came %s after the workload"
            .formatted(
                Quantities.formatMillis(
                    millisByPhase.values().stream().mapToLong(Long::longValue).sum())));
    try {
      context.host().writeTimeToVerdict(millisByPhase);
    } catch (IOException e) {
      context.printMessage("cannot add time-to-verdict to results.json: " + e);
    }
  }
}
