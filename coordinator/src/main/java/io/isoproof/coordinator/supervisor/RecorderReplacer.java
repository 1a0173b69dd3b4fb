package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.protocol.RunAssignment;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.placement.PlacementPlanner;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.recorder.RecorderStatus;
import io.isoproof.recorder.protocol.CrashVector;
import io.isoproof.recorder.protocol.Quorums;
import io.isoproof.recorder.protocol.RecorderLocation;
import io.isoproof.recorder.protocol.RecorderPlacement;
import io.isoproof.run.log.ControlRecord.RecorderReplaced;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.placement.Placement.Location;
import io.isoproof.transport.Addresses;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves a recorder whose machine is lost to a spare agent, and adopts the moves of other
 * coordinators. It needs no coordinator epoch, because the recorders that grant one may be waiting
 * for the replacement. Owned by the event loop.
 */
final class RecorderReplacer {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

  private final RunContext context;

  /** When each recorder was placed, or when it or its agent was last heard from. */
  private final long[] contactMillis;

  private final Set<Location> locationsWithoutSpare = new HashSet<>();
  private final Throttle stopThrottle;

  /** Null until this coordinator can append to the log. */
  private @Nullable Set<Location> loggedLocations;

  RecorderReplacer(RunContext context) {
    this.context = context;
    contactMillis = new long[getLocations().size()];
    Arrays.fill(contactMillis, context.getClockMillis());
    stopThrottle = context.createThrottle(STOP_TIMEOUT);
  }

  /** Logs each replacement from now on, and those so far that {@code logged} lacks. */
  void startLogging(List<RecorderReplaced> logged) {
    loggedLocations = new HashSet<>(logged.stream().map(RecorderReplaced::location).toList());
    logReplacements();
  }

  /** Adopts the later locations that the recorders' client or any agent knows. */
  void learnPlacement(RecorderPlacement clientPlacement) {
    adoptPlacement(
        context.fleet().listConnectedAgents().stream()
            .filter(agent -> agent.servesRun(context.run().runId()))
            .flatMap(agent -> Stream.ofNullable(agent.getDescription().activeRun()))
            .map(RunAssignment::recorderAddresses)
            .distinct()
            .map(RecorderPlacement::parseAddresses)
            .reduce(clientPlacement, RecorderPlacement::merge));
    if (stopThrottle.tryAcquire()) {
      stopReplacedRecorders();
    }
  }

  /** Replaces the lost recorders, given fresh {@code statuses} of the current placement. */
  void replaceLostRecorders(List<RecorderStatus> statuses) {
    long nowMillis = context.getClockMillis();
    for (RecorderStatus status : statuses) {
      int index = status.index();
      if (RecorderSupervisor.isReachable(status)
          || context.fleet().isAgentResponsive(getLocations().get(index).agent())) {
        contactMillis[index] = nowMillis;
      } else if (nowMillis - contactMillis[index] > context.getTimeouts().agent().toMillis()
          && isReplacementUseful(statuses)) {
        replaceRecorder(
            index, statuses.stream().mapToLong(RecorderStatus::usedBytes).max().orElse(0));
      }
    }
  }

  /**
   * A replacement gives up the old disk for good, so a majority of complete ones must remain. A
   * sealed run would end before the replacement had caught up.
   */
  private static boolean isReplacementUseful(List<RecorderStatus> statuses) {
    int majoritySize = Quorums.getMajoritySize(statuses.size());
    return statuses.stream().filter(RecorderStatus::complete).count() >= majoritySize
        && statuses.stream()
                .filter(RecorderSupervisor::isActive)
                .filter(RecorderStatus::sealed)
                .count()
            < majoritySize;
  }

