package io.isoproof.coordinator.cell;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorState;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Finds the recorders of the cells that were not collected into {@code files}, as in the directory
 * of a root's standby. Owned by the event loop.
 */
public record CellPlacementQuery(EventLoop loop, Fleet fleet, RunFiles files) {
  /** Gives each such cell a directory, with the latest placement that any of its agents has. */
  public void updatePlacements() throws IOException {
    RunManifest manifest = files.readManifest();
    Duration timeout = manifest.configuration().timeouts().agent();
    List<Cell> cells = new ArrayList<>();
    for (Cell cell : manifest.listCells()) {
      if (!files.resolveCell(cell).hasFinalResult()) {
        cells.add(cell);
      }
    }
    loop.runUntil(
        () ->
            cells.stream()
                .flatMap(cell -> cell.agents().stream())
                .allMatch(name -> fleet.findConnectedAgent(name).isPresent()),
        timeout);
    Map<CompletableFuture<CoordinatorState>, CellDirectory> directoryByReply =
        new LinkedHashMap<>();
    for (Cell cell : cells) {
      CellDirectory directory = new CellDirectory(files, manifest, cell);
      var request = new AgentRequest.GetCoordinatorState(cell.runId(), Long.MAX_VALUE, 0);
      cell.agents().stream()
          .flatMap(name -> fleet.findConnectedAgent(name).stream())
          .forEach(agent -> directoryByReply.put(agent.sendRequest(request), directory));
    }
    loop.runUntil(() -> directoryByReply.keySet().stream().allMatch(Future::isDone), timeout);
    for (var entry : directoryByReply.entrySet()) {
      String text =
          entry.getKey().state() == Future.State.SUCCESS
              ? entry.getKey().resultNow().manifest()
              : null;
      var placement =
          text == null ? null : Json.MAPPER.readValue(text, RunManifest.class).placement();
      if (placement != null) {
        entry.getValue().updatePlacement(placement);
      }
    }
  }
}
