package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.placement.PlacementPlanner;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.recorder.ControlClient;
import io.isoproof.recorder.RecorderStatus;
import io.isoproof.recorder.protocol.CrashVector;
import io.isoproof.recorder.protocol.Quorums;
import io.isoproof.recorder.protocol.RecorderLocation;
import io.isoproof.recorder.protocol.RecorderPlacement;
import io.isoproof.run.log.ControlRecord.RecorderReplaced;
import io.isoproof.run.log.RunLog;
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
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves a recorder that cannot work on its machine to a spare agent, and adopts the moves of other
 * coordinators. It needs no coordinator epoch, because the recorders that grant one may be waiting
 * for the replacement. Owned by the event loop.
 *
 * <p>The recorders' first start needs all of them. Without a spare, the missing one becomes a
 * <i>guest</i> on the agent of another. A guest runs only while the others have no active majority,
 * so that a majority of recorders still means a majority of machines.
 *
 * <p>A recorder has failed if neither it nor its agent answers, if it cannot start, if its disk is
 * full while a majority has space, or if it does not serve.
 *
 * <p>When it does not serve: For 3 × {@code timeouts.agent}, its process has run unpaused and the
 * others have answered, but it has not, or only for under 2 s in each incarnation. The first such
 * reply restarts this time, once. A hung or failing disk does that. Without a spare it is
 * restarted.
 *
 * <p>When a move takes effect: The coordinator sends it once to the other recorders, and adopts it
 * only from their reply. So a coordinator that is cut off keeps no move for later. At the first
 * start, if no other recorder answers, it adopts the move at once.
 *
 * <p>At the first start: Nothing is recorded yet, so no disk is needed. But each side of a
 * partition could start a history of its own. So with a standby, in a cell or after a takeover, a
 * coordinator moves a recorder only while the recorder or the agent answers on a majority of the
 * recorders' planned machines. A successor also needs two agents that serve the run without an
 * epoch.
 *
 * <p>When it is refused: After the first record, unless a majority of the others answers with
 * complete disks. A restarted recorder's disk does not count while it and its reachable peers lack
 * a batch that is known to be recorded. A lost majority is awaited, because only its disks can
 * prove the history whole.
 *
 * <p>When it is delayed: While no majority of the others has a <i>verified</i> disk: that of an
 * active recorder, or one that reaches its watermark. Any other may be old, so the failed recorder
 * may have the only copy of some batches. The delay ends once that recorder has been in no active
 * majority for {@code timeouts.recorder-majority} − 2 × {@code timeouts.agent}, 150 s by default.
 * Nothing is recorded meanwhile.
 *
 * <p>After that delay: It moves if another recorder has the seal, or a majority of the others holds
 * every recorded batch. Only a coordinator with an epoch knows those, and only if all agents with
 * the role {@code worker} report, and no worker process has been killed, or has exited during a
 * task, since a few seconds before the majority was last active.
 *
 * <p>If the coordinator was suspended: That time does not count as a recorder's failure, and
 * statuses requested 6 s ago or more cause no replacement.
 *
 * <p>If a peer loses its disk before the replacement has votes: The replacement reports {@code
 * MAJORITY_LOST}. The coordinator then starts the recorder on its first machine too, and waits up
 * to {@code timeouts.recorder-majority}. That process only offers its disk, which counts as the
 * replacement's if peers that have stayed active know of no other start since. So this fails after
 * a reboot of that machine, a second move, a restart of the replacement or a takeover.
 *
 * <p>How a successor finds it: From its run directory, the agents and the recorders, which store
 * where their peers' replacements have started. It replaces recorders even before it can read the
 * log, and logs that afterwards.
 *
 * <p>If two coordinators replace at once: For one recorder, the greater epoch wins, and then the
 * greater address. If together they replace a majority, which needs a move that only recorders cut
 * off from the other coordinator know, the replacements need the replaced disks in the same way.
 */
final class RecorderReplacer {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

  /**
   * Until then, a move that was proposed may have happened without this coordinator's knowledge.
   */
  private static final long PROPOSAL_TIMEOUT_MILLIS = 6_000;

  private final RunContext context;
  private final ControlClient client;
  private final RecorderWatchdog watchdog;
  private final RecorderCopyVerifier copyVerifier;
  private final boolean hasPredecessor;

  /** When each recorder was placed, or was last seen not to be failing, by the running clock. */
  private final long[] workingMillis;

  /**
   * When each recorder was last seen in an active majority, or this coordinator started, by the
   * running clock.
   */
  private final long[] activeMillis;

