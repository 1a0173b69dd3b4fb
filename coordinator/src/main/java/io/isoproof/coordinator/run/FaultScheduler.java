package io.isoproof.coordinator.run;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.coordinator.fault.FaultLog;
import io.isoproof.coordinator.fault.FaultTranslator;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.log.FaultRecord;
import io.isoproof.coordinator.schedule.FaultSpecification;
import io.isoproof.coordinator.schedule.ScheduledFault;
import io.isoproof.coordinator.schedule.TargetRole;
import io.isoproof.coordinator.schedule.TargetSelector;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts each scheduled fault at its time, with its targets resolved. Owned by the event loop. */
final class FaultScheduler {
  /** The search for primaries starts this long before a fault, and may delay it by as much. */
  private static final long PRIMARY_SEARCH_MILLIS = 500;

  private final RunContext context;
  private final FleetFaultEffects effects;
  private final FaultLog faultLog;
  private final Supplier<Map<String, String>> movableProcessAgents;
  private final List<ScheduledFault> schedule;
  private final Map<TargetRole, List<String>> processNames;
  private @Nullable CompletableFuture<List<String>> primarySearch;
  private int nextIndex;

  /**
   * Creates a scheduler that starts by healing the open ones among {@code loggedFaults}.
   *
   * @param movableProcessAgents returns the current agent of each worker process and the checker
   */
  FaultScheduler(
      RunContext context,
      List<FaultRecord> loggedFaults,
      Supplier<Map<String, String>> movableProcessAgents) {
    this.context = context;
    this.movableProcessAgents = movableProcessAgents;
    effects = new FleetFaultEffects(context);
    faultLog = new FaultLog(effects, context.getTimeouts().heal(), loggedFaults);
    schedule = context.getConfiguration().generateSchedule();
    processNames = context.getConfiguration().listProcessNames();
    nextIndex = loggedFaults.isEmpty() ? 0 : loggedFaults.getLast().id();
    context.loop().addPeriodicTask(Duration.ZERO, faultLog::processTimers);
  }

  FaultLog getFaultLog() {
    return faultLog;
  }

  /** Starts the faults that are due. One that ended while no coordinator was active is skipped. */
  void startDueFaults(long elapsedMillis) {
    for (; nextIndex < schedule.size(); nextIndex++) {
      ScheduledFault fault = schedule.get(nextIndex);
      long latenessMillis = elapsedMillis - fault.startMillis();
      if (latenessMillis < fault.durationMillis() + 2 * PRIMARY_SEARCH_MILLIS) {
        if (isSearchingPrimaries(fault.specification(), latenessMillis) || latenessMillis < 0) {
          return;
        }
        startFault(nextIndex + 1, fault, EventLoop.getClockMillis() - latenessMillis);
      }
      primarySearch = null;
    }
  }

  private boolean isSearchingPrimaries(FaultSpecification fault, long latenessMillis) {
    if (primarySearch == null
        && fault.selector() == TargetSelector.PRIMARIES
        && latenessMillis >= -PRIMARY_SEARCH_MILLIS) {
      primarySearch = context.database().findPrimaries();
    }
    return primarySearch != null
        && !primarySearch.isDone()
        && latenessMillis < PRIMARY_SEARCH_MILLIS;
  }

  private void startFault(int faultId, ScheduledFault fault, long scheduledMillis) {
    FaultSpecification specification =
        resolveTargets(
            fault.specification(),
            new Random(
                new SplittableRandom(context.getConfiguration().seed() + faultId).nextLong()));
    Map<String, Fault> parts = splitFault(specification);
    effects.addParts(faultId, parts);
    faultLog.startFault(
        FaultRecord.createIntent(
            faultId, specification, List.copyOf(parts.keySet()), System.currentTimeMillis()),
        scheduledMillis,
        fault.durationMillis());
  }

  private FaultSpecification resolveTargets(FaultSpecification fault, Random random) {
    TargetSelector selector = fault.selector();
    if (selector == TargetSelector.NAMED) {
      return fault;
    }
    if (selector == TargetSelector.PRIMARIES) {
      if (primarySearch != null
          && primarySearch.state() == Future.State.SUCCESS
          && !primarySearch.resultNow().isEmpty()) {
        return fault.withTargets(selector, primarySearch.resultNow());
      }
      selector = TargetSelector.ONE;
    }
    return fault.withTargets(
        selector, selector.selectTargets(listCandidates(fault.role()), random));
  }

  private List<String> listCandidates(TargetRole role) {
    return role == TargetRole.AGENT
        ? context.fleet().listReadyAgents().stream().map(AgentSession::getName).sorted().toList()
        : processNames.getOrDefault(role, List.of());
  }

  private Map<String, Fault> splitFault(FaultSpecification fault) {
    Predicate<String> isReachable = agent -> context.fleet().findReadyAgent(agent).isPresent();
    if (fault.role() == TargetRole.AGENT || fault.role() == TargetRole.COORDINATOR) {
      // Each target ends its own process.
      return fault.targets().stream()
          .filter(isReachable.or(_ -> fault.role() == TargetRole.COORDINATOR))
          .collect(
              Collectors.toMap(
                  name -> name, _ -> new Fault.Crash(List.of(ProcessStatus.AGENT_PROCESS_NAME))));
    }
    Map<String, String> agentByProcess = new HashMap<>(movableProcessAgents.get());
    Stream.concat(
            context.getPlacement().nodes().stream(), context.getPlacement().recorders().stream())
        .forEach(location -> agentByProcess.put(location.name(), location.agent()));
    agentByProcess.values().removeIf(isReachable.negate());
    return new FaultTranslator(
            listCandidates(TargetRole.DATABASE), listCandidates(TargetRole.WORKER), agentByProcess)
        .translateFault(fault);
  }
}
