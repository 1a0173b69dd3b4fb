package io.isoproof.report;

import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.schedule.TargetRole;
import java.util.List;
import java.util.stream.Collectors;

/** Finds what a run's faults have left untested. */
final class FaultCoverage {
  /**
   * Something that only certain faults test.
   *
   * @param requiresMajority whether the other nodes would hide the effect on a minority
   */
  record Subject(String name, boolean requiresMajority, List<String> kinds) {
    private boolean isTestedBy(FaultRecord fault, int nodeCount) {
      return kinds.contains(fault.specification().kind())
          && (!requiresMajority
              || (2 * fault.specification().targets().size() > nodeCount && !isPartial(fault)));
    }

    /** A stuck fault's detail is about its heal. Any other names a part without effect. */
    private static boolean isPartial(FaultRecord fault) {
      return fault.detail() != null && fault.state() != FaultState.STUCK;
    }

    private String formatDescription() {
      return name + (requiresMajority ? " (needs " + kinds.getFirst() + " on a majority)" : "");
    }
  }

  private static final List<Subject> SUBJECTS =
      List.of(
          new Subject("fsync", true, List.of("power-loss")),
          new Subject("crashes", false, List.of("crash", "power-loss")),
          new Subject("pauses", false, List.of("pause")),
          new Subject("partitions", false, List.of("partition")),
          new Subject("clock-offsets", false, List.of("clock-offset")),
          new Subject("disk-faults", false, List.of("disk-stall", "disk-full", "disk-error")));

  private FaultCoverage() {}

  /** Returns the subjects of no effective fault, in clusters of {@code nodeCount} nodes. */
  static List<Subject> listUntested(List<FaultRecord> faults, int nodeCount) {
    List<FaultRecord> effectiveFaults =
        faults.stream()
            .filter(FaultRecord::effective)
            .filter(fault -> fault.specification().role() == TargetRole.DATABASE)
            .toList();
    return SUBJECTS.stream()
        .filter(
            subject ->
                effectiveFaults.stream().noneMatch(fault -> subject.isTestedBy(fault, nodeCount)))
        .toList();
  }

  static String formatSubjects(List<Subject> subjects) {
    return subjects.stream().map(Subject::formatDescription).collect(Collectors.joining(", "));
  }
}
