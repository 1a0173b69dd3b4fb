package io.isoproof.run.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScheduleGeneratorTest {
  private static final List<String> NODES = List.of("n1", "n2", "n3", "n4", "n5", "n6");

  private static List<ScheduledFault> generateDefault(int seconds, long seed) {
    return ScheduleGenerator.generateSchedule(
        ScheduleOptions.DEFAULT,
        Map.of(TargetRole.DATABASE, NODES),
        Duration.ofSeconds(seconds),
        seed);
  }

  @Test
  void defaultScheduleHealsEachKindWithinThirtySeconds() {
    for (long seed = 0; seed < 1_000; seed++) {
      assertThat(generateDefault(30, seed))
          .allMatch(fault -> fault.startMillis() + fault.durationMillis() <= 30_000)
          .extracting(fault -> fault.specification().kind())
          .contains("crash", "restart", "pause", "partition");
    }
  }

  @Test
  void defaultScheduleAppliesEachKindToPrimariesWithinSixtySeconds() {
    for (long seed = 0; seed < 1_000; seed++) {
      assertThat(generateDefault(60, seed))
          .map(ScheduledFault::specification)
          .filteredOn(fault -> fault.selector() == TargetSelector.PRIMARIES)
          .map(FaultSpecification::kind)
          .contains("crash", "restart", "pause", "partition");
    }
  }

  @Test
  void scheduleDependsOnlyOnTheSeed() {
    assertThat(generateDefault(600, 7))
        .isEqualTo(generateDefault(600, 7))
        .isNotEqualTo(generateDefault(600, 8));
  }

  @ParameterizedTest
  @CsvSource({"ONE, 1", "MINORITY, 2", "MAJORITY, 4", "ALL, 6"})
  void selectorChoosesItsShareOfNodes(TargetSelector selector, int expectedCount) {
    assertThat(selector.selectTargets(NODES, new Random(1)))
        .hasSize(expectedCount)
        .doesNotHaveDuplicates()
        .isSubsetOf(NODES);
  }
}
