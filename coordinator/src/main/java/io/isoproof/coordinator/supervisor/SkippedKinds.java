package io.isoproof.coordinator.supervisor;

import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.TargetRole;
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
   * a kind, it is a skipped fault of the same cluster whose kind has never started. One that halts
   * nodes replaces no overlapping fault, because together they could halt a majority.
   */
  FaultSpecification selectFault(FaultSpecification scheduled) {
    return skippedFaults.stream()
        .filter(
            skipped ->
                skipped.cluster() == scheduled.cluster() && startedKinds.contains(scheduled.kind()))
        .filter(skipped -> !(faultsOverlap && skipped.effect().haltsTargets()))
        .findFirst()
        .orElse(scheduled);
  }
}
