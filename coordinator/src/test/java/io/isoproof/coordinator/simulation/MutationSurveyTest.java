package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.MutatingClassLoader.ScheduleResult;
import io.isoproof.coordinator.simulation.MutatingClassLoader.Site;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Plants each defect that {@link MutatingClassLoader} can in the classes whose names contain a
 * regular expression, and prints those that the random schedules miss.
 */
@EnabledIfSystemProperty(named = "isoproof.mutatedClasses", matches = ".+")
class MutationSurveyTest {
  private static final int SCHEDULE_COUNT = Integer.getInteger("isoproof.runScheduleCount", 2_000);

  /** A mutant runs in at most this many of the schedules that it changes. */
  private static final int MAX_ATTEMPT_COUNT = Integer.getInteger("isoproof.mutantAttempts", 200);

  private static final int CONCURRENCY = 2 * Runtime.getRuntime().availableProcessors();

  private enum Result {
    CAUGHT,
    MISSED,

    /** No schedule takes the other branch. */
    UNREACHED
  }

  private record Trial(Site site, boolean forcedValue, Result result) {
    @Override
    public String toString() {
      return "%s %s:%d %s: %s"
          .formatted(
              result,
              site.className().substring(site.className().lastIndexOf('.') + 1),
              site.line(),
              site.methodName(),
              site.isBranch()
                  ? (forcedValue ? "always jumps" : "never jumps")
                  : "returns " + (forcedValue ? "true" : "false or nothing"));
    }
  }

  @Test
  void randomSchedulesCatchMostMutants() throws ReflectiveOperationException {
    MutatingClassLoader loader =
        new MutatingClassLoader(
            Pattern.compile(System.getProperty("isoproof.mutatedClasses")).asPredicate());
    List<ScheduleResult> baseline =
        IntStream.range(0, SCHEDULE_COUNT)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENCY, seed -> loader.runSchedule(seed, MutationSwitch.NO_MUTANT)))
            .toList();

    List<Trial> trials =
        IntStream.range(0, 2 * loader.sites.size())
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    4 * CONCURRENCY, mutant -> tryMutant(loader, baseline, mutant)))
            .filter(trial -> trial.result() != Result.UNREACHED || trial.site().isBranch())
            .sorted(
                Comparator.comparing((Trial trial) -> trial.site().className())
                    .thenComparingInt(trial -> trial.site().line()))
            .toList();

    trials.stream().filter(trial -> trial.result() != Result.CAUGHT).forEach(System.out::println);
    var counts =
        trials.stream()
            .collect(Collectors.groupingBy(Trial::result, TreeMap::new, Collectors.counting()));
    System.out.println(counts);
    assertThat(counts.getOrDefault(Result.CAUGHT, 0L))
        .isGreaterThan(counts.getOrDefault(Result.MISSED, 0L));
  }

  private static Trial tryMutant(
      MutatingClassLoader loader, List<ScheduleResult> baseline, int mutant) {
    List<Integer> seeds =
        IntStream.range(0, baseline.size())
            .filter(seed -> baseline.get(seed).violation().isEmpty())
            .filter(seed -> baseline.get(seed).infectedMutants().get(mutant))
            .limit(MAX_ATTEMPT_COUNT)
            .boxed()
            .toList();
    boolean isCaught =
        seeds.stream().anyMatch(seed -> !loader.runSchedule(seed, mutant).violation().isEmpty());
    return new Trial(
        loader.sites.get(mutant / 2),
        mutant % 2 == 1,
        isCaught ? Result.CAUGHT : seeds.isEmpty() ? Result.UNREACHED : Result.MISSED);
  }
}
