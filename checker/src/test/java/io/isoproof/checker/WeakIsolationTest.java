package io.isoproof.checker;

import static io.isoproof.proof.AnomalyType.G0;
import static io.isoproof.proof.AnomalyType.G0_REALTIME;
import static io.isoproof.proof.AnomalyType.G1A;
import static io.isoproof.proof.AnomalyType.G1C;
import static io.isoproof.proof.AnomalyType.G1C_REALTIME;
import static io.isoproof.proof.AnomalyType.INCOMPATIBLE_ORDER;
import static io.isoproof.proof.AnomalyType.LOST_WRITE;
import static io.isoproof.proof.AnomalyType.MISSED_OWN_APPEND;
import static io.isoproof.proof.ConsistencyModel.READ_COMMITTED;
import static io.isoproof.proof.ConsistencyModel.READ_UNCOMMITTED;
import static io.isoproof.proof.ConsistencyModel.SERIALIZABLE;
import static io.isoproof.proof.ConsistencyModel.STRONG_READ_UNCOMMITTED;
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
        .containsExactly(INCOMPATIBLE_ORDER);
    assertThat(findAnomalies(READ_UNCOMMITTED, "ax1", "info ax2", "ax3", "rx13", "sweep rx123"))
        .containsExactly(INCOMPATIBLE_ORDER);
  }

  @Test
  void readsThatDisagreeWithoutWriteCycleAreNoG0() {
    CheckResult result =
        Checker.check(Histories.parseHistory("ax1", "ax2", "rx12", "rx21"), Histories.ALL_MODELS);
    assertThat(result.proofs()).containsOnlyKeys(INCOMPATIBLE_ORDER);
    assertThat(result.violatedModels().not()).containsExactly(READ_UNCOMMITTED);
    assertThat(findAnomalies(READ_UNCOMMITTED, "ax1 ay1", "ax2 ay2", "rx2", "rx12 ry21"))
        .containsExactly(INCOMPATIBLE_ORDER, G0);
  }

  @Test
  void committedAppendsOfOneTransactionKeepTheirOrder() {
    assertThat(findAnomalies(READ_UNCOMMITTED, "ax1 ax2", "rx12", "rx21"))
        .containsExactly(INCOMPATIBLE_ORDER);
    assertThat(findAnomalies(READ_UNCOMMITTED, "ax1 ax2", "rx21"))
        .containsExactly(INCOMPATIBLE_ORDER);
    assertThat(findAnomalies(READ_UNCOMMITTED, "info ax1 ax2", "sweep rx21"))
        .containsExactly(INCOMPATIBLE_ORDER);
    assertThat(findAnomalies(READ_UNCOMMITTED, "info ax1 ax2", "rx12", "rx21")).isEmpty();
    assertThat(findAnomalies(READ_UNCOMMITTED, "fail ax1 ax2", "rx21")).isEmpty();
  }

  @Test
  void forbiddingG1aMakesEveryObservedTransactionCommitted() {
    String[] writeCycle = {"info ax1 ay1", "ax2 ay2", "rx12 ry21"};
    assertThat(Histories.findAnomalies(createOptions(READ_UNCOMMITTED, G1A), writeCycle))
        .containsExactly(G1C);
    assertThat(
            Histories.findAnomalies(
                createOptions(READ_UNCOMMITTED, G1A), "ax1", "info ax2", "rx12", "ax3", "rx13"))
        .containsExactly(INCOMPATIBLE_ORDER);
    assertThat(Histories.findAnomalies(createOptions(READ_UNCOMMITTED, G1A), "ax1 ry2", "ay2 rx1"))
        .isEmpty();

    String[] realtimeCycle = {"@0-1 ax1", "@2-3 info ax2", "@4-5 rx21"};
    assertThat(Histories.findAnomalies(createOptions(SERIALIZABLE, G0_REALTIME), realtimeCycle))
        .containsExactly(G1C_REALTIME);
    assertThat(findAnomalies(SERIALIZABLE, realtimeCycle)).isEmpty();
    assertThat(findAnomalies(STRONG_READ_UNCOMMITTED, realtimeCycle)).isEmpty();
  }

  @Test
  void permittedShortcutHidesNoWriteCycleThroughIndeterminateTransaction() {
    assertThat(
            Histories.findAnomalies(
                createOptions(READ_UNCOMMITTED, G1A),
                "ax1 az2 rw1",
                "ax2 ay1 aw1",
                "info ay2 az1",
                "rx12 ry12 rz12"))
        .containsExactly(G1C);
  }

  @Test
  void extraTypeThatDirtyReadsCouldHideMakesTheVerdictUnknown() {
    CheckResult divergent =
        Checker.check(
            Histories.parseHistory("fail ax1", "rx1", "ax2 ax3", "rx2"),
            createOptions(READ_UNCOMMITTED, AnomalyType.G1B));
    assertThat(divergent.verdict()).isEqualTo(Verdict.UNKNOWN);
    assertThat(divergent.reason()).contains("G1b is not ruled out");
    CheckResult cyclic =
        Checker.check(
            Histories.parseHistory("info ax1 ay1", "ax2 ay2", "rx12 ry21"),
            createOptions(READ_UNCOMMITTED, AnomalyType.DIRTY_UPDATE));
    assertThat(cyclic.verdict()).isEqualTo(Verdict.UNKNOWN);
    assertThat(cyclic.reason()).contains("has G0 if");
  }

  @ParameterizedTest
  @EnumSource(names = {"READ_UNCOMMITTED", "READ_COMMITTED"})
  void eachModelVerdictIsThatOfItsOwnCheck(ConsistencyModel requested) {
    CheckOptions options = CheckOptions.forModels(requested).withAllModels(true);
    assertThat(
            Checker.check(Histories.parseHistory("info ax1", "@0-1 rx1", "@2-3 sweep rx"), options)
                .modelVerdicts())
        .containsEntry(READ_UNCOMMITTED, Verdict.VALID)
        .containsEntry(READ_COMMITTED, Verdict.INVALID);
    assertThat(
            Checker.check(Histories.parseHistory("@0-1 ax1", "@2-3 sweep rx"), options)
                .modelVerdicts()
                .values())
        .containsOnly(Verdict.INVALID);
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

  private static CheckOptions createOptions(ConsistencyModel model, AnomalyType extraType) {
    return CheckOptions.forModels(model).withExtraAnomalyTypes(Set.of(extraType));
  }

  private static Set<AnomalyType> findAnomalies(ConsistencyModel model, String... lines) {
    return Histories.findAnomalies(CheckOptions.forModels(model), lines);
  }
}
