package io.isoproof.checker.inference;

import io.isoproof.history.HistorySource;
import io.isoproof.proof.AnomalyType;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Decides whether a committed append that the final sweep lacks had ended before the sweep read its
 * key. Any thread may use an instance.
 */
final class LostWriteDetector {
  private final HistorySource history;
  private final FindingSampler findings;
  private final List<BlockSummary> summaries;
  private final Queue<Finding> indeterminateCandidates = new ConcurrentLinkedQueue<>();

  LostWriteDetector(InferenceContext context, List<BlockSummary> summaries) {
    this.history = context.history();
    this.findings = context.findings();
    this.summaries = summaries;
  }

  /** Returns the missing appends whose timing depends on a witness of their commit. */
  List<Finding> listIndeterminateCandidates() {
    return indeterminateCandidates.stream().sorted(Finding.ORDER).toList();
  }

  void checkMissingAppend(KeyState state, long append, long value) {
    long writer = Append.getRank(append);
    if (Append.getStatus(append) != Append.OK) {
      indeterminateCandidates.add(createFinding(state, writer, value));
    } else if (findings.mayKeep(AnomalyType.LOST_WRITE, writer)
        && endsBefore(writer, state.sweepReader)) {
      findings.addFinding(createFinding(state, writer, value));
    }
  }

  private static Finding createFinding(KeyState state, long writer, long value) {
    return new Finding(AnomalyType.LOST_WRITE, state.key, state.sweepReader, writer, value, 0);
  }

  /** Decodes blocks only if their time ranges overlap. */
  private boolean endsBefore(long writer, long sweepReader) {
    BlockSummary writerBlock = summaries.get(history.findBlockIndex(writer));
    BlockSummary readerBlock = summaries.get(history.findBlockIndex(sweepReader));
    return writerBlock.maxEnd() < readerBlock.minSweepStart()
        || (writerBlock.minEnd() < readerBlock.maxSweepStart()
            && history.findClockEvidence(writer, sweepReader).isPresent());
  }
}
