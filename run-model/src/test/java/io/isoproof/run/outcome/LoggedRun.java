package io.isoproof.run.outcome;

import io.isoproof.run.config.FakePlugin;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultSkipped;
import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.log.WorkerActivity;
import io.isoproof.run.log.WorkerActivity.Level;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.workload.WorkerCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Builds the log of a run. By default it follows its plan, and commits appends in every second. */
final class LoggedRun {
  List<Placement.Location> nodeLocations = List.of();
  private static final int RATE = 100;

  /** Each applies to a second of the workload, from 0. */
  IntPredicate workersRun = _ -> true;

  IntPredicate transactionsEnd = _ -> true;
  IntToLongFunction sampleIntervalMillis = _ -> 1000;
  IntUnaryOperator transactionCount = _ -> RATE;
  IntPredicate readsCommit = _ -> true;
  IntPredicate appendsCommit = _ -> true;
  IntPredicate coordinatorRuns = _ -> true;
  IntPredicate agentsReport = _ -> true;
  IntPredicate activityIsRecorded = _ -> true;
  IntFunction<List<WorkerActivity.Span>> listCommitSpans = _ -> null;

  Predicate<ScheduledFault> takesEffect = _ -> true;
  Predicate<ScheduledFault> isSkipped = _ -> false;
  boolean hasRulesVersion = true;

  /**
   * Whether it has activities and samples by cluster, as earlier releases did, instead of counts.
   */
  boolean hasReleasedRecords;

  String sweepFailure;
  String rereadFailure;

  private final TestConfiguration configuration;
  private final List<ScheduledFault> schedule;
  private final List<ControlRecord> finalRecords = new ArrayList<>();
  private ControlRecord.PhaseStarted end;

  LoggedRun(String... overrides) {
    configuration =
        FakePlugin.createConfiguration(
            Stream.concat(Stream.of("seed=1"), Stream.of(overrides)).toArray(String[]::new));
    schedule = configuration.generateSchedule();
    end =
        new ControlRecord.PhaseStarted(configuration.duration().toMillis(), RunPhase.HEALING, null);
  }

  LoggedRun endEarly(int second, String reason, boolean requestedByUser) {
    end = new ControlRecord.PhaseStarted(second * 1000L, RunPhase.HEALING, reason, requestedByUser);
    return this;
  }

  LoggedRun addRecord(ControlRecord record) {
    finalRecords.add(record);
    return this;
  }

  /** Returns whether a fault, prolonged by {@code recoveryMillis}, spans all of {@code second}. */
  boolean isDuringFault(int second, long recoveryMillis) {
    return schedule.stream()
        .anyMatch(
            fault ->
                fault.startMillis() <= second * 1000L
                    && (second + 1) * 1000L
                        <= fault.startMillis() + fault.durationMillis() + recoveryMillis);
  }

  /** Returns the log as it is read back from its JSON. */
  RunLog createLog() {
    List<ControlRecord> records = new ArrayList<>();
    records.add(
        new ControlRecord.CoordinatorStarted(
            0, 1, "run", configuration, new Placement(List.of(), nodeLocations), List.of()));
    records.add(new ControlRecord.PhaseStarted(0, RunPhase.RUNNING, null));
    long recordedTotal = 0;
    for (int second = 0; second * 1000L < end.timeMillis(); second++) {
      recordedTotal += countTransactions(second);
      if ((second + 1) * 1000L >= end.timeMillis()) {
        records.add(end);
      }
      if (workersRun.and(activityIsRecorded).test(second)) {
        records.add(
            hasReleasedRecords
                ? new ControlRecord.ActivityRecorded(0, createActivity(second))
                : new ControlRecord.CountsRecorded(0, createCounts(second)));
      }
      if (coordinatorRuns.test(second)) {
        records.add(createSample(second, recordedTotal));
      }
    }
    for (int index = 0; index < schedule.size(); index++) {
      ScheduledFault fault = schedule.get(index);
      if (isSkipped.test(fault)) {
        records.add(new FaultSkipped(0, index + 1, fault.specification(), "recovering"));
      } else if (fault.startMillis() < end.timeMillis()) {
        records.add(
            FaultRecord.createIntent(index + 1, fault.specification(), List.of(), 0)
                .toApplied(0, 0, null, takesEffect.test(fault), null)
                .toHealed(0));
      }
    }
    records.add(new ControlRecord.SweepEnded(0, 0, sweepFailure));
    records.add(new ControlRecord.RereadsEnded(0, 0, rereadFailure));
    records.addAll(finalRecords);
    return RunLog.decodeRecords(
        records.stream()
            .map(ControlRecord::encodeJson)
            .map(json -> hasRulesVersion ? json : json.replaceFirst(",\"rulesVersion\":\\d+", ""))
            .toList());
  }

  private int countTransactions(int second) {
    return workersRun.test(second) && transactionsEnd.test(second)
        ? transactionCount.applyAsInt(second)
        : 0;
  }

  private WorkerCounts createCounts(int second) {
    long startMillis = second * 1000L;
    int count = countTransactions(second);
    return new WorkerCounts(
        startMillis,
        startMillis + 1000,
        1000,
        count,
        readsCommit.test(second) ? count : 0,
        count > 0 && appendsCommit.test(second)
            ? List.of(new WorkerCounts.AppendSpan(startMillis, startMillis + 1000, count))
            : List.of(),
        List.of(),
        List.of());
  }

  private WorkerActivity createActivity(int second) {
    int appendOkCount = appendsCommit.test(second) ? countTransactions(second) : 0;
    Level level = transactionsEnd.test(second) ? Level.TRANSACTIONS_ENDED : Level.RUNNING;
    return new WorkerActivity(
        List.of(
            new WorkerActivity.Period(
                second * 1000L,
                (second + 1) * 1000L,
                appendOkCount > 0 ? Level.APPENDS_COMMITTED : level,
                !readsCommit.test(second))),
        appendOkCount,
        listCommitSpans.apply(second));
  }

  private MetricsSample createSample(int second, long recordedTotal) {
    long endMillis = (second + 2) * 1000L;
    int okCount = agentsReport.test(second) ? countTransactions(second) : 0;
    return new MetricsSample(
        endMillis,
        endMillis,
        sampleIntervalMillis.applyAsLong(second),
        okCount,
        0,
        0,
        recordedTotal,
        MetricsSample.Latency.UNMEASURED,
        MetricsSample.Latency.UNMEASURED,
        List.of(),
        List.of(),
        hasReleasedRecords
            ? List.of(
                new MetricsSample.ClusterProgress(
                    appendsCommit.test(second) ? okCount : 0,
                    workersRun.and(agentsReport).test(second) ? 1 : 0))
            : List.of());
  }
}
