package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.fault.Fault;
import io.isoproof.coordinator.fault.FaultLog;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.FaultResolver.ResolvedFault;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultSkipped;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Starts each scheduled fault at its time, with its targets resolved. The intent is logged ahead,
 * and logged again if the targets or their agents change. Owned by the event loop.
 */
public final class FaultScheduler {
  /**
   * How long before its start a fault is planned, besides the log's latency
   * (journal/fault-lateness.md).
   */
  private static final long MIN_PLANNING_LEAD_MILLIS = 2_000;

  private static final long MAX_PLANNING_LEAD_MILLIS = 10_000;

  /** A cluster's first fault is planned before the workload if it starts within this time. */
  private static final long FIRST_FAULT_LEAD_MILLIS = 5_000;

  /** How long the workload waits for the primaries of those faults. */
  private static final Duration FIRST_PRIMARY_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration PLANNING_INTERVAL = Duration.ofMillis(100);
  private static final Duration PRIMARY_SEARCH_INTERVAL = Duration.ofMillis(400);

  /** How long after its scheduled start a fault waits for a first answer about the primaries. */
  private static final long PRIMARY_TIMEOUT_MILLIS = 500;

  /** How long before a random fault its cluster's readiness is checked. */
  private static final long READINESS_LEAD_MILLIS = 500;

  /** How long after its scheduled start a fault waits for a report of an unready node's agent. */
  private static final long REPORT_TIMEOUT_MILLIS = 2_000;

  private final RunContext context;
  private final NodeSupervisor nodes;
  private final FleetFaultEffects effects;
  private final FaultLog faultLog;
  private final List<ScheduledFault> schedule;
  private final FaultResolver resolver;
  private final Map<Integer, PrimarySearch> primarySearchByIndex = new HashMap<>();
  private final Map<String, Long> contactMillisByNode = new HashMap<>();
  private final Throttle planningThrottle;
  private final SkippedKinds skippedKinds;
  private final UpgradeSequence upgrades;

  /** The faults that were started, skipped or missed. */
  private final BitSet handledIndexes = new BitSet();

  /**
   * Creates a scheduler that starts by healing the open faults of {@code predecessorLog}.
   *
   * @param movableProcessAgents returns the current agent of each worker process and the checker
   */
  FaultScheduler(
      RunContext context,
      RunLog predecessorLog,
      NodeSupervisor nodes,
      RecorderSupervisor recorders,
      Supplier<Map<String, String>> movableProcessAgents) {
    this.context = context;
    this.nodes = nodes;
    skippedKinds = new SkippedKinds(context.getConfiguration().faults().concurrency() > 1);
    planningThrottle = context.createThrottle(PLANNING_INTERVAL);
    List<FaultRecord> loggedFaults = predecessorLog.getLoggedFaults();
    schedule = context.getConfiguration().generateSchedule();
    effects = new FleetFaultEffects(context, nodes, predecessorLog, schedule);
    faultLog =
        new FaultLog(
            effects,
            new FaultLog.Timeouts(context.getTimeouts().heal(), context.getTimeouts().recovery()),
            loggedFaults.stream().filter(fault -> !isResumable(fault, predecessorLog)).toList());
    upgrades = new UpgradeSequence(schedule, handledIndexes::get, faultLog, effects);
    resolver =
        new FaultResolver(
            context,
            nodes,
            recorders,
            faultLog,
            movableProcessAgents,
            context.getConfiguration().listProcessNames());
    for (FaultRecord fault : loggedFaults) {
      if (isResumable(fault, predecessorLog)) {
        faultLog.inheritIntent(fault);
      } else {
        handledIndexes.set(fault.id() - 1);
      }
      if (fault.effective()) {
        skippedKinds.recordStart(fault.specification());
      }
    }
    for (FaultSkipped skip : predecessorLog.getSkippedFaults()) {
      handledIndexes.set(skip.faultId() - 1);
      ScheduledFault skipped = schedule.get(skip.faultId() - 1);
      if (skipped.skippable()) {
        skippedKinds.recordSkip(skipped.specification());
      } else {
        upgrades.recordSkip(skip.faultId() - 1);
      }
    }
    context
        .loop()
        .addPeriodicTask(
            Duration.ZERO,
            () -> {
              faultLog.detectUncutWorkers(resolver::locateWorkers);
              faultLog.processTimers();
            });
  }

