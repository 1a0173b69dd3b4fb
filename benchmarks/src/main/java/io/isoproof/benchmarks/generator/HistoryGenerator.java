package io.isoproof.benchmarks.generator;

import io.isoproof.history.Outcome;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.run.HistoryWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Generates a history: the simulated workload, and then the final sweep. One thread owns it. */
public final class HistoryGenerator {
  private static final int SWEEP_KEY_COUNT = 999;
  private static final long SETTLE_MICROS = 1_000_000;
  private static final long SWEEP_INTERVAL_MICROS = 2_000;

  private final GeneratorOptions options;
  private final BlockPipeline pipeline;
  private @Nullable RowBuffer sweepRow;
  private long sweptKeyCount;
  private long nowMicros;

  private HistoryGenerator(GeneratorOptions options, BlockSink sink) {
    this.options = options;
    pipeline = new BlockPipeline(new SimulatedClocks(options), sink);
  }

  /** Passes the history to {@code sink}. The result depends on {@code options} alone. */
  public static void generateHistory(
      GeneratorOptions options, Path scratchDirectory, BlockSink sink) throws IOException {
    try (KeyArchive archive = new KeyArchive(scratchDirectory)) {
      new HistoryGenerator(options, sink).writeTransactions(archive);
    }
  }

  /** Writes the history as a sealed run directory. */
  public static void generateRun(GeneratorOptions options, Path runDirectory) throws IOException {
    try (HistoryWriter writer =
        new HistoryWriter(runDirectory, Runtime.getRuntime().availableProcessors())) {
      generateHistory(
          options,
          runDirectory,
          (block, samples) ->
              writer.append(block, listStreams(block, options.getProcessIds()), samples));
      writer.seal();
    }
  }

  private static int[] listStreams(TransactionBlock block, ProcessIds processIds) {
    return Arrays.stream(block.getProcesses(), 0, block.getRowCount())
        .mapToInt(processIds::getStream)
        .toArray();
  }

  private void writeTransactions(KeyArchive archive) throws IOException {
    nowMicros = new Simulation(options, archive, pipeline).runWorkload() + SETTLE_MICROS;
    archive.readLists(this::addSweepRead);
    pipeline.writeRemainingBlocks();
  }

  private void addSweepRead(long[] elements, long key) {
    if (sweepRow == null || sweptKeyCount % SWEEP_KEY_COUNT == 0) {
      int stream = (int) (sweptKeyCount / SWEEP_KEY_COUNT % options.streamCount());
      sweepRow =
          pipeline.beginRow(
              Outcome.OK,
              options.getProcessIds().getSweepId(stream),
              true,
              nowMicros + 1,
              nowMicros + SWEEP_INTERVAL_MICROS);
      nowMicros += SWEEP_INTERVAL_MICROS;
    }
    sweepRow.addRead(key, elements, elements.length);
    sweptKeyCount++;
  }
}
