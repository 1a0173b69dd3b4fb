package io.isoproof.benchmarks.history;

import io.isoproof.history.TransactionBlock;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.segment.RowDecoder;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.storage.RunLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Compares compression levels on the segments of a recorded run. */
@Command(
    name = "compression",
    description = "Encodes a recorder's segments at each zstd level; prints sizes and speeds.")
public final class CompressionBenchmark implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "One recorder's directory, RUN/recorders/NAME.")
  private Path directory = Path.of("");

  @Option(
      names = "--levels",
      split = ",",
      description = "zstd levels; 0 is no compression (default: ${DEFAULT-VALUE}).")
  private List<Integer> levels = List.of(0, 1, 3, 9, 19);

  /** The totals of one level. Its thread is the benchmark's only one. */
  private static final class Totals {
    final Map<String, Long> sectionBytes = new LinkedHashMap<>();
    final RowDecoder decoder = new RowDecoder();
    final TransactionBlock block = new TransactionBlock();
    final int level;
    double rowCount;
    long fileBytes;
    long encodeNanos;
    long decodeNanos;
    long restoreNanos;

    Totals(int level) {
      this.level = level;
    }

    void measureSegment(List<Batch> batches) {
      long start = System.nanoTime();
      byte[] contents = Segments.encode(batches, level);
      long encoded = System.nanoTime();
      Segment segment = Segment.ofArray(contents);
      decoder.decodeRows(segment, block);
      long decoded = System.nanoTime();
      List<Batch> restored = Segments.decode(segment);
      restoreNanos += System.nanoTime() - decoded;
      if (!restored.equals(batches)) {
        throw new IllegalStateException("level " + level + " changed the batches");
      }
      encodeNanos += encoded - start;
      decodeNanos += decoded - encoded;
      rowCount += block.getRowCount();
      fileBytes += contents.length;
      segment
          .getSectionLengths()
          .forEach((name, length) -> sectionBytes.merge(name, (long) length, Long::sum));
    }

    void printTotals() {
      System.out.printf(
          "level %2d, a transaction: %.1f bytes, encode %.0f ns, to block %.0f ns, to batches %.0f ns;",
          level,
          fileBytes / rowCount,
          encodeNanos / rowCount,
          decodeNanos / rowCount,
          restoreNanos / rowCount);
      sectionBytes.forEach((name, bytes) -> System.out.printf(" %s %.2f", name, bytes / rowCount));
      System.out.println();
    }
  }

  @Override
  public Integer call() throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.list(directory)) {
      files =
          paths
              .filter(path -> path.toString().endsWith(RunLayout.SEGMENT_SUFFIX))
              .sorted()
              .toList();
    }
    // The first pass, over a few segments, only warms up the JIT compiler.
    measureLevels(files.subList(0, Math.min(3, files.size())));
    measureLevels(files).forEach(Totals::printTotals);
    return 0;
  }

  /** Alternates between the levels for each segment, so that machine load affects all alike. */
  private List<Totals> measureLevels(List<Path> files) throws IOException {
    List<Totals> totals = levels.stream().map(Totals::new).toList();
    for (Path file : files) {
      List<Batch> batches = Segments.decode(Segment.ofFile(file));
      totals.forEach(levelTotals -> levelTotals.measureSegment(batches));
    }
    return totals;
  }
}
