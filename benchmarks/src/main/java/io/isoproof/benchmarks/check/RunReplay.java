package io.isoproof.benchmarks.check;

import io.isoproof.history.SweepKind;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.digest.ExpectedDigests;
import io.isoproof.history.segment.RowDecoder;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.SegmentSummary;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.storage.LogFormat;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.history.storage.Seal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Passes on the segments of a sealed run at an even pace, and makes a run directory of them. One
 * thread owns it.
 */
final class RunReplay {
  private final SegmentSink sink;
  private final Path copyDirectory;
  private final List<Path> segments = new ArrayList<>();
  private final Map<Integer, Long> batchCounts = new HashMap<>();
  private final int workloadSegmentCount;
  private int fileCount;
  private long transactionCount;

  interface SegmentSink {
    void addSegment(Path file) throws IOException;
  }

  interface ContentSink {
    void addSegment(byte[] contents) throws IOException;
  }

  /** Prepares the replay of the first recorder's copy of {@code source} into {@code target}. */
  RunReplay(Path source, Path target, SegmentSink sink) throws IOException {
    this.sink = sink;
    copyDirectory =
        Files.createDirectories(target.resolve(RunLayout.RECORDERS_DIRECTORY).resolve("replay"));
    List<Path> files =
        HistoryDirectory.listFiles(source.resolve(RunLayout.RECORDERS_DIRECTORY)).reversed();
    for (Path file : files) {
      if (file.startsWith(files.getFirst().getParent())) {
        addFile(file);
      }
    }
    workloadSegmentCount = countWorkloadSegments();
  }

  void replayWorkload(Duration duration) throws IOException, InterruptedException {
    replayEvenly(segments.subList(0, workloadSegmentCount), duration);
  }

  /** Replaces the lists of a generated sweep with the digests that they match. */
  void digestSweep(ExpectedDigests expected, int nodeCount) throws IOException {
    List<Path> listSegments = List.copyOf(getSweepSegments());
    getSweepSegments().clear();
    new DigestSweep(expected, nodeCount).rewriteSegments(listSegments, this::writeSegment);
    for (Path file : listSegments) {
      Files.delete(file);
    }
  }

  void replaySweep(Duration duration) throws IOException, InterruptedException {
    replayEvenly(getSweepSegments(), duration);
    Files.write(copyDirectory.resolve(RunLayout.SEAL_FILE), new Seal(1, batchCounts).toBytes());
  }

  /** Returns the length of each stream in the segments that were replayed. */
  Map<Integer, Long> getBatchCounts() {
    return Map.copyOf(batchCounts);
  }

  long getTransactionCount() {
    return transactionCount;
  }

  private List<Path> getSweepSegments() {
    return segments.subList(workloadSegmentCount, segments.size());
  }

  private void addFile(Path file) throws IOException {
    if (file.toString().endsWith(RunLayout.SEGMENT_SUFFIX)) {
      segments.add(Files.createSymbolicLink(allocatePath(), file.toAbsolutePath()));
    } else if (file.toString().endsWith(RunLayout.LOG_SUFFIX)) {
      writeSegment(Segments.encode(LogFormat.scanLog(Files.readAllBytes(file)).batches()));
    }
  }

  private void writeSegment(byte[] contents) throws IOException {
    segments.add(Files.write(allocatePath(), contents));
  }

  private Path allocatePath() {
    return copyDirectory.resolve(RunLayout.getSegmentName(fileCount++));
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
      SegmentSummary summary = Segment.ofFile(files.get(index)).getSummary();
      summary.ranges().forEach(range -> batchCounts.put(range.stream(), range.to()));
      transactionCount += summary.rowCount();
      sink.addSegment(files.get(index));
    }
  }

  /** The workload ends with the last segment that has transactions, and none of the sweep. */
  private int countWorkloadSegments() throws IOException {
    TransactionBlock block = new TransactionBlock();
    int index = segments.size();
    do {
      new RowDecoder().decodeRowsWithoutOperations(Segment.ofFile(segments.get(--index)), block);
    } while (block.getRowCount() == 0
        || IntStream.range(0, block.getRowCount())
            .anyMatch(row -> block.getSweepKind(row) != SweepKind.NONE));
    return index + 1;
  }
}
