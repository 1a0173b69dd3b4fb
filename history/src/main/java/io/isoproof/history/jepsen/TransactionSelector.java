package io.isoproof.history.jepsen;

import static java.util.Objects.requireNonNull;

import io.isoproof.history.HistorySource;
import io.isoproof.history.KeyIntervals;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
      survey
          .createReader(history::readBlockWithWallTimes)
          .mapBlocks(
              blocks.stream(),
              (index, block) -> collectReadElements(history.getBlockBase(index), block))
          .forEachOrdered(this::addReadElements);
      BitSet candidates =
          survey.selectBlocksWithKey(
              survey.streamAllBlocks().filter(index -> !blocks.get(index)),
              KeyIntervals.ofKeys(readElementsByKey.keySet()));
      survey
          .createReader(history::readOperations)
          .mapBlocks(
              candidates.stream(),
              (index, block) -> selectObservedAppends(block).isEmpty() ? -1 : index)
          .filter(index -> index >= 0)
          .forEachOrdered(blocks::set);
    }
  }

  /** Returns the blocks in which {@link #selectRows} may find a row. */
  BitSet getBlocks() {
    return blocks;
  }

  /** Returns the rows of {@code block} to export. */
  BitSet selectRows(long baseRank, TransactionBlock block) {
    BitSet selectedKeys = selectKeys(block);
    BitSet observedAppends = selectObservedAppends(block);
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
                : observedAppends.get(operation);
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

  /** Returns the elements that the selected reads of {@code block} return. */
  private Long2ObjectMap<LongSet> collectReadElements(long baseRank, TransactionBlock block) {
    Long2ObjectMap<LongSet> elementsByKey = new Long2ObjectOpenHashMap<>();
    BitSet selectedKeys = selectKeys(block);
    long[] lastReads = new long[block.getKeyCount()];
    int[] offsets = block.getOperationOffsets();
    for (int row = 0; row < block.getRowCount(); row++) {
      boolean inRange = isInRange(block.getWallStartMicros()[row]);
      for (int operation = offsets[row]; inRange && operation < offsets[row + 1]; operation++) {
        if (block.getKinds()[operation] == TransactionBlock.READ
            && selectedKeys.get(block.getKeyIndexes()[operation])) {
          collectRead(block, operation, lastReads, elementsByKey);
        }
      }
      if (inRange) {
        for (MicroOperation.Read read : listDigestReads(baseRank + row)) {
          getElements(elementsByKey, read.key()).addAll(requireNonNull(read.values()));
        }
      }
    }
    return elementsByKey;
  }

  private void addReadElements(Long2ObjectMap<LongSet> elementsByKey) {
    for (Long2ObjectMap.Entry<LongSet> entry : elementsByKey.long2ObjectEntrySet()) {
      LongSet known = readElementsByKey.putIfAbsent(entry.getLongKey(), entry.getValue());
      if (known != null) {
        known.addAll(entry.getValue());
      }
    }
  }

  /** Returns the reads of selected keys that the transaction at {@code rank} has as a digest. */
  private List<MicroOperation.Read> listDigestReads(long rank) {
    return digests.isDigest(rank)
        ? digests.listReads(rank).stream().filter(read -> isSelectedKey(read.key())).toList()
        : List.of();
  }

  private static LongSet getElements(Long2ObjectMap<LongSet> elementsByKey, long key) {
    return elementsByKey.computeIfAbsent(key, _ -> new LongOpenHashSet());
  }

  /** Skips the elements that the read shares with its key's entry in {@code lastReads}. */
  private static void collectRead(
      TransactionBlock block,
      int operation,
      long[] lastReads,
      Long2ObjectMap<LongSet> elementsByKey) {
    int keyIndex = block.getKeyIndexes()[operation];
    long read = block.getArguments()[operation];
    int offset = TransactionBlock.getReadOffset(read);
    int length = TransactionBlock.getReadLength(read);
    int sharedLength =
        offset == TransactionBlock.getReadOffset(lastReads[keyIndex])
            ? TransactionBlock.getReadLength(lastReads[keyIndex])
            : 0;
    if (length > sharedLength) {
      lastReads[keyIndex] = read;
      LongSet elements = getElements(elementsByKey, block.getKeys()[keyIndex]);
      for (int index = sharedLength; index < length; index++) {
        elements.add(block.getElements()[offset + index]);
      }
    }
  }

  /** Returns the operations of {@code block} that append an element of a selected read. */
  private BitSet selectObservedAppends(TransactionBlock block) {
    BitSet operations = new BitSet();
    if (readElementsByKey.isEmpty()) {
      return operations;
    }
    @Nullable LongSet[] elementsByKeyIndex = new LongSet[block.getKeyCount()];
    Arrays.setAll(elementsByKeyIndex, index -> readElementsByKey.get(block.getKeys()[index]));
    for (int operation = 0; operation < block.getOperationCount(); operation++) {
      LongSet elements = elementsByKeyIndex[block.getKeyIndexes()[operation]];
      if (elements != null
          && block.getKinds()[operation] == TransactionBlock.APPEND
          && elements.contains(block.getArguments()[operation])) {
        operations.set(operation);
      }
    }
    return operations;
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
}