  private final Set<Location> locationsWithoutSpare = new HashSet<>();
  private final Set<Location> locationsWithRequiredDisk = new HashSet<>();

  /** The locations at this coordinator's start. */
  private final List<Location> initialLocations;

  /** The replacements that have reported a lost majority, and have not caught up since. */
  private final Set<Location> locationsWithoutMajority = new HashSet<>();

  private final Throttle stopThrottle;

  /** Null until this coordinator can append to the log. */
  private @Nullable Set<Location> loggedLocations;

  private boolean temporaryPlacementsSuspended;

  /** When the next move may be proposed, by the running clock. */
  private long nextProposalMillis = Long.MIN_VALUE;

  RecorderReplacer(RunContext context, ControlClient client, boolean hasPredecessor) {
    this.context = context;
    this.client = client;
    watchdog = new RecorderWatchdog(context);
    copyVerifier = new RecorderCopyVerifier(context, client);
    this.hasPredecessor = hasPredecessor;
    workingMillis = new long[getLocations().size()];
    Arrays.fill(workingMillis, context.loop().getRunningMillis());
    activeMillis = workingMillis.clone();
    initialLocations = getLocations();
    stopThrottle = context.createThrottle(STOP_TIMEOUT);
  }

  /** Logs each replacement from now on, and those so far that {@code predecessorLog} lacks. */
  void startLogging(RunLog predecessorLog) {
    copyVerifier.addAssignments(predecessorLog.getWorkerAssignments());
    loggedLocations =
        new HashSet<>(
            predecessorLog.getRecorderReplacements().stream()
                .map(RecorderReplaced::location)
                .toList());
    logReplacements();
  }

  /** Adopts the later locations that the recorders' client or any agent knows. */
  void learnPlacement(RecorderPlacement clientPlacement) {
    adoptPlacement(
        listServingAgents().stream()
            .flatMap(agent -> Stream.ofNullable(agent.getDescription().activeRun()))
            .map(RunAssignment::recorderAddresses)
            .distinct()
            .map(RecorderPlacement::parseAddresses)
            .reduce(clientPlacement, RecorderPlacement::merge));
    if (stopThrottle.tryAcquire()) {
      stopReplacedRecorders();
    }
  }

  /** Replaces the failed recorders, given fresh {@code statuses} of the current placement. */
  void replaceFailedRecorders(List<RecorderStatus> statuses) {
    temporaryPlacementsSuspended =
        isMajority(
            statuses,
            status -> RecorderSupervisor.isActive(status) && !isTemporaryPlacement(status.index()));
    watchdog.processStatuses(statuses);
    long nowMillis = context.loop().getRunningMillis();
    if (isMajority(statuses, RecorderSupervisor::isActive)) {
      statuses.stream()
          .filter(RecorderSupervisor::isActive)
          .forEach(status -> activeMillis[status.index()] = nowMillis);
      copyVerifier.readFinalLengths();
    }
    boolean firstStart = isFirstStart(statuses);
    for (RecorderStatus status : statuses) {
      if (!isFailing(status, statuses, firstStart)) {
        workingMillis[status.index()] = nowMillis;
      } else if (nowMillis - workingMillis[status.index()]
              > context.getTimeouts().agent().toMillis()
          && nowMillis >= nextProposalMillis
          && (firstStart
              || (isReplacementUseful(status.index(), statuses)
                  && !isDiskAwaited(status.index(), statuses)))
          && replaceRecorder(status.index(), statuses, firstStart)) {
        return; // The statuses still count the disk that was given up.
      }
    }
  }

  /** Takes a status of the current placement. */
  void trackLostMajority(RecorderStatus status) {
    Location location = getLocations().get(status.index());
    if (status.complete()) {
      locationsWithoutMajority.remove(location);
    } else if (status.state() == RecorderStatus.State.MAJORITY_LOST) {
      locationsWithoutMajority.add(location);
    }
  }

  /** Returns the recorder's first location, if only the disk there may restore a majority. */
  Optional<Location> findNeededFirstLocation(int index) {
    Location location = getLocations().get(index);
    return Optional.of(initialLocations.get(index))
        .filter(
            first ->
                first.placementEpoch() == 0
                    && !first.agent().equals(location.agent())
                    && locationsWithoutMajority.contains(location));
  }

  /** Returns whether the recorder is a guest that is not needed now. */
  boolean isSuspended(int index) {
    return temporaryPlacementsSuspended && isTemporaryPlacement(index);
  }

