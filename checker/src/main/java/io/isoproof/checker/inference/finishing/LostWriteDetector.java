package io.isoproof.checker.inference.finishing;

import io.isoproof.checker.count.DirectCounter;
import io.isoproof.checker.inference.finding.Finding;
import io.isoproof.checker.inference.finding.FindingSampler;
import io.isoproof.checker.inference.key.Append;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.checker.inference.rules.InferenceContext;
import io.isoproof.history.HistorySource;
import io.isoproof.history.TransactionBlock;
import io.isoproof.proof.AnomalyType;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;

/**
 * Classifies the committed appends that no read of the final sweep returned. One is a lost write if
 * its commit precedes a conclusive read of its key, and harmless if the sweep's reads of that key
 * precede every sign of its commit. Any other rules out the verdict valid. Only proven real-time
 * order counts. Any thread may use an instance.
 */
public final class LostWriteDetector {
  private final InferenceContext context;
  private final HistorySource history;
  private final FindingSampler findings;
  private final BlockEndRanges endRanges;
  private final Map<Integer, BlockTimes> timesByBlock = new ConcurrentHashMap<>();
  private final Queue<MissingAppend> deferredAppends = new ConcurrentLinkedQueue<>();
  private final Map<Integer, UnprovenLoss> firstUnprovenLossByCluster = new ConcurrentHashMap<>();
  private final Set<Integer> partlySweptClusters = ConcurrentHashMap.newKeySet();

  /**
   * An append that the sweep lacks.
   *
   * @param finding its reader is the key's first conclusive one, or else its first one in the
   *     sweep, or else the sweep's first transaction
   * @param readerEnd the latest end of that reader
   */
  public record MissingAppend(Finding finding, boolean isKeySwept, long readerEnd) {}

  /** {@code mayBeRolledBack} is whether only a read that may be dirty shows the commit. */
  private record UnprovenLoss(MissingAppend append, boolean isDeferred, boolean mayBeRolledBack) {
    static final Comparator<UnprovenLoss> ORDER =
        Comparator.comparing(UnprovenLoss::mayBeRolledBack)
            .thenComparing(UnprovenLoss::isDeferred)
            .thenComparing(loss -> loss.append().finding(), Finding.ORDER);
  }

  /** The time columns of one block. */
  private static final class BlockTimes {
    private final long baseRank;
    private final long[] starts;
    private final long[] ends;

    BlockTimes(HistorySource history, int blockIndex) {
      TransactionBlock block = new TransactionBlock();
      history.readTimes(blockIndex, block);
      baseRank = history.getBlockBase(blockIndex);
      starts = block.getEarliestStarts();
      ends = block.getLatestEnds();
    }

    long getStart(long rank) {
      return starts[(int) (rank - baseRank)];
    }

    long getEnd(long rank) {
      return ends[(int) (rank - baseRank)];
    }
  }

  public LostWriteDetector(InferenceContext context, BlockEndRanges endRanges) {
    this.context = context;
    this.history = context.history();
    this.findings = context.findings();
    this.endRanges = endRanges;
  }

  /**
   * Returns the missing appends whose class depends on other reads than their key's state has:
   * those of indeterminate writers, and those that follow the key's first read in the sweep.
   */
  public List<MissingAppend> listDeferredAppends(IntPredicate clusterFilter) {
    return deferredAppends.stream()
        .filter(append -> clusterFilter.test(findCluster(append)))
        .filter(this::mayChangeResult)
        .sorted(Comparator.comparing(MissingAppend::finding, Finding.ORDER))
        .toList();
  }

  /** Records that one of {@link #listDeferredAppends} is neither provably lost nor harmless. */
  public void addUnprovenLoss(MissingAppend append, boolean mayBeRolledBack) {
    recordUnprovenLoss(new UnprovenLoss(append, /* isDeferred= */ true, mayBeRolledBack));
  }

  /**
   * Describes the first append that the sweep should have returned, and that is not provably lost.
   * That is no anomaly, but it rules out the verdict valid.
   */
  public Optional<String> explainUnprovenLoss(
      boolean permitsDirtyReads, IntPredicate clusterFilter) {
    return firstUnprovenLossByCluster.values().stream()
        .filter(loss -> clusterFilter.test(findCluster(loss.append())))
        .min(UnprovenLoss.ORDER)
        .filter(loss -> !permitsDirtyReads || !loss.mayBeRolledBack())
        .map(loss -> explainLoss(loss.append()));
  }

  /** Returns whether a cluster has a committed append to a key that the sweep did not read. */
  public boolean hasUnsweptKey(int clusterIndex) {
    return partlySweptClusters.contains(clusterIndex);
  }

