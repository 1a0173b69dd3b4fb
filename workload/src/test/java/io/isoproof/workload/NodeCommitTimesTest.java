package io.isoproof.workload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NodeCommitTimesTest {
  private final NodeCommitTimes times = new NodeCommitTimes();

  @Test
  void reportsTheLastCommitOnceAndThenRepeatsTheFirstAfterAGap() {
    NodeCommits firstAfterGap = new NodeCommits("n1", 1_500, 2_009);
    NodeCommits last = new NodeCommits("n1", 2_010, 2_020);

    assertThat(times.addCommit(new NodeCommits("n1", 0, 10))).isTrue();
    assertThat(times.addCommit(new NodeCommits("n1", 1_000, 1_009))).isFalse();
    assertThat(times.addCommit(firstAfterGap)).isTrue();
    assertThat(times.addCommit(last)).isFalse();

    assertThat(times.takeCommits()).containsExactly(last);
    assertThat(times.takeCommits()).containsExactly(firstAfterGap);
    assertThat(times.takeCommits()).containsExactly(firstAfterGap);
  }
}
