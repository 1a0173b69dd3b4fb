package io.isoproof.history.run;

import io.isoproof.history.BlockBounds;
import io.isoproof.history.ClockEvidence;
import io.isoproof.history.ClockMeasurement;
import io.isoproof.history.ClockSample;
import io.isoproof.history.Gap;
import io.isoproof.history.HistorySource;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.KeyIntervals;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SupplementaryTimeline;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.time.Timeline;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A history whose blocks are segments. Invocations without a completion form one last block of
 * indeterminate transactions. One thread adds blocks; any thread reads.
 */
abstract sealed class BlockHistory implements HistorySource permits RunHistory, StreamedHistory {
  /** The most blocks of a growing history that the pairing at its end has to read. */
  private static final int PAIRING_INTERVAL_BLOCKS = 512;

  final GapList gaps = new GapList();
  final BlockSequence blocks = new BlockSequence();
  final SpillFile spillFile;
  private final UnpairedInvocations invocations = new UnpairedInvocations();
  private final ClockMeasurements clockMeasurements = new ClockMeasurements();
  private volatile HistorySource unpaired = new InMemoryHistory(List.of());
  private volatile boolean complete;

  BlockHistory(Path scratchDirectory) {
    spillFile = new SpillFile(scratchDirectory);
  }

  /** Adds blocks of a run that is still recorded, and publishes those whose times are settled. */
  void addGrowingBlocks(List<StoredBlock> added) {
    blocks.addBlocks(added);
    blocks.publishSettledBlocks();
    List<StoredBlock> planned = blocks.getPlannedBlocks();
    if (planned.size() - invocations.getPairedBlockCount() >= PAIRING_INTERVAL_BLOCKS) {
      invocations.pairNewBlocks(planned);
    }
  }

  /** Publishes the remaining blocks and the unpaired invocations. All gaps must be known. */
  void completeBlocks(boolean sharedClock) {
    blocks.publishAllBlocks(sharedClock);
    unpaired = new InMemoryHistory(listOpenInvocations(), Integer.MAX_VALUE, List.of());
    invocations.reportExcessCompletions(gaps);
    complete = true;
  }

  @Override
  public List<Integer> takeRetimedBlocks() {
    return blocks.takeRetimedBlocks();
  }

  @Override
  public List<RecordedTransaction> listOpenInvocations() {
    if (complete) {
      return List.of();
    }
    invocations.pairNewBlocks(blocks.getPlannedBlocks());
    return invocations.getTransactions();
  }

  @Override
  public boolean isComplete() {
    return complete;
  }

  @Override
  public int getBlockCount() {
    return unpaired.getBlockCount() + blocks.getPublishedCount();
  }

  @Override
  public long getBlockBase(int blockIndex) {
    return blockIndex <= blocks.getPublishedCount()
        ? blocks.getBlockBase(blockIndex)
        : blocks.getBlockBase(blockIndex - 1) + unpaired.getTransactionCount();
  }

  @Override
  public void readBlock(int blockIndex, TransactionBlock target) {
    decodeBlock(blockIndex, target, BlockSequence.Columns.OPERATIONS);
  }

  @Override
  public void readBlockWithWallTimes(int blockIndex, TransactionBlock target) {
    decodeBlock(blockIndex, target, BlockSequence.Columns.ALL);
  }

  @Override
  public void readOperations(int blockIndex, TransactionBlock target) {
    if (isStored(blockIndex)) {
      blocks.readOperations(blockIndex, target);
    } else {
      unpaired.readBlock(0, target);
    }
  }

  @Override
  public Optional<BlockBounds> findBounds(int blockIndex) {
    return isStored(blockIndex) ? blocks.findBounds(blockIndex) : Optional.empty();
  }

  @Override
  public void readKeys(int blockIndex, TransactionBlock target) {
    if (isStored(blockIndex)) {
      blocks.readKeys(blockIndex, target);
    } else {
      unpaired.readBlock(0, target);
    }
  }

  @Override
  public void readTimes(int blockIndex, TransactionBlock target) {
    decodeBlock(blockIndex, target, BlockSequence.Columns.TIMES);
  }

  @Override
  public void readWallTimes(int blockIndex, TransactionBlock target) {
    if (isStored(blockIndex)) {
      blocks.readWallTimes(blockIndex, target);
    } else {
      unpaired.readBlock(0, target);
    }
  }

  @Override
  public List<@Nullable String> readNodesAndWallTimes(int blockIndex, TransactionBlock target) {
    return isStored(blockIndex)
        ? blocks.readNodesAndWallTimes(blockIndex, target)
        : unpaired.readNodesAndWallTimes(0, target);
  }

