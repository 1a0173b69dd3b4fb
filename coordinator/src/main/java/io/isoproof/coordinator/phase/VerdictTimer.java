package io.isoproof.coordinator.phase;

import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.config.Quantities;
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

  VerdictTimer(RunContext context) {
    this.context = context;
    phaseStartMillis = context.getClockMillis();
  }

  /** Starts now. {@code takeoverMillis} have passed since a predecessor ended the workload. */
  void startTimer(long takeoverMillis) {
    phaseStartMillis = context.getClockMillis();
    if (takeoverMillis > 0) {
      millisByPhase.put("takeover", takeoverMillis);
    }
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
