package io.isoproof.run.incident;

import static java.util.stream.Collectors.groupingBy;

import io.isoproof.checker.CheckResult;
import io.isoproof.checker.ExampleWindow;
import io.isoproof.history.HistorySource;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.outcome.ProofClusters;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** The incidents of one checked history, and the proofs that belong to each. Immutable. */
public final class Incidents {
  /** Each further proof decodes blocks of the history before the verdict. */
  private static final int MAX_EXAMPLE_COUNT = 16;

  /** How far from a counted write the transaction that locates a proof can be. */
  private static final long MAX_PROOF_DISTANCE_SECONDS = 2;

  private record Entry(IntervalGroup group, Incident incident, List<Proof> proofs) {}

  private record Match(Entry entry, CountedInterval interval) {}

  private final CheckResult result;
  private final List<Entry> entries = new ArrayList<>();

  public Incidents(CheckResult result, RunLog log, WorkloadPeriod period) {
    this.result = result;
    Optional<TestConfiguration.DatabaseSection> database =
        log.findRunStart().map(start -> start.configuration().database());
    Map<Integer, List<Entry>> entriesByCluster = new TreeMap<>();
    result.anomalyCounts().stream()
        .flatMap(count -> CountedInterval.splitCount(count).stream())
        .collect(groupingBy(interval -> interval.group().clusterIndex()))
        .forEach(
            (index, intervals) -> {
              String cluster =
                  database.map(section -> section.formatClusterName(index)).orElse(null);
              entriesByCluster.put(
                  index,
                  new IntervalGrouper(period, Disruption.listDisruptions(log, period, index))
                      .groupIntervals(intervals).stream()
                          .map(
                              group ->
                                  new Entry(
                                      group,
                                      group.createIncident(cluster, period),
                                      new ArrayList<>()))
                          .toList());
            });
    entriesByCluster.values().forEach(entries::addAll);
    entries.sort(
        Comparator.comparing(Entry::incident, Incident.ORDER)
            .thenComparingLong(entry -> entry.group().findStartSecond()));
    for (Proof proof : result.proofs().values().stream().flatMap(List::stream).toList()) {
      List<Entry> candidates =
          database.filter(TestConfiguration.DatabaseSection::namesClusters).isPresent()
              ? entriesByCluster.getOrDefault(ProofClusters.computeClusterIndex(proof), List.of())
              : entries;
      findEntry(proof, candidates).ifPresent(entry -> entry.proofs().add(proof));
    }
  }

  /** Returns the windows in which the checker should prove examples for {@code result}. */
  public static List<ExampleWindow> selectExampleWindows(
      CheckResult result, RunLog log, HistorySource history) {
    return new Incidents(result, log, WorkloadPeriod.measurePeriod(log, history))
        .listExampleWindows();
  }

  /** Returns the incidents in {@link Incident#ORDER}. {@code pathFinder} names a proof's file. */
  public List<Incident> listIncidents(Function<Proof, String> pathFinder) {
    return entries.stream()
        .map(
            entry ->
                entry
                    .incident()
                    .withProofs(
                        listTypes(entry)
                            .flatMap(
                                type ->
                                    entry.proofs().stream().filter(proof -> proof.type() == type))
                            .map(pathFinder)
                            .toList()))
        .toList();
  }

  /** Requests, for each of the first incidents, a type that precedes those of its proofs. */
  private List<ExampleWindow> listExampleWindows() {
    return entries.stream()
        .limit(MAX_EXAMPLE_COUNT)
        .filter(entry -> entry.group().hasTime())
        .map(
            entry ->
                new ExampleWindow(
                    listTypes(entry)
                        .takeWhile(
                            type ->
                                entry.proofs().stream().noneMatch(proof -> proof.type() == type))
                        .filter(result.proofs()::containsKey)
                        .toList(),
                    entry.group().getClusterIndex(),
                    entry.group().findStartSecond(),
                    entry.group().findEndSecond()))
        .filter(window -> !window.types().isEmpty())
        .toList();
  }

  private static Stream<AnomalyType> listTypes(Entry entry) {
    return entry.incident().anomalies().stream().map(Incident.Anomalies::type);
  }

  /** Returns the entry with the count of the proof's type that is nearest to its write. */
  private static Optional<Entry> findEntry(Proof proof, List<Entry> candidates) {
    ProofTransaction writer = ProofWrites.selectWriter(proof);
    long wallMicros = writer.timing().wallStartMicros();
    long second = wallMicros < 0 ? CountedInterval.UNKNOWN_SECOND : wallMicros / 1_000_000;
    List<Match> matches = new ArrayList<>();
    for (Entry entry : candidates) {
      for (CountedInterval interval : entry.group().intervals()) {
        if (interval.measureDistance(second) <= MAX_PROOF_DISTANCE_SECONDS
            && interval.getType() == proof.type()) {
          matches.add(new Match(entry, interval));
        }
      }
    }
    return matches.stream()
        .min(
            Comparator.comparingLong((Match match) -> match.interval().measureDistance(second))
                .thenComparing(
                    match -> !Objects.equals(match.interval().group().node(), writer.node())))
        .map(Match::entry);
  }
}
