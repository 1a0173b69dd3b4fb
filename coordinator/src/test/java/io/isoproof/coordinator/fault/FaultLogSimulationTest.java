package io.isoproof.coordinator.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultLogSimulationTest {
  private static final int SCHEDULE_COUNT =
      Integer.getInteger("isoproof.faultScheduleCount", 1_000);

  @Test
  void everyAppliedFaultIsLoggedFirstAndEndsHealedOrStuck() {
    Map<String, Integer> faultCounts = new ConcurrentHashMap<>();
    runSchedules(
        simulation ->
            simulation
                .finishRun()
                .forEach(
                    fault ->
                        faultCounts.merge(
                            fault.state()
                                + (fault.effective() ? " after an effect" : " without effect"),
                            1,
                            Integer::sum)));
    System.out.println(SCHEDULE_COUNT + " schedules: " + faultCounts);
    assertThat(faultCounts).hasSize(4);
  }

  @Test
  void healingDoesNotWaitForTheRecorders() {
    runSchedules(FaultSimulation::healWithoutRecorders);
  }

  @Test
  void leasesHealWhenEveryCoordinatorIsDead() {
    runSchedules(FaultSimulation::abandonRun);
  }

  @ParameterizedTest
  @CsvSource({
    "INTENT_ACKNOWLEDGED_BEFORE_DURABLE, has a durable intent",
    "FENCE_FORGOTTEN, the log lacks fault|which is present",
    "UNDO_LOG_NOT_SYNCED, which is present|first time",
    "FAILED_HEAL_COUNTED_AS_HEALED, which is present"
  })
  void plantedDefectIsDetected(PlantedDefect defect, String expectedPattern) {
    assertThatThrownBy(
            () ->
                LongStream.range(0, 1_000)
                    .forEach(seed -> new FaultSimulation(seed, defect).finishRun()))
        .isInstanceOf(AssertionError.class)
        .hasMessageFindingMatch(expectedPattern);
  }

  private static void runSchedules(Consumer<FaultSimulation> ending) {
    LongStream.range(0, SCHEDULE_COUNT)
        .parallel()
        .forEach(
            seed -> {
              try {
                ending.accept(new FaultSimulation(seed, PlantedDefect.NONE));
              } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
              }
            });
  }
}