  private static boolean isResumable(FaultRecord fault, RunLog predecessorLog) {
    return fault.state() == FaultState.INTENDED
        && fault.specification().role() == TargetRole.DATABASE
        && predecessorLog.getLastPhase() == RunPhase.RUNNING;
  }

  /**
   * Takes the start of a predecessor's workload on this coordinator's clock, if a worker knows it.
   */
  public void setInheritedOrigin(OptionalLong originMillis) {
    effects.setInheritedOrigin(originMillis);
  }

  public FaultLog getFaultLog() {
    return faultLog;
  }

  /** Returns a time after which the heal of each open fault is complete or stuck. */
  public Duration computeHealTimeout() {
    return context.getTimeouts().computeHealTimeout().plus(faultLog.computeStopTimeout());
  }

  /**
   * Returns whether {@code processName} is a target of a fault that is neither healed nor stuck.
   */
  boolean hasActiveFault(String processName) {
    return isTarget(
        processName,
        faultLog.listOpenFaults().stream()
            .filter(fault -> fault.state() != FaultState.STUCK)
            .toList());
  }

  boolean hasStuckFault(String processName) {
    return isTarget(processName, faultLog.listStuckFaults());
  }

  private static boolean isTarget(String processName, List<FaultRecord> faults) {
    return faults.stream()
        .map(FaultRecord::specification)
        .anyMatch(
            fault -> fault.role() != TargetRole.AGENT && fault.targets().contains(processName));
  }

  /** Returns whether each fault of the cluster is healed, stuck, or awaits only silent agents. */
  public boolean isClusterSettled(int clusterIndex) {
    return faultLog.isClusterSettled(clusterIndex, agent -> !effects.isAgentResponsive(agent));
  }

  /** Opens the routes to the nodes, on which a first packet can take seconds. */
  public void awaitFirstPrimaries() {
    List<Integer> indexes = listFirstFaultIndexes();
    context
        .loop()
        .runUntil(
            () -> indexes.stream().map(this::pollPrimaries).filter(Optional::isEmpty).count() == 0,
            FIRST_PRIMARY_TIMEOUT);
  }

  /** Logs the first intents before the workload, whose start slows the recorders down. */
  public void planFirstFaults() {
    for (int index : listFirstFaultIndexes()) {
      planFault(index, context.getClockMillis() + schedule.get(index).startMillis());
    }
  }

  private List<Integer> listFirstFaultIndexes() {
    Map<Integer, Integer> faultIndexByCluster = new LinkedHashMap<>();
    for (int index = 0; isPlannable(index, FIRST_FAULT_LEAD_MILLIS); index++) {
      FaultSpecification fault = schedule.get(index).specification();
      if (fault.role() == TargetRole.DATABASE
          && context.clusters().isStarted(fault.computeClusterIndex())) {
        faultIndexByCluster.putIfAbsent(fault.computeClusterIndex(), index);
      }
    }
    return List.copyOf(faultIndexByCluster.values());
  }

  /** Starts the faults that are due, except those that ended while no coordinator was active. */
  public void startDueFaults(long elapsedMillis) {
    for (int index = handledIndexes.nextClearBit(0);
        index < schedule.size() && schedule.get(index).startMillis() <= elapsedMillis;
        index = handledIndexes.nextClearBit(index + 1)) {
      if (upgrades.hasEndedBefore(index)) {
        upgrades.recordSkip(index);
        handledIndexes.set(index);
        skipFault(
            resolver.resolveFault(index + 1, selectFault(index), List.of(), List.of()).intent(),
            "the upgrade has ended at a stuck step");
      } else if (!upgrades.isWaiting(index)
          && tryStartFault(
              index, elapsedMillis - upgrades.resolveStartMillis(index, elapsedMillis))) {
        primarySearchByIndex.remove(index);
        handledIndexes.set(index);
      }
    }
    if (planningThrottle.tryAcquire()) {
      planFaults(elapsedMillis);
    }
  }

