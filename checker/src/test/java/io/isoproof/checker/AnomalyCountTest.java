package io.isoproof.checker;

import static io.isoproof.checker.Histories.ALL_MODELS;
import static io.isoproof.checker.Histories.parseHistory;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.isoproof.history.HistorySource;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The oracle's histories are too small for these properties of the counts. */
class AnomalyCountTest {
  @Test
  void intervalsDoubleUntilAtMost1024HaveAnAnomaly() {
    List<RecordedTransaction> history = new ArrayList<>();
    for (long second = 0; second < 8_000; second++) {
      history.add(createFailedAppend(second, second * 1_000_000, "steady"));
    }
    history.add(createFailedAppend(8_000, 999_999_999, "rare"));
    history.add(createFailedAppend(8_001, Timing.UNKNOWN, "rare"));
    history.add(
        RecordedTransaction.of(
            "reader",
            0,
            Outcome.OK,
            LongStream.range(0, history.size())
                .<MicroOperation>mapToObj(key -> new MicroOperation.Read(key, List.of(1L)))
                .toList(),
            Timing.of(0, 1)));

    List<AnomalyCount> counts =
        Checker.check(new InMemoryHistory(history, 100, List.of()), ALL_MODELS).anomalyCounts();

    assertThat(counts)
        .extracting(AnomalyCount::node, AnomalyCount::count, AnomalyCount::intervalSeconds)
        .containsExactly(tuple("rare", 2L, 1L), tuple("steady", 8_000L, 8L));
    assertThat(counts.getFirst().countsBySecond()).isEqualTo(Map.of(999L, 1L));
    assertThat(counts.getLast().countsBySecond())
        .hasSize(1_000)
        .allSatisfy(
            (second, count) -> assertThat(List.of(second % 8, count)).containsExactly(0L, 8L));
  }

  @Test
  void pairsAreALowerBoundIfAVersionHasTooManyReaders() {
    assertThat(countPairsBesideReaders(100)).containsExactly(List.of(2L, true));
    assertThat(countPairsBesideReaders(1_100)).containsExactly(List.of(1L, false));
  }

  /** One of two read skews misses an unread append to x, as do {@code readerCount} more readers. */
  private static List<List<Object>> countPairsBesideReaders(int readerCount) {
    List<String> lines = new ArrayList<>(List.of("aa1 ab1", "ra rb1", "ra1", "ax1 ay1", "rx ry1"));
    for (int index = 0; index < readerCount; index++) {
      lines.addAll(List.of("rx", "ax" + (index + 2)));
    }
    CheckOptions options = CheckOptions.forModels(ConsistencyModel.SNAPSHOT_ISOLATION);
    return Checker.check(parseHistory(lines.toArray(String[]::new)), options)
        .anomalyCounts()
        .stream()
        .map(count -> List.<Object>of(count.count(), count.exact()))
        .toList();
  }

  @Test
  void disjointLongForksAreEachCountedOnce() {
    List<String> lines = new ArrayList<>();
    for (String keys : List.of("ab", "cd", "ef")) {
      for (String line : List.of("aX1", "aY1", "rX1 rY", "rX rY1", "rX rY1")) {
        lines.add(line.replace('X', keys.charAt(0)).replace('Y', keys.charAt(1)));
      }
    }

    CheckResult result =
        Checker.check(
            parseHistory(lines.toArray(String[]::new)),
            CheckOptions.forModels(ConsistencyModel.SNAPSHOT_ISOLATION));

    assertThat(result.anomalyCounts())
        .extracting(
            AnomalyCount::type, AnomalyCount::unit, AnomalyCount::count, AnomalyCount::exact)
        .containsExactly(tuple(AnomalyType.G_NONADJACENT_ITEM, CountUnit.OTHER_CYCLE, 3L, false));
  }

