package io.isoproof.run.incident;

import static io.isoproof.proof.AnomalyType.G1A;
import static io.isoproof.proof.AnomalyType.G1C;
import static io.isoproof.proof.AnomalyType.LOST_UPDATE;
import static io.isoproof.proof.AnomalyType.LOST_WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.AnomalyCount;
import io.isoproof.checker.CountUnit;
import io.isoproof.proof.AnomalyType;
import io.isoproof.run.schedule.Keywords;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Unless a test says otherwise, the workload lasts 100 s, with faults of n1 at 20 s and of n2 at 60
 * s.
 */
class IntervalGrouperTest {
  private final List<AnomalyCount> counts = new ArrayList<>();
  private final List<Disruption> disruptions =
      new ArrayList<>(List.of(createFault(1, "n1", 20, 30), createFault(2, "n2", 60, 70)));
  private long durationSeconds = 100;

  @Test
  void lostWritesPrecedeLargerCountsOfOtherTypes() {
    addCounts(LOST_WRITE, "n1", 20, 25, 2);
    addCounts(G1C, "n1", 21, 22, 500);
    addCounts(LOST_WRITE, "n2", 60, 70, 3);
    addCounts(G1C, "n3", 90, 91, 9_000);
    addCounts(G1A, "n3", 40, 41, 1);
    addCounts(G1C, "n3", 110, 111, 1);

    assertThat(describeIncidents())
        .containsExactly(
            "60-70 DURING 2 [lost-write 30]",
            "20-25 DURING 1 [lost-write 10, G1c 500]",
            "40-41 burst [G1a 1]",
            "90-91 burst [G1c 9000]",
            "110-111 sweep [G1c 1]");
  }

  @ParameterizedTest
  @CsvSource({
    "17, burst",
    "18, BEFORE 1",
    "19, BEFORE 1",
    "20, DURING 1",
    "29, DURING 1",
    "32, AFTER 1",
    "33, burst"
  })
  void writeBelongsToAFaultWithinTwoSeconds(long second, String expectedFault) {
    addCounts(LOST_WRITE, "n1", second, second + 1, 1);

    assertThat(describeIncidents())
        .containsExactly("%d-%d %s [lost-write 1]".formatted(second, second + 1, expectedFault));
  }

  @Test
  void laterCyclesDoNotChangeTheTimeOfALoss() {
    addCounts(LOST_WRITE, "n1", 19, 20, 26);
    addCounts(G1C, "n2", 31, 32, 1);

    assertThat(describeIncidents()).containsExactly("19-20 BEFORE 1 [lost-write 26, G1c 1]");
  }

  @Test
  void faultOfTheWritesNodePrecedesAnActiveOne() {
    disruptions.add(createFault(3, "n3", 30, 35));
    addCounts(LOST_WRITE, "n3", 29, 30, 5);
    addCounts(LOST_WRITE, "n2", 29, 30, 1);

    assertThat(describeIncidents())
        .containsExactly("29-30 BEFORE 3 [lost-write 5]", "29-30 DURING 1 [lost-write 1]");
  }

  @Test
  void lossesOfAnyAgeBelongToTheFaultAtWhichTheyEnd() {
    addCounts(LOST_WRITE, "n1", 0, 20, 10);
    addCounts(LOST_WRITE, "n1", 30, 60, 10);

    assertThat(describeIncidents())
        .containsExactly("30-60 BEFORE 2 [lost-write 300]", "0-20 BEFORE 1 [lost-write 200]");
  }

  @Test
  void lossesThatContinueAfterTheLastFaultNameNone() {
    addCounts(LOST_WRITE, "n1", 0, 20, 10);
    addCounts(LOST_WRITE, "n1", 30, 100, 10);

    assertThat(describeIncidents()).containsExactly("0-100 continuous [lost-write 900]");
  }

  @Test
  void lossesThatContinueThroughTheFaultsUntilTheEndAreContinuous() {
    disruptions.add(createFault(3, "n1", 80, 85));
    disruptions.add(createFault(4, "n1", 95, 100));
    addCounts(LOST_WRITE, "n1", 0, 100, 10);

    assertThat(describeIncidents()).containsExactly("0-100 continuous [lost-write 1000]");
  }

  @Test
  void faultStandsOutFromAContinuousAnomalyOnlyWithAMultipleOfItsRate() {
    addCounts(LOST_UPDATE, "n1", 0, 100, 10);
    addCounts(LOST_UPDATE, "n2", 60, 70, 100);

    assertThat(describeIncidents())
        .containsExactly("58-73 DURING 2 [lost-update 1150]", "0-100 continuous [lost-update 850]");
  }

  @Test
  void oneBurstWithoutAFaultDoesNotAbsorbTheFaults() {
    addCounts(LOST_WRITE, "n1", 20, 22, 1);
    addCounts(LOST_WRITE, "n1", 44, 47, 5_000);

    assertThat(describeIncidents())
        .containsExactly("44-47 burst [lost-write 15000]", "20-22 DURING 1 [lost-write 2]");
  }

