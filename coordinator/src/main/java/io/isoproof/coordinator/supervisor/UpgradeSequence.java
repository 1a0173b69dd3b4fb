package io.isoproof.coordinator.supervisor;

import io.isoproof.coordinator.fault.FaultEffects;
import io.isoproof.coordinator.fault.FaultLog;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduledFault;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Keeps a rolling upgrade to one node at a time. A step waits until its cluster's previous one is
 * healed, no other fault stops the node of either, and its agent is responsive or lost. A late step
 * keeps its duration. A stuck step ends the upgrade. Owned by the event loop.
 */
final class UpgradeSequence {
  private final List<ScheduledFault> schedule;
  private final IntPredicate isHandled;
  private final FaultLog faultLog;
  private final FaultEffects effects;
  private final Set<Integer> skippedIndexes = new HashSet<>();

  /** For each step's index in the schedule, that of the previous step, or -1. */
  private final Map<Integer, Integer> previousIndexByIndex = new HashMap<>();

  private final Map<Integer, Long> startMillisByIndex = new HashMap<>();

  /** {@code isHandled} tells whether the fault at an index was started, or will never start. */
  UpgradeSequence(
      List<ScheduledFault> schedule,
      IntPredicate isHandled,
      FaultLog faultLog,
      FaultEffects effects) {
    this.schedule = schedule;
    this.isHandled = isHandled;
    this.faultLog = faultLog;
    this.effects = effects;
    Map<Integer, Integer> lastIndexByCluster = new HashMap<>();
    for (int index = 0; index < schedule.size(); index++) {
      FaultSpecification fault = schedule.get(index).specification();
      if (fault.hasType(FaultTypes.UPGRADE)) {
        previousIndexByIndex.put(index, lastIndexByCluster.getOrDefault(fault.cluster(), -1));
        lastIndexByCluster.put(fault.cluster(), index);
      }
    }
  }

  /**
   * Returns whether the fault at {@code index} is a step that must wait for another fault or its
   * agent.
   */
  boolean isWaiting(int index) {
    Integer previousIndex = previousIndexByIndex.get(index);
    if (previousIndex == null) {
      return false;
    }
    // A correct database may refuse to open the files that a crash of its earlier version has left.
    if (isTargetDisrupted(index) || isAgentAbsent(index)) {
      startMillisByIndex.remove(index);
      return true;
    }
    // A step is healed before its node is ready if another fault keeps that node down.
    return previousIndex >= 0
        && (!isHandled.test(previousIndex)
            || isTargetDisrupted(previousIndex)
            || findOpenFault(previousIndex)
                .filter(fault -> !fault.isStuckOnlyOnLostMachines())
                .isPresent());
  }

  private boolean isAgentAbsent(int index) {
    FaultSpecification step = schedule.get(index).specification();
    return step.targets().stream()
        .map(effects.locateNodes(step)::get)
        .anyMatch(agent -> !effects.isAgentResponsive(agent) && !effects.isMachineLost(agent));
  }

  /**
   * Returns whether {@code fault} could stop a node before a started step has stopped it cleanly.
   */
  boolean wouldPreemptStep(FaultSpecification fault) {
    return faultLog.listOpenFaults().stream()
        .filter(open -> open.state() == FaultState.INTENDED)
        .map(FaultRecord::specification)
        .anyMatch(step -> step.hasType(FaultTypes.UPGRADE) && mayStop(fault, step.targets()));
  }

  private static boolean mayStop(FaultSpecification fault, List<String> nodes) {
    return (fault.effect().mayStopTargets() || FaultTypes.requiresVolume(fault.kind()))
        && !Collections.disjoint(fault.targets(), nodes);
  }

  /** Returns whether a fault that is not stuck may stop the node of the step at {@code index}. */
  private boolean isTargetDisrupted(int index) {
    List<String> targets = schedule.get(index).specification().targets();
    return faultLog.listOpenFaults().stream()
        .filter(fault -> fault.state() != FaultState.STUCK)
        .anyMatch(fault -> mayStop(fault.specification(), targets));
  }

  /** Returns whether the fault at {@code index} is a step after one that is or was stuck. */
  boolean hasEndedBefore(int index) {
    int previousIndex = previousIndexByIndex.getOrDefault(index, -1);
    return previousIndex >= 0
        && (skippedIndexes.contains(previousIndex)
            || findOpenFault(previousIndex)
                .filter(fault -> fault.state() == FaultState.STUCK)
                .filter(fault -> !fault.isStuckOnlyOnLostMachines())
                .isPresent());
  }

  void recordSkip(int index) {
    skippedIndexes.add(index);
  }

  private Optional<FaultRecord> findOpenFault(int index) {
    return faultLog.listOpenFaults().stream().filter(fault -> fault.id() == index + 1).findFirst();
  }

  /** Returns the start of the fault at {@code index}, which is due at {@code elapsedMillis}. */
  long resolveStartMillis(int index, long elapsedMillis) {
    long plannedMillis = schedule.get(index).startMillis();
    if (!previousIndexByIndex.containsKey(index)) {
      return plannedMillis;
    }
    boolean isLate = elapsedMillis - plannedMillis > FaultLog.MAX_TOLERATED_LATENESS_MILLIS;
    return startMillisByIndex.computeIfAbsent(index, _ -> isLate ? elapsedMillis : plannedMillis);
  }
}
