package io.isoproof.checker;

import static io.isoproof.proof.AnomalyType.G0;
import static io.isoproof.proof.AnomalyType.G1C;
import static io.isoproof.proof.AnomalyType.LOST_WRITE;
import static io.isoproof.proof.AnomalyType.MISSED_OWN_APPEND;
import static io.isoproof.proof.ConsistencyModel.READ_COMMITTED;
import static io.isoproof.proof.ConsistencyModel.READ_UNCOMMITTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WeakIsolationTest {
  @Test
  void dirtyReadOfIndeterminateAppendProvesNoWriteCycle() {
    String[] history = {"info ax1 ay1", "rx1", "ax2 ay2", "ry2"};
    assertThat(findAnomalies(READ_UNCOMMITTED, history)).isEmpty();
    assertThat(findAnomalies(READ_COMMITTED, history)).containsExactly(G1C);
  }

  @Test
  void dirtyReadOfIndeterminateAppendProvesNoLostWrite() {
    String[] history = {"info ax1", "@0-1 rx1", "@2-3 sweep rx"};
    assertThat(findAnomalies(READ_UNCOMMITTED, history)).isEmpty();
    assertThat(findAnomalies(READ_COMMITTED, history)).containsExactly(LOST_WRITE);
  }

  @Test
  void sweepReadProvesCommitWhereReadsMayBeDirty() {
    assertThat(
            findAnomalies(READ_UNCOMMITTED, "info ax1 ay1", "rx1", "ax2 ay2", "ry2", "sweep rx12"))
        .containsExactly(G0);
    assertThat(findAnomalies(READ_UNCOMMITTED, "info ax1 ay1", "@0-1 sweep rx1", "@2-3 sweep ry"))
        .containsExactly(LOST_WRITE);
  }

  @Test
  void writeCycleSkipsAppendThatMayBeRolledBack() {
    assertThat(findAnomalies(READ_UNCOMMITTED, "ax1 ay1", "info ax2", "ax3 ay3", "rx123 ry31"))
        .containsExactly(G0);
  }

  @Test
  void divergentReadHidesNoWriteCycle() {
    assertThat(
            findAnomalies(READ_UNCOMMITTED, "ax1 ay1", "ax2 ay2", "fail ax3", "rx12 ry21", "rx3"))
        .containsExactly(G0);
    assertThat(findAnomalies(READ_UNCOMMITTED, "ax1 ay1", "ax2 ay2", "fail ax3", "rx3", "rx1 ry2"))
        .containsExactly(G0);
  }

  @Test
  void readsMayDivergeOnlyInUncommittedElements() {
    assertThat(findAnomalies(READ_UNCOMMITTED, "ax1", "info ax2", "rx12", "ax3", "rx13")).isEmpty();
    assertThat(findAnomalies(READ_UNCOMMITTED, "ax1", "ax2", "rx12", "ax3", "rx13"))
        .containsExactly(G0);
  }

  @Test
  void divergentReadHidesNoCycleOfAnExtraType() {
    CheckOptions options =
        CheckOptions.forModels(READ_UNCOMMITTED).withExtraAnomalyTypes(Set.of(G1C));
    assertThat(
            Checker.check(Histories.parseHistory("ax1 ry2", "ay2 rx1", "fail ax3", "rx3"), options)
                .verdict())
        .isEqualTo(Verdict.INVALID);
  }

  @ParameterizedTest
  @EnumSource
  void everyModelForbidsMissingAnOwnAppend(ConsistencyModel model) {
    assertThat(findAnomalies(model, "ax1", "ax2 rx1", "rx12")).contains(MISSED_OWN_APPEND);
    assertThat(findAnomalies(model, "ax1 rx1 rx")).contains(MISSED_OWN_APPEND);
  }

  @Test
  void readCommittedPermitsNonRepeatableReads() {
    assertThat(findAnomalies(READ_COMMITTED, "ax1", "rx ax2 rx12")).isEmpty();
  }

  private static Set<AnomalyType> findAnomalies(ConsistencyModel model, String... lines) {
    return Histories.findAnomalies(CheckOptions.forModels(model), lines);
  }
}
