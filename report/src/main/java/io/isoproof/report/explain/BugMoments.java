package io.isoproof.report.explain;

import static java.util.Objects.requireNonNullElse;

import io.isoproof.api.FaultParameter.SignedDuration;
import io.isoproof.history.Timing;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import io.isoproof.report.RunDetails;
import io.isoproof.run.incident.Incident;
import io.isoproof.run.incident.ProofWrites;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.schedule.TargetRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When the subject of a bundle happened, and what disturbed its cluster then. Times are wall times.
 *
 * @param writeMillis the starts of the affected writes, or the time of a finding. The first is the
 *     one at which the anomaly is counted. Empty if none is known
 * @param faults those within {@link #NEARBY_MILLIS} of a write, and the incident's, by their start
 * @param logWindows the periods whose log lines can show the cause
 */
record BugMoments(List<Long> writeMillis, List<NearbyFault> faults, List<TimeWindow> logWindows) {
  static final long NEARBY_MILLIS = 60_000;
  private static final SignedDuration CLOCK_OFFSET = new SignedDuration("offset", Duration.ZERO);
  private static final int MAX_WRITE_COUNT = 8;
  private static final int MAX_FAULT_COUNT = 20;

  /** A crash loses the writes just before it, and a failover takes a while to show in the logs. */
  private static final long LEAD_MILLIS = 5_000;

  private static final long TRAIL_MILLIS = 15_000;

  /**
   * A fault that took effect, or an unplanned interruption of a node.
   *
   * @param endMillis null if it never ended
   */
  record NearbyFault(String name, String description, long startMillis, @Nullable Long endMillis) {
    long measureDistanceMillis(List<Long> timesMillis) {
      TimeWindow period =
          new TimeWindow(startMillis, requireNonNullElse(endMillis, Long.MAX_VALUE));
      return timesMillis.stream().mapToLong(period::measureDistanceMillis).min().orElse(0);
    }
  }

  static BugMoments locateSubject(
      BugSubject subject, @Nullable TestedCluster cluster, List<KeyTimeline> timelines) {
    List<Long> writeMillis = listWriteMillis(subject, timelines);
    Optional<NearbyFault> incidentFault = findIncidentFault(subject);
    List<NearbyFault> faults =
        Stream.concat(
                incidentFault.stream(),
                (cluster == null ? Stream.<NearbyFault>empty() : streamFaults(subject, cluster))
                    .filter(fault -> fault.measureDistanceMillis(writeMillis) <= NEARBY_MILLIS)
                    .sorted(
                        writeMillis.isEmpty()
                            ? Comparator.comparingLong(NearbyFault::startMillis).reversed()
                            : Comparator.comparingLong(
                                fault -> fault.measureDistanceMillis(writeMillis))))
            .distinct()
            .limit(MAX_FAULT_COUNT)
            .sorted(Comparator.comparingLong(NearbyFault::startMillis))
            .toList();

    List<Long> momentsMillis = new ArrayList<>(writeMillis);
    for (NearbyFault fault : faults) {
      // A rollback follows the heal, which can be long after the writes.
      if (incidentFault.equals(Optional.of(fault))
          || (!writeMillis.isEmpty() && fault.measureDistanceMillis(writeMillis) == 0)) {
        momentsMillis.add(fault.startMillis);
        Optional.ofNullable(fault.endMillis).ifPresent(momentsMillis::add);
      }
    }
    return new BugMoments(
        writeMillis,
        faults,
        TimeWindow.mergeWindows(
            momentsMillis.stream()
                .map(millis -> new TimeWindow(millis - LEAD_MILLIS, millis + TRAIL_MILLIS))
                .toList()));
  }

  private static List<Long> listWriteMillis(BugSubject subject, List<KeyTimeline> timelines) {
    Proof proof = subject.proof();
    List<Long> timesMillis = proof == null ? List.of() : listProofWriteMillis(proof, timelines);
    if (!timesMillis.isEmpty()) {
      return timesMillis;
    }
    Long elapsedMillis =
        subject.incident() != null
            ? subject.incident().incident().startMillis()
            : subject.finding() != null ? subject.finding().timeMillis() : null;
    return elapsedMillis == null
        ? List.of()
        : subject.findOriginMillis().map(origin -> origin + elapsedMillis).stream().toList();
  }

  /** The timelines have the writers that a proof of two reads, or of one, does not quote. */
  private static List<Long> listProofWriteMillis(Proof proof, List<KeyTimeline> timelines) {
    CitedAppends citations = CitedAppends.collectCitations(proof);
    ProofTransaction countedWriter = ProofWrites.selectWriter(proof);
    LongStream quotedMicros =
        Stream.concat(Stream.of(countedWriter), proof.transactions().stream())
            .filter(writer -> !writer.sweep())
            .filter(writer -> writer.operations().stream().anyMatch(citations::containsOperation))
            .mapToLong(writer -> writer.timing().wallStartMicros());
    LongStream otherMicros =
        timelines.stream()
            .flatMap(
                timeline ->
                    timeline.entries().stream()
                        .filter(entry -> !entry.sweep())
                        .filter(
                            entry ->
                                entry.appends().stream()
                                    .anyMatch(
                                        element ->
                                            citations.containsAppend(timeline.key(), element))))
            .mapToLong(KeyTimeline.Entry::startMicros);
    List<Long> timesMillis = convertStarts(LongStream.concat(quotedMicros, otherMicros));
    return timesMillis.isEmpty()
        ? convertStarts(LongStream.of(countedWriter.timing().wallStartMicros()))
        : timesMillis;
  }

  private static List<Long> convertStarts(LongStream startsMicros) {
    return startsMicros
        .filter(micros -> micros != Timing.UNKNOWN)
        .mapToObj(micros -> micros / 1000)
        .distinct()
        .limit(MAX_WRITE_COUNT)
        .toList();
  }

  private static Optional<NearbyFault> findIncidentFault(BugSubject subject) {
    Incident.Fault fault =
        subject.incident() == null ? null : subject.incident().incident().fault();
    return fault == null
        ? Optional.empty()
        : subject
            .findOriginMillis()
            .map(
                origin ->
                    new NearbyFault(
                        formatName(fault.id()),
                        fault.description(),
                        origin + fault.startMillis(),
                        fault.endMillis() == null ? null : origin + fault.endMillis()));
  }

  private static String formatName(@Nullable Integer faultId) {
    return faultId == null ? "unplanned" : "fault " + faultId;
  }

  private static Stream<NearbyFault> streamFaults(BugSubject subject, TestedCluster cluster) {
    RunDetails details = subject.results().details();
    if (details == null) {
      return Stream.empty();
    }
    // Results without an origin are of a release that recorded no interruption.
    long originMillis = subject.findOriginMillis().orElse(0L);
    List<String> nodes = cluster.listProcesses(TargetRole.DATABASE);
    List<String> workers = cluster.listProcesses(TargetRole.WORKER);
    return Stream.concat(
        details.listFaults().stream()
            .filter(FaultRecord::effective)
            .filter(
                fault ->
                    fault.specification().role() == TargetRole.DATABASE
                        ? fault.specification().computeClusterIndex() == cluster.index()
                        : fault.specification().targets().stream().anyMatch(workers::contains))
            .map(
                fault ->
                    new NearbyFault(
                        formatName(fault.id()),
                        fault.specification().formatDescription(),
                        fault.computeStartMillis(),
                        fault.healedAtMillis())),
        details.interruptions().stream()
            .map(scoped -> scoped.value())
            .filter(interval -> nodes.contains(interval.node()))
            .map(
                interval ->
                    new NearbyFault(
                        formatName(null),
                        interval.node() + " " + interval.reason(),
                        originMillis + interval.startMillis(),
                        interval.endMillis() == null
                            ? null
                            : originMillis + interval.endMillis())));
  }

  /** Returns {@link #writeMillis}, also as the clock of {@code node} shows them during a fault. */
  List<Long> listWriteMillisOnNode(String node, BugSubject subject) {
    List<Long> timesMillis = new ArrayList<>(writeMillis);
    for (ClockShift shift : listClockShifts(node, subject)) {
      writeMillis.stream()
          .filter(millis -> shift.period.measureDistanceMillis(millis) == 0)
          .forEach(millis -> timesMillis.add(millis + shift.offsetMillis));
    }
    return timesMillis;
  }

  private record ClockShift(TimeWindow period, long offsetMillis) {}

  private static List<ClockShift> listClockShifts(String node, BugSubject subject) {
    return subject.results().findDetails().map(RunDetails::listFaults).orElse(List.of()).stream()
        .filter(fault -> fault.specification().kind().equals("clock-offset"))
        .filter(fault -> fault.specification().targets().contains(node))
        .map(
            fault ->
                new ClockShift(
                    new TimeWindow(
                        fault.computeStartMillis(),
                        requireNonNullElse(fault.healedAtMillis(), Long.MAX_VALUE)),
                    CLOCK_OFFSET.getValue(fault.specification().parameters()).toMillis()))
        .toList();
  }

  /**
   * Returns a reader of the {@link #logWindows}, also as a clock that a fault offset shows them.
   */
  LogReader createLogReader(NodeLog log, BugSubject subject) {
    List<TimeWindow> windows = new ArrayList<>(logWindows);
    long maxOffsetMillis = 0;
    for (ClockShift shift : listClockShifts(log.node(), subject)) {
      maxOffsetMillis = Math.max(maxOffsetMillis, Math.abs(shift.offsetMillis));
      logWindows.stream()
          .filter(shift.period::overlapsWindow)
          .forEach(window -> windows.add(window.shiftBy(shift.offsetMillis)));
    }
    return new LogReader(log, TimeWindow.mergeWindows(windows), 2 * maxOffsetMillis + LEAD_MILLIS);
  }
}
