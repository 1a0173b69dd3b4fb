package io.isoproof.checker.inference.finishing;

import io.isoproof.checker.inference.finding.Finding;
import io.isoproof.checker.inference.finding.FindingSampler;
import io.isoproof.checker.inference.key.Append;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.checker.inference.rules.InferenceContext;
import io.isoproof.history.HistorySource;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.proof.AnomalyType;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a committed append that the final sweep lacks had ended before a conclusive read
 * of its key. Any thread may use an instance.
 */
public final class LostWriteDetector {
  /** Wall clocks are assumed to differ by less than this when they withhold a valid verdict. */
  private static final long WALL_CLOCK_MARGIN_MICROS = 1_000_000;

  private final InferenceContext context;
  private final HistorySource history;
  private final FindingSampler findings;
  private final BlockEndRanges endRanges;
  private final Map<Integer, BlockTimes> timesByBlock = new ConcurrentHashMap<>();
  private final Queue<Finding> indeterminateCandidates = new ConcurrentLinkedQueue<>();
  private volatile @Nullable UnprovenLoss firstUnprovenLoss;

  /** {@code mayBeRolledBack} is whether only a read that may be dirty shows the commit. */
  private record UnprovenLoss(Finding finding, boolean isKeySwept, boolean mayBeRolledBack) {
    static final Comparator<UnprovenLoss> ORDER =
        Comparator.comparing(UnprovenLoss::mayBeRolledBack)
            .thenComparing(UnprovenLoss::finding, Finding.ORDER);
  }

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

  public LostWriteDetector(InferenceContext context, BlockEndRanges endRanges) {
    this.context = context;
    this.history = context.history();
    this.findings = context.findings();
    this.endRanges = endRanges;
  }

  /** Returns the missing appends whose timing depends on a witness of their commit. */
  public List<Finding> listIndeterminateCandidates() {
    return indeterminateCandidates.stream().sorted(Finding.ORDER).toList();
  }

  /**
   * Describes the first append that the sweep should have returned, and that is not provably lost.
   * That is no anomaly, but it rules out the verdict valid.
   */
  public Optional<String> explainUnprovenLoss(boolean permitsDirtyReads) {
    return Optional.ofNullable(firstUnprovenLoss)
        .filter(loss -> !permitsDirtyReads || !loss.mayBeRolledBack())
        .map(this::explainLoss);
  }

  private String explainLoss(UnprovenLoss loss) {
    Finding finding = loss.finding();
    String append =
        "transaction %s appended %s to key %s"
            .formatted(
                history.getTransaction(finding.other()).id(),
                history.formatElement(finding.element()),
                history.formatKey(finding.key()));
    if (!loss.isKeySwept()) {
      return "The final sweep did not read every written key: %s, which it never read. A lost write would go unnoticed."
          .formatted(append);
    }
    String reader = history.getTransaction(finding.reader()).id();
    return isConclusive(finding.reader())
        ? ("A write was probably lost: %s and was acknowledged, but the final sweep (transaction %s) lacks it."
                + " No clock measurement proves their order, as happens when a worker or all recorders die; inspect the database or repeat the run.")
            .formatted(append, reader)
        : ("A write is lost or delayed: %s and committed, but the final sweep (transaction %s) lacks it."
                + " No transaction that appends to that key confirmed the loss; inspect the database or repeat the run.")
            .formatted(append, reader);
  }

  /** Checks a committed {@code element} that no read of the final sweep returned. */
  void checkMissingElement(KeyState state, int element) {
    long append = state.elements.getAppend(element);
    long writer = Append.getRank(append);
    boolean isAcknowledged = Append.getStatus(append) == Append.OK;
    boolean mayBeRolledBack =
        context.settings().permitsDirtyReads() && context.graph().mayHaveAborted(writer);
    if (mayBeRolledBack && !context.settings().mayForbidDirtyReads()) {
      return;
    }
    boolean isKeySwept = state.sweepReader != KeyState.NONE;
    long reader = isKeySwept ? state.sweepReader : context.firstSweepRank().get();
    boolean isProvable = isKeySwept && isConclusive(reader);
    Finding finding =
        new Finding(
            AnomalyType.LOST_WRITE, state.key, reader, writer, state.elements.getValue(element), 0);
    UnprovenLoss loss = new UnprovenLoss(finding, isKeySwept, mayBeRolledBack);
    long commitWitness = isAcknowledged ? writer : state.getReader(element);
    if (isProvable && !isAcknowledged) {
      indeterminateCandidates.add(finding);
    } else if (isProvable
        ? findings.mayKeep(AnomalyType.LOST_WRITE, writer)
        : commitWitness != KeyState.UNREAD && isFirstUnprovenLoss(loss)) {
      Timing sweep = loadTiming(reader);
      boolean isOrdered = endsBefore(commitWitness, sweep.startStamp());
      if (isProvable && isOrdered) {
        findings.addFinding(finding);
      } else if (isFirstUnprovenLoss(loss)
          && (isOrdered || precedesByWallClock(loadTiming(commitWitness), sweep))) {
        recordUnprovenLoss(loss);
      }
    }
  }

  private boolean isConclusive(long reader) {
    return context.graph().getSweepKinds().isConclusive(reader);
  }

  /** Decodes the writer's block only if its range of ends contains {@code time}. */
  private boolean endsBefore(long writer, long time) {
    BlockEndRanges.Range range = endRanges.loadRange(history.findBlockIndex(writer));
    return range.maxEnd() < time || (range.minEnd() < time && loadTiming(writer).endStamp() < time);
  }

  private static boolean precedesByWallClock(Timing writer, Timing sweep) {
    if (writer.wallStartMicros() == Timing.UNKNOWN || sweep.wallStartMicros() == Timing.UNKNOWN) {
      return false;
    }
    boolean isUnmeasured =
        writer.endStamp() == Timing.NO_END || sweep.startStamp() == Timing.NO_START;
    long distanceMicros =
        sweep.wallStartMicros() - writer.wallStartMicros() - writer.latencyMicros();
    return distanceMicros > (isUnmeasured ? 0 : WALL_CLOCK_MARGIN_MICROS);
  }

  private boolean isFirstUnprovenLoss(UnprovenLoss loss) {
    UnprovenLoss first = firstUnprovenLoss;
    return first == null || UnprovenLoss.ORDER.compare(loss, first) < 0;
  }

  private synchronized void recordUnprovenLoss(UnprovenLoss loss) {
    if (isFirstUnprovenLoss(loss)) {
      firstUnprovenLoss = loss;
    }
  }

  private Timing loadTiming(long rank) {
    return timesByBlock
        .computeIfAbsent(history.findBlockIndex(rank), index -> new BlockTimes(history, index))
        .getTiming(rank);
  }
}
