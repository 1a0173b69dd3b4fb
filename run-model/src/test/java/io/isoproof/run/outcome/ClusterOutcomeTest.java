package io.isoproof.run.outcome;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Checker;
import io.isoproof.checker.Verdict;
import io.isoproof.history.jepsen.JepsenHistory;
import io.isoproof.history.jepsen.JepsenOptions;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.Proof;
import io.isoproof.run.log.ControlRecord.AnomalyAnnounced;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A live checker has announced a real-time anomaly, of which the final check has no proof. */
class ClusterOutcomeTest {
  private static final String ABORTED_READ =
      """
      {:type :invoke, :process 0, :value [[:append 1 1]]}
      {:type :fail, :process 0, :value [[:append 1 1]]}
      {:type :invoke, :process 0, :value [[:r 1 nil]]}
      {:type :ok, :process 0, :value [[:r 1 [1]]]}
      """;

  @ParameterizedTest
  @CsvSource({"STRICT_SERIALIZABLE, undecided", "SERIALIZABLE, valid"})
  void clusterIsUndecidedIfItsModelForbidsTheAnnouncedAnomaly(
      ConsistencyModel model, String expectedOutcome) {
    assertThat(decideClusters(model, Map.of(), Map.of(0, Verdict.VALID)))
        .map(ClusterOutcome::formatOutcome)
        .containsExactly(expectedOutcome);
  }

  @Test
  @ExpectedToFail(
      value = "AnomalyAnnounced names no cluster, and any proof counts as the announced one",
      withExceptions = AssertionError.class)
  void proofOfAnotherTypeInOneClusterLeavesTheOtherUndecided() throws IOException {
    ConsistencyModel model = ConsistencyModel.STRICT_SERIALIZABLE;
    try (JepsenHistory history =
        JepsenHistory.readStream(
            new ByteArrayInputStream(ABORTED_READ.getBytes(UTF_8)),
            new JepsenOptions(null, null))) {
      CheckResult first = Checker.checkTransactions(history, CheckOptions.forModels(model));

      assertThat(
              decideClusters(model, first.proofs(), Map.of(0, Verdict.INVALID, 1, Verdict.VALID)))
          .map(ClusterOutcome::historyValid)
          .containsExactly(false, false);
    }
  }

  private static List<ClusterOutcome> decideClusters(
      ConsistencyModel model,
      Map<AnomalyType, List<Proof>> proofs,
      Map<Integer, Verdict> clusterVerdicts) {
    LoggedRun run =
        new LoggedRun("faults=none", "database.clusters=" + clusterVerdicts.size())
            .addRecord(new AnomalyAnnounced(0, "G-single-item-realtime"));
    CheckResult result =
        new CheckResult(
            proofs.isEmpty() ? Verdict.VALID : Verdict.INVALID,
            "Checked.",
            List.of(model),
            Set.of(),
            proofs,
            Map.of(),
            null,
            Map.of(),
            List.of(),
            null,
            clusterVerdicts,
            List.of());
    return CheckOutcome.decideOutcome(result, run.createLog()).run().clusters();
  }
}
