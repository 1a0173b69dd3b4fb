package io.isoproof.benchmarks.generator;

import io.isoproof.history.ClockSample;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.TransactionBlockBuilder;
import io.isoproof.history.batch.ClockSampler;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Runs producers of rows in parallel, builds blocks from their rows in parallel, and passes the
 * blocks on in order. The generator's thread owns it.
 */
final class BlockPipeline implements AutoCloseable {
  private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();

  /** Building and encoding a block takes about three times as long as producing its rows. */
  private static final int PROCESSORS_PER_PRODUCER = 3;

  private static final long HEAP_BYTES_PER_PRODUCER = RowQueue.MAX_BUFFER_COUNT * (16L << 20);
  private static final int MAX_PRODUCER_COUNT =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_PRODUCER,
          1,
          Math.ceilDiv(PROCESSOR_COUNT, PROCESSORS_PER_PRODUCER));
  private static final int MAX_PENDING_COUNT =
      Math.min(PROCESSOR_COUNT, Math.max(8, 2 * MAX_PRODUCER_COUNT));

  private final SimulatedClocks clocks;
  private final BlockSink sink;
  private final ExecutorService executor = Executors.newFixedThreadPool(MAX_PRODUCER_COUNT);
  private final Queue<RowBuffer> spareBuffers = new ConcurrentLinkedQueue<>();
  private final Queue<RunningProducer> producers = new ArrayDeque<>();
  private final Queue<PendingBlock> pendingBlocks = new ArrayDeque<>();

  /** The last rows that were taken. They wait, because the last block needs more clock samples. */
  private Optional<RowBuffer> lastRows = Optional.empty();

  private long sampledMicros;
  private long latestMicros;

  private record RunningProducer(RowQueue rows, CompletableFuture<Void> completion) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record BuiltBlock(TransactionBlock block, int[] rowStreams, List<ClockSample> samples) {}

  private record PendingBlock(
      TransactionBlockBuilder builder, CompletableFuture<BuiltBlock> result) {}

  BlockPipeline(SimulatedClocks clocks, BlockSink sink) {
    this.clocks = clocks;
    this.sink = sink;
  }

  /** Runs {@code producer} on another thread. Its rows follow those of all earlier producers. */
  void startProducer(Consumer<RowQueue> producer) throws IOException {
    if (producers.size() == MAX_PRODUCER_COUNT) {
      drainOldestProducer();
    }
    RowQueue rows = new RowQueue(spareBuffers);
    Runnable task =
        () -> {
          try (rows) {
            producer.accept(rows);
          }
        };
    producers.add(new RunningProducer(rows, CompletableFuture.runAsync(task, executor)));
  }

  /** Waits for all producers, and returns the latest end of any row, in microseconds. */
  long awaitProducers() throws IOException {
    while (!producers.isEmpty()) {
      drainOldestProducer();
    }
    return latestMicros;
  }

  void writeRemainingBlocks() throws IOException {
    submitLastRows(awaitProducers() + 2 * ClockSampler.SAMPLE_INTERVAL_MICROS);
    while (!pendingBlocks.isEmpty()) {
      writeOldestBlock();
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private void drainOldestProducer() throws IOException {
    RunningProducer producer = producers.remove();
    try {
      for (var rows = producer.rows().takeBuffer();
          rows.isPresent();
          rows = producer.rows().takeBuffer()) {
        submitLastRows(latestMicros);
        latestMicros = Math.max(latestMicros, rows.get().getLatestMicros());
        lastRows = rows;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("history generation was interrupted");
    }
    producer.completion().join();
  }

  private void submitLastRows(long toMicros) throws IOException {
    if (lastRows.isEmpty()) {
      return;
    }
    RowBuffer rows = lastRows.get();
    TransactionBlockBuilder builder =
        pendingBlocks.size() == MAX_PENDING_COUNT
            ? writeOldestBlock()
            : new TransactionBlockBuilder();
    long fromMicros = sampledMicros;
    sampledMicros = toMicros;
    pendingBlocks.add(
        new PendingBlock(
            builder,
            CompletableFuture.supplyAsync(
                () -> {
                  rows.drainInto(builder, clocks);
                  spareBuffers.add(rows);
                  TransactionBlock block = builder.build();
                  return new BuiltBlock(
                      block, clocks.listStreams(block), clocks.listSamples(fromMicros, toMicros));
                })));
  }

  /** Returns the block's builder, for reuse. */
  private TransactionBlockBuilder writeOldestBlock() throws IOException {
    PendingBlock oldest = pendingBlocks.remove();
    BuiltBlock built = oldest.result().join();
    sink.appendBlock(built.block(), built.rowStreams(), built.samples());
    return oldest.builder();
  }
}
