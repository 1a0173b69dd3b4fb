package io.isoproof.history.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.simulation.RunFiles;
import io.isoproof.history.simulation.SimulatedRun;
import io.isoproof.history.simulation.TimedRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LiveHistoryTest {
  private static final int BATCHES_PER_APPEND = 100;

  @TempDir Path directory;

  /** A recorder's directory that grows by appending to a log and compacting it. */
  private static final class GrowingCopy {
    final Path path;
    final int batchesPerSegment;
    final List<Batch> log = new ArrayList<>();
    int fileNumber;

    GrowingCopy(Path path, int batchesPerSegment) {
      this.path = path;
      this.batchesPerSegment = batchesPerSegment;
    }

    void appendBatches(List<Batch> batches) throws IOException {
      log.addAll(batches);
      Path logFile = RunFiles.writeLog(path, fileNumber, log);
      if (log.size() >= batchesPerSegment) {
        RunFiles.writeSegment(path, fileNumber++, log);
        Files.delete(logFile);
        log.clear();
      } else {
        Files.write(logFile, new byte[] {0, 0, 1}, StandardOpenOption.APPEND);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"segments only", "logs too", "followed recorder dies"})
  void publishesUnchangingBlocksThatEqualTheColdHistory(String mode) throws IOException {
    List<Batch> batches = simulateRun();
    GrowingCopy first = new GrowingCopy(RunFiles.createCopy(directory, 0), 300);
    GrowingCopy second = new GrowingCopy(RunFiles.createCopy(directory, 1), 500);
    Duration stallTimeout = mode.equals("segments only") ? Duration.ofDays(1) : Duration.ZERO;

    try (RunHistory live = RunHistory.follow(directory, stallTimeout)) {
      for (int from = 0; from < batches.size(); from += BATCHES_PER_APPEND) {
        List<Batch> added =
            batches.subList(from, Math.min(from + BATCHES_PER_APPEND, batches.size()));
        if (!mode.equals("followed recorder dies") || from < batches.size() / 4) {
          first.appendBatches(added);
        }
        second.appendBatches(added);
        live.refresh();
      }
      List<RecordedTransaction> openInvocations = live.listOpenInvocations();
      List<TimedRow> beforeSeal = TimedRow.readRows(live);
      assertThat(live.isComplete()).isFalse();
      RunFiles.writeSeal(second.path, 1, batches);
      live.refresh();
      List<TimedRow> rows = TimedRow.readRows(live);

      assertThat(live.isComplete()).isTrue();
      assertThat(live.getGaps()).isEmpty();
      assertThat(openInvocations)
          .containsAnyElementsOf(live.readTransactions(live.getBlockCount() - 1));
      assertThat(beforeSeal.size()).isGreaterThan(rows.size() * 2 / 3);
      assertThat(live.matchesColdReading()).isTrue();
      assertEquals(beforeSeal, rows.subList(0, beforeSeal.size()));
      TimedRow.assertSameHistory(RunHistoryTest.readWholeHistory(directory), rows);
    }
  }

  @Test
  void reportsThatAColdReadingWouldDifferIfTheSealOmitsBatches() throws IOException {
    SimulatedRun run = new SimulatedRun(5, 8, 3, false);
    run.advanceMillis(5_500);
    Path copy = RunFiles.writeCopy(directory, 0, run.getBatches(), 1);
    try (RunHistory live = RunHistory.follow(directory, Duration.ZERO)) {
      live.refresh();
      RunFiles.writeSeal(copy, 1, run.getBatches().subList(0, 9));
      live.refresh();

      assertThat(TimedRow.readRows(live).size())
          .isGreaterThan(RunHistoryTest.readWholeHistory(directory).size());
      assertThat(live.matchesColdReading()).isFalse();
    }
  }

  @Test
  void toleratesBatchesWithoutRecordsPastTheSeal() throws IOException {
    List<Batch> sealed = SimulatedRun.createShortRun(1).getBatches();
    List<Batch> stored = new ArrayList<>(sealed);
    stored.add(new Batch(99, 0, new BatchEncoder().finishBatch()));
    Path copy = RunFiles.writeCopy(directory, 0, stored, 1);
    try (RunHistory live = RunHistory.follow(directory, Duration.ZERO)) {
      live.refresh();
      assertThat(live.tryPublishBatches(Map.of(99, 1L))).isTrue();
      RunFiles.writeSeal(copy, 1, sealed);
      live.refresh();

      assertThat(live.matchesColdReading()).isTrue();
      TimedRow.assertSameHistory(
          RunHistoryTest.readWholeHistory(directory), TimedRow.readRows(live));
    }
  }

  @Test
  void announcesEveryBlockWhoseTimesChange() throws IOException {
    verifyRetiming(
        (run, live, random, step) -> {
          switch (random.nextInt(8)) {
            case 0, 1 -> run.pauseProcess(random.nextInt(4), random.nextInt(8_000));
            case 2 -> {
              run.killRecorder(step % 3);
              run.restartRecorder(step % 3);
            }
            case 3, 4 -> assertThat(live.tryPublishBatches(Map.of())).isTrue();
            default -> {}
          }
        });
  }

  @Test
  void retimesStreamsThatEndedBeforeTheTimelineReachedThem() throws IOException {
    verifyRetiming(
        (run, live, random, step) -> {
          switch (random.nextInt(8)) {
            case 0, 1 -> run.applyRandomFault();
            case 2 -> {
              run.killRecorder(step % 3);
              run.restartRecorder(step % 3);
            }
            case 3, 4 -> assertThat(live.tryPublishBatches(Map.of())).isTrue();
            case 5 -> run.pauseRecorder(random.nextInt(3), random.nextInt(8_000));
            case 6 -> {
              run.killProcess(random.nextInt(4));
              run.startProcess();
            }
            default -> {
              if (random.nextInt(3) == 0) {
                run.restartAllProcesses(random.nextInt(500), 2);
              }
            }
          }
        });
  }

  private interface StepAction {
    void applyAction(SimulatedRun run, RunHistory live, SplittableRandom random, int step);
  }

  private void verifyRetiming(StepAction action) throws IOException {
    int interimChangeCount = 0;
    for (int seed = 0; seed < Integer.getInteger("isoproof.retiming.seeds", 6); seed++) {
      interimChangeCount += followRun(seed, action, directory.resolve("run" + seed));
    }
    assertThat(interimChangeCount).isPositive();
  }

  /** Returns the number of blocks whose times changed before the seal. */
  private static int followRun(int seed, StepAction action, Path runDirectory) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedRun run = new SimulatedRun(seed, 4, 3, seed % 2 == 1);
    GrowingCopy copy = new GrowingCopy(RunFiles.createCopy(runDirectory, 0), 300);
    List<List<Long>> timesByBlock = new ArrayList<>();
    int changeCount = 0;
    try (RunHistory live = RunHistory.follow(runDirectory, Duration.ZERO)) {
      for (int step = 0; step < 24; step++) {
        int batchCount = run.getBatches().size();
        action.applyAction(run, live, random, step);
        changeCount += updateTimes(live, timesByBlock);
        run.advanceMillis(700);
        copy.appendBatches(run.getBatches().subList(batchCount, run.getBatches().size()));
        live.refresh();
      }
      RunFiles.writeSeal(copy.path, 1, run.getBatches());
      live.refresh();
      updateTimes(live, timesByBlock);

      assertThat(IntStream.range(0, live.getBlockCount()))
          .as("seed %d", seed)
          .allMatch(index -> timesByBlock.get(index).equals(readTimes(live, index)));
      assertThat(live.matchesColdReading()).isTrue();
      TimedRow.assertSameHistory(
          RunHistoryTest.readWholeHistory(runDirectory), TimedRow.readRows(live));
    }
    return changeCount;
  }

  /** Reads only the retimed and the new blocks, and returns how many had other times before. */
  private static int updateTimes(RunHistory live, List<List<Long>> timesByBlock) {
    int changeCount = 0;
    for (int index : live.takeRetimedBlocks()) {
      List<Long> times = readTimes(live, index);
      if (index < timesByBlock.size() && !timesByBlock.set(index, times).equals(times)) {
        changeCount++;
      }
    }
    while (timesByBlock.size() < live.getBlockCount()) {
      timesByBlock.add(readTimes(live, timesByBlock.size()));
    }
    return changeCount;
  }

  private static List<Long> readTimes(RunHistory history, int blockIndex) {
    TransactionBlock block = new TransactionBlock();
    history.readBlock(blockIndex, block);
    return Stream.of(block.getEarliestStarts(), block.getLatestEnds())
        .flatMap(times -> Arrays.stream(times, 0, block.getRowCount()).boxed())
        .toList();
  }

  @Test
  void publishesRequestedBatchesFromTheOpenLog() throws IOException {
    List<Batch> batches = SimulatedRun.createShortRun(1).getBatches();
    Map<Integer, Long> batchCounts =
        batches.stream().collect(Collectors.groupingBy(Batch::stream, Collectors.counting()));
    Path copy = RunFiles.createCopy(directory, 0);
    RunFiles.writeLog(copy, 0, batches);
    try (RunHistory live = RunHistory.follow(directory, Duration.ofDays(1))) {
      live.refresh();
      assertThat(live.getTransactionCount()).isZero();

      assertThat(live.tryPublishBatches(batchCounts)).isTrue();

      assertThat(live.getTransactionCount())
          .isEqualTo(Segment.ofArray(Segments.encode(batches)).getSummary().rowCount());
      assertThat(live.tryPublishBatches(Map.of(0, Long.MAX_VALUE))).isFalse();
    }
  }

  @Test
  void waitsForARecorderThatHasTheSealBeforeTheBatches() throws IOException {
    List<Batch> batches = SimulatedRun.createShortRun(1).getBatches();
    try (RunHistory live = RunHistory.follow(directory, Duration.ofDays(1))) {
      live.refresh();
      Path copy = RunFiles.createCopy(directory, 0);
      RunFiles.writeSeal(copy, 1, batches);
      live.refresh();
      live.refresh();
      assertThat(live.isComplete()).isFalse();

      RunFiles.writeLog(copy, 0, batches);
      live.refresh();

      assertThat(live.isComplete()).isTrue();
      assertThat(live.getGaps()).isEmpty();
    }
  }

  @Test
  void reportsGapsIfSealedBatchesDoNotArriveWithinTheTimeout() throws IOException {
    List<Batch> batches = SimulatedRun.createShortRun(1).getBatches();
    RunFiles.writeSeal(RunFiles.writeCopy(directory, 0, batches.subList(0, 100), 1), 1, batches);
    try (RunHistory live = RunHistory.follow(directory, Duration.ZERO)) {
      live.refresh();
      live.refresh();

      assertThat(live.isComplete()).isTrue();
      assertThat(live.getGaps()).isNotEmpty();
    }
  }

  private static List<Batch> simulateRun() {
    SimulatedRun run = new SimulatedRun(5, 3, 3, false);
    for (int recorder = 0; recorder < 3; recorder++) {
      run.advanceMillis(3_000);
      run.killRecorder(recorder);
      run.advanceMillis(1_000);
      run.restartRecorder(recorder);
    }
    run.killProcess(2);
    run.advanceMillis(6_000);
    run.restartAllProcesses(500, 2);
    run.advanceMillis(6_000);
    run.finishRun();
    return run.getBatches();
  }
}
