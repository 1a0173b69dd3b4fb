package io.isoproof.run.incident;

import io.isoproof.checker.AnomalyCount;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.ExampleWindow;
import io.isoproof.checker.count.AnomalyPattern;
import io.isoproof.history.HistorySource;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import io.isoproof.run.config.KnownAnomaly;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ControlRecord.CountsRecorded;
import io.isoproof.run.log.RunLog;
import io.isoproof.workload.WorkerCounts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The incidents of one checked history, and the proofs that belong to each. Immutable. */
public final class Incidents {
  /** Each further proof decodes blocks of the history before the verdict. */
  private static final int MAX_EXAMPLE_COUNT = 16;

  /** How far from a counted write the transaction that locates a proof can be. */
  private static final long MAX_PROOF_DISTANCE_SECONDS = 2;

  private record Entry(
      ClusterAnomalies cluster, IntervalGroup group, Incident incident, List<Proof> proofs) {}

  private record Match(Entry entry, CountedInterval interval) {}

  private final CheckResult result;
  private final List<KnownAnomalyResult> knownAnomalies;
  private final List<Entry> entries = new ArrayList<>();

  public Incidents(CheckResult result, RunLog log, WorkloadPeriod period) {
    this.result = result;
    Optional<TestConfiguration> test = log.findRunStart().map(start -> start.configuration());
    Optional<TestConfiguration.DatabaseSection> database = test.map(TestConfiguration::database);
    Map<Integer, ClusterAnomalies> clusters = divideCounts(result, log, period);
    List<KnownAnomaly> suggestions =
        test.isPresent() && KnownAnomaly.isSupported(result.models())
            ? SuggestedDeclarations.suggestDeclarations(clusters.values())
            : List.of();
    knownAnomalies =
        KnownAnomalyResult.mergeResults(
            clusters.values().stream().flatMap(cluster -> cluster.listResults().stream()));
    Map<Integer, List<Entry>> entriesByCluster = new TreeMap<>();
    clusters.forEach(
        (index, cluster) ->
            entriesByCluster.put(
                index,
                createEntries(
                    cluster,
                    database.map(section -> section.formatClusterName(index)).orElse(null),
                    period,
                    suggestions)));
    entriesByCluster.values().forEach(entries::addAll);
    entries.sort(
        Comparator.comparing(Entry::incident, Incident.ORDER)
            .thenComparingLong(entry -> entry.group().findStartSecond()));
    for (Proof proof : result.proofs().values().stream().flatMap(List::stream).toList()) {
      List<Entry> candidates =
          database.filter(TestConfiguration.DatabaseSection::namesClusters).isPresent()
              ? entriesByCluster.getOrDefault(
                  ProofWrites.computeClusterIndex(proof.transactions().getFirst()), List.of())
              : entries;
      findEntry(proof, candidates).ifPresent(entry -> entry.proofs().add(proof));
    }
  }

  /** Cluster 0 is always present, so that a declaration without an anomaly has a result. */
  private static Map<Integer, ClusterAnomalies> divideCounts(
      CheckResult result, RunLog log, WorkloadPeriod period) {
    Optional<TestConfiguration> test = log.findRunStart().map(start -> start.configuration());
    Map<Integer, List<CountsRecorded>> countsByCluster =
        test.isEmpty() || result.anomalyCounts().isEmpty()
            ? Map.of()
            : log.groupByCluster(log.getCounts(), CountsRecorded::streamId);
    Map<Integer, ClusterAnomalies> clusters = new TreeMap<>();
    for (int index :
        IntStream.concat(
                IntStream.of(0),
                result.anomalyCounts().stream().mapToInt(AnomalyCount::clusterIndex))
            .distinct()
            .toArray()) {
      List<WorkerCounts> counts =
          countsByCluster.getOrDefault(index, List.of()).stream()
              .map(CountsRecorded::counts)
              .toList();
      long commitCount =
          test.map(configuration -> CommitCounts.countCommits(counts, configuration, result))
              .orElse(1L);
      clusters.put(index, new ClusterAnomalies(result, log, period, index, commitCount));
    }
    return clusters;
  }

  private static List<Entry> createEntries(
      ClusterAnomalies cluster,
      @Nullable String clusterName,
      WorkloadPeriod period,
      List<KnownAnomaly> suggestions) {
    List<Entry> created = new ArrayList<>();
    for (IntervalGroup group : cluster.getOtherGroups()) {
      List<AnomalyPattern> patterns = cluster.streamPatterns(group).toList();
      List<KnownAnomaly> declarations =
          suggestions.stream()
              .filter(suggestion -> patterns.stream().anyMatch(suggestion.getPattern()::includes))
              .toList();
      Incident incident =
          group.createIncident(clusterName, period, /* isKnown= */ false, declarations);
      created.add(new Entry(cluster, group, incident, new ArrayList<>()));
    }
    for (IntervalGroup group : cluster.getKnownGroups()) {
      Incident incident =
          group.createIncident(
              clusterName, period, /* isKnown= */ true, cluster.listDeclarations(group));
      created.add(new Entry(cluster, group, incident, new ArrayList<>()));
    }
    return created;
  }

  /** Returns what each of the run's declarations covered, or nothing if the check ignored them. */
  public List<KnownAnomalyResult> getKnownAnomalies() {
    return knownAnomalies;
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

  /**
   * Returns the entry with the count of the proof's type that is nearest to its write. Beside known
   * anomalies, the proof of another must lead the report, so any distance will do.
   */
  private Optional<Entry> findEntry(Proof proof, List<Entry> candidates) {
    ProofTransaction writer = ProofWrites.selectWriter(proof);
    long wallMicros = writer.timing().wallStartMicros();
    long second = wallMicros < 0 ? CountedInterval.UNKNOWN_SECOND : wallMicros / 1_000_000;
    List<Match> matches = new ArrayList<>();
    AnomalyPattern pattern = AnomalyPattern.describeProof(proof);
    for (Entry entry : candidates) {
      ClusterAnomalies cluster = entry.cluster();
      boolean isDeclared = cluster.isDeclared(pattern);
      long maxDistance =
          isDeclared || knownAnomalies.isEmpty() ? MAX_PROOF_DISTANCE_SECONDS : Long.MAX_VALUE;
      for (CountedInterval interval : entry.group().intervals()) {
        if (interval.measureDistance(second) <= maxDistance
            && interval.getType() == proof.type()
            && cluster.isDeclared(cluster.getPattern(interval)) == isDeclared) {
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
