package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.RunPhase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RunSimulationTest {
  private static final int SCHEDULE_COUNT = Integer.getInteger("isoproof.runScheduleCount", 1_000);
  private static final long FIRST_SEED = Long.getLong("isoproof.firstRunSeed", 0);

  private static final int MAX_VIOLATION_COUNT = 10;

  private record ScheduleResult(List<String> labels, AssertionError violation) {}

  @Test
  void everyScheduleKeepsTheInvariants() {
    Map<String, Integer> labelCounts = new TreeMap<>();
    List<AssertionError> violations = new ArrayList<>();
    LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULE_COUNT)
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                8 * Runtime.getRuntime().availableProcessors(), RunSimulationTest::runSchedule))
        .takeWhile(_ -> violations.size() < MAX_VIOLATION_COUNT)
        .forEach(
            result -> {
              result.labels().forEach(label -> labelCounts.merge(label, 1, Integer::sum));
              if (result.violation() != null) {
                System.out.println(
                    result.violation().getMessage().lines().findFirst().orElseThrow());
                violations.add(result.violation());
              }
            });

    labelCounts.forEach(
        (label, count) -> {
          if (label.startsWith("outcome")) {
            System.out.println(label + ": " + count);
          }
        });
    if (!violations.isEmpty()) {
      throw violations.getFirst();
    }
    if (SCHEDULE_COUNT >= 10_000) {
      assertThat(labelCounts.keySet()).containsAll(listFailureLabels());
    }
  }

  /** Returns the label of a crash, a hang and a partition of each role in each phase. */
  private static List<String> listFailureLabels() {
    List<String> labels = new ArrayList<>();
    for (FailureInjector.Victim victim : FailureInjector.Victim.values()) {
      for (FailureInjector.FailureKind kind : victim.listKinds()) {
        // Workers are stopped before the seal.
        Stream.of(RunPhase.values())
            .filter(
                phase ->
                    victim != FailureInjector.Victim.WORKER
                        || phase.compareTo(RunPhase.SEALING) < 0)
            .forEach(phase -> labels.add(RandomSchedule.formatLabel(victim, kind, phase)));
      }
    }
    return labels;
  }

  @Test
  void seedDeterminesEveryEvent() {
    for (long seed = 0; seed < 100; seed++) {
      assertThat(recordTrace(seed)).as("seed %d", seed).isEqualTo(recordTrace(seed));
    }
  }

  private static String recordTrace(long seed) {
    try (RandomSchedule schedule = new RandomSchedule(seed)) {
      schedule.runSchedule();
      return schedule.simulator.formatTrace() + "\n" + schedule.simulator.getEventCount();
    }
  }

  private static ScheduleResult runSchedule(long seed) {
    RandomSchedule schedule = new RandomSchedule(seed);
    try (schedule) {
      schedule.runSchedule();
      return new ScheduleResult(schedule.labels, null);
    } catch (AssertionError | RuntimeException e) {
      return new ScheduleResult(
          schedule.labels,
          new AssertionError(
              "seed %d: %s%n%s"
                  .formatted(
                      seed,
                      String.valueOf(e.getMessage()).strip(),
                      schedule.simulator.formatTrace()),
              e));
    }
  }
}
