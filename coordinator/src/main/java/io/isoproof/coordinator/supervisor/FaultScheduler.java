package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.coordinator.fault.FaultLog;
import io.isoproof.coordinator.fault.FaultTranslator;
import io.isoproof.coordinator.fault.MinoritySelector;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultSkipped;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.PartitionShape;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Starts each scheduled fault at its time, with its targets resolved. The intent is logged ahead,
 * and logged again if the targets or their agents change. Owned by the event loop.
 */
public final class FaultScheduler {
  /** How long before its start a fault is planned (journal/fault-lateness.md). */
  private static final long PLANNING_LEAD_MILLIS = 2_000;

  private static final Duration PLANNING_INTERVAL = Duration.ofMillis(100);
  private static final Duration PRIMARY_SEARCH_INTERVAL = Duration.ofMillis(400);

  /** How long after its scheduled start a fault waits for a first answer about the primaries. */
  private static final long PRIMARY_TIMEOUT_MILLIS = 500;

  /** A fault that is later than this ends on time, but lasts at least this long. */
  private static final long MAX_TOLERATED_LATENESS_MILLIS = 1_000;

  private final RunContext context;
  private final NodeSupervisor nodes;
  private final RecorderSupervisor recorders;
  private final FleetFaultEffects effects;
  private final FaultLog faultLog;
  private final Supplier<Map<String, String>> movableProcessAgents;
  private final List<ScheduledFault> schedule;
  private final Map<TargetRole, List<String>> processNames;
  private final Map<Integer, PrimarySearch> primarySearchByIndex = new HashMap<>();
  private final Throttle planningThrottle;

  /** The faults that were started, skipped or missed. */
  private final BitSet handledIndexes = new BitSet();

  /**
   * Creates a scheduler that starts by healing the open faults of {@code predecessorLog}.
   *
   * @param movableProcessAgents returns the current agent of each worker process and the checker
   */
  public FaultScheduler(
      RunContext context,
      RunLog predecessorLog,
      NodeSupervisor nodes,
      RecorderSupervisor recorders,
      Supplier<Map<String, String>> movableProcessAgents) {
    this.context = context;
    planningThrottle = context.createThrottle(PLANNING_INTERVAL);
    this.movableProcessAgents = movableProcessAgents;
    this.nodes = nodes;
    this.recorders = recorders;
    List<FaultRecord> loggedFaults = predecessorLog.getLoggedFaults();
    effects = new FleetFaultEffects(context, nodes, predecessorLog);
    faultLog =
        new FaultLog(
            effects,
            new FaultLog.Timeouts(context.getTimeouts().heal(), context.getTimeouts().recovery()),
            loggedFaults.stream().filter(fault -> !isResumable(fault, predecessorLog)).toList());
    schedule = context.getConfiguration().generateSchedule();
    processNames = context.getConfiguration().listProcessNames();
    for (FaultRecord fault : loggedFaults) {
      if (isResumable(fault, predecessorLog)) {
        faultLog.inheritIntent(fault);
      } else {
        handledIndexes.set(fault.id() - 1);
      }
    }
    predecessorLog.getSkippedFaults().forEach(skip -> handledIndexes.set(skip.faultId() - 1));
    context.loop().addPeriodicTask(Duration.ZERO, faultLog::processTimers);
  }

  private static boolean isResumable(FaultRecord fault, RunLog predecessorLog) {
    return fault.state() == FaultState.INTENDED
        && fault.specification().role() == TargetRole.DATABASE
        && predecessorLog.getLastPhase() == RunPhase.RUNNING;
  }

  public FaultLog getFaultLog() {
    return faultLog;
  }

  /** Returns whether {@code processName} is a target of a fault that is not healed. */
  public boolean hasOpenFault(String processName) {
    return faultLog.listOpenFaults().stream()
        .map(FaultRecord::specification)
        .anyMatch(
            fault -> fault.role() != TargetRole.AGENT && fault.targets().contains(processName));
  }

  /** Returns whether a fault is stuck on {@code node} itself. */
  public boolean isNodeStuck(String node) {
    return faultLog.isNodeStuck(node);
  }

  /** Returns whether each fault of the cluster is healed, stuck, or awaits only silent agents. */
  public boolean isClusterSettled(int clusterIndex) {
    return faultLog.isClusterSettled(clusterIndex, agent -> !effects.isAgentResponsive(agent));
  }

  /** Returns a time after which every heal is complete or stuck. */
  public Duration computeHealTimeout() {
    // Both the restart of a node and its readiness may wait for its recovery.
    return context.getTimeouts().heal().plus(context.getTimeouts().recovery().multipliedBy(2));
  }

  /** Starts the faults that are due, except those that ended while no coordinator was active. */
  public void startDueFaults(long elapsedMillis) {
    for (int index = handledIndexes.nextClearBit(0);
        index < schedule.size() && schedule.get(index).startMillis() <= elapsedMillis;
        index = handledIndexes.nextClearBit(index + 1)) {
      if (tryStartFault(index, elapsedMillis - schedule.get(index).startMillis())) {
        primarySearchByIndex.remove(index);
        handledIndexes.set(index);
      }
    }
    if (planningThrottle.tryAcquire()) {
      planFaults(elapsedMillis + PLANNING_LEAD_MILLIS);
    }
  }

