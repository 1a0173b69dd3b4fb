package io.isoproof.workload;

import static io.isoproof.workload.WorkerCounts.INTERVAL_MILLIS;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Transaction;
import io.isoproof.history.Outcome;
import io.isoproof.history.Texts;
import io.isoproof.workload.WorkerCounts.AppendSpan;
import io.isoproof.workload.WorkerCounts.ErrorCounts;
import io.isoproof.workload.WorkerCounts.NodeCounts;
import io.isoproof.workload.WorkerCounts.ShapeCounts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/** Counts the transactions of one process's workload as {@link WorkerCounts}. Thread-safe. */
public final class ActivityTracker {
  /** How a transaction ended. */
  public enum Result {
    OK,
    CONFLICT,
    FAIL,
    INDETERMINATE;

    public static Result fromOutcome(Outcome outcome, boolean isConflict) {
      return switch (outcome) {
        case OK -> OK;
        case FAIL -> isConflict ? CONFLICT : FAIL;
        case INDETERMINATE -> INDETERMINATE;
      };
    }
  }

  /** A longer interval between two records means that the process was suspended. */
  private static final long MAX_TIMELY_INTERVAL_MILLIS = 1_250;

  /** These two bound the size of a record, whatever texts the plugin gives its errors. */
  private static final int MAX_ERROR_KIND_COUNT = 8;

  private static final int MAX_ERROR_KIND_LENGTH = 80;

  private static final long NO_COMMIT = Long.MIN_VALUE;

  private static final class ShapeCounter {
    long okCount;
    long conflictCount;
    long failCount;
    long indeterminateCount;

    ShapeCounts toCounts(int shapeIndex) {
      return new ShapeCounts(shapeIndex, okCount, conflictCount, failCount, indeterminateCount);
    }
  }

  private static final class NodeCounter {
    long okCount;
    long replicaOkCount;

    NodeCounts toCounts(String node) {
      return new NodeCounts(node, okCount, replicaOkCount);
    }
  }

  private final WorkerRequest.Start start;
  private final LongSupplier clockMillis;
  private final List<AppendSpan> closedSpans = new ArrayList<>();
  private final Map<Integer, ShapeCounter> countersByShapeIndex = new HashMap<>();
  private final Map<String, NodeCounter> countersByNode = new HashMap<>();
  private final Map<String, ErrorCounts> errorsByKind = new HashMap<>();
  private long recordStartMillis;
  private long transactionCount;
  private long readOkCount;
  private long spanStartMillis;
  private long spanOkCount;
  private long firstCommitMillis = NO_COMMIT;
  private long lastCommitMillis = NO_COMMIT;
  private boolean wasRecording = true;

  /** Starts the first record now. {@code clockMillis} reads {@link WorkerStatus#clockMillis}. */
  public ActivityTracker(WorkerRequest.Start start, LongSupplier clockMillis) {
    this.start = start;
    this.clockMillis = clockMillis;
    recordStartMillis = readWorkloadMillis();
  }

  /** Returns the time since the start of the run's workload. */
  public long readWorkloadMillis() {
    return clockMillis.getAsLong() - start.originClockMillis();
  }

  public boolean hasDurationElapsed() {
    return readWorkloadMillis() >= start.durationMillis();
  }

  /** Counts {@code transaction}, which has just ended. */
  public synchronized void addTransaction(Transaction transaction, int shapeIndex, Result result) {
    transactionCount++;
    ShapeCounter shape = countersByShapeIndex.computeIfAbsent(shapeIndex, _ -> new ShapeCounter());
    switch (result) {
      case OK -> shape.okCount++;
      case CONFLICT -> shape.conflictCount++;
      case FAIL -> shape.failCount++;
      case INDETERMINATE -> shape.indeterminateCount++;
    }
    if (result != Result.OK) {
      return;
    }
    NodeCounter node =
        countersByNode.computeIfAbsent(transaction.getNode().name(), _ -> new NodeCounter());
    node.okCount++;
    node.replicaOkCount += transaction.isOnReplica() ? 1 : 0;
    readOkCount += hasRead(transaction) ? 1 : 0;
    if (!transaction.isReadOnly()) {
      addAppendCommit(readWorkloadMillis());
    }
  }

