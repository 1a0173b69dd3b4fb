package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.recorder.RecorderStatus;
import io.isoproof.recorder.protocol.Quorums;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.placement.Placement.Location;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds recorders whose process runs but does not serve: its disk hangs or fails, it spins, or it
 * is deadlocked. Restarts those that no replacement has relieved. Owned by the event loop.
 */
final class RecorderWatchdog {
  /** In multiples of {@code timeouts.agent}. It leaves a recorder time to load its directory. */
  private static final int UNRESPONSIVE_TIMEOUT_MULTIPLE = 3;

  /** A recorder whose writes fail may answer briefly in each of its incarnations. */
  private static final long MIN_INCARNATION_MILLIS = 2_000;

  /** The times are on the running clock. */
  private static final class Observation {
    long incarnation;
    long firstReplyMillis;
    long responsiveMillis;

    /**
     * Whether a reply of a new incarnation has restarted the timeouts. Only one does so until an
     * incarnation lasts for {@link #MIN_INCARNATION_MILLIS}, or the process is restarted.
     */
    boolean timeoutsExtended;

    /** Doubles with each restart, so that a slow start completes eventually. */
    long restartTimeoutMultiple = HangDetector.AGENT_TIMEOUT_MULTIPLE;

    Observation(long nowMillis) {
      firstReplyMillis = nowMillis;
      responsiveMillis = nowMillis;
    }
  }

  private final RunContext context;
  private final Map<Location, Observation> observationsByLocation = new HashMap<>();

  RecorderWatchdog(RunContext context) {
    this.context = context;
  }

  /** Takes fresh {@code statuses} of the current placement. */
  void processStatuses(List<RecorderStatus> statuses) {
    long nowMillis = context.loop().getRunningMillis();
    for (RecorderStatus status : statuses) {
      Observation observation = getObservation(status.index());
      boolean reachable = RecorderSupervisor.isReachable(status);
      if (reachable && status.incarnation() != observation.incarnation) {
        observation.incarnation = status.incarnation();
        observation.firstReplyMillis = nowMillis;
      }
      if (reachable && nowMillis - observation.firstReplyMillis >= MIN_INCARNATION_MILLIS) {
        observation.responsiveMillis = nowMillis;
        observation.timeoutsExtended = false;
      } else if (reachable && !observation.timeoutsExtended) {
        observation.responsiveMillis = nowMillis;
        observation.timeoutsExtended = true;
      } else if (!isReplyExpected(status.index(), statuses)) {
        observation.responsiveMillis = nowMillis;
      }
      restartIfOverdue(getLocation(status.index()), observation);
    }
  }

  boolean isUnresponsive(int index) {
    return hasTimedOut(getObservation(index), UNRESPONSIVE_TIMEOUT_MULTIPLE);
  }

  /** No reply is expected during a fault, or if the coordinator's own routes may be the cause. */
  private boolean isReplyExpected(int index, List<RecorderStatus> statuses) {
    long reachablePeerCount =
        statuses.stream()
            .filter(peer -> peer.index() != index && RecorderSupervisor.isReachable(peer))
            .count();
    Location location = getLocation(index);
    return context.fleet().isProcessRunning(location.agent(), location.name())
        && reachablePeerCount
            >= Math.min(Quorums.getMajoritySize(statuses.size()), statuses.size() - 1);
  }

  private void restartIfOverdue(Location location, Observation observation) {
    if (!hasTimedOut(observation, observation.restartTimeoutMultiple)) {
      return;
    }
    Duration timeout =
        context.getTimeouts().agent().multipliedBy(observation.restartTimeoutMultiple);
    observation.restartTimeoutMultiple *= 2;
    observation.timeoutsExtended = false;
    observation.responsiveMillis = context.loop().getRunningMillis();
    HangDetector.stopHungProcess(
        context,
        context.fleet().findAgent(location.agent()).orElseThrow(),
        Role.RECORDER,
        location.name(),
        "stopped after " + Quantities.formatDuration(timeout) + " without serving");
  }

  private boolean hasTimedOut(Observation observation, long agentTimeoutMultiple) {
    return context.loop().getRunningMillis() - observation.responsiveMillis
        > agentTimeoutMultiple * context.getTimeouts().agent().toMillis();
  }

  private Observation getObservation(int index) {
    return observationsByLocation.computeIfAbsent(
        getLocation(index), _ -> new Observation(context.loop().getRunningMillis()));
  }

  private Location getLocation(int index) {
    return context.getPlacement().recorders().get(index);
  }
}
