package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.ProcessEvent;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.log.ControlRecord.ProcessExited;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.transport.RequestFailedException;

/** Reports exits and failed starts of the harness's own processes. Owned by the event loop. */
public final class ExitMonitor {
  private final RunContext context;
  private final JournalReader journal;

  public ExitMonitor(RunContext context) {
    this.context = context;
    journal = new JournalReader(context.log());
    context.fleet().addReportListener(this::processReport);
  }

  static TargetRole convertRole(Role role) {
    return role == Role.NODE ? TargetRole.DATABASE : TargetRole.valueOf(role.name());
  }

  /** Sends {@code request}, and reports it if the agent refuses. */
  void startProcess(AgentSession agent, AgentRequest.StartProcess request) {
    agent.startProcess(
        request,
        error -> {
          if (error instanceof RequestFailedException) {
            context.printMessage(
                "%s cannot start on %s: %s"
                    .formatted(request.name(), agent.getName(), error.getMessage()));
          }
        });
  }

  private void processReport(AgentSession agent, CoordinatorRequest.Report report) {
    for (ProcessStatus process : report.status().processes()) {
      if (process.role() != Role.NODE) {
        for (ProcessEvent event : process.events()) {
          journal.logEvent(agent, process.name(), event, () -> reportExit(agent, process, event));
        }
      }
    }
  }

  private ProcessExited reportExit(AgentSession agent, ProcessStatus process, ProcessEvent event) {
    context.printMessage(
        "%s exited unexpectedly on %s: %s"
            .formatted(process.name(), agent.getName(), event.description()));
    return new ProcessExited(
        context.getWallTimeMillis(),
        convertRole(process.role()),
        process.name(),
        agent.getName(),
        context.database().redactSecrets(event.description()),
        false,
        false,
        event.id());
  }
}
