package io.isoproof.run.incident;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.isoproof.proof.AnomalyType;
import io.isoproof.run.config.KnownAnomaly;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The anomalies of one cluster whose writes share a fault or a period. Each counted anomaly is in
 * exactly one incident. Times are measured from {@link WorkloadPeriod#startMillis}.
 *
 * @param cluster null for a history that no run recorded
 * @param anomalies the most direct type first, and then the most frequent
 * @param startMillis no write of the first type started earlier, or after {@code endMillis}. Both
 *     are null if the times are unknown
 * @param fault null unless {@code kind} is FAULT. It is a correlation in time, which does not show
 *     a cause
 * @param proofs the paths of its examples, in the order of {@code anomalies}
 * @param known whether the test's {@code known-anomalies} cover all of it
 * @param declarations those that cover it if it is known, and otherwise those that would
 */
public record Incident(
    @Nullable String cluster,
    List<Anomalies> anomalies,
    @Nullable Long startMillis,
    @Nullable Long endMillis,
    Kind kind,
    @Nullable Fault fault,
    List<String> proofs,
    boolean known,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<KnownAnomaly> declarations) {
  /**
   * Known incidents are last. Lost writes precede other direct anomalies, and those precede cycles.
   * Among each, the largest is first.
   */
  public static final Comparator<Incident> ORDER =
      Comparator.comparing(Incident::known)
          .thenComparingInt(Incident::computeTypeRank)
          .thenComparing(Comparator.comparingLong(Incident::countMostDirectAnomalies).reversed());

  /**
   * An incident's anomalies of one type.
   *
   * @param exact false if {@code count} is a lower bound
   * @param countsByNode the largest first. It omits writes whose node is not recorded
   */
  public record Anomalies(
      AnomalyType type, long count, boolean exact, Map<String, Long> countsByNode) {
    static final Comparator<Anomalies> ORDER =
        Comparator.comparingInt((Anomalies anomalies) -> rankType(anomalies.type))
            .thenComparing(Comparator.comparingLong(Anomalies::count).reversed());
  }

  /**
   * A fault of the schedule, or an unplanned stop of a node.
   *
   * @param id null for an unplanned stop
   * @param endMillis null if the fault is stuck
   * @param writes when the writes of the incident's first type happened, relative to the fault
   */
  public record Fault(
      @Nullable Integer id,
      String description,
      long startMillis,
      @Nullable Long endMillis,
      WriteTiming writes) {}

  /** What an incident's writes have in common. */
  public enum Kind {
    /** They are near one fault. */
    FAULT,
    /** Their types occur in most of the run, also without a fault. */
    CONTINUOUS,
    /** They are near each other, and not near a fault. */
    BURST,
    /** They are a burst after the workload, when only the final sweep writes. */
    SWEEP
  }

  /** The time of an incident's writes, relative to its fault. */
  public enum WriteTiming {
    BEFORE,
    DURING,
    AFTER
  }

  public Incident withProofs(List<String> paths) {
    return new Incident(
        cluster, anomalies, startMillis, endMillis, kind, fault, paths, known, declarations);
  }

  private int computeTypeRank() {
    return rankType(anomalies.getFirst().type());
  }

  private long countMostDirectAnomalies() {
    return anomalies.stream()
        .filter(part -> rankType(part.type()) == computeTypeRank())
        .mapToLong(Anomalies::count)
        .sum();
  }

  private static int rankType(AnomalyType type) {
    return type == AnomalyType.LOST_WRITE ? 0 : type.isCycle() ? 2 : 1;
  }
}