  private void replaceRecorder(int index, long storedBytes) {
    Location lost = getLocations().get(index);
    Optional<AgentDescription> spare = findSpare(lost.name(), storedBytes);
    if (spare.isPresent() && lost.placementEpoch() < CrashVector.MAX_PLACEMENT_EPOCH) {
      AgentDescription agent = spare.get();
      String address = Addresses.format(agent.host(), agent.firstPort() + index);
      var location = new RecorderLocation(address, lost.placementEpoch() + 1, agent.name());
      adoptPlacement(context.getPlacement().toRecorderPlacement().mergeLocation(index, location));
    } else if (spare.isEmpty() && locationsWithoutSpare.add(lost)) {
      context.printMessage(
          "recorder %s is lost with agent %s. To replace it, start another agent with the role 'recorder' and disk space for the history"
              .formatted(lost.name(), lost.agent()));
    }
  }

  /** Prefers a host without a recorder, then the most specialized agent, then the idlest. */
  private Optional<AgentDescription> findSpare(String recorderName, long storedBytes) {
    long requiredBytes =
        Math.max(storedBytes, PlacementPlanner.estimateHistoryBytes(context.getConfiguration()));
    List<String> usedAgents = getLocations().stream().map(Location::agent).toList();
    List<String> usedHosts = getLocations().stream().map(Location::host).toList();
    return context.fleet().listReadyAgents().stream()
        .filter(
            agent ->
                agent.getDescription().roles().contains(Role.RECORDER)
                    && agent.getDescription().hasDiskSpace(requiredBytes, 0)
                    && context.fleet().isAgentResponsive(agent.getName())
                    && !usedAgents.contains(agent.getName())
                    && agent.findProcess(recorderName).stream()
                        .allMatch(RecorderReplacer::isStopped))
        .min(
            Comparator.comparing(
                    (AgentSession agent) -> usedHosts.contains(agent.getDescription().host()))
                .thenComparingInt(agent -> agent.getDescription().roles().size())
                .thenComparingLong(
                    agent ->
                        agent.getProcesses().stream()
                            .filter(process -> !isStopped(process))
                            .count())
                .thenComparing(AgentSession::getName))
        .map(AgentSession::getDescription);
  }

  private static boolean isStopped(ProcessStatus process) {
    return process.state() == ProcessStatus.State.STOPPED;
  }

  private void adoptPlacement(RecorderPlacement known) {
    Placement previous = context.getPlacement();
    if (previous.mergeRecorders(known).equals(previous)) {
      return;
    }
    try {
      context.host().writeManifest(context.host().getManifest().mergeRecorders(known));
    } catch (IOException e) {
      // A successor also learns the placement from the agents and the recorders.
      context.printMessage("cannot save the recorders' placement: " + EventLoop.describeError(e));
    }
    context.fleet().setRecorderAddresses(context.getPlacement().listRecorderAddresses());
    for (int index = 0; index < contactMillis.length; index++) {
      Location location = getLocations().get(index);
      if (!location.equals(previous.recorders().get(index))) {
        contactMillis[index] = context.getClockMillis();
        context.printMessage(
            "recorder %s moves from %s to %s, in placement epoch %d"
                .formatted(
                    location.name(),
                    previous.recorders().get(index).agent(),
                    location.agent(),
                    location.placementEpoch()));
      }
    }
    logReplacements();
  }

  private void logReplacements() {
    for (Location location : getLocations()) {
      if (location.placementEpoch() > 0
          && loggedLocations != null
          && loggedLocations.add(location)) {
        context.log().appendRecord(new RecorderReplaced(context.getWallTimeMillis(), location));
      }
    }
  }

  /** Makes a machine that has returned available as a spare. Safety does not depend on this. */
  private void stopReplacedRecorders() {
    for (AgentSession agent : context.fleet().listReadyAgents()) {
      for (Location location : getLocations()) {
        if (!location.agent().equals(agent.getName()) && agent.isRunning(location.name())) {
          agent.postRequest(new AgentRequest.StopProcess(location.name(), STOP_TIMEOUT));
        }
      }
    }
  }

  private List<Location> getLocations() {
    return context.getPlacement().recorders();
  }
}
