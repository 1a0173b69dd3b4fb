package io.isoproof.history.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.isoproof.history.ClockEvidence;
import io.isoproof.history.ClockSample;
import io.isoproof.history.Timing;
import io.isoproof.history.run.RunHistory;
import io.isoproof.history.simulation.RunFiles;
import io.isoproof.history.simulation.SimulatedRun;
import io.isoproof.history.simulation.TimedRow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the real-time order that a run's history asserts with the simulation's true times. */
class RealTimeSimulationTest {
  private static final long STALENESS_MICROS = 50_000;

  @TempDir Path directory;

  /** An asserted interval beside the true one. */
  private record Interval(long start, long end, long trueStart, long trueEnd) {}

  static LongStream getSeeds() {
    // With seeds 26 and 55, the timeline needs a link that no stream recorded as a handover.
    return LongStream.concat(
            LongStream.range(0, Long.getLong("isoproof.history.seeds", 12)), LongStream.of(26, 55))
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void assertsNoFalseOrderAndProvesEachOrderUnderClockAndProcessFaults(long seed)
      throws IOException {
    SimulatedRun run = simulateFaultyRun(seed);
    try (RunHistory history = writeAndOpen(run, seed)) {
      List<TimedRow> rows = TimedRow.readRows(history);

      assertThat(countFalseOrders(getIntervals(run, rows))).isZero();
      SplittableRandom random = new SplittableRandom(seed);
      for (int attempt = 0; attempt < 100; attempt++) {
        int earlier = random.nextInt(rows.size());
        int later =
            (earlier + random.nextInt(random.nextBoolean() ? 50 : rows.size())) % rows.size();
        Optional<ClockEvidence> evidence = history.findClockEvidence(earlier, later);
        assertThat(evidence.isPresent())
            .isEqualTo(rows.get(earlier).latestEnd() < rows.get(later).earliestStart());
        evidence.ifPresent(chain -> verifyChain(rows.get(earlier), chain, rows.get(later)));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void timesDoNotDependOnWhereSegmentsEnd(long seed) throws IOException {
    SimulatedRun run = simulateFaultyRun(seed);
    try (RunHistory first = writeAndOpen(run, 1);
        RunHistory second = writeAndOpen(run, 2)) {
      TimedRow.assertSameHistory(TimedRow.readRows(first), TimedRow.readRows(second));
    }
  }

  @Test
  void rawClocksAssertFalseOrdersInTheSameRun() throws IOException {
    SimulatedRun run = simulateFaultyRun(0);
    try (RunHistory history = writeAndOpen(run, 0)) {
      List<TimedRow> rawRows =
          TimedRow.readRows(history).stream()
              .map(TimedRow::transaction)
              .map(raw -> new TimedRow(raw, raw.timing().startStamp(), raw.timing().endStamp()))
              .toList();

      assertThat(countFalseOrders(getIntervals(run, rawRows))).isGreaterThan(100);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "kill", "pause", "freeze"})
  void ordersEveryPairThatIs50MillisecondsApartWhileRecordersFail(String fault) throws IOException {
    SimulatedRun run = new SimulatedRun(3, 4, 3, false);
    for (int recorder = 0; recorder < 3; recorder++) {
      run.advanceMillis(700);
      switch (fault) {
        case "kill" -> run.killRecorder(recorder);
        case "pause" -> run.pauseRecorder(recorder, 600);
        case "freeze" -> run.freezeRecorderClock(recorder);
        default -> {}
      }
      run.advanceMillis(700);
      run.restartRecorder(recorder);
    }
    run.finishRun();

    try (RunHistory history = writeAndOpen(run, 0)) {
      List<Interval> intervals = getIntervals(run, TimedRow.readRows(history));
      assertThat(countMissedOrders(intervals, STALENESS_MICROS)).isZero();
      assertThat(countMissedOrders(intervals, 1_000)).isPositive();
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 5, 0", "1, 5, 0", "2, 5, 0", "0, 0, 5", "1, 0, 5", "2, 0, 5"})
  void keepsOrderWhileTheDelayOfOneRecorderGrows(
      int recorder, int inboundStepMillis, int outboundStepMillis) throws IOException {
    SimulatedRun run = new SimulatedRun(3, 4, 3, false);
    run.advanceMillis(500);
    for (int step = 0; step < 200; step++) {
      run.addRecorderDelay(recorder, inboundStepMillis, outboundStepMillis);
      run.advanceMillis(15);
    }
    run.finishRun();

    try (RunHistory history = writeAndOpen(run, 0)) {
      List<Interval> intervals = getIntervals(run, TimedRow.readRows(history));
      // The handover itself includes the delay of the last sample that was not late.
      assertThat(countMissedOrders(intervals, STALENESS_MICROS + 25_000)).isZero();
      intervals.removeIf(interval -> interval.trueStart() < 700_000);
      assertThat(countMissedOrders(intervals, STALENESS_MICROS)).isZero();
    }
  }

  /** Each of the two transactions can be off by the uncertainty. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void overloadedRunOrdersEveryPairBeyondTwiceItsUncertainty(long seed) throws IOException {
    SimulatedRun run = new SimulatedRun(seed, 4, 3, false);
    SplittableRandom random = new SplittableRandom(seed);
    run.advanceMillis(500);
    for (int step = 0; step < 15; step++) {
      run.addRecorderDelay(random.nextInt(3), random.nextInt(100), random.nextInt(100));
      run.pauseRecorder(random.nextInt(3), random.nextInt(400));
      run.pauseProcess(random.nextInt(4), random.nextInt(400));
      run.advanceMillis(400);
    }
    run.advanceMillis(2_000);
    run.finishRun();

    try (RunHistory history = writeAndOpen(run, seed)) {
      List<Interval> intervals =
          getIntervals(run, TimedRow.readRows(history)).stream()
              .filter(interval -> 100_000 < interval.trueStart() && interval.trueEnd() < 7_000_000)
              .toList();
      assertThat(countMissedOrders(intervals, 2 * history.getMaxTimeUncertaintyMicros())).isZero();
    }
  }

  @Test
  void leavesTheClockOfARecorderThatBecameSlowWhileTheOthersWerePaused() throws IOException {
    SimulatedRun run = new SimulatedRun(3, 4, 3, false);
    run.advanceMillis(500);
    run.pauseRecorder(1, 2_000);
    run.pauseRecorder(2, 2_000);
    run.advanceMillis(500);
    run.addRecorderDelay(0, 400, 400);
    run.advanceMillis(5_000);
    run.finishRun();

    try (RunHistory history = writeAndOpen(run, 0)) {
      List<Interval> intervals =
          getIntervals(run, TimedRow.readRows(history)).stream()
              .filter(interval -> interval.trueStart() > 3_500_000)
              .toList();
      assertThat(intervals).hasSizeGreaterThan(500);
      assertThat(countMissedOrders(intervals, STALENESS_MICROS)).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void goesOnWhenAllWorkersDieTogetherWithARecorder(int recorder) throws IOException {
    SimulatedRun run = new SimulatedRun(4, 1, 3, false);
    run.advanceMillis(1_000);
    run.killRecorder(recorder);
    run.killProcess(0);
    run.startProcess();

    assertThatFirstPrecedesLast(run);
  }

  @ParameterizedTest
  @CsvSource({"0, pause", "1, pause", "2, pause", "0, kill", "1, kill", "2, kill"})
  void ordersTheAbsenceOfARecorderThatReturnsWithoutARecordedHandover(
      int recorder, String workerFault) throws IOException {
    SimulatedRun run = new SimulatedRun(4, 1, 3, false);
    run.advanceMillis(1_000);
    run.pauseRecorder(recorder, 6_000);
    if (workerFault.equals("pause")) {
      run.pauseProcess(0, 2_000);
    } else {
      run.killProcess(0);
      run.startProcess();
    }
    run.advanceMillis(8_000);
    run.finishRun();

    try (RunHistory history = writeAndOpen(run, 0)) {
      List<Interval> intervals =
          getIntervals(run, TimedRow.readRows(history)).stream()
              .filter(interval -> interval.trueStart() > 3_100_000 || interval.trueEnd() < 900_000)
              .toList();
      assertThat(intervals).hasSizeGreaterThan(500);
      assertThat(countFalseOrders(intervals)).isZero();
      assertThat(countMissedOrders(intervals, STALENESS_MICROS)).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void ordersTheOutageOfARecorderThatRestartsMuchLater(int recorder) throws IOException {
    SimulatedRun run = new SimulatedRun(3, 4, 3, false);
    run.advanceMillis(700);
    run.killRecorder(recorder);
    run.advanceMillis(4_000);
    run.restartRecorder(recorder);
    run.advanceMillis(5_000);
    run.finishRun();

    try (RunHistory history = writeAndOpen(run, 0)) {
      List<Interval> intervals = getIntervals(run, TimedRow.readRows(history));
      // The recorded handover at 700 ms widens the intervals that cross it.
      assertThat(countMissedOrders(intervals, STALENESS_MICROS + 25_000)).isZero();
      intervals.removeIf(interval -> interval.trueStart() < 700_000);
      assertThat(countMissedOrders(intervals, STALENESS_MICROS)).isZero();
    }
  }

  @Test
  void goesOnWhenAllRecordersRestartAfterAnOutage() throws IOException {
    SimulatedRun run = new SimulatedRun(4, 2, 3, false);
    run.advanceMillis(1_000);
    IntStream.range(0, 3).forEach(run::killRecorder);
    run.advanceMillis(2_000);
    IntStream.range(0, 3).forEach(run::restartRecorder);

    assertThatFirstPrecedesLast(run);
  }

  @Test
  void ordersEachPeriodBetweenOutagesOfAllProcesses() throws IOException {
    SimulatedRun run = new SimulatedRun(5, 2, 3, false);
    for (int outage = 0; outage < 3; outage++) {
      run.advanceMillis(800);
      run.restartAllProcesses(200, 2);
    }
    run.advanceMillis(800);
    run.finishRun();

    try (RunHistory history = writeAndOpen(run, 0)) {
      // No sample precedes the first transactions of a period, or follows its last ones.
      List<Interval> intervals =
          getIntervals(run, TimedRow.readRows(history)).stream()
              .filter(interval -> interval.trueStart() % 1_000_000 > STALENESS_MICROS)
              .filter(interval -> interval.trueEnd() % 1_000_000 < 800_000 - STALENESS_MICROS)
              .toList();
      assertThat(intervals).hasSizeGreaterThan(500);
      assertThat(countMissedOrders(intervals, STALENESS_MICROS)).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void doesNotWaitForALateRecorderAfterAnOutageOfAllProcesses(int recorder) throws IOException {
    SimulatedRun run = new SimulatedRun(5, 2, 3, false);
    run.advanceMillis(800);
    run.restartAllProcesses(200, 2);
    run.pauseRecorder(recorder, 4_000);
    run.advanceMillis(6_000);
    run.finishRun();

    try (RunHistory history = writeAndOpen(run, 0)) {
      List<Interval> intervals =
          getIntervals(run, TimedRow.readRows(history)).stream()
              .filter(interval -> interval.trueStart() > 1_100_000 || interval.trueEnd() < 700_000)
              .toList();
      assertThat(intervals).hasSizeGreaterThan(500);
      assertThat(countMissedOrders(intervals, STALENESS_MICROS)).isZero();
    }
  }

  @Test
  void relayedReadingOfARunningClockRemovesNoOrder() throws IOException {
    SimulatedRun run = new SimulatedRun(6, 2, 3, false);
    for (int recorder = 0; recorder < 3; recorder++) {
      run.advanceMillis(500);
      run.restartRecorder(recorder);
    }
    run.advanceMillis(500);
    run.startProcess();
    run.advanceMillis(500);
    run.finishRun();

    try (RunHistory history = writeAndOpen(run, 0)) {
      assertThat(countMissedOrders(getIntervals(run, TimedRow.readRows(history)), STALENESS_MICROS))
          .isZero();
    }
  }

  private void assertThatFirstPrecedesLast(SimulatedRun run) throws IOException {
    run.advanceMillis(1_500);
    run.finishRun();
    try (RunHistory history = writeAndOpen(run, 0)) {
      assertThat(history.findClockEvidence(0, run.getExecutions().size() - 1)).isPresent();
    }
  }

  private static SimulatedRun simulateFaultyRun(long seed) {
    SimulatedRun run = new SimulatedRun(seed, 3, seed % 2 == 0 ? 3 : 5, true);
    for (int step = 0; step < 16; step++) {
      run.advanceMillis(400);
      run.applyRandomFault();
    }
    run.restartAllProcesses(seed % 3 * 10, 2);
    for (int step = 0; step < 3; step++) {
      run.advanceMillis(400);
      run.applyRandomFault();
    }
    run.finishRun();
    return run;
  }

  private RunHistory writeAndOpen(SimulatedRun run, long layoutSeed) throws IOException {
    Path runDirectory = directory.resolve("run-" + layoutSeed);
    Path copy = RunFiles.writeCopy(runDirectory, 0, run.getBatches(), layoutSeed);
    RunFiles.writeSeal(copy, 1, run.getBatches());
    return RunHistory.open(runDirectory);
  }

  private static List<Interval> getIntervals(SimulatedRun run, List<TimedRow> rows) {
    List<Interval> intervals = new ArrayList<>();
    for (TimedRow row : rows) {
      SimulatedRun.Execution execution = run.getExecutions().get(row.transaction().id());
      if (execution != null) {
        intervals.add(
            new Interval(
                row.earliestStart(), row.latestEnd(), execution.trueStart(), execution.trueEnd()));
      }
    }
    return intervals;
  }

  /** Counts the intervals that are asserted to follow one which truly ended after they began. */
  private static long countFalseOrders(List<Interval> intervals) {
    NavigableMap<Long, Long> latestTrueEnds = new TreeMap<>();
    long latestTrueEnd = Long.MIN_VALUE;
    for (Interval interval :
        intervals.stream().sorted(Comparator.comparingLong(Interval::end)).toList()) {
      latestTrueEnd = Math.max(latestTrueEnd, interval.trueEnd());
      latestTrueEnds.put(interval.end(), latestTrueEnd);
    }
    return intervals.stream()
        .filter(
            interval -> {
              Map.Entry<Long, Long> predecessors = latestTrueEnds.lowerEntry(interval.start());
              return predecessors != null && predecessors.getValue() > interval.trueStart();
            })
        .count();
  }

  /** Counts the intervals not asserted to follow one that ended {@code separation} before them. */
  private static long countMissedOrders(List<Interval> intervals, long separation) {
    return countFalseOrders(
        intervals.stream()
            .map(
                interval ->
                    new Interval(
                        interval.trueStart(),
                        interval.trueEnd() + separation,
                        Math.max(interval.start(), Long.MIN_VALUE + 1) - 1,
                        interval.end()))
            .toList());
  }

  private static void verifyChain(TimedRow earlier, ClockEvidence evidence, TimedRow later) {
    List<ClockSample> samples = ((ClockEvidence.MessageChain) evidence).samples();
    int stream = earlier.transaction().timing().stream();
    long stamp = earlier.transaction().timing().endStamp();
    for (int index = 0; index < samples.size(); index += 2) {
      ClockSample sent = samples.get(index);
      ClockSample received = samples.get(index + 1);
      assertTrue(sent.stream() == stream && stamp < sent.sendStamp());
      assertTrue(sent.hasSameClock(received) && sent.reading() < received.reading());
      stream = received.stream();
      stamp = received.receiveStamp();
    }
    Timing timing = later.transaction().timing();
    assertTrue(timing.stream() == stream && stamp < timing.startStamp());
  }
}