  /** Of the recorders on one agent of a fleet, all but the earliest are guests. */
  private boolean isTemporaryPlacement(int index) {
    Location location = getLocations().get(index);
    return location.placementEpoch() > 0
        && getLocations().stream()
            .filter(other -> other.agent().equals(location.agent()))
            .min(Comparator.comparingInt(Location::placementEpoch))
            .filter(location::equals)
            .isEmpty();
  }

  /** A recorder that only a fault keeps from answering stays where it is. */
  private boolean isFailing(
      RecorderStatus status, List<RecorderStatus> statuses, boolean firstStart) {
    if (watchdog.isUnresponsive(status.index())) {
      return true;
    }
    if (RecorderSupervisor.isReachable(status)) {
      return status.full()
          && isMajority(statuses, other -> RecorderSupervisor.isActive(other) && !other.lowSpace());
    }
    Location location = getLocations().get(status.index());
    // An agent may take long to open a run, and does not report meanwhile.
    boolean agentWorks =
        firstStart
            ? context
                .fleet()
                .findConnectedAgent(location.agent())
                .filter(agent -> !agent.refusesRun())
                .isPresent()
            : context.fleet().isAgentResponsive(location.agent());
    return isSuspended(status.index())
        || !agentWorks
        || context
            .fleet()
            .findAgent(location.agent())
            .flatMap(agent -> agent.findRepeatedFailure(location.name()))
            .isPresent();
  }

  /** Returns whether nothing can have been recorded, because no coordinator has had an epoch. */
  private boolean isFirstStart(List<RecorderStatus> statuses) {
    // A broken route between two recorders lets only the others complete their first start.
    if (context.log().getEpoch() > 0
        || statuses.stream().anyMatch(status -> status.epoch() > 0)
        || isMajority(statuses, RecorderStatus::complete)
        || context.fleet().listConnectedAgents().stream()
            .anyMatch(AgentSession::knowsOtherCoordinator)
        || (hasPredecessor && statuses.stream().anyMatch(RecorderStatus::complete))
        || (mayHaveOtherCoordinator() && !reachesPlannedMajority(statuses))) {
      return false;
    }
    // A standby that reaches only its own agent may have been cut off before the first epoch.
    List<AgentSession> serving = listServingAgents();
    return !hasPredecessor
        || (!context.host().isFinishRequested()
            && serving.size() > 1
            && serving.stream().allMatch(agent -> agent.getDescription().epoch() == 0));
  }

  /** The root of a cell replaces a coordinator that it cannot reach. */
  private boolean mayHaveOtherCoordinator() {
    return hasPredecessor
        || !context.host().getManifest().listOtherCoordinators().isEmpty()
        || context.getConfiguration().database().belongsToCell();
  }

  /**
   * Returns whether the recorder or the agent answers at a majority of the locations of placement
   * epoch 0. At most one side of a partition has that majority, so no two sides each complete a
   * first start with their own replacements.
   */
  private boolean reachesPlannedMajority(List<RecorderStatus> statuses) {
    return isMajority(
        statuses,
        status -> {
          Location initial = initialLocations.get(status.index());
          return initial.placementEpoch() == 0
              && (context.fleet().isAgentResponsive(initial.agent())
                  || (RecorderSupervisor.isReachable(status)
                      && initial.equals(getLocations().get(status.index()))));
        });
  }

  /**
   * A replacement gives up the old disk for good, so a majority of complete ones must remain. A
   * sealed run would end before the replacement had caught up.
   */
  private static boolean isReplacementUseful(int index, List<RecorderStatus> statuses) {
    return isMajority(statuses, status -> status.index() != index && status.complete())
        && !isMajority(statuses, status -> RecorderSupervisor.isActive(status) && status.sealed());
  }

  /**
   * Unless a majority of the others has proven that their disks are no old copies, recorder {@code
   * index} may have the only copy of recorded batches. It is then awaited until twice {@code
   * timeouts.agent} remains of {@code timeouts.recorder-majority}, in which a replacement can
   * start, and without limit unless the others' copies are verified.
   */
  private boolean isDiskAwaited(int index, List<RecorderStatus> statuses) {
    if (isMajority(statuses, peer -> peer.index() != index && peer.verified())) {
      return false;
    }
    boolean verified = copyVerifier.pollVerification(index, statuses);
    Duration timeout =
        context
            .getTimeouts()
            .recorderMajority()
            .minus(context.getTimeouts().agent().multipliedBy(2));
    if (context.loop().getRunningMillis() - activeMillis[index] < timeout.toMillis()) {
      return true;
    }
    Location location = getLocations().get(index);
    if (!verified
        && context.host().getManifest().usesFleet()
        && locationsWithRequiredDisk.add(location)) {
      context.printMessage(
          "recorder %s is not replaced, because it may have the only copy of recorded operations. Restore agent %s with the same host (%s) and first-port, and with an empty directory only if its disk is lost"
              .formatted(location.name(), location.agent(), location.host()));
    }
    return !verified;
  }

