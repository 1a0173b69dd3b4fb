package io.isoproof.recorder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs {@code -Disoproof.simulation.schedules} schedules, from seed {@code
 * -Disoproof.simulation.firstSeed} on.
 */
final class SimulationTest {
  private static final long SCHEDULE_COUNT = Long.getLong("isoproof.simulation.schedules", 500);
  private static final long FIRST_SEED = Long.getLong("isoproof.simulation.firstSeed", 0);
  private static final long MAX_SCHEDULES_TO_DETECTION = 5000;

  @Test
  void keepsEveryAcknowledgedBatchAndSealsUnderRandomFaults() {
    List<Simulation.Result> results =
        LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULE_COUNT)
            .parallel()
            .mapToObj(SimulationTest::runSchedule)
            .toList();

    long acknowledgedCount = results.stream().mapToLong(Simulation.Result::acknowledgedCount).sum();
    System.out.printf(
        "%d schedules, %d events, %d faults, %d replacements, %d acknowledged batches%n",
        results.size(),
        results.stream().mapToLong(Simulation.Result::eventCount).sum(),
        results.stream().mapToLong(Simulation.Result::faultCount).sum(),
        results.stream().mapToLong(Simulation.Result::replacementCount).sum(),
        acknowledgedCount);
    assertThat(acknowledgedCount).isGreaterThan(SCHEDULE_COUNT);
  }

  @Test
  void noMajorityVotesWithoutAnAcknowledgedBatchAfterMostDisksAreLost() {
    long recoveryCount =
        LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULE_COUNT / 5)
            .parallel()
            .filter(seed -> runSeed(seed, Simulation::runWithLostMajority))
            .count();

    System.out.println(recoveryCount + " schedules recovered from a lost majority");
    assertThat(recoveryCount).isPositive();
  }

  @Test
  void repeatsTheSameExecutionForTheSameSeed() {
    for (long seed = 0; seed < 10; seed++) {
      assertThat(runSchedule(seed)).isEqualTo(runSchedule(seed));
    }
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void detectsPlantedDefectAsSafetyViolation(PlantedDefect defect) {
    Optional<String> violation =
        LongStream.range(0, MAX_SCHEDULES_TO_DETECTION)
            .mapToObj(seed -> findViolation(seed, defect))
            .flatMap(Optional::stream)
            .findFirst();

    assertThat(violation).isPresent();
    System.out.println(defect + ": " + violation.orElseThrow());
  }

  private static Simulation.Result runSchedule(long seed) {
    return runSeed(seed, Simulation::run);
  }

  private static <T> T runSeed(long seed, Function<Simulation, T> schedule) {
    try {
      return schedule.apply(new Simulation(seed, PlantedDefect.NONE));
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    }
  }

  private static Optional<String> findViolation(long seed, PlantedDefect defect) {
    try {
      new Simulation(seed, defect).run();
      return Optional.empty();
    } catch (ClientRecord.Violation violation) {
      return Optional.of("seed " + seed + ": " + violation.getMessage());
    } catch (IllegalStateException _) {
      return Optional.empty(); // A run that only hangs does not count as a detection.
    }
  }
}
