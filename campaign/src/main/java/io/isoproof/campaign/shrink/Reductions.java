package io.isoproof.campaign.shrink;

import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Proposes smaller variants of a test, the most promising first. */
record Reductions(ShrinkTarget target) {
  /** The time without faults around a fault, in which the workload commits. */
  private static final long MARGIN_MILLIS = 5_000;

  private static final long MIN_MARGIN_MILLIS = 3_000;
  private static final long MIN_FAULT_MILLIS = 1_000;

  /** A smaller gain is not worth its runs. */
  private static final long MIN_GAIN_MILLIS = 2_000;

  private static final int MAX_SINGLE_FAULT_COUNT = 3;
  private static final int MAX_SHAPE_COUNT = 2;

  /** Returns variants around the incidents, from one fault up to the whole test. */
  List<TestVariant> listStartingVariants() {
    TestVariant original = target.original();
    List<TestVariant> faultFreeVariants =
        Stream.iterate(
                2 * MARGIN_MILLIS,
                millis -> millis < 3 * original.durationMillis(),
                millis -> 3 * millis)
            .map(original::removeFaults)
            .toList();
    List<TestVariant> variants = new ArrayList<>();
    if (target.isContinuous()) {
      variants.addAll(faultFreeVariants);
    }
    variants.addAll(listSingleFaultVariants());
    for (int index : target.faultIndexes().stream().limit(1).toList()) {
      ScheduledFault fault = original.faults().get(index);
      int endIndex =
          (int)
              original.faults().stream()
                  .filter(
                      other -> other.startMillis() < fault.startMillis() + fault.durationMillis())
                  .count();
      for (int count = 2; count < 2 * endIndex; count *= 2) {
        variants.add(
            original.compactFaults(
                original.faults().subList(Math.min(index, Math.max(0, endIndex - count)), endIndex),
                MARGIN_MILLIS));
      }
    }
    variants.add(original);
    return variants.stream().distinct().toList();
  }

  /** A named node may have mattered only because it was the primary. */
  private List<TestVariant> listSingleFaultVariants() {
    List<ScheduledFault> faults = new ArrayList<>();
    Set<FaultSpecification> seenFaults = new HashSet<>();
    for (int index : target.faultIndexes()) {
      ScheduledFault fault = target.original().faults().get(index);
      FaultSpecification specification = fault.specification();
      if (seenFaults.add(specification.withTargets(specification.selector(), List.of()))) {
        faults.add(fault);
      }
      FaultSpecification onPrimaries =
          specification.withTargets(TargetSelector.PRIMARIES, List.of());
      if (specification.role() == TargetRole.DATABASE
          && !specification.targets().isEmpty()
          && specification.targets().size() < target.original().nodeCount()
          && seenFaults.add(onPrimaries)) {
        faults.add(TestVariant.withSpecification(fault, onPrimaries));
      }
    }
    return faults.stream()
        .limit(MAX_SINGLE_FAULT_COUNT)
        .map(fault -> target.original().compactFaults(List.of(fault), MARGIN_MILLIS))
        .toList();
  }

  /** Returns the variants that are one step smaller than {@code variant}. */
  List<TestVariant> listSmallerVariants(TestVariant variant) {
    List<TestVariant> variants = new ArrayList<>(listFaultSubsets(variant));
    if (variant.nodeCount() > 1) {
      variants.add(variant.withNodeCount(variant.nodeCount() > 3 ? 3 : 1));
    }
    if (variant.shapes().size() > 1) {
      Stream.concat(target.proofShapes().stream(), variant.shapes().stream())
          .filter(variant.shapes()::contains)
          .distinct()
          .limit(MAX_SHAPE_COUNT)
          .map(variant::withShape)
          .forEach(variants::add);
    }
    listShorterVariants(variant)
        .filter(shorter -> shorter.durationMillis() <= variant.durationMillis() - MIN_GAIN_MILLIS)
        .forEach(variants::add);
    if (variant.faults().size() == 1) {
      variants.add(variant.removeFaults(variant.durationMillis()));
    }
    return variants;
  }

  /** Removes each half of the faults, and then each quarter. */
  private static List<TestVariant> listFaultSubsets(TestVariant variant) {
    List<TestVariant> variants = new ArrayList<>();
    int faultCount = variant.faults().size();
    for (int partCount :
        faultCount < 2 ? List.<Integer>of() : List.of(2, Math.min(4, faultCount))) {
      for (int part = 0; part < partCount; part++) {
        List<ScheduledFault> faults = new ArrayList<>(variant.faults());
        faults.subList(part * faultCount / partCount, (part + 1) * faultCount / partCount).clear();
        variants.add(variant.compactFaults(faults, MARGIN_MILLIS));
      }
    }
    return variants;
  }

  private static Stream<TestVariant> listShorterVariants(TestVariant variant) {
    if (variant.faults().isEmpty()) {
      return Stream.of(
          variant.removeFaults(
              Math.max(MIN_MARGIN_MILLIS, Math.ceilDiv(variant.durationMillis(), 2000) * 1000)));
    }
    List<ScheduledFault> halvedFaults =
        variant.faults().stream()
            .map(
                fault ->
                    new ScheduledFault(
                        fault.startMillis(),
                        Math.max(
                            Math.min(MIN_FAULT_MILLIS, fault.durationMillis()),
                            fault.durationMillis() / 2),
                        fault.specification(),
                        fault.skippable()))
            .toList();
    // Each changes one thing, so that a rejected reduction gets no second chance inside another.
    long marginMillis = Math.clamp(variant.computeLeadMillis(), MIN_MARGIN_MILLIS, MARGIN_MILLIS);
    return Stream.of(
        variant.compactFaults(variant.faults(), MIN_MARGIN_MILLIS),
        variant.compactFaults(halvedFaults, marginMillis));
  }
}
