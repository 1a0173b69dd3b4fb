package io.isoproof.history.select;

import io.isoproof.history.TransactionBlock;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decodes blocks a bounded distance ahead of their consumer. Safe for concurrent use. */
public final class ParallelBlockReader {
  private final BiConsumer<Integer, TransactionBlock> decoder;
  private final int parallelism;
  private final Queue<TransactionBlock> idleBlocks = new ConcurrentLinkedQueue<>();

  /** {@code decoder} is one of the read methods of a history. */
  public ParallelBlockReader(BiConsumer<Integer, TransactionBlock> decoder, int parallelism) {
    this.decoder = decoder;
    this.parallelism = parallelism;
  }

  /**
   * Returns the results of {@code mapper} in the order of {@code blockIndexes}. It receives an
   * index and that block, and must not keep the block.
   */
  public <T> Stream<T> mapBlocks(
      IntStream blockIndexes, BiFunction<Integer, TransactionBlock, T> mapper) {
    return blockIndexes
        .boxed()
        .gather(Gatherers.mapConcurrent(parallelism, blockIndex -> mapBlock(blockIndex, mapper)));
  }

  private <T> T mapBlock(int blockIndex, BiFunction<Integer, TransactionBlock, T> mapper) {
    TransactionBlock block =
        Objects.requireNonNullElseGet(idleBlocks.poll(), TransactionBlock::new);
    decoder.accept(blockIndex, block);
    T result = mapper.apply(blockIndex, block);
    idleBlocks.add(block);
    return result;
  }
}
