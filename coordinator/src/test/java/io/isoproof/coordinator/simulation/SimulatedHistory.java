package io.isoproof.coordinator.simulation;

import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Checker;
import io.isoproof.checker.LiveCheck;
import io.isoproof.coordinator.supervisor.CheckerMessage;
import io.isoproof.coordinator.supervisor.CheckerQueries;
import io.isoproof.history.ClockEvidence;
import io.isoproof.history.ControlRecord;
import io.isoproof.history.Gap;
import io.isoproof.history.HistorySource;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.history.digest.DigestRecord;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.run.log.ControlRecord.CountsRecorded;
import io.isoproof.run.log.RunPhase;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What the workers of a run have recorded, and the real checker's view of it. */
final class SimulatedHistory {
  private static final CheckOptions OPTIONS =
      CheckOptions.forModels(ConsistencyModel.SNAPSHOT_ISOLATION).withThreadCount(1);

  /** The transactions so far, each in a batch of its own, with the records of their digests. */
  private record Snapshot(
      InMemoryHistory transactions, List<ControlRecord> getControlRecords, List<Gap> getGaps)
      implements HistorySource {
    @Override
    public int getBlockCount() {
      return transactions.getBlockCount();
    }

    @Override
    public long getBlockBase(int blockIndex) {
      return transactions.getBlockBase(blockIndex);
    }

    @Override
    public void readBlock(int blockIndex, TransactionBlock target) {
      transactions.readBlock(blockIndex, target);
    }

    @Override
    public List<RecordedTransaction> readTransactions(int blockIndex) {
      return transactions.readTransactions(blockIndex);
    }

    @Override
    public Optional<ClockEvidence> findClockEvidence(long earlierRank, long laterRank) {
      return transactions.findClockEvidence(earlierRank, laterRank);
    }

    @Override
    public BitSet selectRowsAfter(int blockIndex, Map<Integer, Long> batchCounts) {
      BitSet rows = new BitSet();
      rows.set(Math.toIntExact(batchCounts.get(0)), Math.toIntExact(getTransactionCount()));
      return rows;
    }
  }

  final List<CountsRecorded> activities = new ArrayList<>();
  final List<RecordedTransaction> transactions = new ArrayList<>();
  InvocationCounts invocationCounts = InvocationCounts.ZERO;

  /** The clusters whose incomplete keys each query has requested. */
  final Map<Long, Set<Integer>> clustersByQueryId = new TreeMap<>();

  private final SimulatedRun run;
  private final Map<Integer, List<Runnable>> actionsBySweepCount = new TreeMap<>();
  private final Map<Integer, List<Runnable>> actionsByConfirmationCount = new TreeMap<>();
  private int confirmationCount;
  private final List<ControlRecord> digestRecords = new ArrayList<>();
  private int sweepCount;
  private CheckerMessage.Query lastQuery;
  private CheckerMessage lastAnswer;
  private CheckResult lastResult;
  private int checkedCount;

  SimulatedHistory(SimulatedRun run) {
    this.run = run;
  }

  /** Runs {@code action} when {@code count} transactions have followed the workload. */
  void scheduleAfterSweepTransactions(int count, Runnable action) {
    actionsBySweepCount.computeIfAbsent(count, _ -> new ArrayList<>()).add(action);
  }

  /** Runs {@code action} after {@code count} transactions of the sweep that append and read. */
  void scheduleAfterConfirmations(int count, Runnable action) {
    actionsByConfirmationCount.computeIfAbsent(count, _ -> new ArrayList<>()).add(action);
  }

  private void runScheduledActions(SweepKind sweepKind) {
    if (run.getPhase().compareTo(RunPhase.RUNNING) > 0) {
      actionsBySweepCount.getOrDefault(++sweepCount, List.of()).forEach(Runnable::run);
    }
    if (sweepKind == SweepKind.CONCLUSIVE) {
      actionsByConfirmationCount
          .getOrDefault(++confirmationCount, List.of())
          .forEach(Runnable::run);
    }
  }

  /** Records a transaction. Its stamps are its rank, and its wall time is that of the worker. */
  void addTransaction(
      SimulatedWorker worker, SweepKind sweepKind, SimulatedDatabase.Reply reply, long process) {
    runScheduledActions(sweepKind);
    countInvocation(
        sweepKind == SweepKind.NONE
            ? KeyRanges.findKeySpace(reply.operations().getFirst().key())
            : KeyRanges.NO_KEY_SPACE);
    int rank = transactions.size();
    transactions.add(
        new RecordedTransaction(
            worker.streamId + ":" + rank,
            process,
            reply.outcome(),
            sweepKind,
            reply.operations(),
            new Timing(
                0,
                2L * rank,
                reply.outcome() == Outcome.INDETERMINATE ? Timing.NO_END : 2L * rank + 1,
                1_000 * worker.machine.getWallTimeMillis(),
                1),
            run.getNodeName(worker.database, reply.nodeIndex()),
            null,
            null));
  }

  private void countInvocation(int keySpaceIndex) {
    List<Long> counts =
        IntStream.rangeClosed(0, keySpaceIndex)
            .mapToObj(index -> index == keySpaceIndex ? 1L : 0L)
            .toList();
    invocationCounts = invocationCounts.addCounts(InvocationCounts.divideSum(1, counts));
  }

  int countDigests() {
    return digestRecords.size();
  }

  /** Gives the last transaction the lists that {@code digest} denotes. */
  void addDigest(Map<Integer, Long> batchCounts, ListDigest digest) {
    String json = new DigestRecord(transactions.getLast().id(), batchCounts, digest).encodeJson();
    digestRecords.add(new ControlRecord(0, digestRecords.size(), json));
  }

  /** A run's checkers share the answer, which saves time. */
  CheckerMessage answerQuery(CheckerMessage.Query query) {
    if (query instanceof CheckerMessage.ListIncompleteKeys listing) {
      clustersByQueryId.put(listing.requestId(), listing.firstKeyByCluster().keySet());
      listing
          .firstKeyByCluster()
          .keySet()
          .forEach(index -> run.databases.get(index).reads.markListing());
    }
    if (!query.equals(lastQuery)) {
      try (LiveCheck check = openCheck()) {
        lastAnswer =
            CheckerQueries.answerQuery(
                query, check, Map.of(0, (long) transactions.size()), run.configuration);
      }
      lastQuery = query;
    }
    return lastAnswer;
  }

  /** Starts a check of what is recorded now. The caller closes it. */
  LiveCheck openCheck() {
    return new LiveCheck(createSnapshot(List.of()), OPTIONS);
  }

  CheckResult checkHistory() {
    if (lastResult == null || checkedCount != transactions.size()) {
      lastResult =
          Checker.checkTransactions(
              createSnapshot(List.of()),
              OPTIONS.withKnownPatterns(run.configuration.listKnownPatterns()));
      checkedCount = transactions.size();
    }
    return lastResult;
  }

  /** Checks the history with the gap that follows its last batch if it has no seal. */
  CheckResult checkUnsealedHistory() {
    Gap gap = new Gap("stream 0", transactions.size(), Gap.UNBOUNDED, "The history has no seal.");
    return Checker.checkTransactions(createSnapshot(List.of(gap)), OPTIONS);
  }

  private HistorySource createSnapshot(List<Gap> gaps) {
    return new Snapshot(new InMemoryHistory(transactions), List.copyOf(digestRecords), gaps);
  }
}
