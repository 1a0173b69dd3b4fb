package io.isoproof.benchmarks.generator;

import io.isoproof.history.ClockSample;
import io.isoproof.history.Outcome;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.batch.ClockSampler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Builds blocks from rows in parallel and passes them on in order. The simulation thread owns it.
 */
final class BlockPipeline {
  private static final int MAX_PENDING_COUNT =
      Math.min(8, Runtime.getRuntime().availableProcessors());

  private final SimulatedClocks clocks;
  private final BlockSink sink;
  private final Queue<PendingBlock> pendingBlocks = new ArrayDeque<>();
  private Buffers current = new Buffers();
  private long sampledMicros;
  private long latestMicros;

  private record Buffers(RowBuffer rows, TransactionBlock block) {
    Buffers() {
      this(new RowBuffer(), new TransactionBlock());
    }
  }

  private record PendingBlock(Buffers buffers, CompletableFuture<List<ClockSample>> samples) {}

  BlockPipeline(SimulatedClocks clocks, BlockSink sink) {
    this.clocks = clocks;
    this.sink = sink;
  }

  /** Starts a row, and returns the buffer that takes its micro-operations. */
  RowBuffer beginRow(
      Outcome outcome, long process, boolean sweep, long startMicros, long endMicros) {
    if (current.rows().isFull()) {
      submitBlock(latestMicros);
      current = pendingBlocks.size() > MAX_PENDING_COUNT ? writeOldestBlock() : new Buffers();
    }
    latestMicros = Math.max(latestMicros, endMicros);
    current.rows().beginRow(outcome, process, sweep, startMicros, endMicros);
    return current.rows();
  }

  void writeRemainingBlocks() {
    submitBlock(latestMicros + 2 * ClockSampler.SAMPLE_INTERVAL_MICROS);
    while (!pendingBlocks.isEmpty()) {
      writeOldestBlock();
    }
  }

  private void submitBlock(long toMicros) {
    Buffers buffers = current;
    long fromMicros = sampledMicros;
    sampledMicros = toMicros;
    pendingBlocks.add(
        new PendingBlock(
            buffers,
            CompletableFuture.supplyAsync(
                () -> {
                  buffers.rows().drainInto(buffers.block(), clocks);
                  return clocks.listSamples(fromMicros, toMicros);
                })));
  }

  private Buffers writeOldestBlock() {
    PendingBlock oldest = pendingBlocks.remove();
    try {
      sink.appendBlock(oldest.buffers().block(), oldest.samples().join());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return oldest.buffers();
  }
}
