package io.isoproof.run.schedule;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Random faults that overlap. All start before the first one ends, so none falls into another's
 * recovery, and the interval after them is free of faults (journal/fault-types.md).
 */
final class FaultBurst {
  private static final Set<TargetSelector> REPLACEABLE_SELECTORS =
      EnumSet.of(TargetSelector.ANY, TargetSelector.ONE, TargetSelector.MINORITY);

  private final long startMillis;
  private final ScheduleOptions options;
  private final Map<TargetRole, List<String>> processNames;
  private final List<ScheduledFault> faults = new ArrayList<>();

  FaultBurst(
      long startMillis, ScheduleOptions options, Map<TargetRole, List<String>> processNames) {
    this.startMillis = startMillis;
    this.options = options;
    this.processNames = processNames;
  }

  /**
   * Returns {@code fault} as it can join the earlier faults, if it can. A further fault that halts
   * processes targets a minority, which the coordinator chooses from those that are down first. A
   * fault that impairs a node never follows one, because it has no effect on a halted target.
   */
  Optional<FaultSpecification> admitFault(FaultSpecification fault) {
    if (faults.isEmpty() || faults.size() == options.concurrency()) {
      return Optional.empty();
    }
    int processCount = processNames.getOrDefault(fault.role(), List.of()).size();
    int haltedCount =
        faults.stream()
            .map(ScheduledFault::specification)
            .filter(other -> other.role() == fault.role() && other.effect().disablesTargets())
            .mapToInt(
                other ->
                    other.selector() == TargetSelector.SECONDARIES
                        ? processCount
                        : Math.max(1, other.targets().size()))
            .sum();
    if (haltedCount == 0 || fault.impairsLinks()) {
      return Optional.of(fault);
    }
    boolean canHaltMore =
        fault.effect().disablesTargets()
            && haltedCount < (processCount - 1) / 2
            && fault.targets().isEmpty()
            && REPLACEABLE_SELECTORS.contains(fault.selector());
    return canHaltMore
        ? Optional.of(fault.withTargets(TargetSelector.MINORITY, List.of()))
        : Optional.empty();
  }

  void addFault(ScheduledFault fault) {
    faults.add(fault);
  }

  long computeNextStartMillis() {
    return startMillis
        + faults.size()
            * options.duration().toMillis()
            / 2
            / Math.max(1, options.concurrency() - 1);
  }

  long getEndMillis() {
    return faults.stream()
        .mapToLong(fault -> fault.startMillis() + fault.durationMillis())
        .max()
        .orElse(startMillis);
  }
}
