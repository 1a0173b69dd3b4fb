package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.fault.FaultLog;
import io.isoproof.coordinator.fault.FaultTranslator;
import io.isoproof.coordinator.fault.MinoritySelector;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a scheduled fault's targets by the run's current state, and divides it among their
 * agents. Owned by the event loop.
 *
 * @param movableProcessAgents returns the current agent of each worker process and the checker
 */
record FaultResolver(
    RunContext context,
    NodeSupervisor nodes,
    RecorderSupervisor recorders,
    FaultLog faultLog,
    Supplier<Map<String, String>> movableProcessAgents,
    Map<TargetRole, List<String>> processNames) {
  record ResolvedFault(FaultRecord intent, Map<String, Fault> partsByAgent) {}

  /** The targets of {@code endingFaults} count as up, because the fault starts after those. */
  ResolvedFault resolveFault(
      int faultId,
      FaultSpecification scheduled,
      List<String> primaries,
      List<FaultRecord> endingFaults) {
    FaultSpecification specification =
        resolveTargets(
            scheduled,
            primaries,
            endingFaults,
            new Random(
                new SplittableRandom(context.getConfiguration().seed() + faultId).nextLong()));
    Map<String, Fault> parts = splitFault(specification);
    return new ResolvedFault(
        FaultRecord.createIntent(
                faultId, specification, List.copyOf(parts.keySet()), context.getWallTimeMillis())
            .withDetail(describeOmission(specification)),
        parts);
  }

  /** Names the processes that {@code fault} concerns, and that {@link #splitFault} leaves out. */
  private @Nullable String describeOmission(FaultSpecification fault) {
    if (fault.role() == TargetRole.COORDINATOR) {
      return null;
    }
    Predicate<String> isReachable = context.fleet()::isAgentResponsive;
    Predicate<String> isIncluded =
        fault.role() == TargetRole.AGENT
            ? isReachable
            : locateProcesses(fault, isReachable)::containsKey;
    List<String> concerned =
        fault.affectsNodeLinks() && !fault.affectsClientLinks()
            ? listCandidates(fault.role(), fault)
            : fault.targets();
    List<String> omitted = concerned.stream().filter(isIncluded.negate()).toList();
    return omitted.isEmpty()
        ? null
        : "omits what has no reachable agent or no data: " + String.join(", ", omitted);
  }

  private FaultSpecification resolveTargets(
      FaultSpecification fault,
      List<String> primaries,
      List<FaultRecord> endingFaults,
      Random random) {
    TargetSelector selector = fault.selector();
    if (selector == TargetSelector.NAMED) {
      return fault;
    }
    if (selector == TargetSelector.MINORITY && !fault.targets().isEmpty()) {
      Set<String> downProcesses = listDownProcesses(fault);
      endingFaults.forEach(
          ending -> ending.specification().targets().forEach(downProcesses::remove));
      return fault.withTargets(
          selector, createMinoritySelector(fault).selectTargets(fault.targets(), downProcesses));
    }
    if (selector == TargetSelector.PRIMARIES) {
      if (!primaries.isEmpty() && !selectsWholeCluster(fault, primaries)) {
        return fault.withTargets(selector, primaries);
      }
      selector = TargetSelector.ONE;
    } else if (selector == TargetSelector.SECONDARIES) {
      List<String> secondaries = new ArrayList<>(listCandidates(fault.role(), fault));
      if (secondaries.removeAll(Set.copyOf(primaries)) && !secondaries.isEmpty()) {
        return fault.withTargets(selector, List.copyOf(secondaries));
      }
      selector = TargetSelector.ONE;
    }
    return fault.withTargets(
        selector, selector.selectTargets(listCandidates(fault.role(), fault), random));
  }

  /**
   * Returns whether {@code primaries} are all of several nodes. Such a fault would isolate them
   * from nothing, or stop the whole cluster, unless it is a partition that divides its targets.
   */
  private boolean selectsWholeCluster(FaultSpecification fault, List<String> primaries) {
    return primaries.size() > 1
        && !fault.dividesTargets()
        && Set.copyOf(primaries).containsAll(listCandidates(fault.role(), fault));
  }

  private MinoritySelector createMinoritySelector(FaultSpecification fault) {
    return new MinoritySelector(
        fault.role() == TargetRole.DATABASE
            ? context.database().getVoterGroups(fault.computeClusterIndex())
            : List.of(listCandidates(fault.role(), fault)));
  }

  /** Returns whether targets that were chosen as a minority would now stop a majority. */
  boolean exceedsMinority(FaultSpecification fault) {
    return fault.selector() == TargetSelector.MINORITY
        && !createMinoritySelector(fault).admitsTargets(fault.targets(), listDownProcesses(fault));
  }

  /** Returns why {@code fault} must not remove its targets now, if it is of such a kind. */
  Optional<String> findRemovalProblem(FaultSpecification fault) {
    if (!fault.removesNodes()) {
      return Optional.empty();
    }
    if (!fault.targets().stream().allMatch(nodes.getTimeline()::hasBeenUp)) {
      return Optional.of("a target has never been ready"); // No heal waits for such a node.
    }
    Set<String> absentNodes = new TreeSet<>(faultLog.listRemovedNodes());
    absentNodes.addAll(fault.targets());
    listCandidates(TargetRole.DATABASE, fault).stream()
        .filter(nodes::isNodeLost)
        .forEach(absentNodes::add);
    return context.database().getVoterGroups(fault.computeClusterIndex()).stream()
        .filter(voters -> voters.stream().anyMatch(fault.targets()::contains))
        .filter(
            voters -> 2 * voters.stream().filter(absentNodes::contains).count() >= voters.size())
        .findAny()
        .map(_ -> "with the nodes that are lost or removed, its targets would be no minority");
  }

  /** Returns the nodes of the cluster of {@code fault} that are up. */
  List<String> listUpNodes(FaultSpecification fault) {
    return listCandidates(TargetRole.DATABASE, fault).stream()
        .filter(nodes.getTimeline()::isUp)
        .toList();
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
    return fault.role() == TargetRole.DATABASE
        ? context
            .getConfiguration()
            .database()
            .selectClusterPart(names, fault.computeClusterIndex())
        : names;
  }

  /** Returns the nodes of a database fault's cluster, or else the recorders. */
  private List<Placement.Location> listLocations(FaultSpecification fault) {
    return fault.role() == TargetRole.DATABASE
        ? context.listNodeLocations(fault.computeClusterIndex())
        : context.getPlacement().recorders();
  }

  Map<String, Fault> splitFault(FaultSpecification fault) {
    Predicate<String> isReachable = context.fleet()::isAgentResponsive;
    if (fault.role() == TargetRole.AGENT || fault.role() == TargetRole.COORDINATOR) {
      // Each target ends its own process.
      return fault.targets().stream()
          .filter(isReachable.or(_ -> fault.role() == TargetRole.COORDINATOR))
          .collect(
              Collectors.toMap(
                  name -> name,
                  _ ->
                      new Fault.ProcessFault(
                          FaultTypes.CRASH, List.of(ProcessStatus.AGENT_PROCESS_NAME))));
    }
    return translateFault(fault, isReachable);
  }

  /**
   * Returns an unreachable agent without whose rules a running machine would keep links that {@code
   * fault} affects.
   */
  Optional<String> findMissingAgent(FaultSpecification fault) {
    if (!fault.affectsNodeLinks()) {
      return Optional.empty();
    }
    Predicate<String> isReachable = context.fleet()::isAgentResponsive;
    return translateFault(fault, isReachable.or(agent -> !context.machines().isSilent(agent)))
        .keySet()
        .stream()
        .filter(isReachable.negate())
        .findFirst();
  }

  private Map<String, Fault> translateFault(
      FaultSpecification fault, Predicate<String> agentFilter) {
    if (fault.role() == TargetRole.DATABASE
        && !context.clusters().isStarted(fault.computeClusterIndex())) {
      return Map.of();
    }
    return new FaultTranslator(
            listCandidates(TargetRole.DATABASE, fault),
            listClientAgents(fault, agentFilter),
            locateProcesses(fault, agentFilter))
        .translateFault(fault);
  }

  /** Includes the agents to which a worker process can move during {@code fault}. */
  private Set<String> listClientAgents(FaultSpecification fault, Predicate<String> agentFilter) {
    if (!fault.affectsClientLinks()) {
      return Set.of();
    }
    Set<String> agents = new TreeSet<>(locateWorkers(fault, agentFilter).values());
    context.fleet().listReadyAgents().stream()
        .map(AgentSession::getDescription)
        .filter(agent -> agent.roles().contains(Role.WORKER))
        .filter(agent -> !agent.missingRequirements().containsKey(fault.kind()))
        .map(AgentDescription::name)
        .filter(context.fleet()::isAgentResponsive)
        .forEach(agents::add);
    return agents;
  }

  /** Returns the agent of each worker process that {@code fault} concerns, if that is reachable. */
  Map<String, String> locateWorkers(FaultSpecification fault) {
    return locateWorkers(fault, context.fleet()::isAgentResponsive);
  }

  private Map<String, String> locateWorkers(
      FaultSpecification fault, Predicate<String> agentFilter) {
    Map<String, String> agentByWorker = new TreeMap<>(locateProcesses(fault, agentFilter));
    agentByWorker.keySet().retainAll(Set.copyOf(listCandidates(TargetRole.WORKER, fault)));
    return agentByWorker;
  }

  private Map<String, String> locateProcesses(
      FaultSpecification fault, Predicate<String> agentFilter) {
    Map<String, String> agentByProcess = new HashMap<>();
    if (fault.role() != TargetRole.DATABASE || fault.affectsClientLinks()) {
      agentByProcess.putAll(movableProcessAgents.get());
    }
    listLocations(fault).forEach(location -> agentByProcess.put(location.name(), location.agent()));
    agentByProcess.values().removeIf(agentFilter.negate());
    agentByProcess.keySet().removeIf(nodes.getTimeline()::hasLostData);
    return agentByProcess;
  }

  /** Returns whether a fault on a minority of the recorders would leave no majority active. */
  boolean wouldStopRecording(FaultSpecification fault) {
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
      names.addAll(faultLog.listRemovedNodes());
    } else {
      listLocations(fault).stream()
          .filter(location -> !context.fleet().isProcessRunning(location.agent(), location.name()))
          .forEach(location -> names.add(location.name()));
      recorders
          .listRecorders(status -> !RecorderSupervisor.isActive(status))
          .forEach(recorder -> names.add(recorder.name()));
      faultLog.listOpenFaults().stream()
          .map(FaultRecord::specification)
          .filter(open -> open.role() == fault.role() && open.effect().haltsTargets())
          .forEach(open -> names.addAll(open.targets()));
    }
    names.retainAll(listCandidates(fault.role(), fault));
    return names;
  }
}