  /** Returns false if the fault at {@code index} must wait for its primaries or its agents. */
  private boolean tryStartFault(int index, long latenessMillis) {
    ScheduledFault scheduled = schedule.get(index);
    int faultId = index + 1;
    long remainingMillis = scheduled.durationMillis() - latenessMillis;
    if (remainingMillis <= -MAX_TOLERATED_LATENESS_MILLIS) {
      faultLog.abandonIntent(faultId);
      return true;
    }
    long scheduledMillis = context.getClockMillis() - latenessMillis;
    long durationMillis =
        latenessMillis <= MAX_TOLERATED_LATENESS_MILLIS
            ? scheduled.durationMillis()
            : Math.min(
                scheduled.durationMillis(),
                Math.max(remainingMillis, MAX_TOLERATED_LATENESS_MILLIS));
    boolean mayAwaitAgents =
        remainingMillis > 0 && latenessMillis < context.getTimeouts().agent().toMillis();
    Optional<String> skipReason = findSkipReason(scheduled);
    Optional<FaultRecord> inherited = faultLog.findInheritedIntent(faultId);
    if (inherited.isPresent()) {
      Map<String, Fault> parts = splitFault(inherited.get().specification());
      if (skipReason.isEmpty() && parts.keySet().containsAll(inherited.get().agents())) {
        effects.addParts(faultId, parts);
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
    ResolvedFault fault = resolveFault(index, primaries.orElse(List.of()));
    if (skipReason.isPresent()) {
      skipFault(fault.intent(), skipReason.get());
    } else if (fault.partsByAgent().isEmpty()
        && scheduled.specification().role() == TargetRole.DATABASE
        && mayAwaitAgents) {
      return false;
    } else {
      startFault(fault, scheduledMillis, durationMillis);
    }
    return true;
  }

  private void startFault(ResolvedFault fault, long scheduledMillis, long durationMillis) {
    if (wouldStopRecording(fault.intent().specification())) {
      String reason = "with the recorders that are not active, its targets would be a majority";
      context.printMessage("fault %d is not applied: %s".formatted(fault.intent().id(), reason));
      faultLog.rejectFault(fault.intent(), reason);
      return;
    }
    effects.addParts(fault.intent().id(), fault.partsByAgent());
    faultLog.startFault(fault.intent(), scheduledMillis, durationMillis);
  }

  private Optional<String> findSkipReason(ScheduledFault fault) {
    if (!fault.skippable() || fault.specification().role() != TargetRole.DATABASE) {
      return Optional.empty();
    }
    if (!isClusterStarted(fault.specification())) {
      return Optional.of("its cluster has not started");
    }
    return faultLog
        .findRecoveringFault(fault.specification().computeClusterIndex())
        .map(previous -> "its cluster is still recovering from fault " + previous.id());
  }

  private boolean isClusterStarted(FaultSpecification fault) {
    return context.clusters().isStarted(fault.computeClusterIndex());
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

  /** Returns whether a fault on a minority of the recorders would leave no majority active. */
  private boolean wouldStopRecording(FaultSpecification fault) {
    int minorityCount = (context.getPlacement().recorders().size() - 1) / 2;
    return fault.role() == TargetRole.RECORDER
        && fault.targets().size() <= minorityCount
        && Stream.concat(listDownProcesses(fault).stream(), fault.targets().stream())
                .distinct()
                .count()
            > minorityCount;
  }

  /** Returns the processes of the role and cluster of {@code fault} that are down. */
  private Set<String> listDownProcesses(FaultSpecification fault) {
    Set<String> names = new LinkedHashSet<>();
    if (fault.role() == TargetRole.DATABASE) {
      listCandidates(fault.role(), fault).stream()
          .filter(name -> !nodes.getTimeline().isUp(name))
          .forEach(names::add);
      // A report on a fault's effect can follow its confirmation.
      names.addAll(faultLog.listHeldNodes());
    } else {
      listLocations(fault).stream()
          .filter(location -> !context.fleet().isProcessRunning(location.agent(), location.name()))
          .forEach(location -> names.add(location.name()));
      recorders
          .listRecorders(status -> !RecorderSupervisor.isActive(status))
          .forEach(recorder -> names.add(recorder.name()));
      faultLog.listOpenFaults().stream()
          .map(FaultRecord::specification)
          .filter(open -> open.role() == fault.role() && open.kind().suspendsProcess())
          .forEach(open -> names.addAll(open.targets()));
    }
    names.retainAll(listCandidates(fault.role(), fault));
    return names;
  }

  /**
   * Plans the faults that start before {@code endMillis}. It stops at a crash of the coordinator,
   * because a successor starts no logged intent of the harness's own processes.
   */
  private void planFaults(long endMillis) {
    for (int index = handledIndexes.nextClearBit(0);
        index < schedule.size();
        index = handledIndexes.nextClearBit(index + 1)) {
      ScheduledFault fault = schedule.get(index);
      if (fault.startMillis() > endMillis
          || fault.specification().role() == TargetRole.COORDINATOR) {
        return;
      }
      Optional<List<String>> primaries = pollPrimaries(index);
      if (primaries.isEmpty() || faultLog.findInheritedIntent(index + 1).isPresent()) {
        continue;
      }
      ResolvedFault resolved = resolveFault(index, primaries.get());
      if (faultLog.planFault(resolved.intent())) {
        effects.prepareAgents(resolved.partsByAgent());
      }
    }
  }

  /** Returns empty while the fault at {@code index} waits for an answer about the primaries. */
  private Optional<List<String>> pollPrimaries(int index) {
    return schedule.get(index).specification().selector() == TargetSelector.PRIMARIES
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

  private record ResolvedFault(FaultRecord intent, Map<String, Fault> partsByAgent) {}

  private ResolvedFault resolveFault(int index, List<String> primaries) {
    int faultId = index + 1;
    FaultSpecification specification =
        resolveTargets(
            schedule.get(index).specification(),
            primaries,
            new Random(
                new SplittableRandom(context.getConfiguration().seed() + faultId).nextLong()));
    Map<String, Fault> parts = splitFault(specification);
    return new ResolvedFault(
        FaultRecord.createIntent(
            faultId, specification, List.copyOf(parts.keySet()), context.getWallTimeMillis()),
        parts);
  }

  private FaultSpecification resolveTargets(
      FaultSpecification fault, List<String> primaries, Random random) {
    TargetSelector selector = fault.selector();
    if (selector == TargetSelector.NAMED) {
      return fault;
    }
    if (selector == TargetSelector.MINORITY && !fault.targets().isEmpty()) {
      return fault.withTargets(
          selector,
          new MinoritySelector(
                  fault.role() == TargetRole.DATABASE
                      ? context.database().getVoterGroups(fault.computeClusterIndex())
                      : List.of(listCandidates(fault.role(), fault)))
              .selectTargets(fault.targets(), listDownProcesses(fault)));
    }
    if (selector == TargetSelector.PRIMARIES) {
      if (!primaries.isEmpty()) {
        return fault.withTargets(selector, primaries);
      }
      selector = TargetSelector.ONE;
    }
    return fault.withTargets(
        selector, selector.selectTargets(listCandidates(fault.role(), fault), random));
  }

  /** Returns the processes of {@code role}. A database fault concerns only those of its cluster. */
  private List<String> listCandidates(TargetRole role, FaultSpecification fault) {
    if (role == TargetRole.AGENT) {
      return context.fleet().listReadyAgents().stream()
          .map(AgentSession::getName)
          .sorted()
          .toList();
    }
    List<String> names = processNames.getOrDefault(role, List.of());
    return fault.role() == TargetRole.DATABASE ? selectClusterPart(names, fault) : names;
  }

  /** Returns the nodes of a database fault's cluster, or else the recorders. */
  private List<Placement.Location> listLocations(FaultSpecification fault) {
    return fault.role() == TargetRole.DATABASE
        ? selectClusterPart(context.getPlacement().nodes(), fault)
        : context.getPlacement().recorders();
  }

  private <T> List<T> selectClusterPart(List<T> elements, FaultSpecification fault) {
    return context
        .getConfiguration()
        .database()
        .selectClusterPart(elements, fault.computeClusterIndex());
  }

  private Map<String, Fault> splitFault(FaultSpecification fault) {
    Predicate<String> isReachable = context.fleet()::isAgentResponsive;
    if (fault.role() == TargetRole.AGENT || fault.role() == TargetRole.COORDINATOR) {
      // Each target ends its own process.
      return fault.targets().stream()
          .filter(isReachable.or(_ -> fault.role() == TargetRole.COORDINATOR))
          .collect(
              Collectors.toMap(
                  name -> name, _ -> new Fault.Crash(List.of(ProcessStatus.AGENT_PROCESS_NAME))));
    }
    if (fault.role() == TargetRole.DATABASE && !isClusterStarted(fault)) {
      return Map.of();
    }
    Map<String, String> agentByProcess = new HashMap<>();
    if (fault.role() != TargetRole.DATABASE || fault.shape() == PartitionShape.CLIENTS) {
      agentByProcess.putAll(movableProcessAgents.get());
    }
    listLocations(fault).forEach(location -> agentByProcess.put(location.name(), location.agent()));
    agentByProcess.values().removeIf(isReachable.negate());
    agentByProcess.keySet().removeIf(nodes.getTimeline()::hasLostData);
    return new FaultTranslator(
            listCandidates(TargetRole.DATABASE, fault),
            listCandidates(TargetRole.WORKER, fault),
            agentByProcess)
        .translateFault(fault);
  }
}