  private static boolean isMajority(
      List<RecorderStatus> statuses, Predicate<RecorderStatus> condition) {
    return statuses.stream().filter(condition).count() >= Quorums.getMajoritySize(statuses.size());
  }

  /** Returns whether the recorder has moved, or may move. */
  private boolean replaceRecorder(int index, List<RecorderStatus> statuses, boolean firstStart) {
    Location failed = getLocations().get(index);
    boolean allowsTemporaryPlacement =
        firstStart
            && isMajority(
                statuses,
                status -> status.index() != index && !isTemporaryPlacement(status.index()));
    long storedBytes = statuses.stream().mapToLong(RecorderStatus::usedBytes).max().orElse(0);
    Optional<AgentDescription> spare = findSpare(failed, storedBytes, allowsTemporaryPlacement);
    if (spare.isPresent() && failed.placementEpoch() < CrashVector.MAX_PLACEMENT_EPOCH) {
      AgentDescription agent = spare.get();
      String address = Addresses.format(agent.host(), agent.firstPort() + index);
      var location = new RecorderLocation(address, failed.placementEpoch() + 1, agent.name());
      // Only at the first start may no other recorder answer.
      if (statuses.stream()
          .noneMatch(peer -> peer.index() != index && RecorderSupervisor.isReachable(peer))) {
        adoptPlacement(context.getPlacement().toRecorderPlacement().mergeLocation(index, location));
      } else {
        proposeLocation(index, location);
      }
      return true;
    }
    if (spare.isEmpty()
        && context.host().getManifest().usesFleet()
        && locationsWithoutSpare.add(failed)) {
      context.printMessage(
          "recorder %s %s. To replace it, start another agent with the role 'recorder' and disk space for the history"
              .formatted(
                  failed.name(),
                  isTemporaryPlacement(index)
                      ? "has no machine of its own"
                      : (watchdog.isUnresponsive(index)
                              ? "does not serve on agent "
                              : "is lost with agent ")
                          + failed.agent()));
    }
    return false;
  }

  /**
   * A move counts only once another recorder has it. One that only this coordinator knew could take
   * effect much later, when a successor depends on the disk that it gives up.
   */
  private void proposeLocation(int index, RecorderLocation location) {
    nextProposalMillis = context.loop().getRunningMillis() + PROPOSAL_TIMEOUT_MILLIS;
    context
        .loop()
        .handleCompletion(client.proposeLocation(index, location), this::adoptPlacement, _ -> {});
  }

  /** Prefers a host without a recorder, then the most specialized agent, then the idlest. */
  private Optional<AgentDescription> findSpare(
      Location failed, long storedBytes, boolean allowsTemporaryPlacement) {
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
                    && (allowsTemporaryPlacement || !usedAgents.contains(agent.getName()))
                    && agent.findRepeatedFailure(failed.name()).isEmpty()
                    && agent.findProcess(failed.name()).stream()
                        .allMatch(RecorderReplacer::isStopped))
        .min(
            Comparator.comparing((AgentSession agent) -> usedAgents.contains(agent.getName()))
                .thenComparing(agent -> usedHosts.contains(agent.getDescription().host()))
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
    nextProposalMillis = Long.MIN_VALUE;
    context.fleet().setRecorderAddresses(context.getPlacement().listRecorderAddresses());
    for (int index = 0; index < workingMillis.length; index++) {
      Location location = getLocations().get(index);
      if (!location.equals(previous.recorders().get(index))) {
        workingMillis[index] = context.loop().getRunningMillis();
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
      for (int index = 0; index < workingMillis.length; index++) {
        Location location = getLocations().get(index);
        if ((!location.agent().equals(agent.getName()) || isSuspended(index))
            && findNeededFirstLocation(index)
                .filter(first -> first.agent().equals(agent.getName()))
                .isEmpty()
            && !agent.findProcess(location.name()).stream().allMatch(RecorderReplacer::isStopped)) {
          agent.postRequest(new AgentRequest.StopProcess(location.name(), STOP_TIMEOUT));
        }
      }
    }
  }

  private List<AgentSession> listServingAgents() {
    return context.fleet().listConnectedAgents().stream()
        .filter(agent -> agent.servesRun(context.run().runId()))
        .toList();
  }

  private List<Location> getLocations() {
    return context.getPlacement().recorders();
  }
}
