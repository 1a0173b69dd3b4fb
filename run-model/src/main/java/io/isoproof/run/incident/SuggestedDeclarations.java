package io.isoproof.run.incident;

import io.isoproof.checker.CountUnit;
import io.isoproof.checker.count.AnomalyPattern;
import io.isoproof.proof.OrderScope;
import io.isoproof.run.config.KnownAnomaly;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Derives the declarations that would cover the incidents that are not known. */
public final class SuggestedDeclarations {
  /** The user replaces this {@code issue}. */
  private static final String ISSUE_PLACEHOLDER = "ISSUE";

  // The next run needs a margin. Without declarations, a budget limits the count of long cycles.
  private static final int MARGIN_FACTOR = 3;
  private static final int LONG_CYCLE_MARGIN_FACTOR = 10;
  private static final int MARGIN_COUNT = 10;

  private SuggestedDeclarations() {}

  /** Returns those of {@code patterns} that no other one includes, by type. */
  public static List<AnomalyPattern> selectWidest(Collection<AnomalyPattern> patterns) {
    List<AnomalyPattern> distinct = patterns.stream().distinct().toList();
    return distinct.stream()
        .filter(
            pattern ->
                distinct.stream()
                    .noneMatch(other -> !other.equals(pattern) && other.includes(pattern)))
        .sorted(
            Comparator.comparing(AnomalyPattern::type).thenComparing(AnomalyPattern::formatName))
        .toList();
  }

  /** Returns the fewest declarations that cover what {@code suggestions} of several cells do. */
  public static List<KnownAnomaly> mergeSuggestions(Collection<KnownAnomaly> suggestions) {
    return selectWidest(suggestions.stream().map(KnownAnomaly::getPattern).toList()).stream()
        .map(
            pattern ->
                createDeclaration(
                    pattern,
                    suggestions.stream()
                        .filter(suggestion -> pattern.includes(suggestion.getPattern()))
                        .mapToDouble(KnownAnomaly::maxRate)
                        .max()
                        .orElseThrow()))
        .toList();
  }

  static List<KnownAnomaly> suggestDeclarations(Collection<ClusterAnomalies> clusters) {
    List<AnomalyPattern> patterns =
        clusters.stream()
            .flatMap(cluster -> cluster.getOtherGroups().stream().flatMap(cluster::streamPatterns))
            .toList();
    List<AnomalyPattern> declared =
        clusters.stream()
            .flatMap(cluster -> cluster.listResults().stream())
            .map(known -> known.declaration().getPattern())
            .toList();
    return selectPatterns(patterns, declared).stream()
        .map(
            pattern ->
                createDeclaration(
                    pattern,
                    clusters.stream()
                        .mapToDouble(cluster -> suggestRate(cluster, pattern))
                        .max()
                        .orElseThrow()))
        .toList();
  }

  /** Returns the patterns to declare beside {@code declared}, which include all {@code found}. */
  static List<AnomalyPattern> selectPatterns(
      List<AnomalyPattern> found, List<AnomalyPattern> declared) {
    List<AnomalyPattern> widest = selectWidest(found);
    List<AnomalyPattern> examples = Stream.concat(declared.stream(), widest.stream()).toList();
    return selectWidest(widest.stream().map(each -> widenPattern(each, examples)).toList());
  }

  /**
   * A bug's rare long cycles have the two kinds of its short ones, and others by chance. Declaring
   * those too would fail the next run that has a cycle without them. A cycle that needs real-time
   * order has a process edge only by chance.
   */
  private static AnomalyPattern widenPattern(
      AnomalyPattern pattern, List<AnomalyPattern> examples) {
    boolean isRealtime = pattern.type().getOrderScope() == OrderScope.REALTIME;
    return examples.stream()
        .map(AnomalyPattern::edgeKinds)
        .filter(kinds -> !(isRealtime && kinds.contains("process")))
        .filter(kinds -> kinds.size() == 2 && pattern.edgeKinds().containsAll(kinds))
        .findFirst()
        .map(kinds -> new AnomalyPattern(pattern.type(), kinds))
        .orElse(pattern);
  }

  private static double suggestRate(ClusterAnomalies cluster, AnomalyPattern pattern) {
    long count =
        cluster
            .streamCounts(pattern)
            .mapToLong(
                part ->
                    part.count()
                        * (part.unit() == CountUnit.OTHER_CYCLE
                            ? LONG_CYCLE_MARGIN_FACTOR
                            : MARGIN_FACTOR))
            .sum();
    return BigDecimal.valueOf(count + MARGIN_COUNT)
        .divide(BigDecimal.valueOf(cluster.getCommitCount()), new MathContext(1, RoundingMode.UP))
        .doubleValue();
  }

  private static KnownAnomaly createDeclaration(AnomalyPattern pattern, double maxRate) {
    return new KnownAnomaly(pattern.type(), pattern.edgeKinds(), null, maxRate, ISSUE_PLACEHOLDER);
  }
}
