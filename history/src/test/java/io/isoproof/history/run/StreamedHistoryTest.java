package io.isoproof.history.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.TransactionBlock;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.segment.StreamRange;
import io.isoproof.history.simulation.RunFiles;
import io.isoproof.history.simulation.SimulatedRun;
import io.isoproof.history.simulation.TimedRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StreamedHistoryTest {
  @TempDir Path directory;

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
            case 3, 4 -> live.publishUnsettledBlocks();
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
            case 3, 4 -> live.publishUnsettledBlocks();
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
    void applyAction(SimulatedRun run, StreamedHistory live, SplittableRandom random, int step);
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
    List<List<Long>> timesByBlock = new ArrayList<>();
    int changeCount = 0;
    try (StreamedHistory live = new StreamedHistory(Files.createDirectory(runDirectory))) {
      for (int step = 0; step < 24; step++) {
        int batchCount = run.getBatches().size();
        action.applyAction(run, live, random, step);
        changeCount += updateTimes(live, timesByBlock);
        run.advanceMillis(700);
        addBatches(live, run.getBatches().subList(batchCount, run.getBatches().size()));
        if (step % 3 == 0) {
          var _ = live.listOpenInvocations(); // Pairs the blocks so far.
        }
      }
      live.finishHistory(countBatches(run.getBatches()));
      updateTimes(live, timesByBlock);

      assertThat(IntStream.range(0, live.getBlockCount()))
          .as("seed %d", seed)
          .allMatch(index -> timesByBlock.get(index).equals(readTimes(live, index)));
      assertEqualsColdHistory(live, run.getBatches(), runDirectory);
    }
    return changeCount;
  }

  /** Reads only the retimed and the new blocks, and returns how many had other times before. */
  private static int updateTimes(StreamedHistory live, List<List<Long>> timesByBlock) {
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

  private static List<Long> readTimes(StreamedHistory history, int blockIndex) {
    TransactionBlock block = new TransactionBlock();
    history.readBlock(blockIndex, block);
    return Stream.of(block.getEarliestStarts(), block.getLatestEnds())
        .flatMap(times -> Arrays.stream(times, 0, block.getRowCount()).boxed())
        .toList();
  }

  @Test
  void lateFirstStreamLeavesOnlyTheLastBlocksToRetimeAtTheSeal() throws IOException {
    int retimedCount = 0;
    for (int seed = 0; seed < 4; seed++) {
      SimulatedRun run = new SimulatedRun(seed, 3, 3, false);
      run.pauseProcess(0, 9_000);
      run.advanceMillis(6_000);
      run.killRecorder(0);
      run.restartRecorder(0);
      run.advanceMillis(34_000);
      run.finishRun();
      List<List<Long>> timesByBlock = new ArrayList<>();
      try (StreamedHistory live = new StreamedHistory(directory)) {
        for (List<Batch> batches :
            run.getBatches().stream()
                .gather(Gatherers.windowFixed(run.getBatches().size() / 40))
                .toList()) {
          addBatches(live, batches);
          retimedCount += updateTimes(live, timesByBlock);
        }
        live.finishHistory(countBatches(run.getBatches()));

        assertThat(live.takeRetimedBlocks()).allMatch(index -> index >= 30);
        assertThat(IntStream.range(0, 30))
            .allMatch(index -> timesByBlock.get(index).equals(readTimes(live, index)));
        assertEqualsColdHistory(live, run.getBatches(), directory.resolve("run" + seed));
      }
    }
    assertThat(retimedCount).as("blocks retimed when the stream arrived").isPositive();
  }

  @Test
  void takesOnlyTheNamedRangesOfASegment() throws IOException {
    List<Batch> batches = SimulatedRun.createShortRun(1).getBatches();
    try (StreamedHistory live = new StreamedHistory(directory)) {
      addBatches(live, batches.subList(0, 50));
      live.addChunks(
          List.of(
              new HistoryChunk(
                  listRanges(batches.subList(50, batches.size())),
                  List.of(),
                  Segments.encode(batches))));
      live.finishHistory(countBatches(batches));

      assertEqualsColdHistory(live, batches, directory);
    }
  }

  @Test
  void anyDifferenceFromTheSealIsAGap() {
    List<Batch> batches = SimulatedRun.createShortRun(1).getBatches();
    for (Map<Integer, Long> seal :
        Arrays.asList(null, countBatches(batches.subList(0, 99)), countBatches(batches))) {
      try (StreamedHistory live = new StreamedHistory(directory)) {
        addBatches(live, batches.subList(0, 100));
        live.finishHistory(seal);

        assertThat(live.getGaps()).isNotEmpty();
      }
    }
  }

  @Test
  void acceptsTheControlRecordsOfASuccessorAfterTheSeal() {
    try (StreamedHistory live = new StreamedHistory(directory)) {
      addBatches(live, List.of(new Batch(-1, 0, BatchEncoder.encodeControlRecord("1"))));
      live.finishHistory(Map.of(-1, 1L));
      addBatches(live, List.of(new Batch(-2, 0, BatchEncoder.encodeControlRecord("2"))));

      assertThat(live.getControlRecords()).map(record -> record.json()).containsExactly("1", "2");
    }
  }

  @Test
  void keepsTheControlRecordsOfWorkersFromLogsAndFromSegments() {
    List<Batch> batches =
        IntStream.range(0, 3)
            .mapToObj(
                sequence ->
                    new Batch(
                        0, sequence, BatchEncoder.encodeControlRecord(Integer.toString(sequence))))
            .toList();
    List<Batch> compacted = batches.subList(1, 2);
    try (StreamedHistory live = new StreamedHistory(directory)) {
      addBatches(live, batches.subList(0, 1));
      live.addChunks(
          List.of(
              new HistoryChunk(listRanges(compacted), List.of(), Segments.encode(compacted)),
              new HistoryChunk(
                  listRanges(batches.subList(2, 3)), List.of(), Segments.encode(batches))));

      assertThat(live.getControlRecords())
          .map(record -> record.json())
          .containsExactly("0", "1", "2");
    }
  }

  private static void assertEqualsColdHistory(
      StreamedHistory live, List<Batch> batches, Path runDirectory) throws IOException {
    RunFiles.writeSeal(RunFiles.writeCopy(runDirectory, 0, batches, 1), 1, batches);
    assertThat(live.getGaps()).isEmpty();
    TimedRow.assertSameHistory(
        RunHistoryTest.readCompleteHistory(runDirectory), TimedRow.readRows(live));
  }

  private static void addBatches(StreamedHistory history, List<Batch> batches) {
    history.addChunks(List.of(new HistoryChunk(listRanges(batches), batches, new byte[0])));
  }

  private static List<StreamRange> listRanges(List<Batch> batches) {
    return StreamRanges.mergeRanges(
        batches.stream()
            .map(batch -> new StreamRange(batch.stream(), batch.sequence(), batch.sequence() + 1)));
  }

  private static Map<Integer, Long> countBatches(List<Batch> batches) {
    return batches.stream().collect(Collectors.groupingBy(Batch::stream, Collectors.counting()));
  }
}
