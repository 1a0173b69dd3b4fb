package io.isoproof.benchmarks.generator;

import io.isoproof.history.run.HistoryWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Generates a history: the simulated workload, and then the final sweep. */
public final class HistoryGenerator {
  private static final long SETTLE_MICROS = 1_000_000;

  private HistoryGenerator() {}

  /** Passes the history to {@code sink}. The result depends on {@code options} alone. */
  public static void generateHistory(
      GeneratorOptions options, Path scratchDirectory, BlockSink sink) throws IOException {
    generateHistory(options, Epochs.DEFAULT_MIN_LENGTH, scratchDirectory, sink);
  }

  private static void generateHistory(
      GeneratorOptions options, long minEpochLength, Path scratchDirectory, BlockSink sink)
      throws IOException {
    Epochs epochs = Epochs.divideHistory(options, minEpochLength);
    List<KeyArchive> archives = new ArrayList<>();
    try (BlockPipeline pipeline =
        new BlockPipeline(new SimulatedClocks(options.seed(), options.getProcessIds()), sink)) {
      while (archives.size() < epochs.count()) {
        int epoch = archives.size();
        KeyArchive archive = new KeyArchive(scratchDirectory);
        archives.add(archive);
        pipeline.startProducer(
            rows -> {
              new Simulation(options, epochs, new SimulationOutput(rows, archive)).runEpoch(epoch);
              archive.finishWriting();
            });
      }
      long endMicros = pipeline.awaitProducers();
      if (options.finalReads().sweep()) {
        sweepKeys(options.getProcessIds(), archives, pipeline, endMicros + SETTLE_MICROS);
      }
      pipeline.writeRemainingBlocks();
    } finally {
      for (KeyArchive archive : archives) {
        archive.close();
      }
    }
  }

  /** Writes the history as a sealed run directory. */
  public static void generateRun(GeneratorOptions options, Path runDirectory) throws IOException {
    generateRun(options, Epochs.DEFAULT_MIN_LENGTH, runDirectory);
  }

  /** Like {@link #generateRun(GeneratorOptions, Path)}, with another length of {@link Epochs}. */
  public static void generateRun(GeneratorOptions options, long minEpochLength, Path runDirectory)
      throws IOException {
    try (HistoryWriter writer =
        new HistoryWriter(runDirectory, Runtime.getRuntime().availableProcessors())) {
      generateHistory(options, minEpochLength, runDirectory, writer::appendWithoutCopy);
      writer.seal();
    }
  }

  private static void sweepKeys(
      ProcessIds processIds,
      List<KeyArchive> archives,
      BlockPipeline pipeline,
      long sweepStartMicros)
      throws IOException {
    long nextMicros = sweepStartMicros;
    for (KeyArchive archive : archives) {
      long startMicros = nextMicros;
      nextMicros += SimulatedSweep.computeDurationMicros(archive.getKeyCount());
      pipeline.startProducer(
          rows -> archive.drainLists(new SimulatedSweep(processIds, rows, startMicros)::addRead));
    }
  }
}
