package io.isoproof.history.jepsen;

import static java.util.Objects.requireNonNull;

import io.isoproof.history.HistorySource;
import io.isoproof.history.KeyIntervals;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Applies an {@link ExportFilter} so that the result has no anomaly that the history lacks: outside
 * the time range, it keeps the appends of each transaction whose element a selected read returned.
 * Immutable after construction.
 */
final class TransactionSelector {
  private final DigestExpander digests;
  private final ExportFilter filter;
  private final LongPredicate keyTest;
  private final long originMicros;
  private final Long2ObjectOpenHashMap<LongSet> readElementsByKey = new Long2ObjectOpenHashMap<>();
  private final BitSet blocks = new BitSet();

  /** With a time range, this reads the blocks in it to find the elements that its reads return. */
  TransactionSelector(
      HistorySource history, DigestExpander digests, ExportFilter filter, BlockSurvey survey) {
    this.digests = digests;
    this.filter = filter;
    keyTest = history.createKeyTest(filter.keyNames());
    originMicros = survey.getOriginMicros();
    IntStream blocksInRange =
        survey.streamAllBlocks().filter(index -> survey.overlapsTimeRange(index, filter));
    if (filter.keyNames().isEmpty()) {
      blocksInRange.forEach(blocks::set);
    } else {
      blocks.or(survey.selectBlocksWithKey(blocksInRange, keyTest));
      digests.streamRanks().mapToInt(history::findBlockIndex).forEach(blocks::set);
    }
    if (filter.hasTimeRange()) {
      TransactionBlock block = new TransactionBlock();
      for (int index : blocks.stream().toArray()) {
        history.readBlockWithWallTimes(index, block);
        collectReadElements(history.getBlockBase(index), block);
      }
      blocks.or(
          survey.selectBlocksWithKey(
              survey.streamAllBlocks(), KeyIntervals.ofKeys(readElementsByKey.keySet())));
    }
  }

  /** Returns the blocks in which {@link #selectRows} may find a row. */
  BitSet getBlocks() {
    return blocks;
  }

  /** Returns the rows of {@code block} to export. */
  BitSet selectRows(long baseRank, TransactionBlock block) {
    BitSet selectedKeys = selectKeys(block);
    BitSet rows = new BitSet();
    int[] offsets = block.getOperationOffsets();
    for (int row = 0; row < block.getRowCount(); row++) {
      boolean inRange = isInRange(block.getWallStartMicros()[row]);
      boolean selected =
          inRange && (filter.keyNames().isEmpty() || !listDigestReads(baseRank + row).isEmpty());
      for (int operation = offsets[row]; !selected && operation < offsets[row + 1]; operation++) {
        selected =
            inRange
                ? selectedKeys.get(block.getKeyIndexes()[operation])
                : isObservedAppend(block, operation);
      }
      rows.set(row, selected);
    }
    return rows;
  }

  /** Returns the micro-operations to export for a selected transaction. */
  List<MicroOperation> selectMicroOperations(RecordedTransaction transaction) {
    if (filter.equals(ExportFilter.ALL)) {
      return transaction.microOperations();
    }
    boolean inRange = isInRange(transaction.timing().wallStartMicros());
    return transaction.microOperations().stream()
        .filter(operation -> inRange || operation instanceof MicroOperation.Append)
        .filter(operation -> isSelectedKey(operation.key()))
        .toList();
  }

  private void collectReadElements(long baseRank, TransactionBlock block) {
    BitSet selectedKeys = selectKeys(block);
    int[] offsets = block.getOperationOffsets();
    for (int row = 0; row < block.getRowCount(); row++) {
      boolean inRange = isInRange(block.getWallStartMicros()[row]);
      for (int operation = offsets[row]; inRange && operation < offsets[row + 1]; operation++) {
        if (block.getKinds()[operation] == TransactionBlock.READ
            && selectedKeys.get(block.getKeyIndexes()[operation])) {
          collectRead(block, operation);
        }
      }
      if (inRange) {
        listDigestReads(baseRank + row)
            .forEach(read -> getReadElements(read.key()).addAll(requireNonNull(read.values())));
      }
    }
  }

  /** Returns the reads of selected keys that the transaction at {@code rank} has as a digest. */
  private List<MicroOperation.Read> listDigestReads(long rank) {
    return digests.isDigest(rank)
        ? digests.listReads(rank).stream().filter(read -> isSelectedKey(read.key())).toList()
        : List.of();
  }

  private LongSet getReadElements(long key) {
    return readElementsByKey.computeIfAbsent(key, _ -> new LongOpenHashSet());
  }

  private void collectRead(TransactionBlock block, int operation) {
    LongSet elements = getReadElements(getKey(block, operation));
    int offset = TransactionBlock.getReadOffset(block.getArguments()[operation]);
    int length = TransactionBlock.getReadLength(block.getArguments()[operation]);
    for (int index = offset; index < offset + length; index++) {
      elements.add(block.getElements()[index]);
    }
  }

  private boolean isObservedAppend(TransactionBlock block, int operation) {
    LongSet elements = readElementsByKey.get(getKey(block, operation));
    return elements != null
        && block.getKinds()[operation] == TransactionBlock.APPEND
        && elements.contains(block.getArguments()[operation]);
  }

  private BitSet selectKeys(TransactionBlock block) {
    BitSet keys = new BitSet();
    for (int index = 0; index < block.getKeyCount(); index++) {
      keys.set(index, isSelectedKey(block.getKeys()[index]));
    }
    return keys;
  }

  private boolean isSelectedKey(long key) {
    return filter.keyNames().isEmpty() || keyTest.test(key);
  }

  private boolean isInRange(long wallStartMicros) {
    return !filter.hasTimeRange()
        || (wallStartMicros != Timing.UNKNOWN
            && filter.containsTime(wallStartMicros - originMicros));
  }

  private static long getKey(TransactionBlock block, int operation) {
    return block.getKeys()[block.getKeyIndexes()[operation]];
  }
}
