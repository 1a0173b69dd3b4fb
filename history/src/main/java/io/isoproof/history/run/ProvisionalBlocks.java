package io.isoproof.history.run;

import io.isoproof.history.segment.SegmentSummary;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The published blocks that have a row which no clock sample on the timeline followed when it was
 * read. Later blocks can give such a row narrower times. Thread-safe.
 */
final class ProvisionalBlocks {
  private final Map<Integer, MissingSamples> missingByBlock = new TreeMap<>();

  /** The index that follows each stream's last settled block. */
  private final Int2IntOpenHashMap endsByStream = new Int2IntOpenHashMap();

  private int settledCount;

  /** The streams that lacked a sample when {@code settledCount} blocks were settled. */
  private record MissingSamples(Set<Integer> streams, int settledCount) {}

  /** Returns the number of leading blocks whose samples the timeline has passed. */
  synchronized int getSettledCount() {
    return settledCount;
  }

  synchronized void addSettledBlock(SegmentSummary summary) {
    settledCount++;
    summary.ranges().forEach(range -> endsByStream.put(range.stream(), settledCount));
  }

  synchronized void addProvisionalBlock(
      int blockIndex, Set<Integer> streams, int usedSettledCount) {
    missingByBlock.put(blockIndex, new MissingSamples(streams, usedSettledCount));
  }

  /**
   * Removes and returns the blocks for which samples may have arrived. Until the history is {@code
   * complete}, a block waits until its distance from the last settled one has doubled, so that a
   * stream which stays off the timeline does not cause quadratic work. Then every block is
   * returned, because the timeline may have reached the last samples of a stream that has ended.
   */
  synchronized List<Integer> takeOutdatedBlocks(boolean complete) {
    List<Integer> outdated =
        missingByBlock.entrySet().stream()
            .filter(entry -> complete || isRetimingDue(entry.getKey(), entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    outdated.forEach(missingByBlock::remove);
    return outdated;
  }

  private boolean isRetimingDue(int blockIndex, MissingSamples missing) {
    return settledCount >= 2 * missing.settledCount() - blockIndex
        && missing.streams().stream()
            .anyMatch(stream -> endsByStream.get((int) stream) > missing.settledCount());
  }
}
