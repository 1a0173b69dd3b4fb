package io.isoproof.coordinator.supervisor;

import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.run.RunContext;
import java.util.HashMap;
import java.util.Map;

/**
 * Detects interruptions of each agent's reports. The statuses that arrive right after one may have
 * waited in a pipe, in the agent or in the network for its whole length. Owned by the event loop.
 */
final class ReportBacklogs {
  /** The longest interval between uninterrupted reports in a small fleet. */
  private static final long MAX_REPORT_INTERVAL_MILLIS = 1_500;

  /** A report that took this much longer to arrive than the previous one was interrupted too. */
  private static final long MAX_REPORT_AGE_MILLIS = 500;

  /** How long the delayed statuses take to arrive after an interruption. */
  private static final long DRAIN_MILLIS = 500;

  private record Arrival(long reportMillis, long backlogEndMillis) {}

  private final RunContext context;
  private final Map<String, Arrival> lastArrivalByAgent = new HashMap<>();

  ReportBacklogs(RunContext context) {
    this.context = context;
  }

  /** Notes a report of {@code agent}, and returns from when that agent's statuses are current. */
  long recordReport(AgentSession agent) {
    long nowMillis = context.getClockMillis();
    Arrival last = lastArrivalByAgent.get(agent.getName());
    long backlogEndMillis =
        last != null
                && agent.getReportAgeMillis() <= MAX_REPORT_AGE_MILLIS
                && nowMillis - last.reportMillis()
                    <= MAX_REPORT_INTERVAL_MILLIS + context.fleet().getReportDelayMillis()
            ? last.backlogEndMillis()
            : nowMillis + DRAIN_MILLIS;
    lastArrivalByAgent.put(agent.getName(), new Arrival(nowMillis, backlogEndMillis));
    return backlogEndMillis;
  }
}
