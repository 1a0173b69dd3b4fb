package io.isoproof.coordinator.phase;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.RunDescription;
import io.isoproof.run.state.RunManifest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The last step of {@code isoproof heal} on a fleet. Owned by the event loop.
 *
 * @param secrets the secret options, without which the agents delete the logs that need redaction
 */
public record AgentRelease(
    EventLoop loop, Fleet fleet, RunManifest manifest, Map<String, String> secrets) {
  public AgentRelease(EventLoop loop, Fleet fleet, RunManifest manifest) {
    this(loop, fleet, manifest, Map.of());
  }

  /**
   * Heals and stops the run on each agent that has anything left of it.
   *
   * @param openFaults the faults of the run's last status
   * @return a message for each fault that may remain, and for each agent that did not answer
   */
  public List<String> releaseAgents(List<FaultRecord> openFaults) {
    LocalSettings.FleetSection section = Objects.requireNonNull(manifest.localSettings().fleet());
    Placement placement = manifest.placement();
    List<String> requiredAgents =
        Stream.concat(
                openFaults.stream().flatMap(fault -> fault.agents().stream()),
                Stream.ofNullable(placement)
                    .flatMap(
                        known -> Stream.concat(known.recorders().stream(), known.nodes().stream()))
                    .map(Placement.Location::agent))
            .distinct()
            .toList();
    loop.runUntil(
        () ->
            fleet.listConnectedAgents().size() >= section.agentCount()
                && requiredAgents.stream().allMatch(this::isConnected),
        section.joinTimeout());
    List<String> problems = new ArrayList<>();
    requiredAgents.stream()
        .filter(agent -> !isConnected(agent))
        .forEach(agent -> problems.add(Fleet.describeMissingAgent(agent, openFaults)));
    // The placement does not name the agents that have only workers, checkers or their faults.
    long unnamedCount =
        section.agentCount()
            - fleet.listConnectedAgents().size()
            - requiredAgents.stream().filter(agent -> !isConnected(agent)).count();
    if (placement != null && unnamedCount > 0) {
      problems.add(
          "%d of the %d fleet.agents did not connect, and may have faults or processes of the run."
              .formatted(unnamedCount, section.agentCount()));
    }
    if (placement != null) {
      problems.addAll(cleanUpRun(placement));
    }
    return problems;
  }

  private List<String> cleanUpRun(Placement placement) {
    Map<String, String> options = new HashMap<>(manifest.configuration().database().options());
    options.putAll(secrets);
    var request =
        new AgentRequest.CleanUpRun(
            new RunDescription(manifest.runId(), manifest.configuration(), placement)
                .createAssignment(options),
            false);
    Map<AgentSession, AgentRequest.CleanUpRun> requests = new LinkedHashMap<>();
    fleet.listConnectedAgents().forEach(agent -> requests.put(agent, request));
    return fleet.cleanUpRuns(requests);
  }

  private boolean isConnected(String agent) {
    return fleet.findConnectedAgent(agent).isPresent();
  }
}
