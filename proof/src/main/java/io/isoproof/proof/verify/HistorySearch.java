package io.isoproof.proof.verify;

import io.isoproof.history.HistorySource;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.digest.DigestFinder;
import io.isoproof.history.digest.DigestRead;
import io.isoproof.history.digest.LongestReads;
import io.isoproof.proof.ProofProcess;
import io.isoproof.proof.ProofTransaction;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Finds transactions in a history, and creates objects only for rows whose columns match. Any
 * thread may use an instance.
 */
final class HistorySearch {
  private final HistorySource history;
  private final Queue<TransactionBlock> idleBuffers = new ConcurrentLinkedQueue<>();

  HistorySearch(HistorySource history) {
    this.history = history;
  }

  /**
   * Returns the transaction with the ID of {@code quoted}, if it has the same rank, or else the
   * same process and wall start time.
   */
  Optional<ProofTransaction> findOriginal(ProofTransaction quoted) {
    if (history.getTransactionCount() == 0) {
      return Optional.empty();
    }
    long rank = Math.clamp(quoted.rank(), 0, history.getTransactionCount() - 1);
    int center = history.findBlockIndex(rank);
    int row = Math.toIntExact(rank - history.getBlockBase(center));
    Optional<ProofTransaction> found =
        findInBlock(center, _ -> IntStream.of(row), recorded -> recorded.id().equals(quoted.id()));
    // A live check ranks transactions differently from a later check, but both follow time.
    for (int radius = 0; found.isEmpty() && radius < history.getBlockCount(); ) {
      int nextRadius = Math.max(radius + 1, 2 * radius);
      found =
          IntStream.range(radius, nextRadius)
              .parallel()
              .flatMap(distance -> IntStream.of(center - distance, center + distance).distinct())
              .filter(blockIndex -> blockIndex >= 0 && blockIndex < history.getBlockCount())
              .mapToObj(blockIndex -> findOriginalInBlock(blockIndex, quoted))
              .flatMap(Optional::stream)
              .findFirst();
      radius = nextRadius;
    }
    return found;
  }

  /** Returns the first transaction that has a micro-operation on {@code key} and matches. */
  Optional<ProofTransaction> findByKey(String key, Predicate<RecordedTransaction> matches) {
    return IntStream.range(0, history.getBlockCount())
        .parallel()
        .mapToObj(
            index -> findInBlock(index, buffer -> selectRowsByKey(index, buffer, key), matches))
        .flatMap(Optional::stream)
        .findFirst();
  }

  /** Returns the rank of a digest that denotes a list of {@code key} with {@code element}. */
  Optional<Long> findDigestWithElement(String key, String element) {
    for (List<DigestRead> reads :
        DigestRead.groupByBatchCounts(new DigestFinder(history).findReads())) {
      LongestReads longestReads =
          new LongestReads(
              history,
              reads.getFirst().batchCounts(),
              candidate -> history.formatKey(candidate).equals(key));
      IntStream.range(0, history.getBlockCount()).forEach(longestReads::addBlock);
      for (Long2ObjectMap.Entry<long[]> list : longestReads.takeLists().long2ObjectEntrySet()) {
        Optional<DigestRead> found =
            reads.stream().filter(read -> read.digest().includesKey(list.getLongKey())).findFirst();
        if (found.isPresent()
            && Arrays.stream(list.getValue())
                .mapToObj(history::formatElement)
                .anyMatch(element::equals)) {
          return Optional.of(found.get().rank());
        }
      }
    }
    return Optional.empty();
  }

  private Optional<ProofTransaction> findOriginalInBlock(int blockIndex, ProofTransaction quoted) {
    ProofProcess process = quoted.process().resolveName(history);
    return findInBlock(
        blockIndex,
        block -> {
          history.readBlockWithWallTimes(blockIndex, block);
          return IntStream.range(0, block.getRowCount())
              .filter(row -> block.getWallStartMicros()[row] == quoted.timing().wallStartMicros())
              .filter(
                  row -> ProofProcess.fromId(history, block.getProcesses()[row]).equals(process));
        },
        recorded -> recorded.id().equals(quoted.id()));
  }

  private IntStream selectRowsByKey(int blockIndex, TransactionBlock block, String key) {
    history.readBlock(blockIndex, block);
    return IntStream.range(0, block.getKeyCount())
        .filter(keyIndex -> history.formatKey(block.getKeys()[keyIndex]).equals(key))
        .flatMap(
            keyIndex ->
                IntStream.range(0, block.getRowCount())
                    .filter(row -> usesKey(block, row, keyIndex)));
  }

  private static boolean usesKey(TransactionBlock block, int row, int keyIndex) {
    int[] offsets = block.getOperationOffsets();
    for (int operation = offsets[row]; operation < offsets[row + 1]; operation++) {
      if (block.getKeyIndexes()[operation] == keyIndex) {
        return true;
      }
    }
    return false;
  }

  /** {@code selectRows} receives a buffer into which it may decode the block. */
  private Optional<ProofTransaction> findInBlock(
      int blockIndex,
      Function<TransactionBlock, IntStream> selectRows,
      Predicate<RecordedTransaction> matches) {
    TransactionBlock buffer =
        Objects.requireNonNullElseGet(idleBuffers.poll(), TransactionBlock::new);
    List<Integer> rows = selectRows.apply(buffer).boxed().toList();
    List<RecordedTransaction> candidates =
        rows.isEmpty() ? List.of() : history.readRows(blockIndex, rows, buffer);
    long base = history.getBlockBase(blockIndex);
    Optional<ProofTransaction> found =
        IntStream.range(0, rows.size())
            .filter(index -> matches.test(candidates.get(index)))
            .mapToObj(
                index ->
                    ProofTransaction.fromRecorded(
                        history, base + rows.get(index), candidates.get(index)))
            .findFirst();
    idleBuffers.add(buffer);
    return found;
  }
}
