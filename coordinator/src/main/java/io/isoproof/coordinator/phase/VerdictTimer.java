package io.isoproof.coordinator.phase;

import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Divides the time from the end of the workload to the results into phases. Owned by the event
 * loop.
 */
final class VerdictTimer {
  private final RunContext context;
  private final Map<String, Long> millisByPhase = new LinkedHashMap<>();
  private long phaseStartMillis;

  /** Starts now, or when a predecessor ended the workload, by the two machines' wall clocks. */
  VerdictTimer(RunContext context, RunLog predecessorLog) {
    this.context = context;
    phaseStartMillis = context.getClockMillis();
    predecessorLog.getPhases().stream()
        .filter(start -> start.phase() == RunPhase.HEALING)
        .findFirst()
        .ifPresent(
            start ->
                millisByPhase.put(
                    "takeover", Math.max(0, context.getWallTimeMillis() - start.timeMillis())));
  }

  /** Excludes the time up to now. */
  void restartTimer() {
    phaseStartMillis = context.getClockMillis();
  }

  /** Attributes the time since the previous phase's end to {@code phaseName}. */
  void endPhase(String phaseName) {
    long nowMillis = context.getClockMillis();
    millisByPhase.put(phaseName, nowMillis - phaseStartMillis);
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
