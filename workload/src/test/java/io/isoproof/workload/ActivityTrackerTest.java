package io.isoproof.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.workload.WorkerActivity.Level;
import io.isoproof.workload.WorkerActivity.Period;
import io.isoproof.workload.WorkerActivity.Span;
import io.isoproof.workload.WorkerStatus.Phase;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ActivityTrackerTest {
  private static final WorkerRequest.Start START = new WorkerRequest.Start(0, -5_000, 10_000_000);

  private final List<WorkerActivity> records = new ArrayList<>();
  private final CommitSpans commitSpans = new CommitSpans();
  private ActivityTracker tracker = new ActivityTracker(START, 0, commitSpans);

  private void addStatus(int second, Phase phase, int okCount, int appendOkCount, boolean stalled) {
    WorkerStatus status =
        new WorkerStatus(
            0,
            phase,
            null,
            okCount,
            0,
            0,
            0,
            0,
            0,
            "",
            "",
            null,
            stalled,
            !stalled,
            appendOkCount,
            second * 1000L,
            0,
            true,
            1,
            0L);
    tracker
        .addStatus(status, okCount - appendOkCount)
        .ifPresent(activity -> records.add(WorkerActivity.decodeJson(activity.encodeJson())));
  }

  @Test
  void periodsOmitARecordingStallAndAPause() {
    addStatus(1, Phase.RUNNING, 0, 0, false);
    addStatus(2, Phase.RUNNING, 5, 0, false);
    addStatus(3, Phase.RUNNING, 9, 2, false);
    addStatus(4, Phase.RUNNING, 9, 2, true);
    addStatus(20, Phase.RUNNING, 12, 5, false);
    addStatus(21, Phase.IDLE, 13, 6, false);
    addStatus(22, Phase.SWEEPING, 14, 7, false);
    assertThat(records)
        .flatMap(WorkerActivity::periods)
        .containsExactly(
            new Period(5_000, 6_000, Level.RUNNING, false),
            new Period(6_000, 7_000, Level.TRANSACTIONS_ENDED, false),
            new Period(7_000, 8_000, Level.APPENDS_COMMITTED, false),
            new Period(25_000, 26_000, Level.APPENDS_COMMITTED, true));
    assertThat(records.stream().mapToLong(WorkerActivity::appendOkCount).sum()).isEqualTo(3);
  }

  @Test
  void gapOfASecondEndsACommitSpan() {
    commitSpans.addCommit(100);
    commitSpans.addCommit(900);
    commitSpans.addCommit(899);
    addStatus(1, Phase.RUNNING, 3, 3, false);
    commitSpans.addCommit(1_899);
    addStatus(2, Phase.RUNNING, 4, 4, false);
    commitSpans.addCommit(2_899);
    addStatus(3, Phase.RUNNING, 5, 5, false);

    assertThat(records)
        .map(WorkerActivity::commitSpans)
        .containsExactly(
            List.of(new Span(5_100, 5_901)),
            List.of(new Span(5_100, 6_900)),
            List.of(new Span(5_100, 6_900), new Span(7_899, 7_900)));
  }

  @Test
  void shortPauseIsNoOutageUnlessItFollowsOne() {
    commitSpans.addCommit(900);
    addStatus(1, Phase.RUNNING, 1, 1, false);
    addStatus(4, Phase.RUNNING, 1, 1, false);
    addStatus(7, Phase.RUNNING, 1, 1, false);

    assertThat(records)
        .flatMap(WorkerActivity::commitSpans)
        .containsOnly(new Span(5_900, 5_901), new Span(6_000, 9_000));
  }

  @Test
  void releasedRecordHasNoCommitSpans() {
    assertThat(WorkerActivity.decodeJson("{\"periods\":[],\"appendOkCount\":3}"))
        .isEqualTo(new WorkerActivity(List.of(), 3, null));
  }

  @Test
  void twoHoursTakeFewRecords() {
    for (int second = 1; second <= 7_200; second++) {
      addStatus(second, second < 7_200 ? Phase.RUNNING : Phase.IDLE, second, second, false);
    }
    assertThat(records).flatMap(WorkerActivity::periods).hasSizeLessThanOrEqualTo(140);
    assertThat(records.stream().mapToLong(WorkerActivity::appendOkCount).sum()).isEqualTo(7_200);
  }

  @Test
  void delayedStartKeepsTheRunsTimeOrigin() {
    tracker = new ActivityTracker(START, 20_000, commitSpans);
    addStatus(21, Phase.RUNNING, 5, 5, false);
    assertThat(records)
        .flatMap(WorkerActivity::periods)
        .containsExactly(new Period(25_000, 26_000, Level.APPENDS_COMMITTED, true));
  }
}
