package io.isoproof.run.incident;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static java.util.stream.Collectors.toList;

import io.isoproof.proof.AnomalyType;
import io.isoproof.run.config.KnownAnomaly;
import io.isoproof.run.incident.Incident.Anomalies;
import io.isoproof.run.incident.Incident.WriteTiming;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The counts that form one {@link Incident}.
 *
 * @param intervals not empty. Either all have a time or none has
 */
record IntervalGroup(
    List<CountedInterval> intervals, @Nullable Disruption disruption, boolean continuous) {
  int getClusterIndex() {
    return intervals.getFirst().group().clusterIndex();
  }

  boolean hasTime() {
    return intervals.getFirst().hasTime();
  }

  long findStartSecond() {
    return intervals.stream().mapToLong(CountedInterval::startSecond).min().orElseThrow();
  }

  long findEndSecond() {
    return intervals.stream().mapToLong(CountedInterval::getEndSecond).max().orElseThrow();
  }

  @Nullable String getFaultKind() {
    return disruption == null ? null : disruption.faultKind();
  }

  /** Returns the group of the intervals that pass {@code filter}, unless there is none. */
  Optional<IntervalGroup> selectIntervals(Predicate<CountedInterval> filter) {
    return Optional.of(intervals.stream().filter(filter).toList())
        .filter(selected -> !selected.isEmpty())
        .map(selected -> new IntervalGroup(selected, disruption, continuous));
  }

  /** Returns the incident without its proofs. */
  Incident createIncident(
      @Nullable String cluster,
      WorkloadPeriod period,
      boolean isKnown,
      List<KnownAnomaly> declarations) {
    long originMillis = period.startMillis();
    Map<AnomalyType, List<CountedInterval>> intervalsByType =
        intervals.stream().collect(groupingBy(CountedInterval::getType, TreeMap::new, toList()));
    List<Anomalies> anomalies =
        intervalsByType.values().stream()
            .map(IntervalGroup::sumAnomalies)
            .sorted(Anomalies.ORDER)
            .toList();
    // Cycles that follow from a loss have later writes, which would misdate the loss.
    IntervalGroup firstType =
        new IntervalGroup(
            requireNonNull(intervalsByType.get(anomalies.getFirst().type())),
            disruption,
            continuous);
    return new Incident(
        cluster,
        anomalies,
        hasTime() ? Math.max(0, firstType.findStartSecond() * 1000 - originMillis) : null,
        hasTime() ? firstType.findEndSecond() * 1000 - originMillis : null,
        classifyKind(period),
        disruption == null
            ? null
            : new Incident.Fault(
                disruption.faultId(),
                disruption.description(),
                disruption.startMillis() - originMillis,
                disruption.endMillis() == Disruption.NO_END
                    ? null
                    : disruption.endMillis() - originMillis,
                firstType.classifyWrites(disruption)),
        List.of(),
        isKnown,
        declarations);
  }

  private Incident.Kind classifyKind(WorkloadPeriod period) {
    if (disruption != null) {
      return Incident.Kind.FAULT;
    }
    if (continuous) {
      return Incident.Kind.CONTINUOUS;
    }
    return findStartSecond() * 1000 > period.endMillis()
        ? Incident.Kind.SWEEP
        : Incident.Kind.BURST;
  }

  /** An interval that contains the start of the fault does not show a write during it. */
  private WriteTiming classifyWrites(Disruption fault) {
    if (intervals.stream()
        .allMatch(interval -> interval.startSecond() * 1000 < fault.startMillis())) {
      return WriteTiming.BEFORE;
    }
    return findStartSecond() * 1000 >= fault.endMillis() ? WriteTiming.AFTER : WriteTiming.DURING;
  }

  private static Anomalies sumAnomalies(List<CountedInterval> ofType) {
    Map<String, Long> countsByNode = new LinkedHashMap<>();
    ofType.stream()
        .filter(interval -> interval.group().node() != null)
        .collect(
            groupingBy(
                interval -> interval.group().node(),
                TreeMap::new,
                summingLong(CountedInterval::count)))
        .entrySet()
        .stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .forEach(entry -> countsByNode.put(entry.getKey(), entry.getValue()));
    AnomalyType type = ofType.getFirst().getType();
    return new Anomalies(
        type,
        CountedInterval.sumCounts(ofType),
        !type.isCycle() && ofType.stream().allMatch(interval -> interval.group().exact()),
        countsByNode);
  }
}
