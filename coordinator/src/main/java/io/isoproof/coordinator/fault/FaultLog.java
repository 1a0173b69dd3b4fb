package io.isoproof.coordinator.fault;

import static java.util.Objects.requireNonNull;

import io.isoproof.coordinator.fleet.RunningClock;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.TargetRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One coordinator's faults. A fault is sent to agents only after its intent is durable, and counts
 * as healed only after each of them has confirmed that. Healing never waits for a log write.
 *
 * <p>Performs no I/O of its own. Owned by one thread.
 */
public final class FaultLog {
  /** A fault that is later than this ends on time, but lasts at least this long. */
  public static final long MAX_TOLERATED_LATENESS_MILLIS = 1_000;

  /** A longer interval between timer calls is a stall of the coordinator, not of the database. */
  private static final long MAX_TIMER_INTERVAL_MILLIS = 1_000;

  /**
   * When a fault is stuck.
   *
   * @param heal for an agent to undo it
   * @param recovery for a target to be ready again after that
   */
  public record Timeouts(Duration heal, Duration recovery) {}

  private final FaultEffects effects;
  private final Timeouts timeouts;
  private final List<OpenFault> openFaults = new ArrayList<>();
  private final SortedMap<Integer, OpenFault> plannedFaults = new TreeMap<>();
  private final SortedMap<Integer, FaultRecord> inheritedIntents = new TreeMap<>();
  private final RunningClock runningClock;

  /** Starts to heal every one of the predecessors' {@code loggedFaults} that is not yet healed. */
  public FaultLog(FaultEffects effects, Timeouts timeouts, List<FaultRecord> loggedFaults) {
    this.effects = effects;
    this.timeouts = timeouts;
    runningClock = new RunningClock(effects::getClockMillis, MAX_TIMER_INTERVAL_MILLIS);
    for (FaultRecord fault : loggedFaults) {
      if (fault.state() != FaultState.HEALED) {
        adoptFault(fault);
      }
    }
  }

  private void adoptFault(FaultRecord fault) {
    OpenFault adopted = new OpenFault(effects, timeouts, fault);
    adopted.adoptFault();
    openFaults.add(adopted);
  }

  /**
   * Keeps a predecessor's {@code intent}, which may have reached its agents, until {@link
   * #resumeFault}, {@link #abandonIntent} or {@link #healAllFaults}.
   */
  public void inheritIntent(FaultRecord intent) {
    inheritedIntents.put(intent.id(), intent);
  }

  public Optional<FaultRecord> findInheritedIntent(int faultId) {
    return Optional.ofNullable(inheritedIntents.get(faultId));
  }

  /** Starts an inherited intent. An agent that has already applied it only reports that. */
  public void resumeFault(int faultId, long scheduledMillis, long durationMillis) {
    OpenFault fault =
        new OpenFault(effects, timeouts, requireNonNull(inheritedIntents.remove(faultId)));
    openFaults.add(fault);
    fault.markAgentsUnhealed();
    fault.logIntent();
    fault.startFault(scheduledMillis, durationMillis);
  }

  /**
   * Gives up a fault that has not started. A predecessor's intent is healed, and any other
   * withdrawn.
   */
  public void abandonIntent(int faultId) {
    if (plannedFaults.remove(faultId) != null) {
      effects.withdrawIntent(faultId);
    }
    Optional.ofNullable(inheritedIntents.remove(faultId)).ifPresent(this::adoptFault);
  }

  /**
   * Logs {@code intent} ahead of {@link #startFault}, which then does not wait for the recorders.
   * It replaces an earlier intent with its ID.
   *
   * @return false if the same targets and agents are logged already
   */
  public boolean planFault(FaultRecord intent) {
    OpenFault planned = plannedFaults.get(intent.id());
    if (planned != null
        && planned.getRecord().specification().equals(intent.specification())
        && planned.getRecord().agents().equals(intent.agents())
        && Objects.equals(planned.getRecord().detail(), intent.detail())) {
      return false;
    }
    OpenFault fault = new OpenFault(effects, timeouts, intent);
    plannedFaults.put(intent.id(), fault);
    fault.logIntent();
    return true;
  }

  /**
   * Logs {@code intent} unless it is planned, applies it, and heals it {@code durationMillis}
   * later. A fault that is later than {@link #MAX_TOLERATED_LATENESS_MILLIS} is shorter.
   *
   * @param scheduledMillis the scheduled start, on {@link FaultEffects#getClockMillis}
   */
  public void startFault(FaultRecord intent, long scheduledMillis, long durationMillis) {
    planFault(intent);
    OpenFault fault = requireNonNull(plannedFaults.remove(intent.id()));
    openFaults.add(fault);
    fault.startFault(scheduledMillis, durationMillis);
  }

  /** Logs the fault of {@code intent} as without effect, and never applies it. */
  public void rejectFault(FaultRecord intent, String reason) {
    plannedFaults.remove(intent.id());
    long timeMillis = effects.getWallTimeMillis();
    effects.appendRecord(
        intent.toApplied(timeMillis, 0, null, false, "not applied: " + reason).toHealed(timeMillis),
        () -> {});
  }

  /** Forgets the intent of a fault that will not start. The caller logs why. */
  public void dropIntent(int faultId) {
    plannedFaults.remove(faultId);
  }