  /** Two hours, a fault every 20 s, and random counts in the checker's widest intervals. */
  @ParameterizedTest
  @CsvSource({"1, 3", "8, 5", "8, 50000"})
  void continuousAnomalyOfANightIsOneIncident(long intervalSeconds, int maxCount) {
    durationSeconds = 7_200;
    disruptions.clear();
    for (int id = 1; id < 360; id++) {
      disruptions.add(createFault(id, "n1", 20L * id, 20L * id + 10));
    }
    Random random = new Random(1);
    SortedMap<Long, Long> countsBySecond = new TreeMap<>();
    for (long second = 0; second < durationSeconds; second += intervalSeconds) {
      countsBySecond.put(second, 1L + random.nextInt(maxCount));
    }
    long totalCount = countsBySecond.values().stream().mapToLong(Long::longValue).sum();
    counts.add(createCount(LOST_UPDATE, "n1", totalCount, intervalSeconds, countsBySecond));

    assertThat(describeIncidents())
        .containsExactly("0-7200 continuous [lost-update " + totalCount + "]");
  }

  @Test
  void anomalyBetweenDenseFaultsIsContinuous() {
    addDenseFaults();
    addCounts(G1A, "n1", 0, 100, 10);

    assertThat(describeIncidents()).containsExactly("0-100 continuous [G1a 1000]");
  }

  /** Each fault has {@code activeRate} anomalies a second, and 1 in the gap before it. */
  @ParameterizedTest
  @CsvSource({"G1A, 50", "LOST_WRITE, 1"})
  void denseFaultsKeepTheirOwnAnomalies(AnomalyType type, long activeRate) {
    addDenseFaults();
    for (long second = 3; second < 95; second += 6) {
      addCounts(type, "n1", second, second + 2, activeRate);
      addCounts(type, "n1", second - 2, second - 1, 1);
    }

    assertThat(listIncidents()).hasSize(16).allMatch(incident -> incident.fault() != null);
  }

  /** As in the default schedule, no second is more than 2 s from a fault. */
  private void addDenseFaults() {
    disruptions.clear();
    for (int id = 1; id <= 16; id++) {
      disruptions.add(createFault(id, "n1", 6L * id - 3, 6L * id));
    }
  }

  @Test
  void writesWithoutATimeAreOneIncident() {
    counts.add(createCount(G1A, null, 5, 1, new TreeMap<>(Map.of(25L, 2L))));

    assertThat(describeIncidents())
        .containsExactly("untimed burst [G1a 3]", "25-26 DURING 1 [G1a 2]");
  }

  @Test
  void everyAnomalyIsInExactlyOneIncident() {
    Random random = new Random(2);
    for (int round = 0; round < 200; round++) {
      counts.clear();
      for (int index = 0; index < 6; index++) {
        int start = random.nextInt(100);
        addCounts(
            random.nextBoolean() ? LOST_WRITE : G1C,
            "n" + random.nextInt(3),
            start,
            start + 1 + random.nextInt(60),
            1 + random.nextInt(50));
      }

      assertThat(
              listIncidents().stream()
                  .flatMap(incident -> incident.anomalies().stream())
                  .mapToLong(Incident.Anomalies::count)
                  .sum())
          .isEqualTo(counts.stream().mapToLong(AnomalyCount::count).sum());
    }
  }

  private static Disruption createFault(int id, String node, long startSecond, long endSecond) {
    return new Disruption(
        id, "crash", "crash " + node, List.of(node), startSecond * 1000, endSecond * 1000);
  }

  private void addCounts(
      AnomalyType type, String node, long startSecond, long endSecond, long rate) {
    SortedMap<Long, Long> countsBySecond = new TreeMap<>();
    LongStream.range(startSecond, endSecond).forEach(second -> countsBySecond.put(second, rate));
    counts.add(createCount(type, node, rate * countsBySecond.size(), 1, countsBySecond));
  }

  private static AnomalyCount createCount(
      AnomalyType type,
      String node,
      long count,
      long intervalSeconds,
      SortedMap<Long, Long> countsBySecond) {
    return new AnomalyCount(
        type,
        CountUnit.selectUnit(type, false),
        List.of(),
        0,
        node,
        count,
        true,
        intervalSeconds,
        countsBySecond);
  }

  private List<Incident> listIncidents() {
    WorkloadPeriod period = new WorkloadPeriod(0, durationSeconds * 1000);
    return new IntervalGrouper(period, disruptions)
            .groupIntervals(
                counts.stream()
                    .flatMap(count -> CountedInterval.splitCount(count).stream())
                    .toList())
            .stream()
            .map(group -> group.createIncident("c1", period, false, List.of()))
            .sorted(Incident.ORDER)
            .toList();
  }

  private List<String> describeIncidents() {
    return listIncidents().stream()
        .map(
            incident ->
                "%s %s %s"
                    .formatted(
                        incident.startMillis() == null
                            ? "untimed"
                            : incident.startMillis() / 1000 + "-" + incident.endMillis() / 1000,
                        incident.fault() != null
                            ? incident.fault().writes() + " " + incident.fault().id()
                            : Keywords.formatKeyword(incident.kind()),
                        incident.anomalies().stream()
                            .map(part -> part.type() + " " + part.count())
                            .toList()))
        .toList();
  }
}