  /** Returns false if the fault at {@code index} must wait for its cluster or its agents. */
  private boolean tryStartFault(int index, long latenessMillis) {
    ScheduledFault scheduled = schedule.get(index);
    int faultId = index + 1;
    long remainingMillis = scheduled.durationMillis() - latenessMillis;
    if (remainingMillis <= -FaultLog.MAX_TOLERATED_LATENESS_MILLIS) {
      faultLog.abandonIntent(faultId);
      return true;
    }
    long scheduledMillis = context.getClockMillis() - latenessMillis;
    long durationMillis = scheduled.durationMillis();
    boolean mayAwaitAgents =
        remainingMillis > 0 && latenessMillis < context.getTimeouts().agent().toMillis();
    Optional<String> skipReason = findSkipReason(scheduled, scheduledMillis);
    if (skipReason.isEmpty()
        && remainingMillis > -FaultLog.MAX_TOLERATED_LATENESS_MILLIS / 2
        && latenessMillis < REPORT_TIMEOUT_MILLIS + context.fleet().getReportDelayMillis()
        && !pollUnreadyNodes(scheduled, scheduledMillis).isEmpty()) {
      return false;
    }
    if (skipReason.isPresent()
        && remainingMillis > 0
        && faultLog.hasRecoveryTimeLeft(
            scheduled.specification().computeClusterIndex(),
            id -> computeGapMillis(schedule.get(id - 1), scheduled))) {
      return false;
    }
    Optional<FaultRecord> inherited = faultLog.findInheritedIntent(faultId);
    if (inherited.isPresent()) {
      Map<String, Fault> parts = resolver.splitFault(inherited.get().specification());
      if (skipReason.isEmpty()
          && coversAgents(inherited.get(), parts)
          && resolver.findMissingAgent(inherited.get().specification()).isEmpty()
          && resolver.findRemovalProblem(inherited.get().specification()).isEmpty()
          && !upgrades.wouldPreemptStep(inherited.get().specification())
          && !resolver.exceedsMinority(inherited.get().specification())) {
        effects.addParts(faultId, parts);
        skippedKinds.recordStart(inherited.get().specification());
        faultLog.resumeFault(faultId, scheduledMillis, durationMillis);
        return true;
      }
      if (!mayAwaitAgents) {
        faultLog.abandonIntent(faultId);
      }
      return !mayAwaitAgents;
    }
    Optional<List<String>> primaries = pollPrimaries(index);
    if (primaries.isEmpty() && latenessMillis < PRIMARY_TIMEOUT_MILLIS) {
      return false;
    }
    ResolvedFault fault =
        resolver.resolveFault(faultId, selectFault(index), primaries.orElse(List.of()), List.of());
    if (skipReason.isPresent()) {
      skippedKinds.recordSkip(scheduled.specification());
      skipFault(fault.intent(), skipReason.get());
    } else if ((fault.partsByAgent().isEmpty()
            || resolver.findMissingAgent(fault.intent().specification()).isPresent()
            || upgrades.wouldPreemptStep(fault.intent().specification()))
        && scheduled.specification().role() == TargetRole.DATABASE
        && mayAwaitAgents) {
      return false;
    } else {
      startFault(fault, scheduledMillis, durationMillis);
    }
    return true;
  }

  private static long computeGapMillis(ScheduledFault previous, ScheduledFault next) {
    return next.startMillis() - previous.startMillis() - previous.durationMillis();
  }