  /**
   * Ends every fault early. One that is only planned, or whose intent is not yet durable, is never
   * applied.
   */
  public void healAllFaults() {
    List.copyOf(plannedFaults.keySet()).forEach(this::abandonIntent);
    List.copyOf(inheritedIntents.keySet()).forEach(this::abandonIntent);
    openFaults.forEach(OpenFault::startHealing);
  }

  /**
   * Ends each cut of the clients that a worker process has escaped.
   *
   * @param locator returns the reachable agent of each worker process that a fault concerns
   */
  public void detectUncutWorkers(Function<FaultSpecification, Map<String, String>> locator) {
    openFaults.forEach(
        fault -> fault.detectUncutWorkers(() -> locator.apply(fault.getRecord().specification())));
  }

  /** Acts on expired timers. Call it several times a second. */
  public void processTimers() {
    long intervalMillis = runningClock.recordTick();
    // Readiness can need a quorum, which another fault may prevent.
    Set<Integer> clustersWithFault =
        openFaults.stream()
            .filter(OpenFault::isActive)
            .map(fault -> fault.getRecord().specification())
            .filter(fault -> fault.role() == TargetRole.DATABASE)
            .map(FaultSpecification::cluster)
            .collect(Collectors.toSet());
    Set<String> heldNodes = collectHeldNodes(fault -> fault.getRecord().effective());
    openFaults.forEach(
        fault ->
            fault.processTimers(
                intervalMillis,
                clustersWithFault.contains(fault.getRecord().specification().cluster())
                    ? 0
                    : intervalMillis,
                heldNodes));
    openFaults.removeIf(fault -> fault.getRecord().state() == FaultState.HEALED);
  }

  /** Returns the nodes that a started fault may be keeping from running, or is about to stop. */
  public Set<String> listHeldNodes() {
    return collectHeldNodes(_ -> true);
  }

  /** Returns the targets of the open faults that remove nodes. They may not have rejoined. */
  public Set<String> listRemovedNodes() {
    return openFaults.stream()
        .map(fault -> fault.getRecord().specification())
        .filter(FaultSpecification::removesNodes)
        .flatMap(fault -> fault.targets().stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private Set<String> collectHeldNodes(Predicate<OpenFault> filter) {
    return openFaults.stream()
        .filter(filter)
        .flatMap(fault -> fault.listHeldNodes().stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the started faults that are intended, applied or stuck. */
  public List<FaultRecord> listOpenFaults() {
    return openFaults.stream().map(OpenFault::getRecord).toList();
  }

  /** Returns a fault of the cluster that has ended, and from which it has not yet recovered. */
  public Optional<FaultRecord> findRecoveringFault(int clusterIndex) {
    return selectClusterFaults(clusterIndex)
        .filter(OpenFault::isRecovering)
        .map(OpenFault::getRecord)
        .findFirst();
  }

  /**
   * Returns whether a late heal, a stall or a takeover has left the cluster less time to recover
   * than the schedule has before its next fault.
   *
   * @param gapMillisByFaultId the time from a fault's scheduled end to the start of that next one
   */
  public boolean hasRecoveryTimeLeft(int clusterIndex, IntToLongFunction gapMillisByFaultId) {
    return selectClusterFaults(clusterIndex)
        .anyMatch(
            fault ->
                fault.hasRecoveryTimeLeft(gapMillisByFaultId.applyAsLong(fault.getRecord().id())));
  }

  /** Returns the cluster's open faults that end before {@code clockMillis}, and are not stuck. */
  public List<FaultRecord> listEndingFaults(int clusterIndex, long clockMillis) {
    return selectClusterFaults(clusterIndex)
        .filter(fault -> fault.endsBefore(clockMillis) && fault.findStuckRecord().isEmpty())
        .map(OpenFault::getRecord)
        .toList();
  }

  private Stream<OpenFault> selectClusterFaults(int clusterIndex) {
    return openFaults.stream()
        .filter(
            fault -> {
              FaultSpecification specification = fault.getRecord().specification();
              return specification.role() == TargetRole.DATABASE
                  && specification.computeClusterIndex() == clusterIndex;
            });
  }

  /** Returns the longest time for which the stop of an open restart can delay its heal. */
  public Duration computeStopTimeout() {
    return openFaults.stream()
        .map(fault -> effects.getStopTimeout(fault.getRecord().specification()))
        .max(Comparator.naturalOrder())
        .orElse(Duration.ZERO);
  }

  public List<FaultRecord> listStuckFaults() {
    return openFaults.stream().flatMap(fault -> fault.findStuckRecord().stream()).toList();
  }

  /** Returns whether all that the heals await is stuck, or on agents that are {@code exempt}. */
  public boolean isSettled(Predicate<String> exempt) {
    return openFaults.stream().allMatch(fault -> fault.isSettled(exempt));
  }

  /** As {@link #isSettled}, for the database faults of one cluster. */
  public boolean isClusterSettled(int clusterIndex, Predicate<String> exempt) {
    return selectClusterFaults(clusterIndex).allMatch(fault -> fault.isSettled(exempt));
  }

  /** Reports every fault that is not yet healed as stuck, because the log is about to end. */
  public void reportOpenFaultsAsStuck() {
    healAllFaults();
    processTimers();
    openFaults.forEach(OpenFault::reportAsStuck);
  }
}
