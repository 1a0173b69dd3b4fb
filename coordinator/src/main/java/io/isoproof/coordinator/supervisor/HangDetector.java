package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.ControlRecord;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Stops harness processes that use no CPU time although no fault has paused them, so that their
 * supervisors start them again. Even an idle one uses some for its timers. Owned by the event loop.
 */
public final class HangDetector {
  private static final Set<Role> WATCHED_ROLES =
      EnumSet.of(Role.RECORDER, Role.WORKER, Role.CHECKER);

  /** By default 2 minutes, because a shorter pause costs less than a restart. */
  static final int AGENT_TIMEOUT_MULTIPLE = 8;

  private record Activity(long cpuMillis, long clockMillis) {}

  private final RunContext context;
  private final Map<AgentSession, Map<String, Activity>> activitiesByAgent = new HashMap<>();

  public HangDetector(RunContext context) {
    this.context = context;
  }

  public void processReport(AgentSession agent, CoordinatorRequest.Report report) {
    Map<String, Activity> activities =
        activitiesByAgent.computeIfAbsent(agent, _ -> new HashMap<>());
    Duration timeout = context.getTimeouts().agent().multipliedBy(AGENT_TIMEOUT_MULTIPLE);
    long nowMillis = context.getClockMillis();
    for (ProcessStatus process : report.status().processes()) {
      Activity last = activities.get(process.name());
      if (!WATCHED_ROLES.contains(process.role())
          || process.state() != ProcessStatus.State.RUNNING) {
        activities.remove(process.name());
      } else if (last == null || last.cpuMillis() != process.cpuMillis()) {
        activities.put(process.name(), new Activity(process.cpuMillis(), nowMillis));
      } else if (nowMillis - last.clockMillis() > timeout.toMillis()) {
        activities.remove(process.name());
        stopHungProcess(
            context,
            agent,
            process.role(),
            process.name(),
            "stopped after " + Quantities.formatDuration(timeout) + " without CPU use");
      }
    }
  }

  /** Logs the stop as an unplanned exit. The process's supervisor starts it again. */
  static void stopHungProcess(
      RunContext context, AgentSession agent, Role role, String name, String reason) {
    context.printMessage(name + " is " + reason);
    context
        .log()
        .appendRecord(
            new ControlRecord.ProcessExited(
                context.getWallTimeMillis(),
                ExitMonitor.convertRole(role),
                name,
                agent.getName(),
                reason,
                true,
                false));
    agent.postRequest(new AgentRequest.StopProcess(name, Duration.ZERO));
  }
}
