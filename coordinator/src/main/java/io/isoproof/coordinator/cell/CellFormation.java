package io.isoproof.coordinator.cell;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CellAssignment;
import io.isoproof.coordinator.cell.CellPlanner.PlannedCell;
import io.isoproof.coordinator.fault.FaultSupport;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.RunDescription;
import io.isoproof.run.state.RunManifest;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Gives each agent its cell, once, before any cell starts. Owned by the event loop. */
public record CellFormation(EventLoop loop, Fleet fleet, Consumer<String> messageSink) {
  /** Returns the run's cells. An agent that does not confirm its own is planned without. */
  public RunDescription formCells(CellPlanner initialPlanner, int cellCount) {
    RunManifest manifest = initialPlanner.manifest();
    RootCoordinator.readSecrets(manifest); // A missing secret refuses the run.
    Set<String> warnings = new HashSet<>();
    for (CellPlanner planner = initialPlanner; ; ) {
      List<PlannedCell> cells = planner.planCells(cellCount);
      TestConfiguration configuration =
          restrictFaults(
              manifest.configuration(),
              cells,
              warning -> {
                if (warnings.add(warning)) {
                  messageSink.accept(warning);
                }
              });
      Set<String> failedAgents = assignAgents(cells, configuration.timeouts().agent());
      if (failedAgents.isEmpty()) {
        return new RunDescription(
            manifest.runId(),
            configuration,
            new Placement(List.of(), List.of(), cells.stream().map(PlannedCell::cell).toList()));
      }
      planner =
          new CellPlanner(
              manifest,
              planner.agents().stream()
                  .filter(agent -> !failedAgents.contains(agent.name()))
                  .toList(),
              planner.portsPerNode());
    }
  }

  /** Decides for all cells together, so that a cluster's schedule does not depend on its cell. */
  private static TestConfiguration restrictFaults(
      TestConfiguration configuration, List<PlannedCell> cells, Consumer<String> warningSink) {
    return new FaultSupport(
            cells.stream().flatMap(cell -> cell.agents().stream()).toList(),
            new Placement(
                List.of(),
                cells.stream().flatMap(cell -> cell.placement().nodes().stream()).toList()),
            warningSink)
        .restrictFaults(configuration);
  }

  /** Returns the agents that refused, or had not answered {@code timeout} after the last answer. */
  private Set<String> assignAgents(List<PlannedCell> cells, Duration timeout) {
    Map<AgentSession, CompletableFuture<Void>> replies = new LinkedHashMap<>();
    for (PlannedCell planned : cells) {
      Cell cell = planned.cell();
      for (AgentDescription member : planned.agents()) {
        AgentSession agent = fleet.findAgent(member.name()).orElseThrow();
        replies.put(
            agent,
            agent.sendRequest(
                new AgentRequest.JoinCell(
                    new CellAssignment(
                        cell.runId(), cell.listCoordinatorAddresses(), member.roles()))));
      }
    }
    boolean progresses = true;
    while (progresses && countDone(replies) < replies.size()) {
      long doneCount = countDone(replies);
      progresses =
          loop.runUntil(
              () -> countDone(replies) > doneCount,
              doneCount == 0 ? AgentSession.REQUEST_TIMEOUT : timeout);
    }
    Set<String> failedAgents = new HashSet<>();
    replies.forEach(
        (agent, reply) -> {
          if (reply.state() != Future.State.SUCCESS) {
            failedAgents.add(agent.getName());
            messageSink.accept(
                "agent %s did not join its cell: %s"
                    .formatted(
                        agent.getName(),
                        reply.state() == Future.State.FAILED
                            ? EventLoop.describeError(reply.exceptionNow())
                            : "no reply"));
          }
        });
    return failedAgents;
  }

  private static long countDone(Map<AgentSession, CompletableFuture<Void>> replies) {
    return replies.values().stream().filter(Future::isDone).count();
  }
}
