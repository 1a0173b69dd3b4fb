package io.isoproof.checker;

import static io.isoproof.checker.Histories.ALL_MODELS;
import static io.isoproof.checker.Histories.findAnomalies;
import static io.isoproof.checker.Histories.parseHistory;
import static io.isoproof.proof.AnomalyType.G2;
import static io.isoproof.proof.AnomalyType.G2_ITEM;
import static io.isoproof.proof.AnomalyType.G_SINGLE;
import static io.isoproof.proof.AnomalyType.G_SINGLE_ITEM;
import static io.isoproof.proof.AnomalyType.LOST_WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.proof.ConsistencyModel;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MissingRowTest {
  private static final CheckOptions SERIALIZABLE =
      CheckOptions.forModels(ConsistencyModel.SERIALIZABLE);

  @Test
  void predicateCycleViolatesSerializableButNotRepeatableRead() {
    CheckResult result = Checker.check(parseHistory("qx qy ay1", "qx qy ax1"), ALL_MODELS);

    assertThat(result.modelVerdicts())
        .containsEntry(ConsistencyModel.SERIALIZABLE, Verdict.INVALID)
        .containsEntry(ConsistencyModel.REPEATABLE_READ, Verdict.VALID)
        .containsEntry(ConsistencyModel.SNAPSHOT_ISOLATION, Verdict.VALID);
    assertThat(result.anomalyCounts())
        .singleElement()
        .returns(G2, AnomalyCount::type)
        .returns(List.of("rwp"), AnomalyCount::edgeKinds);
  }

  @Test
  void rowOfAQueryGivesAnItemEdge() {
    assertThat(findAnomalies("ax1 ay1", "qx1 ay2", "qy1 ax2")).containsExactly(G2_ITEM);
  }

  @Test
  void itemEdgeBetweenTheSameTransactionsTakesPrecedence() {
    assertThat(findAnomalies("ax1 ay1 az1", "qx1 qy rz")).containsExactly(G_SINGLE_ITEM);
  }

  @ParameterizedTest
  @ValueSource(strings = {"qx ax1; qx ax2; rx12", "qx ax1; qx ax2", "rx ax1; qx ax2; rx12"})
  void missingRowIsNoVersionOfALostUpdate(String history) {
    assertThat(findAnomalies(SERIALIZABLE, history.split("; ", -1))).containsExactly(G_SINGLE);
  }

  @Test
  void missingRowInTheSweepShowsNoLostWrite() {
    assertThat(findAnomalies(SERIALIZABLE, "@0-1 ax1", "sweep @2-3 rx")).contains(LOST_WRITE);
    assertThat(Checker.check(parseHistory("@0-1 ax1", "sweep @2-3 qx"), SERIALIZABLE))
        .returns(Verdict.UNKNOWN, CheckResult::verdict)
        .extracting(CheckResult::reason)
        .asString()
        .startsWith("The final sweep did not read every written key");
  }
}
