package io.isoproof.campaign.shrink;

import io.isoproof.report.Formats;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.util.ArrayList;
import java.util.List;

/**
 * The parts of a test that are shrunk. It has one cluster.
 *
 * @param faults in the order of their starts
 * @param shapes the names of the workload's shapes
 */
public record TestVariant(
    List<ScheduledFault> faults, long durationMillis, int nodeCount, List<String> shapes) {

  /**
   * Returns the variant with {@code newFaults}, in which at most {@code marginMillis} without a
   * fault precede each fault, and follow the last.
   */
  TestVariant compactFaults(List<ScheduledFault> newFaults, long marginMillis) {
    List<ScheduledFault> movedFaults = new ArrayList<>();
    long removedMillis = 0;
    long endMillis = 0;
    for (ScheduledFault fault : newFaults) {
      removedMillis += Math.max(0, fault.startMillis() - endMillis - marginMillis);
      endMillis = Math.max(endMillis, fault.startMillis() + fault.durationMillis());
      movedFaults.add(
          new ScheduledFault(
              fault.startMillis() - removedMillis,
              fault.durationMillis(),
              fault.specification(),
              fault.skippable() && !movedFaults.isEmpty()));
    }
    long wholeSeconds = Math.ceilDiv(endMillis - removedMillis + marginMillis, 1000);
    return new TestVariant(
        movedFaults, Math.min(durationMillis, wholeSeconds * 1000), nodeCount, shapes);
  }

  /** Returns the time before the first fault, or 0 without one. */
  long computeLeadMillis() {
    return faults.isEmpty() ? 0 : faults.getFirst().startMillis();
  }

  TestVariant removeFaults(long newDurationMillis) {
    return new TestVariant(
        List.of(), Math.min(durationMillis, newDurationMillis), nodeCount, shapes);
  }

  TestVariant withShape(String name) {
    return new TestVariant(faults, durationMillis, nodeCount, List.of(name));
  }

  /** Renames the nodes that faults name, so that as many of them as possible remain. */
  TestVariant withNodeCount(int newCount) {
    List<String> keptNames =
        faults.stream()
            .map(ScheduledFault::specification)
            .filter(fault -> fault.role() == TargetRole.DATABASE)
            .flatMap(fault -> fault.targets().stream())
            .distinct()
            .limit(newCount)
            .toList();
    return new TestVariant(
        faults.stream()
            .map(fault -> withSpecification(fault, renameTargets(fault.specification(), keptNames)))
            .toList(),
        durationMillis,
        newCount,
        shapes);
  }

  private FaultSpecification renameTargets(FaultSpecification fault, List<String> keptNames) {
    if (fault.role() != TargetRole.DATABASE || fault.targets().isEmpty()) {
      return fault;
    }
    int targetCount = fault.targets().size();
    if (fault.selector() == TargetSelector.MINORITY) {
      return fault.withTargets(TargetSelector.MINORITY, List.of());
    }
    if (targetCount == nodeCount) {
      return fault.withTargets(TargetSelector.ALL, List.of());
    }
    if (targetCount > 1 && !fault.dividesTargets()) {
      return fault.withTargets(
          2 * targetCount > nodeCount ? TargetSelector.MAJORITY : TargetSelector.MINORITY,
          List.of());
    }
    List<String> names =
        fault.targets().stream()
            .filter(keptNames::contains)
            .map(name -> "n" + (keptNames.indexOf(name) + 1))
            .toList();
    return fault.withTargets(names.isEmpty() ? TargetSelector.ONE : TargetSelector.NAMED, names);
  }

  static ScheduledFault withSpecification(ScheduledFault fault, FaultSpecification specification) {
    return new ScheduledFault(
        fault.startMillis(), fault.durationMillis(), specification, fault.skippable());
  }

  /** Returns a text such as {@code 1 fault (crash), 3 nodes, shape hot, 12s}. */
  public String formatSummary() {
    return String.join(
        ", ",
        Formats.formatAmount(faults.size(), "fault")
            + (faults.size() == 1 ? " (" + faults.getFirst().specification().kind() + ")" : ""),
        Formats.formatAmount(nodeCount, "node"),
        shapes.size() == 1 ? "shape " + shapes.getFirst() : shapes.size() + " shapes",
        Quantities.formatMillis(durationMillis));
  }
}
