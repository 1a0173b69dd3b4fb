package io.isoproof.history.jepsen;

import io.isoproof.history.HistorySource;
import io.isoproof.history.TransactionBlock;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decodes blocks a bounded distance ahead of their consumer. Safe for concurrent use. */
final class ParallelBlockReader {
  private final HistorySource history;
  private final int parallelism;
  private final Queue<TransactionBlock> idleBlocks = new ConcurrentLinkedQueue<>();

  ParallelBlockReader(HistorySource history, int parallelism) {
    this.history = history;
    this.parallelism = parallelism;
  }

  /**
   * Returns the results of {@code mapper} in the order of {@code blockIndexes}. It receives an
   * index and that block, with wall times, and must not keep the block.
   */
  <T> Stream<T> mapBlocks(IntStream blockIndexes, BiFunction<Integer, TransactionBlock, T> mapper) {
    return blockIndexes
        .boxed()
        .gather(Gatherers.mapConcurrent(parallelism, blockIndex -> mapBlock(blockIndex, mapper)));
  }

  private <T> T mapBlock(int blockIndex, BiFunction<Integer, TransactionBlock, T> mapper) {
    TransactionBlock block =
        Objects.requireNonNullElseGet(idleBlocks.poll(), TransactionBlock::new);
    history.readBlockWithWallTimes(blockIndex, block);
    T result = mapper.apply(blockIndex, block);
    idleBlocks.add(block);
    return result;
  }
}
