package io.isoproof.benchmarks.check;

import io.isoproof.history.SweepKind;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.run.RunHistory;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.history.storage.Seal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Passes on the segment files of a sealed run, at an even pace. One thread owns it. */
final class RunReplay {
  private final SegmentSink sink;
  private final List<Path> segments;
  private final int workloadSegmentCount;

  interface SegmentSink {
    void addSegment(Path file) throws IOException;
  }

  /** Prepares the replay of a generated run, which has one copy and one segment for each block. */
  RunReplay(Path source, SegmentSink sink) throws IOException {
    this.sink = sink;
    segments =
        HistoryDirectory.listFiles(source).stream()
            .filter(file -> file.toString().endsWith(RunLayout.SEGMENT_SUFFIX))
            .sorted()
            .toList();
    workloadSegmentCount = countWorkloadBlocks(source);
  }

  void replayWorkload(Duration duration) throws IOException, InterruptedException {
    replayEvenly(segments.subList(0, workloadSegmentCount), duration);
  }

  void replaySweep(Duration duration) throws IOException, InterruptedException {
    replayEvenly(segments.subList(workloadSegmentCount, segments.size()), duration);
  }

  Map<Integer, Long> readBatchCounts() throws IOException {
    return Seal.fromBytes(Files.readAllBytes(resolveSeal())).batchCounts();
  }

  private Path resolveSeal() {
    return segments.getFirst().resolveSibling(RunLayout.SEAL_FILE);
  }

  private void replayEvenly(List<Path> files, Duration duration)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    for (int index = 0; index < files.size(); index++) {
      Thread.sleep(
          duration
              .multipliedBy(index + 1L)
              .dividedBy(files.size())
              .minusNanos(System.nanoTime() - startNanos));
      sink.addSegment(files.get(index));
    }
  }

  private static int countWorkloadBlocks(Path run) {
    try (RunHistory history = RunHistory.open(run)) {
      TransactionBlock block = new TransactionBlock();
      int blockIndex = history.getBlockCount();
      do {
        history.readBlock(--blockIndex, block);
      } while (block.getRowCount() == 0 || block.getSweepKind(0) != SweepKind.NONE);
      return blockIndex + 1;
    }
  }
}