  /** In each cycle, the first writer precedes the third in real time too. */
  @Test
  void cyclesOfDataEdgesAreCountedDespiteShorterRealtimeCycles() {
    List<String> lines = new ArrayList<>();
    for (String key : List.of("x", "y", "z")) {
      Stream.of("aK1 @0-1", "aK2 @2-3", "aK3 @4-5", "rK aK4 @0-6", "rK1234 @7-8")
          .forEach(line -> lines.add(line.replace("K", key)));
    }

    CheckResult result =
        Checker.check(
            parseHistory(lines.toArray(String[]::new)),
            CheckOptions.forModels(ConsistencyModel.STRONG_SNAPSHOT_ISOLATION));

    assertThat(result.anomalyCounts())
        .filteredOn(count -> count.type() == AnomalyType.G_SINGLE_ITEM)
        .extracting(AnomalyCount::count)
        .containsExactly(3L);
  }

  @Test
  void lossesOfUnconfirmedKeysCountOnceOneIsProven() {
    String[] lines = {"ax1 ay1 @0-1", "ay2 @0-1", "sweep-routed rx ry @2-3", "sweep rx @4-5"};

    assertThat(listLostWrites(lines)).containsExactly(List.of(3L, true));
    assertThat(listLostWrites(lines[0], lines[1], lines[2])).isEmpty();
    assertThat(listLostWrites(lines[0], lines[1], lines[3])).containsExactly(List.of(1L, false));
  }

  @Test
  void liveCheckHasTheCountsOfTheBlocksSoFar() {
    HistorySource history =
        new GrowingHistory(
            new InMemoryHistory(
                Histories.parseTransactions(
                    "fail ax1", "rx1", "ay1 rz1", "az1 ry1", "fail aw1", "rw1", "rv", "rv"),
                2,
                List.of()));
    List<Map<AnomalyType, Long>> totals = new ArrayList<>();

    try (LiveCheck check = new LiveCheck(history, ALL_MODELS, Histories.MINIMAL_TUNING)) {
      for (history.refresh(); !history.isComplete(); history.refresh()) {
        check.analyzeNewBlocks();
        totals.add(check.countAnomalies());
      }
    }

    assertThat(totals)
        .containsExactly(
            Map.of(AnomalyType.G1A, 1L),
            Map.of(AnomalyType.G1A, 1L, AnomalyType.G1C, 1L),
            Map.of(AnomalyType.G1A, 2L, AnomalyType.G1C, 1L));
  }

  /** Key x retires with two unread appends, which are predicted to be in the order of the ranks. */
  @Test
  void liveCountOmitsACycleThroughAPredictedOrder() throws InterruptedException {
    HistorySource history =
        new GrowingHistory(
            new InMemoryHistory(
                Histories.parseTransactions("ax1 ry1", "ax2 ay1", "rv", "rv", "rx21", "rv"),
                2,
                List.of()));

    try (LiveCheck check = new LiveCheck(history, ALL_MODELS, Histories.MINIMAL_TUNING)) {
      history.refresh();
      check.analyzeNewBlocks();

      assertThat(check.computeInterimResult().statistics().dependencyCount()).isEqualTo(2);
      assertThat(check.countAnomalies()).isEmpty();
      assertThat(check.awaitResult().proofs()).doesNotContainKey(AnomalyType.G1C);
    }
  }

  private static List<List<Object>> listLostWrites(String... lines) {
    CheckOptions options = CheckOptions.forModels(ConsistencyModel.READ_COMMITTED);
    return Checker.check(parseHistory(lines), options).anomalyCounts().stream()
        .map(count -> List.<Object>of(count.count(), count.exact()))
        .toList();
  }

  private static RecordedTransaction createFailedAppend(long key, long wallMicros, String node) {
    return new RecordedTransaction(
        "t" + key,
        key,
        Outcome.FAIL,
        false,
        List.of(new MicroOperation.Append(key, 1)),
        new Timing(0, 0, 1, wallMicros, 1),
        node,
        null,
        null);
  }
}
