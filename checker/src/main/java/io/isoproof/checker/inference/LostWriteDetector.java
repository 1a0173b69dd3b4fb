package io.isoproof.checker.inference;

import io.isoproof.history.HistorySource;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.proof.AnomalyType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a committed append that the final sweep lacks had ended before the sweep read its
 * key. Any thread may use an instance.
 */
public final class LostWriteDetector {
  /** Wall clocks are assumed to differ by less than this when they withhold a valid verdict. */
  private static final long WALL_CLOCK_MARGIN_MICROS = 1_000_000;

  private final HistorySource history;
  private final FindingSampler findings;
  private final BlockEndRanges endRanges;
  private final Map<Integer, BlockTimes> timesByBlock = new ConcurrentHashMap<>();
  private final Queue<Finding> indeterminateCandidates = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Finding firstUnprovenLoss;

  /** The time columns of one block. */
  private static final class BlockTimes {
    final long baseRank;
    final long[] starts;
    final long[] ends;
    final long[] wallStarts;
    final long[] latencies;

    BlockTimes(HistorySource history, int blockIndex) {
      TransactionBlock block = new TransactionBlock();
      history.readBlockWithWallTimes(blockIndex, block);
      baseRank = history.getBlockBase(blockIndex);
      starts = block.getEarliestStarts();
      ends = block.getLatestEnds();
      wallStarts = block.getWallStartMicros();
      latencies = block.getLatencyMicros();
    }

    /** Returns a timing whose stamps are times on the history's timeline. */
    Timing getTiming(long rank) {
      int row = (int) (rank - baseRank);
      return new Timing(0, starts[row], ends[row], wallStarts[row], latencies[row]);
    }
  }

  LostWriteDetector(InferenceContext context, BlockEndRanges endRanges) {
    this.history = context.history();
    this.findings = context.findings();
    this.endRanges = endRanges;
  }

  /** Returns the missing appends whose timing depends on a witness of their commit. */
  public List<Finding> listIndeterminateCandidates() {
    return indeterminateCandidates.stream().sorted(Finding.ORDER).toList();
  }

  /**
   * Returns the first acknowledged append that the sweep lacks and that only wall clocks place
   * before it. That proves no anomaly, but it rules out the verdict valid.
   */
  public Optional<Finding> findUnprovenLoss() {
    return Optional.ofNullable(firstUnprovenLoss);
  }

  void checkMissingAppend(KeyState state, long append, long value) {
    long writer = Append.getRank(append);
    Finding finding =
        new Finding(AnomalyType.LOST_WRITE, state.key, state.sweepReader, writer, value, 0);
    if (Append.getStatus(append) != Append.OK) {
      indeterminateCandidates.add(finding);
    } else if (findings.mayKeep(AnomalyType.LOST_WRITE, writer)) {
      Timing sweep = loadTiming(state.sweepReader);
      if (endsBefore(writer, sweep.startStamp())) {
        findings.addFinding(finding);
      } else if (isFirstUnprovenLoss(finding) && seemsToPrecede(loadTiming(writer), sweep)) {
        recordUnprovenLoss(finding);
      }
    }
  }

  /** Decodes the writer's block only if its range of ends contains {@code time}. */
  private boolean endsBefore(long writer, long time) {
    BlockEndRanges.Range range = endRanges.loadRange(history.findBlockIndex(writer));
    return range.maxEnd() < time || (range.minEnd() < time && loadTiming(writer).endStamp() < time);
  }

  private static boolean seemsToPrecede(Timing writer, Timing sweep) {
    if (writer.wallStartMicros() == Timing.UNKNOWN || sweep.wallStartMicros() == Timing.UNKNOWN) {
      return false;
    }
    boolean isUnmeasured =
        writer.endStamp() == Timing.NO_END || sweep.startStamp() == Timing.NO_START;
    long distanceMicros =
        sweep.wallStartMicros() - writer.wallStartMicros() - writer.latencyMicros();
    return distanceMicros > (isUnmeasured ? 0 : WALL_CLOCK_MARGIN_MICROS);
  }

  private boolean isFirstUnprovenLoss(Finding finding) {
    Finding first = firstUnprovenLoss;
    return first == null || Finding.ORDER.compare(finding, first) < 0;
  }

  private synchronized void recordUnprovenLoss(Finding finding) {
    if (isFirstUnprovenLoss(finding)) {
      firstUnprovenLoss = finding;
    }
  }

  private Timing loadTiming(long rank) {
    return timesByBlock
        .computeIfAbsent(history.findBlockIndex(rank), index -> new BlockTimes(history, index))
        .getTiming(rank);
  }
}