  private String explainLoss(MissingAppend missing) {
    Finding finding = missing.finding();
    String append =
        "transaction %s appended %s to key %s"
            .formatted(
                history.getTransaction(finding.other()).id(),
                history.formatElement(finding.element()),
                history.formatKey(finding.key()));
    if (!missing.isKeySwept()) {
      return "The final sweep did not read every written key: %s, which it never read. A lost write would go unnoticed."
          .formatted(append);
    }
    String reader = history.getTransaction(finding.reader()).id();
    return isConclusive(finding.reader())
        ? ("A write was probably lost: %s and committed, but the final sweep (transaction %s) lacks it."
                + " No clock measurement proves their order, as happens when a worker or a recorder is killed or cut off; inspect the database or repeat the run.")
            .formatted(append, reader)
        : ("A write is lost or delayed: %s and committed, but the final sweep (transaction %s) lacks it."
                + " No transaction that appends to that key confirmed the loss; inspect the database or repeat the run.")
            .formatted(append, reader);
  }

  /** Checks a committed {@code element} that no read of the final sweep returned. */
  void checkMissingElement(KeyState state, int element, DirectCounter counter) {
    long append = state.elements.getAppend(element);
    long writer = Append.getRank(append);
    if (!context.settings().mayForbidDirtyReads() && context.graph().mayHaveAborted(writer)) {
      return;
    }
    boolean isKeySwept = state.sweepReader != KeyState.NONE;
    long reader = isKeySwept ? state.sweepReader : context.firstSweepRank().get();
    Finding finding =
        new Finding(
            AnomalyType.LOST_WRITE, state.key, reader, writer, state.elements.getValue(element), 0);
    BlockTimes readerTimes = loadTimes(reader);
    MissingAppend missing = new MissingAppend(finding, isKeySwept, readerTimes.getEnd(reader));
    countMissingAppend(missing, counter);
    if (!Append.isOk(append)) {
      if (mayChangeResult(missing)) {
        deferredAppends.add(missing);
      }
      return;
    }
    boolean isProvable = isKeySwept && isConclusive(reader);
    UnprovenLoss loss =
        new UnprovenLoss(missing, /* isDeferred= */ false, /* mayBeRolledBack= */ false);
    if (isProvable
        ? !findings.mayKeep(AnomalyType.LOST_WRITE, state.key, writer)
        : !isFirstUnprovenLoss(loss)) {
      return;
    }
    boolean precedesReader = endsBefore(writer, readerTimes.getStart(reader));
    if (precedesReader && isProvable) {
      findings.addFinding(finding);
    } else if (!precedesReader && missing.readerEnd() < loadTimes(writer).getStart(writer)) {
      deferredAppends.add(missing);
    } else {
      recordUnprovenLoss(loss);
    }
  }

  /**
   * Counts an append that the sweep lacks, unless it follows the key's read. The sweep confirms
   * only a few losses, and times are decoded only for a writer that is listed after the sweep's
   * start.
   */
  private void countMissingAppend(MissingAppend missing, DirectCounter counter) {
    long writer = missing.finding().other();
    if ((context.settings().permitsDirtyReads() && context.graph().mayHaveAborted(writer))
        || (writer > context.firstSweepRank().get()
            && missing.readerEnd() < loadTimes(writer).getStart(writer))) {
      return;
    }
    if (missing.isKeySwept()) {
      counter.countAnomaly(AnomalyType.LOST_WRITE, writer);
    } else {
      partlySweptClusters.add(findCluster(missing));
    }
  }

  /** Returns false if a deferred append can give neither a proof nor the first unproven loss. */
  private boolean mayChangeResult(MissingAppend append) {
    return !firstUnprovenLossByCluster.containsKey(findCluster(append))
        || (append.isKeySwept() && isConclusive(append.finding().reader()));
  }

  private int findCluster(MissingAppend append) {
    return context.graph().getClusters().findKeyCluster(append.finding().key());
  }

  private boolean isConclusive(long reader) {
    return context.graph().getSweepKinds().isConclusive(reader);
  }

  /** Decodes the writer's block only if its range of ends contains {@code time}. */
  private boolean endsBefore(long writer, long time) {
    BlockEndRanges.Range range = endRanges.loadRange(history.findBlockIndex(writer));
    return range.maxEnd() < time
        || (range.minEnd() < time && loadTimes(writer).getEnd(writer) < time);
  }

  private boolean isFirstUnprovenLoss(UnprovenLoss loss) {
    UnprovenLoss first = firstUnprovenLossByCluster.get(findCluster(loss.append()));
    return first == null || UnprovenLoss.ORDER.compare(loss, first) < 0;
  }

  private void recordUnprovenLoss(UnprovenLoss loss) {
    firstUnprovenLossByCluster.merge(
        findCluster(loss.append()), loss, BinaryOperator.minBy(UnprovenLoss.ORDER));
  }

  private BlockTimes loadTimes(long rank) {
    return timesByBlock.computeIfAbsent(
        history.findBlockIndex(rank), index -> new BlockTimes(history, index));
  }
}
