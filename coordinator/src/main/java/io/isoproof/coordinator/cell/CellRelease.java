package io.isoproof.coordinator.cell;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/** The last step of the root, and of {@code isoproof heal}, for cells. Owned by the event loop. */
public record CellRelease(EventLoop loop, Fleet fleet, RunFiles files) {
  /** Is short, because an agent that is cut off delays the root's exit by it. */
  private static final Duration LEAVE_TIMEOUT = Duration.ofSeconds(2);

  /**
   * Makes the agents leave the finished {@code cells}, which kills their coordinators. Then ends a
   * cell's run wherever it is open, because a replacement coordinator may have opened it again.
   * Returns the faults that may remain.
   */
  List<String> releaseCells(List<Cell> cells, boolean leaveNodesRunning) {
    Map<AgentSession, String> runIds = new LinkedHashMap<>();
    for (Cell cell : cells) {
      for (String name : cell.agents()) {
        fleet.findConnectedAgent(name).ifPresent(agent -> runIds.put(agent, cell.runId()));
      }
    }
    awaitReplies(runIds, AgentRequest.LeaveCell::new, LEAVE_TIMEOUT);
    Map<AgentSession, AgentRequest.CleanUpRun> requests = new LinkedHashMap<>();
    awaitReplies(runIds, _ -> new AgentRequest.Describe(), LEAVE_TIMEOUT)
        .forEach(
            (agent, reply) -> {
              RunAssignment run =
                  reply.state() == Future.State.SUCCESS ? reply.resultNow().activeRun() : null;
              if (run != null && run.runId().equals(runIds.get(agent))) {
                requests.put(agent, new AgentRequest.CleanUpRun(run, leaveNodesRunning));
              }
            });
    return fleet.cleanUpRuns(requests);
  }

  /** Heals and stops each cell's run on its agents. Returns the faults that may remain. */
  public List<String> releaseAgents(Map<String, String> secrets) throws IOException {
    RunManifest manifest = files.readManifest();
    loop.runUntil(
        () ->
            manifest.listCells().stream()
                .flatMap(cell -> cell.agents().stream())
                .allMatch(name -> fleet.findConnectedAgent(name).isPresent()),
        requireNonNull(manifest.localSettings().fleet()).joinTimeout());
    List<String> problems = new ArrayList<>();
    Map<AgentSession, String> runIds = new LinkedHashMap<>();
    for (Cell cell : manifest.listCells()) {
      // The cell may have applied other faults since this status, on any of its agents.
      List<FaultRecord> knownFaults =
          files.resolveCell(cell).readStatus().map(RunStatus::faults).orElse(List.of());
      for (String name : cell.agents()) {
        fleet
            .findConnectedAgent(name)
            .ifPresentOrElse(
                agent -> runIds.put(agent, cell.runId()),
                () -> problems.add(Fleet.describeMissingAgent(name, knownFaults)));
      }
    }
    // Until its own agent has killed it, a coordinator can open the run again on the others.
    var replies = endRuns(runIds, secrets);
    runIds
        .keySet()
        .removeIf(agent -> requireNonNull(replies.get(agent)).state() != Future.State.SUCCESS);
    replies.putAll(endRuns(runIds, secrets));
    problems.addAll(Fleet.describeEndReplies(replies));
    return problems;
  }

  private Map<AgentSession, CompletableFuture<List<FaultStatus>>> endRuns(
      Map<AgentSession, String> runIds, Map<String, String> secrets) {
    return awaitReplies(
        runIds, runId -> new AgentRequest.EndCellRun(runId, secrets), AgentSession.REQUEST_TIMEOUT);
  }

  /** Sends each agent the request that {@code requestFactory} creates for its run ID. */
  private <R> Map<AgentSession, CompletableFuture<R>> awaitReplies(
      Map<AgentSession, String> runIds,
      Function<String, AgentRequest<R>> requestFactory,
      Duration timeout) {
    Map<AgentSession, CompletableFuture<R>> replies = new LinkedHashMap<>();
    runIds.forEach(
        (agent, runId) -> replies.put(agent, agent.sendRequest(requestFactory.apply(runId))));
    loop.runUntil(() -> replies.values().stream().allMatch(Future::isDone), timeout);
    return replies;
  }
}