  /** A network fault also needs each agent that has returned since {@code intent} was logged. */
  private static boolean coversAgents(FaultRecord intent, Map<String, Fault> parts) {
    return parts.keySet().containsAll(intent.agents())
        && (!intent.specification().affectsNodeLinks() || parts.size() == intent.agents().size());
  }

  private Optional<String> findRejectionReason(FaultSpecification fault) {
    return resolver.wouldStopRecording(fault)
        ? Optional.of("with the recorders that are not active, its targets would be a majority")
        : resolver
            .findMissingAgent(fault)
            .map(agent -> "agent " + agent + " is unreachable, so its machine would keep its links")
            .or(() -> resolver.findRemovalProblem(fault));
  }

  private void startFault(ResolvedFault fault, long scheduledMillis, long durationMillis) {
    String reason = findRejectionReason(fault.intent().specification()).orElse(null);
    if (reason != null) {
      context.printMessage("fault %d is not applied: %s".formatted(fault.intent().id(), reason));
      faultLog.rejectFault(fault.intent(), reason);
      return;
    }
    effects.addParts(fault.intent().id(), fault.partsByAgent());
    skippedKinds.recordStart(fault.intent().specification());
    faultLog.startFault(fault.intent(), scheduledMillis, durationMillis);
  }

  private FaultSpecification selectFault(int index) {
    ScheduledFault fault = schedule.get(index);
    return isSkippable(fault)
        ? skippedKinds.selectFault(fault.specification())
        : fault.specification();
  }

  private static boolean isSkippable(ScheduledFault fault) {
    return fault.skippable() && fault.specification().role() == TargetRole.DATABASE;
  }

  private Optional<String> findSkipReason(ScheduledFault fault, long scheduledMillis) {
    if (!isSkippable(fault)) {
      return Optional.empty();
    }
    int clusterIndex = fault.specification().computeClusterIndex();
    if (!context.clusters().isStarted(clusterIndex)) {
      return Optional.of("its cluster has not started");
    }
    return faultLog
        .findRecoveringFault(clusterIndex)
        .map(previous -> "its cluster is still recovering from fault " + previous.id())
        .or(
            () ->
                findRestartingNode(clusterIndex, scheduledMillis)
                    .map(node -> node + " is still recovering from an interruption"))
        .or(
            () ->
                pollUnreadyNodes(fault, scheduledMillis).stream()
                    .filter(node -> confirmLossOfReadiness(node, clusterIndex, scheduledMillis))
                    .findFirst()
                    .map(node -> node + " is no longer ready"));
  }

  /**
   * Returns a node that runs again after an interruption such as a reboot, is not ready yet, and is
   * within {@code timeouts.recovery} at {@code scheduledMillis}.
   */
  private Optional<String> findRestartingNode(int clusterIndex, long scheduledMillis) {
    long minRestartMillis = scheduledMillis - context.getTimeouts().recovery().toMillis();
    return context.listNodeLocations(clusterIndex).stream()
        .map(Placement.Location::name)
        .filter(node -> nodes.findRestartMillis(node).orElse(Long.MIN_VALUE) > minRestartMillis)
        .filter(node -> !nodes.isNodeLost(node))
        .findFirst();
  }

  /**
   * Returns the nodes that have stopped being ready without an open fault. A fault's effect can
   * reach any node of its cluster seconds after the heal (journal/healed-faults.md).
   */
  private List<String> pollUnreadyNodes(ScheduledFault fault, long scheduledMillis) {
    if (!isSkippable(fault) || !isClusterSettled(fault.specification().computeClusterIndex())) {
      return List.of();
    }
    return resolver.listUpNodes(fault.specification()).stream()
        .filter(
            node ->
                context
                    .readiness()
                    .pollLossOfReadiness(node, scheduledMillis - READINESS_LEAD_MILLIS))
        .toList();
  }

