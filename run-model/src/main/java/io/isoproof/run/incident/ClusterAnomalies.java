package io.isoproof.run.incident;

import static java.util.stream.Collectors.partitioningBy;

import io.isoproof.checker.AnomalyCount;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.KnownCheckResult;
import io.isoproof.checker.count.AnomalyPattern;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.run.config.KnownAnomaly;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.incident.KnownAnomalyResult.Status;
import io.isoproof.run.log.RunLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides one cluster's counts into incidents, and those into known and other ones. An anomaly
 * counts toward the first declaration that covers it, and is known unless that declaration's rate
 * is exceeded. Immutable.
 */
public final class ClusterAnomalies {
  private final CheckResult result;
  private final int clusterIndex;
  private final @Nullable String clusterName;
  private final long commitCount;
  private final List<KnownAnomaly> declarations;
  private final IdentityHashMap<AnomalyCount, AnomalyPattern> patternsByCount =
      new IdentityHashMap<>();
  private final Map<KnownAnomaly, Long> countsByDeclaration = new HashMap<>();
  private final List<IntervalGroup> knownGroups = new ArrayList<>();
  private final List<IntervalGroup> otherGroups = new ArrayList<>();

  /** {@code commitCount} is the result of {@link CommitCounts#countCommits}. */
  public ClusterAnomalies(
      CheckResult result, RunLog log, WorkloadPeriod period, int clusterIndex, long commitCount) {
    this.result = result;
    this.clusterIndex = clusterIndex;
    this.commitCount = commitCount;
    clusterName =
        log.findRunStart()
            .map(start -> start.configuration().database().formatClusterName(clusterIndex))
            .orElse(null);
    declarations = listAppliedDeclarations(result, log);
    List<AnomalyCount> counts =
        result.anomalyCounts().stream()
            .filter(count -> count.clusterIndex() == clusterIndex)
            .toList();
    counts.forEach(count -> patternsByCount.put(count, count.describePattern()));
    if (counts.isEmpty()) {
      return;
    }

    // A frequent known anomaly would absorb a rare one of its type into a continuous incident.
    List<Disruption> disruptions = Disruption.listDisruptions(log, period, clusterIndex);
    List<IntervalGroup> groups = new ArrayList<>();
    for (List<CountedInterval> part :
        counts.stream()
            .flatMap(count -> CountedInterval.splitCount(count).stream())
            .collect(partitioningBy(interval -> isDeclared(getPattern(interval))))
            .values()) {
      if (!part.isEmpty()) {
        groups.addAll(new IntervalGrouper(period, disruptions).groupIntervals(part));
      }
    }
    for (IntervalGroup group : groups) {
      for (CountedInterval interval : group.intervals()) {
        findDeclaration(group, interval)
            .ifPresent(found -> countsByDeclaration.merge(found, interval.count(), Long::sum));
      }
    }
    for (IntervalGroup group : groups) {
      group.selectIntervals(interval -> isKnown(group, interval)).ifPresent(knownGroups::add);
      group.selectIntervals(interval -> !isKnown(group, interval)).ifPresent(otherGroups::add);
    }
  }

  /**
   * Returns the run's declarations, or none unless {@code result} is from a check that looked for
   * what they could hide.
   */
  public static List<KnownAnomaly> listAppliedDeclarations(CheckResult result, RunLog log) {
    KnownCheckResult check = result.knownCheck();
    return log.findRunStart()
        .map(start -> start.configuration())
        .filter(test -> check != null && check.patterns().equals(test.listKnownPatterns()))
        .map(TestConfiguration::knownAnomalies)
        .orElse(List.of());
  }

  /** Returns the narrowest patterns of the anomalies that no declaration covers. */
  public List<AnomalyPattern> listUncoveredPatterns() {
    return otherGroups.stream()
        .flatMap(
            group ->
                group.intervals().stream()
                    .filter(interval -> findDeclaration(group, interval).isEmpty()))
        .map(this::getPattern)
        .distinct()
        .toList();
  }

  /** Returns a result for each applied declaration. */
  public List<KnownAnomalyResult> listResults() {
    return declarations.stream().map(this::createResult).toList();
  }

  /** Returns whether a declaration covers {@code pattern} in at least some incidents. */
  boolean isDeclared(AnomalyPattern pattern) {
    return declarations.stream().anyMatch(declared -> declared.getPattern().includes(pattern));
  }

  List<IntervalGroup> getKnownGroups() {
    return knownGroups;
  }

  List<IntervalGroup> getOtherGroups() {
    return otherGroups;
  }

  /** Returns the declarations that cover a part of {@code group}, in their order. */
  List<KnownAnomaly> listDeclarations(IntervalGroup group) {
    List<KnownAnomaly> used =
        group.intervals().stream()
            .flatMap(interval -> findDeclaration(group, interval).stream())
            .distinct()
            .toList();
    return declarations.stream().filter(used::contains).toList();
  }

  Stream<AnomalyPattern> streamPatterns(IntervalGroup group) {
    return group.intervals().stream().map(this::getPattern).distinct();
  }

  AnomalyPattern getPattern(CountedInterval interval) {
    return Objects.requireNonNull(patternsByCount.get(interval.group()));
  }

  long getCommitCount() {
    return commitCount;
  }

  /** Returns the counts that {@code pattern} includes. */
  Stream<AnomalyCount> streamCounts(AnomalyPattern pattern) {
    return patternsByCount.entrySet().stream()
        .filter(entry -> pattern.includes(entry.getValue()))
        .map(Map.Entry::getKey);
  }

  private Optional<KnownAnomaly> findDeclaration(IntervalGroup group, CountedInterval interval) {
    return declarations.stream()
        .filter(declared -> declared.type() == interval.getType())
        .filter(declared -> declared.covers(getPattern(interval), group.getFaultKind()))
        .findFirst();
  }

  private boolean isKnown(IntervalGroup group, CountedInterval interval) {
    return findDeclaration(group, interval).filter(found -> !isExceeded(found)).isPresent();
  }

  private boolean isExceeded(KnownAnomaly declaration) {
    return computeRate(declaration) > declaration.maxRate();
  }

  private double computeRate(KnownAnomaly declaration) {
    return countsByDeclaration.getOrDefault(declaration, 0L) / (double) commitCount;
  }

  private KnownAnomalyResult createResult(KnownAnomaly declaration) {
    long count = countsByDeclaration.getOrDefault(declaration, 0L);
    if (count == 0) {
      return new KnownAnomalyResult(declaration, Status.ABSENT, 0, 0, null, List.of());
    }
    return new KnownAnomalyResult(
        declaration,
        isExceeded(declaration) ? Status.EXCEEDED : Status.OCCURRED,
        count,
        computeRate(declaration),
        clusterName,
        Stream.ofNullable(result.knownCheck())
            .flatMap(
                check ->
                    check.keysWithoutEdges().getOrDefault(declaration.type(), List.of()).stream())
            .filter(key -> KeyRanges.findCluster(Long.parseLong(key)) == clusterIndex)
            .limit(KnownAnomalyResult.MAX_KEY_COUNT)
            .toList());
  }
}
