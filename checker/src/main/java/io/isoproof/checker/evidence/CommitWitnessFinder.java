package io.isoproof.checker.evidence;

import io.isoproof.checker.inference.ElementPools;
import io.isoproof.checker.inference.Inference;
import io.isoproof.checker.inference.KeyView;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.TransactionBlock;
import io.isoproof.proof.CommitWitness;
import io.isoproof.proof.ReadReference;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Finds reads that show that an indeterminate transaction committed. One worker owns an instance.
 */
final class CommitWitnessFinder {
  private final TransactionCache history;
  private final Inference inference;
  private final int workerIndex;
  private final TransactionBlock block = new TransactionBlock();

  /** Selects a reader of an appended element, given the one with the lowest rank. */
  private interface ReaderSelector {
    OptionalLong selectReader(MicroOperation.Append append, long firstReader);
  }

  CommitWitnessFinder(TransactionCache history, Inference inference, int workerIndex) {
    this.history = history;
    this.inference = inference;
    this.workerIndex = workerIndex;
  }

  /** Returns a read of one of the appends of {@code writer}. */
  Optional<CommitWitness> findWitness(long writer) {
    return selectWitness(writer, (_, firstReader) -> OptionalLong.of(firstReader));
  }

  /** Returns such a read by a transaction that ended before {@code successor} started. */
  Optional<CommitWitness> findWitnessBefore(long writer, long successor) {
    int blockIndex = history.findBlockIndex(successor);
    history.readBlock(blockIndex, block);
    long start = block.getEarliestStarts()[(int) (successor - history.getBlockBase(blockIndex))];
    return selectWitness(
        writer, (append, firstReader) -> findReaderBefore(append, firstReader, start));
  }

  private Optional<CommitWitness> selectWitness(long writer, ReaderSelector selector) {
    LoadedTransaction transaction = history.loadTransaction(writer);
    for (long key : transaction.getKeys()) {
      KeyView view = inference.loadKey(workerIndex, key);
      for (long value : transaction.getAppends(key)) {
        OptionalLong reader = view.findReader(value);
        if (reader.isPresent()) {
          reader = selector.selectReader(new MicroOperation.Append(key, value), reader.getAsLong());
        }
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

  private OptionalLong findReaderBefore(MicroOperation.Append append, long firstReader, long time) {
    for (int index = history.findBlockIndex(firstReader);
        index < history.getBlockCount();
        index++) {
      if (inference.getEndRanges().loadRange(index).minEnd() >= time) {
        continue;
      }
      history.readBlock(index, block);
      for (int row = 0; row < block.getRowCount(); row++) {
        if (block.getOutcomes()[row] == TransactionBlock.OK
            && block.getLatestEnds()[row] < time
            && readsElement(row, append)) {
          return OptionalLong.of(history.getBlockBase(index) + row);
        }
      }
    }
    return OptionalLong.empty();
  }

  private boolean readsElement(int row, MicroOperation.Append append) {
    return IntStream.range(block.getOperationOffsets()[row], block.getOperationOffsets()[row + 1])
        .filter(
            operation ->
                block.getKinds()[operation] == TransactionBlock.READ
                    && block.getKeys()[block.getKeyIndexes()[operation]] == append.key())
        .anyMatch(
            operation ->
                ElementPools.containsValue(
                    block.getElements(), block.getArguments()[operation], append.value()));
  }
}
