package io.isoproof.coordinator.supervisor;

import static java.util.Objects.requireNonNullElse;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.ControlRecord.ProcessExited;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.transport.RequestFailedException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Logs unplanned exits, failed starts and lost agents. Owned by the event loop. */
public final class ExitMonitor {
  /** A process that fails this often before the workload starts is misconfigured. */
  private static final int MAX_STARTUP_FAILURE_COUNT = 3;

  /** An agent reports the exit of a wrapper's server within this time. */
  private static final Duration SERVER_EXIT_DELAY = Duration.ofSeconds(2);

  private final RunContext context;
  private final ExitCounts exitCounts;
  private final Map<String, Integer> failureCountByName = new HashMap<>();
  private final Set<String> reportingAgents = new HashSet<>();
  private @Nullable String repeatedFailure;
  private long startupEndMillis;

  public ExitMonitor(RunContext context, boolean hasPredecessor) {
    this.context = context;
    startupEndMillis = hasPredecessor ? Long.MIN_VALUE : Long.MAX_VALUE;
    exitCounts = new ExitCounts(hasPredecessor);
    context.fleet().addReportListener((agent, _) -> logExits(agent));
    context.loop().addPeriodicTask(Duration.ofSeconds(1), this::logLostAgents);
  }

  static TargetRole convertRole(Role role) {
    return role == Role.NODE ? TargetRole.DATABASE : TargetRole.valueOf(role.name());
  }

  /** Keeps exits that a predecessor logged from being logged again. */
  public void addLoggedExits(List<ProcessExited> exits) {
    exitCounts.setLoggedExits(exits);
  }

  /** Until this call, a node's wrapper may run a temporary server to initialize its data. */
  public void markStartupEnd() {
    startupEndMillis = context.getClockMillis() + SERVER_EXIT_DELAY.toMillis();
  }

  /** Sends {@code request}, and reports it if the agent refuses. */
  void startProcess(AgentSession agent, AgentRequest.StartProcess request) {
    agent.startProcess(
        request,
        error -> {
          if (error instanceof RequestFailedException) {
            reportFailure(
                request.name(),
                "%s cannot start on %s: %s"
                    .formatted(request.name(), agent.getName(), error.getMessage()));
          }
        });
  }

  /** Throws {@link ConfigurationException} if a process has failed repeatedly. */
  public void rejectRepeatedFailure() {
    if (repeatedFailure != null) {
      throw new ConfigurationException(repeatedFailure);
    }
  }

  private void logExits(AgentSession agent) {
    reportingAgents.add(agent.getName());
    for (ProcessStatus process : agent.getProcesses()) {
      int newExitCount =
          exitCounts.takeNewExitCount(
              agent.getName(), process.name(), process.unplannedExitCount());
      for (int remaining = newExitCount; remaining > 0; remaining--) {
        String reason =
            requireNonNullElse(remaining == 1 ? process.lastExit() : null, "unknown cause");
        appendExit(
            convertRole(process.role()),
            process.name(),
            agent.getName(),
            reason,
            hasNormalExit(process));
        reportFailure(
            process.name(),
            "%s exited unexpectedly on %s: %s".formatted(process.name(), agent.getName(), reason));
      }
    }
  }

  /** An agent describes only the latest exit, which stands for any before it in the same report. */
  private boolean hasNormalExit(ProcessStatus process) {
    boolean isTemporaryServer =
        process.state() == ProcessStatus.State.RUNNING
            && process.lastExitCode() == null
            && context.getClockMillis() < startupEndMillis;
    return process.role() == Role.NODE
        && (isTemporaryServer
            || context
                .database()
                .isNormalExit(
                    requireNonNullElse(process.lastExitCode(), -1),
                    requireNonNullElse(process.lastExit(), "")));
  }

  private void logLostAgents() {
    for (String agent : reportingAgents.stream().filter(context::isAgentLost).toList()) {
      reportingAgents.remove(agent);
      String reason = "unreachable for " + Quantities.formatDuration(context.getTimeouts().agent());
      appendExit(TargetRole.AGENT, agent, agent, reason, false);
      context.printMessage("agent " + agent + " is " + reason);
    }
  }

  private void appendExit(
      TargetRole role, String name, String agent, String reason, boolean normal) {
    context
        .log()
        .appendRecord(
            new ProcessExited(
                context.getWallTimeMillis(),
                role,
                name,
                agent,
                context.database().redactSecrets(reason),
                false,
                normal));
  }

  private void reportFailure(String name, String message) {
    context.printMessage(message);
    if (failureCountByName.merge(name, 1, Integer::sum) >= MAX_STARTUP_FAILURE_COUNT) {
      repeatedFailure = message;
    }
  }
}
