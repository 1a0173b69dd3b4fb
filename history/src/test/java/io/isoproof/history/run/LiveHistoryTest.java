package io.isoproof.history.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.simulation.RunFiles;
import io.isoproof.history.simulation.SimulatedRun;
import io.isoproof.history.simulation.TimedRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
      TimedRow.assertSameHistory(RunHistoryTest.readCompleteHistory(directory), rows);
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
          .isGreaterThan(RunHistoryTest.readCompleteHistory(directory).size());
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
      RunFiles.writeSeal(copy, 1, sealed);
      live.refresh();

      assertThat(live.matchesColdReading()).isTrue();
      TimedRow.assertSameHistory(
          RunHistoryTest.readCompleteHistory(directory), TimedRow.readRows(live));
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
