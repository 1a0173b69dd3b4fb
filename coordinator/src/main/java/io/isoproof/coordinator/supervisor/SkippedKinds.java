package io.isoproof.coordinator.supervisor;

import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps skips from removing a kind of database fault from a run, which could then not pass. Owned
 * by the event loop.
 */
final class SkippedKinds {
  private final Set<String> startedKinds = new HashSet<>();

  /** The skipped faults of the other kinds, oldest first. */
  private final List<FaultSpecification> skippedFaults = new ArrayList<>();

  private final boolean faultsOverlap;

  SkippedKinds(boolean faultsOverlap) {
    this.faultsOverlap = faultsOverlap;
  }

  void recordStart(FaultSpecification fault) {
    if (fault.role() == TargetRole.DATABASE && startedKinds.add(fault.kind())) {
      skippedFaults.removeIf(skipped -> skipped.kind().equals(fault.kind()));
    }
  }

  void recordSkip(FaultSpecification fault) {
    if (!startedKinds.contains(fault.kind())) {
      skippedFaults.add(fault);
    }
  }

  /**
   * Returns the fault to start in place of the random fault {@code scheduled}. If that would repeat
   * a kind, it is a skipped fault of the same cluster whose kind has never started.
   */
  FaultSpecification selectFault(FaultSpecification scheduled) {
    return skippedFaults.stream()
        .filter(
            skipped ->
                skipped.cluster() == scheduled.cluster() && startedKinds.contains(scheduled.kind()))
        .filter(skipped -> !faultsOverlap || keepsMajorityRunning(skipped, scheduled))
        .findFirst()
        .orElse(scheduled);
  }

  /**
   * Of overlapping faults that halt nodes, all but the first target a minority, which includes the
   * nodes that are down. A replacement must keep that rule.
   */
  private static boolean keepsMajorityRunning(
      FaultSpecification skipped, FaultSpecification scheduled) {
    return !skipped.effect().disablesTargets()
        || (scheduled.effect().disablesTargets()
            && (scheduled.selector() != TargetSelector.MINORITY
                || skipped.selector() == TargetSelector.MINORITY));
  }
}