  /** Counts the error of a transaction that was just added, unless it is a conflict. */
  public synchronized void addError(String error, Result result) {
    if (result == Result.FAIL || result == Result.INDETERMINATE) {
      String kind = Texts.truncateText(error, MAX_ERROR_KIND_LENGTH);
      if (errorsByKind.size() >= MAX_ERROR_KIND_COUNT && !errorsByKind.containsKey(kind)) {
        kind = ErrorCounts.OTHER_KIND;
      }
      int failCount = result == Result.FAIL ? 1 : 0;
      errorsByKind.merge(
          kind, new ErrorCounts(kind, failCount, 1L - failCount), ErrorCounts::addCounts);
    }
  }

  private static boolean hasRead(Transaction transaction) {
    for (MicroOperation operation : transaction.getOperations()) {
      if (operation instanceof MicroOperation.Read) {
        return true;
      }
    }
    return false;
  }

  private void addAppendCommit(long nowMillis) {
    if (lastCommitMillis <= nowMillis - INTERVAL_MILLIS) {
      closeSpan();
    }
    if (spanOkCount++ == 0) {
      spanStartMillis = nowMillis;
    }
    if (firstCommitMillis == NO_COMMIT) {
      firstCommitMillis = nowMillis;
    }
    lastCommitMillis = nowMillis;
  }

  private void closeSpan() {
    if (spanOkCount > 0) {
      closedSpans.add(new AppendSpan(spanStartMillis, lastCommitMillis + 1, spanOkCount));
      spanOkCount = 0;
    }
  }

  /**
   * Returns the counts since the previous call, or empty if the process did not run. The caller
   * calls it every {@link WorkerCounts#INTERVAL_MILLIS}, and after the last transaction.
   *
   * @param isRecording whether a majority of recorders acknowledges the process's batches
   */
  public synchronized Optional<WorkerCounts> takeCounts(boolean isRecording) {
    long nowMillis = readWorkloadMillis();
    closeSpan();
    WorkerCounts counts =
        new WorkerCounts(
            recordStartMillis,
            nowMillis,
            isRecording && wasRecording ? measureRunningMillis(nowMillis) : 0,
            transactionCount,
            readOkCount,
            List.copyOf(closedSpans),
            countersByShapeIndex.entrySet().stream()
                .map(entry -> entry.getValue().toCounts(entry.getKey()))
                .toList(),
            countersByNode.entrySet().stream()
                .map(entry -> entry.getValue().toCounts(entry.getKey()))
                .toList(),
            List.copyOf(errorsByKind.values()));
    recordStartMillis = nowMillis;
    wasRecording = isRecording;
    transactionCount = 0;
    readOkCount = 0;
    closedSpans.clear();
    countersByShapeIndex.clear();
    countersByNode.clear();
    errorsByKind.clear();
    return Optional.of(counts).filter(_ -> counts.runningMillis() + counts.transactionCount() > 0);
  }

  /** Omits the time that may be due to the process itself, so that it is no outage. */
  private long measureRunningMillis(long nowMillis) {
    long lengthMillis = nowMillis - recordStartMillis;
    if (firstCommitMillis >= recordStartMillis) {
      return 0; // The process was loading classes and connecting.
    }
    if (lengthMillis <= MAX_TIMELY_INTERVAL_MILLIS) {
      return lengthMillis;
    }
    // The suspension began within the first interval. That counts only if it continues an outage.
    return lastCommitMillis > recordStartMillis - INTERVAL_MILLIS ? 0 : INTERVAL_MILLIS;
  }
}
