package io.isoproof.coordinator.phase;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.log.VolumesChecked;
import io.isoproof.run.log.VolumesChecked.StuckVolume;
import io.isoproof.run.placement.Placement.Location;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Tries the release of the stopped nodes' volumes. The real one follows the verdict, which is too
 * late for the outcome. Owned by the event loop.
 */
record VolumeCheck(RunContext context) {
  void logStuckVolumes() {
    Map<Location, CompletableFuture<FaultStatus>> replies = new LinkedHashMap<>();
    for (Location node : context.getPlacement().nodes()) {
      context
          .fleet()
          .findReadyAgent(node.agent())
          .filter(_ -> context.fleet().isAgentResponsive(node.agent()))
          .ifPresent(
              agent ->
                  replies.put(
                      node, agent.sendRequest(new AgentRequest.CheckVolumeRelease(node.name()))));
    }
    context
        .loop()
        .runUntil(
            () -> replies.values().stream().allMatch(Future::isDone), AgentSession.REQUEST_TIMEOUT);

    List<StuckVolume> stuckVolumes = new ArrayList<>();
    replies.forEach(
        (node, reply) -> {
          FaultStatus status = reply.state() == Future.State.SUCCESS ? reply.resultNow() : null;
          if (status != null) {
            stuckVolumes.add(
                new StuckVolume(
                    node.name(),
                    node.agent(),
                    status.detail(),
                    requireNonNull(status.undoCommand())));
          }
        });
    context.log().appendRecord(new VolumesChecked(context.getWallTimeMillis(), stuckVolumes));
  }
}
