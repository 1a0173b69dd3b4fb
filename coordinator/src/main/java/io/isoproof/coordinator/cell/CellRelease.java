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
    Map<String, CompletableFuture<List<FaultStatus>>> replies = new LinkedHashMap<>();
    for (Cell cell : manifest.listCells()) {
      List<FaultRecord> openFaults =
          files.resolveCell(cell).readStatus().map(RunStatus::faults).orElse(List.of());
      for (String name : cell.agents()) {
        fleet
            .findConnectedAgent(name)
            .ifPresent(
                agent ->
                    replies.put(
                        name, agent.sendRequest(new AgentRequest.EndCellRun(cell.runId()))));
        if (!replies.containsKey(name)
            && openFaults.stream().anyMatch(fault -> fault.agents().contains(name))) {
          problems.add(Fleet.describeMissingAgent(name, openFaults));
        }
      }
    }
    loop.runUntil(
        () -> replies.values().stream().allMatch(Future::isDone), AgentSession.REQUEST_TIMEOUT);
    replies.forEach((name, reply) -> problems.addAll(Fleet.describeEndReply(name, reply)));
    return problems;
  }
}
