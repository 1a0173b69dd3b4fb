package io.isoproof.checker.evidence;

import io.isoproof.checker.inference.Inference;
import io.isoproof.checker.inference.KeyView;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.SweepKind;
import io.isoproof.history.TransactionBlock;
import io.isoproof.proof.CommitWitness;
import io.isoproof.proof.ReadReference;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Finds reads that show that an indeterminate transaction committed. One worker owns an instance.
 */
final class CommitWitnessFinder {
  private final TransactionCache history;
  private final Inference inference;
  private final LongFunction<KeyView> keyLoader;
  private final TransactionBlock block = new TransactionBlock();
  private int decodedBlockIndex = -1;

  CommitWitnessFinder(
      TransactionCache history, Inference inference, LongFunction<KeyView> keyLoader) {
    this.history = history;
    this.inference = inference;
    this.keyLoader = keyLoader;
  }

  /** Returns the transaction that {@link #findWitness} loads unless it uses the sweep. */
  OptionalLong findFirstReader(LoadedTransaction writer) {
    return writer
        .getKeys()
        .longStream()
        .flatMap(
            key -> {
              KeyView view = keyLoader.apply(key);
              return writer
                  .getAppends(key)
                  .longStream()
                  .flatMap(value -> view.findReader(value).stream());
            })
        .findFirst();
  }

  /** Returns a read of one of the appends of {@code writer}. */
  Optional<CommitWitness> findWitness(long writer, boolean prefersSweep) {
    Optional<CommitWitness> inSweep =
        prefersSweep ? selectWitness(writer, this::findSweepReader) : Optional.empty();
    return inSweep.or(
        () ->
            selectWitness(
                writer, append -> keyLoader.apply(append.key()).findReader(append.value())));
  }

  /** Returns such a read by the transaction {@code reader}. */
  Optional<CommitWitness> findWitnessIn(long writer, long reader) {
    LoadedTransaction transaction = history.loadTransaction(reader);
    return selectWitness(
        writer,
        append ->
            transaction.getReads(append.key()).stream()
                    .anyMatch(read -> read.values().contains(append.value()))
                ? OptionalLong.of(reader)
                : OptionalLong.empty());
  }

  private Optional<CommitWitness> selectWitness(
      long writer, Function<MicroOperation.Append, OptionalLong> readerFinder) {
    LoadedTransaction transaction = history.loadTransaction(writer);
    for (long key : transaction.getKeys()) {
      for (long value : transaction.getAppends(key)) {
        OptionalLong reader = readerFinder.apply(new MicroOperation.Append(key, value));
        if (reader.isPresent()) {
          ReadReference reference =
              history
                  .loadTransaction(reader.getAsLong())
                  .findRead(key, read -> read.values().contains(value))
                  .reference();
          return Optional.of(new CommitWitness(writer, history.formatElement(value), reference));
        }
      }
    }
    return Optional.empty();
  }

  private OptionalLong findSweepReader(MicroOperation.Append append) {
    if (!keyLoader.apply(append.key()).isAnySwept(LongList.of(append.value()))) {
      return OptionalLong.empty();
    }
    for (int index = history.findBlockIndex(inference.getFirstSweepRank());
        index < history.getBlockCount();
        index++) {
      decodeBlock(index);
      for (int row = 0; row < block.getRowCount(); row++) {
        if (block.getOutcomes()[row] == TransactionBlock.OK
            && block.getSweepKind(row) != SweepKind.NONE
            && readsElement(row, append)) {
          return OptionalLong.of(history.getBlockBase(index) + row);
        }
      }
    }
    return OptionalLong.empty();
  }

  private void decodeBlock(int blockIndex) {
    if (blockIndex != decodedBlockIndex) {
      history.readBlock(blockIndex, block);
      decodedBlockIndex = blockIndex;
    }
  }

  private boolean readsElement(int row, MicroOperation.Append append) {
    return IntStream.range(block.getOperationOffsets()[row], block.getOperationOffsets()[row + 1])
        .filter(
            operation ->
                block.getKinds()[operation] == TransactionBlock.READ
                    && block.getKeys()[block.getKeyIndexes()[operation]] == append.key())
        .anyMatch(
            operation ->
                containsValue(
                    block.getElements(), block.getArguments()[operation], append.value()));
  }

  /** Returns whether the read whose packed range is {@code range} returned {@code value}. */
  private static boolean containsValue(long[] pool, long range, long value) {
    int start = TransactionBlock.getReadOffset(range);
    for (int index = start + TransactionBlock.getReadLength(range) - 1; index >= start; index--) {
      if (pool[index] == value) {
        return true;
      }
    }
    return false;
  }
}
