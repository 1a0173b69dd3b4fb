package io.isoproof.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.SearchSchedule.Scope;
import org.junit.jupiter.api.Test;

class SearchScheduleTest {
  private static final long BUILD_LAG_RANKS = 1_000;

  private final SearchSchedule schedule = new SearchSchedule(BUILD_LAG_RANKS, 0);

  @Test
  void pauseFollowsASearchOfAllPagesAndIsShorterAfterTheWorkload() {
    schedule.recordStep(true, 10);
    assertThat(schedule.selectScope(0, false)).isEqualTo(Scope.ALL_PAGES);
    schedule.recordSearch(Scope.ALL_PAGES, 100, 100);
    assertThat(schedule.selectScope(5_000, true)).isEqualTo(Scope.NONE);

    schedule.recordStep(true, 20);

    assertThat(schedule.selectScope(899, false)).isEqualTo(Scope.NONE);
    assertThat(schedule.selectScope(900, false)).isEqualTo(Scope.ALL_PAGES);
    assertThat(schedule.selectScope(299, true)).isEqualTo(Scope.NONE);
    assertThat(schedule.selectScope(300, true)).isEqualTo(Scope.ALL_PAGES);
    schedule.skipPause();
    assertThat(schedule.selectScope(100, true)).isEqualTo(Scope.ALL_PAGES);
  }

  @Test
  void newEdgesRestartThePauseOnlyAfterTheWorkload() {
    schedule.recordSearch(Scope.ALL_PAGES, 100, 100);
    schedule.recordStep(true, 10);

    schedule.recordNewEdges(1_000);

    assertThat(schedule.selectScope(1_000, false)).isEqualTo(Scope.ALL_PAGES);
    assertThat(schedule.selectScope(1_199, true)).isEqualTo(Scope.NONE);
    assertThat(schedule.selectScope(1_200, true)).isEqualTo(Scope.ALL_PAGES);
    schedule.skipPause();
    assertThat(schedule.selectScope(1_000, true)).isEqualTo(Scope.ALL_PAGES);
  }

  @Test
  void catchUpSearchesBuiltPagesAndThenAllPages() {
    schedule.recordStep(true, 2_000);
    assertThat(schedule.selectScope(0, false)).isEqualTo(Scope.BUILT_PAGES);
    schedule.recordSearch(Scope.BUILT_PAGES, 100, 100);

    schedule.recordStep(false, 2_000);

    assertThat(schedule.selectScope(100, false)).isEqualTo(Scope.ALL_PAGES);
  }

  /** Pauses alone grow without a bound once searches take more than an eighth of the time. */
  @Test
  void unsearchedTransactionsStayBoundedWhenSearchesAreExpensive() {
    long searchedCount = 0;
    for (long count = 100; count <= 1_000_000; count += 100) {
      long nowNanos = count;
      schedule.recordStep(true, count);
      Scope scope = schedule.selectScope(nowNanos, false);
      if (scope != Scope.NONE) {
        schedule.recordSearch(scope, nowNanos, (count - searchedCount) / 4);
        searchedCount = count;
      }
      assertThat(count - searchedCount).isLessThanOrEqualTo(BUILD_LAG_RANKS);
    }
  }
}
