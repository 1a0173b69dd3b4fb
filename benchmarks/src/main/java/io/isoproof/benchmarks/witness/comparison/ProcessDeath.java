package io.isoproof.benchmarks.witness.comparison;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;

/**
 * The differences that the death of one worker process explains. Offsets are in milliseconds after
 * its last batch.
 *
 * @param unrecordedResultOffsets for each witnessed result that is indeterminate in the history,
 *     the offset of its batch
 * @param runningCallCount its witnessed calls with a result on neither side
 * @param unwitnessedInvocationCount its invocations with neither a witnessed call nor a completion
 * @param unwitnessedCompletionOffsets for each completion that it did not send to the collector,
 *     the offset of its end
 */
record ProcessDeath(
    int stream,
    Instant lastBatchTime,
    List<Long> unrecordedResultOffsets,
    long runningCallCount,
    long unwitnessedInvocationCount,
    List<Long> unwitnessedCompletionOffsets) {

  long countOpenInvocations() {
    return unrecordedResultOffsets.size() + runningCallCount + unwitnessedInvocationCount;
  }

  String formatText() {
    return String.format(
        Locale.ROOT,
        """
        The process of stream %d died. Times are relative to its last batch, at %s.
          Witnessed results that are indeterminate in the history: %s
          Witnessed calls without a result, indeterminate in the history: %d
          Invocations recorded ahead, with no witnessed call: %d
          Completions that were recorded, but not yet sent to the collector: %s
        """,
        stream,
        lastBatchTime,
        formatOffsets(unrecordedResultOffsets),
        runningCallCount,
        unwitnessedInvocationCount,
        formatOffsets(unwitnessedCompletionOffsets));
  }

  private static String formatOffsets(List<Long> offsets) {
    LongSummaryStatistics range = offsets.stream().mapToLong(Long::longValue).summaryStatistics();
    return offsets.isEmpty()
        ? "0"
        : "%d (%+d to %+d ms)".formatted(range.getCount(), range.getMin(), range.getMax());
  }
}