  @Override
  public List<RecordedTransaction> readTransactions(int blockIndex) {
    return isStored(blockIndex)
        ? blocks.readTransactions(blockIndex)
        : unpaired.readTransactions(0);
  }

  @Override
  public List<RecordedTransaction> readRows(
      int blockIndex, List<Integer> rows, TransactionBlock buffer) {
    return isStored(blockIndex)
        ? blocks.readRows(blockIndex, rows, buffer)
        : unpaired.readRows(0, rows, buffer);
  }

  @Override
  public BitSet selectRowsAfter(int blockIndex, Map<Integer, Long> batchCounts) {
    if (isStored(blockIndex)) {
      return blocks.selectRowsAfter(blockIndex, batchCounts);
    }
    BitSet rows = new BitSet();
    rows.set(0, (int) unpaired.getTransactionCount());
    return rows;
  }

  @Override
  public Optional<ClockEvidence> findClockEvidence(long earlierRank, long laterRank) {
    return findEvidenceOn(null, earlierRank, laterRank);
  }

  @Override
  public List<SupplementaryTimeline> listSupplementaryTimelines() {
    return !complete
        ? List.of()
        : blocks.getCoverage().selectWindowsByClock().entrySet().stream()
            .map(
                entry ->
                    createSupplement(Timeline.createForClock(entry.getKey()), entry.getValue()))
            .toList();
  }

  @Override
  public long getMaxTimeUncertaintyMicros() {
    return complete ? blocks.getCoverage().getMaxUncertaintyMicros() : 0;
  }

  private SupplementaryTimeline createSupplement(Timeline timeline, ClockWindows windows) {
    return new SupplementaryTimeline() {
      @Override
      public BitSet getBlockIndexes() {
        return windows.blockIndexes();
      }

      @Override
      public void readTimes(int blockIndex, TransactionBlock target) {
        blocks.readTimes(blockIndex, target, timeline);
        windows.clipTimes(target);
      }

      @Override
      public Optional<ClockEvidence> findClockEvidence(long earlierRank, long laterRank) {
        return findEvidenceOn(timeline, earlierRank, laterRank);
      }
    };
  }

  private Optional<ClockEvidence> findEvidenceOn(
      @Nullable Timeline supplement, long earlierRank, long laterRank) {
    int earlierBlock = findBlockIndex(earlierRank);
    int laterBlock = findBlockIndex(laterRank);
    if (!isStored(earlierBlock) || !isStored(laterBlock)) {
      return Optional.empty();
    }
    Timing earlier = blocks.readStamps(earlierBlock, earlierRank);
    Timing later = blocks.readStamps(laterBlock, laterRank);
    return blocks.findClockEvidence(earlierBlock, earlier, laterBlock, later, supplement);
  }

  @Override
  public boolean containsClockSample(ClockSample sample) {
    return blocks.getPlannedBlocks().stream().anyMatch(block -> block.containsSample(sample));
  }

  /** Returns whether {@link #formatKey} can give a name instead of the number. */
  boolean hasNames() {
    return false;
  }

  /** Compares numbers, because formatting every key of a long run takes seconds. */
  @Override
  public LongPredicate createKeyTest(Set<String> keyNames) {
    if (hasNames() || !keyNames.stream().allMatch(name -> name.matches("0|-?[1-9][0-9]{0,17}"))) {
      return HistorySource.super.createKeyTest(keyNames);
    }
    // A sparse table rejects most keys at their first slot.
    LongSet keys = new LongOpenHashSet(keyNames.size(), /* f= */ 0.02f);
    keyNames.forEach(name -> keys.add(Long.parseLong(name)));
    return KeyIntervals.ofKeys(keys);
  }

  @Override
  public List<Gap> getGaps() {
    return gaps.getGaps();
  }

  @Override
  public List<ClockMeasurement> getClockMeasurements() {
    return clockMeasurements.selectMeasurements(blocks.getPlannedBlocks());
  }

  @Override
  public void close() {
    spillFile.close();
  }

  private void decodeBlock(int blockIndex, TransactionBlock target, BlockSequence.Columns columns) {
    if (isStored(blockIndex)) {
      blocks.readBlock(blockIndex, target, columns);
    } else {
      unpaired.readBlock(0, target);
    }
  }

  private boolean isStored(int blockIndex) {
    return Objects.checkIndex(blockIndex, getBlockCount()) < blocks.getPublishedCount();
  }
}