  /**
   * On a fleet, a check counts only if it follows a report that rules out a broken route to {@code
   * node} after {@code sinceMillis}.
   */
  private boolean confirmLossOfReadiness(String node, int clusterIndex, long sinceMillis) {
    if (!context.host().getManifest().usesFleet()) {
      return true;
    }
    long contactMillis = contactMillisByNode.getOrDefault(node, Long.MIN_VALUE);
    if (contactMillis < sinceMillis) {
      contactMillis =
          context.listNodeLocations(clusterIndex).stream()
              .filter(location -> location.name().equals(node))
              .flatMap(location -> context.fleet().findAgent(location.agent()).stream())
              .mapToLong(AgentSession::getLastContactMillis)
              .findFirst()
              .orElse(Long.MIN_VALUE);
      contactMillisByNode.put(node, contactMillis);
    }
    return contactMillis >= sinceMillis
        && context.readiness().pollLossOfReadiness(node, contactMillis);
  }

  private void skipFault(FaultRecord intent, String reason) {
    faultLog.dropIntent(intent.id());
    FaultSpecification specification = intent.specification();
    context
        .log()
        .appendRecord(
            new FaultSkipped(context.getWallTimeMillis(), intent.id(), specification, reason));
    if (specification.cluster() == 0) {
      context.printMessage(
          "fault %d skipped: %s (%s)"
              .formatted(intent.id(), specification.formatDescription(), reason));
    }
  }

  /** Plans the faults that start soon after {@code elapsedMillis}. */
  private void planFaults(long elapsedMillis) {
    long endMillis =
        elapsedMillis
            + Math.min(
                MAX_PLANNING_LEAD_MILLIS,
                MIN_PLANNING_LEAD_MILLIS + context.log().measureLatencyMillis());
    for (int index = handledIndexes.nextClearBit(0);
        isPlannable(index, endMillis);
        index = handledIndexes.nextClearBit(index + 1)) {
      ScheduledFault fault = schedule.get(index);
      long leadMillis = fault.startMillis() - elapsedMillis;
      long scheduledMillis = context.getClockMillis() + leadMillis;
      if (leadMillis <= READINESS_LEAD_MILLIS) {
        var _ = findSkipReason(fault, scheduledMillis); // Starts the checks.
      }
      planFault(index, scheduledMillis);
    }
  }

  /**
   * Planning stops at {@code endMillis}, and at a crash of the coordinator, because a successor
   * starts no logged intent of the harness's own processes.
   */
  private boolean isPlannable(int index, long endMillis) {
    return index < schedule.size()
        && schedule.get(index).startMillis() <= endMillis
        && schedule.get(index).specification().role() != TargetRole.COORDINATOR;
  }

  private void planFault(int index, long scheduledMillis) {
    Optional<List<String>> primaries = pollPrimaries(index);
    if (primaries.isPresent()
        && !upgrades.isWaiting(index)
        && faultLog.findInheritedIntent(index + 1).isEmpty()) {
      ScheduledFault fault = schedule.get(index);
      List<FaultRecord> endingFaults =
          isSkippable(fault)
              ? faultLog.listEndingFaults(
                  fault.specification().computeClusterIndex(), scheduledMillis)
              : List.of();
      ResolvedFault resolved =
          resolver.resolveFault(index + 1, selectFault(index), primaries.get(), endingFaults);
      if (faultLog.planFault(resolved.intent())) {
        effects.prepareAgents(resolved.partsByAgent());
      }
    }
  }

  /** Returns empty while the fault at {@code index} waits for an answer about the primaries. */
  private Optional<List<String>> pollPrimaries(int index) {
    return selectFault(index).selector().dependsOnPrimaries()
        ? primarySearchByIndex
            .computeIfAbsent(
                index,
                _ ->
                    new PrimarySearch(
                        () ->
                            context
                                .database()
                                .findPrimaries(
                                    schedule.get(index).specification().computeClusterIndex()),
                        context.createThrottle(PRIMARY_SEARCH_INTERVAL)))
            .pollPrimaries()
        : Optional.of(List.of());
  }
}
