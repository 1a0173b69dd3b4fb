package io.isoproof.coordinator.cell;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The last step of {@code isoproof heal} for a run with cells. Owned by the event loop. */
public record CellRelease(EventLoop loop, Fleet fleet, RunFiles files) {
  /** Heals and stops each cell's run on its agents. Returns the faults that may remain. */
  public List<String> releaseAgents() throws IOException {
    RunManifest manifest = files.readManifest();
    loop.runUntil(
        () ->
            manifest.listCells().stream()
                .flatMap(cell -> cell.agents().stream())
                .allMatch(name -> fleet.findConnectedAgent(name).isPresent()),
        requireNonNull(manifest.localSettings().fleet()).joinTimeout());
    List<String> problems = new ArrayList<>();
    Map<AgentSession, AgentRequest.EndCellRun> requests = new LinkedHashMap<>();
    for (Cell cell : manifest.listCells()) {
      // The cell may have applied other faults since this status, on any of its agents.
      List<FaultRecord> knownFaults =
          files.resolveCell(cell).readStatus().map(RunStatus::faults).orElse(List.of());
      for (String name : cell.agents()) {
        fleet
            .findConnectedAgent(name)
            .ifPresentOrElse(
                agent -> requests.put(agent, new AgentRequest.EndCellRun(cell.runId())),
                () -> problems.add(Fleet.describeMissingAgent(name, knownFaults)));
      }
    }
    // Until its own agent has killed it, a coordinator can open the run again on the others.
    var replies = awaitReplies(requests);
    requests
        .keySet()
        .removeIf(agent -> requireNonNull(replies.get(agent)).state() != Future.State.SUCCESS);
    replies.putAll(awaitReplies(requests));
    replies.forEach(
        (agent, reply) -> problems.addAll(Fleet.describeEndReply(agent.getName(), reply)));
    return problems;
  }

  private Map<AgentSession, CompletableFuture<List<FaultStatus>>> awaitReplies(
      Map<AgentSession, AgentRequest.EndCellRun> requests) {
    Map<AgentSession, CompletableFuture<List<FaultStatus>>> replies = new LinkedHashMap<>();
    requests.forEach((agent, request) -> replies.put(agent, agent.sendRequest(request)));
    loop.runUntil(
        () -> replies.values().stream().allMatch(Future::isDone), AgentSession.REQUEST_TIMEOUT);
    return replies;
  }
}
