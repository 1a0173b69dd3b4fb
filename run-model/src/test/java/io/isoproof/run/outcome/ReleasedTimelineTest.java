package io.isoproof.run.outcome;

import static io.isoproof.run.outcome.CheckOutcomeTest.verifyOutcome;
import static io.isoproof.run.outcome.CheckOutcomeTest.verifyPass;

import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.WorkerActivity;
import io.isoproof.run.log.WorkerActivity.Level;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The logs of earlier releases keep the outcomes that those releases gave them. */
class ReleasedTimelineTest {
  private static LoggedRun createReleasedRun(String... overrides) {
    LoggedRun run = new LoggedRun(overrides);
    run.hasReleasedRecords = true;
    return run;
  }

  @Test
  void sampleAfterAStallOfTheCoordinatorDoesNotCoverAnOutage() {
    LoggedRun run = createReleasedRun("faults=none");
    run.appendsCommit = second -> second < 5 || second >= 55;
    run.coordinatorRuns = run.appendsCommit;
    run.sampleIntervalMillis = second -> second == 55 ? 51_000 : 1_000;
    verifyOutcome(run, 2, "committed appends and reads in only");
  }

  @Test
  void samplesSufficeWithoutRecordedActivity() {
    LoggedRun run = createReleasedRun("health.max-outage=2s");
    run.activityIsRecorded = _ -> false;
    verifyPass(run);
  }

  @ParameterizedTest
  @CsvSource({"1, 4400ms, 0", "1, 4399ms, 4", "2, 3s, 0", "2, 2999ms, 4"})
  void outageIsExactIfEveryProcessHasRecordedItsCommits(
      int processCount, String limit, int exitCode) {
    LoggedRun run =
        createReleasedRun(
            "faults=none", "workload.processes=" + processCount, "health.max-outage=" + limit);
    run.appendsCommit = second -> second <= 20 || second >= 24;
    run.listCommitSpans =
        _ -> List.of(new WorkerActivity.Span(0, 20_200), new WorkerActivity.Span(24_600, 60_000));

    verifyOutcome(run, exitCode, "Checked.");
  }

  /** The third of four windows starts at 11 s, within the last report that has a commit. */
  @ParameterizedTest
  @CsvSource({"10900, 2", "11100, 0"})
  void windowAfterTheLastCommitDoesNotCount(long lastCommitMillis, int expectedExitCode) {
    LoggedRun run = createReleasedRun("faults=none", "workload.processes=1", "duration=22s");
    run.appendsCommit = second -> second <= 11;
    run.listCommitSpans = _ -> List.of(new WorkerActivity.Span(0, lastCommitMillis));

    verifyOutcome(run, expectedExitCode, "Checked.");
  }

  @ParameterizedTest
  @CsvSource({"10900, 2", "11100, 0"})
  void windowAfterTheLastCommitDoesNotCountIfAProcessIsDead(
      long lastCommitMillis, int expectedExitCode) {
    LoggedRun run = createReleasedRun("faults=none", "workload.processes=2", "duration=22s");
    run.appendsCommit = second -> second <= 11;
    run.listCommitSpans = _ -> List.of(new WorkerActivity.Span(0, lastCommitMillis));

    verifyOutcome(run, expectedExitCode, "Checked.");
  }

  @Test
  void reportWithTheFirstCommitIsNoOutage() {
    LoggedRun run =
        createReleasedRun("faults=none", "workload.processes=1", "health.max-outage=2s");
    run.appendsCommit = second -> second >= 2;
    run.listCommitSpans =
        second -> second < 2 ? List.of() : List.of(new WorkerActivity.Span(2_900, 60_000));

    verifyPass(run);
  }

  @Test
  void activitiesSufficeWithoutSamples() {
    LoggedRun run = createReleasedRun("faults=none", "health.max-outage=2s");
    run.coordinatorRuns = second -> second < 5;
    verifyPass(run);
    run.readsCommit = second -> second < 3;
    verifyOutcome(run, 2, "appends and reads in only 1 of");
  }

  @Test
  void commitsThatMayFollowTheFinalHealCoverNoWindow() {
    LoggedRun run =
        createReleasedRun("duration=16s", "faults.schedule=[{at: 1s, duration: 15s, kind: pause}]");
    run.appendsCommit = second -> second < 1;
    run.addRecord(createActivity(15_500, 16_500));
    verifyOutcome(run, 2, "appends and reads in only 1 of the plan's 2 windows");
  }

  @ParameterizedTest
  @CsvSource({"500, 0", "1000, 0", "2000, 0", "3000, 0", "6000, 2"})
  void reportThatEndsAfterTheWorkloadCountsOnlyInAShortPlan(long durationMillis, int exitCode) {
    LoggedRun run = createReleasedRun("faults=none", "duration=" + durationMillis + "ms");
    run.appendsCommit = _ -> false;
    run.addRecord(createActivity(durationMillis - 500, durationMillis + 500));
    verifyOutcome(run, exitCode, "Checked.");
  }

  private static ControlRecord createActivity(long startMillis, long endMillis) {
    var period = new WorkerActivity.Period(startMillis, endMillis, Level.APPENDS_COMMITTED, false);
    return new ControlRecord.ActivityRecorded(0, new WorkerActivity(List.of(period), 100, null));
  }
}
