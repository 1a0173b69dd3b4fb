package io.isoproof.coordinator.phase;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.RunEnd;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.run.CoordinatorHost;
import io.isoproof.run.state.RunStatus;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Future;

/** Gives a coordinator the outcome of a run that has ended without it. Owned by one thread. */
record RunEndAdoption(CoordinatorHost host, RunEnd end) {
  /** An agent has reported the run's end, so the coordinator must stop acting on the run. */
  static final class RunEndedException extends RuntimeException {
    private final transient RunEnd end;

    RunEndedException(RunEnd end) {
      super("Run " + end.runId() + " has ended with epoch " + end.epoch());
      this.end = end;
    }

    RunEnd getEnd() {
      return end;
    }
  }

  /** Ends the run on the agents that missed its end, collects the logs, and prints the outcome. */
  void adoptOutcome() throws IOException {
    RunStatus status = Json.MAPPER.readValue(requireNonNull(end.status()), RunStatus.class);
    host.printMessage(
        "the agents have the outcome of the coordinator with epoch " + status.epoch());
    EventLoop loop = new EventLoop(host.createScheduler());
    Fleet fleet = new Fleet(loop, host::printMessage);
    loop.addPeriodicTask(
        ActiveCoordinator.STATUS_PERIOD,
        () -> host.printStatus(RunStatus.createIdle(host.getManifest(), null)));
    try (var _ = host.startServer(fleet, status)) {
      loop.runUntil(() -> false, ActiveCoordinator.RECONNECTION_TIMEOUT);
      announceEnd(loop, fleet.listConnectedAgents(), end);
      if (host.getManifest().usesFleet()) {
        RunCleanup.collectLogs(loop, fleet, host);
      }
    }
    host.printStatus(status);
  }

  /** Tells {@code end} to those of {@code agents} that still serve its run. */
  static void announceEnd(EventLoop loop, List<AgentSession> agents, RunEnd end) {
    var replies =
        agents.stream()
            .filter(agent -> agent.servesRun(end.runId()))
            .map(agent -> agent.sendRequest(new AgentRequest.AdoptRunEnd(end)))
            .toList();
    loop.runUntil(() -> replies.stream().allMatch(Future::isDone), AgentSession.REQUEST_TIMEOUT);
  }
}
