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
    assertThat(
            decideClusters(
                model,
                new AnomalyAnnounced(0, "G-single-item-realtime"),
                Map.of(),
                Map.of(0, Verdict.VALID)))
        .map(ClusterOutcome::formatOutcome)
        .containsExactly(expectedOutcome);
  }

  @Test
  void undecidedClusterNamesTheAnnouncedType() {
    assertThat(
            decideClusters(
                ConsistencyModel.SERIALIZABLE,
                new AnomalyAnnounced(0, "G1c", 0),
                Map.of(),
                Map.of(0, Verdict.VALID)))
        .map(ClusterOutcome::formatReason)
        .containsExactly(
            "A live checker proved G1c during the run, but this check has no proof of it.");
  }

  /** The final check proves G1a in cluster 0, and finds nothing in clusters 1 and 2. */
  @ParameterizedTest
  @CsvSource({
    // The announcement of an earlier release names no cluster.
    "G-single-item-realtime, , false, false",
    "G1a, , true, true",
    "G-single-item-realtime, 1, false, true",
    "G-single-item-realtime, 0, true, true",
    "G1a, 2, true, false"
  })
  void proofInOneClusterDoesNotExplainTheAnnouncementOfAnother(
      String type, Integer clusterIndex, boolean isSecondValid, boolean isThirdValid)
      throws IOException {
    ConsistencyModel model = ConsistencyModel.STRICT_SERIALIZABLE;
    try (JepsenHistory history =
        JepsenHistory.readStream(
            new ByteArrayInputStream(ABORTED_READ.getBytes(UTF_8)),
            new JepsenOptions(null, null))) {
      CheckResult first = Checker.checkTransactions(history, CheckOptions.forModels(model));

      List<ClusterOutcome> clusters =
          decideClusters(
              model,
              new AnomalyAnnounced(0, type, clusterIndex),
              first.proofs(),
              Map.of(0, Verdict.INVALID, 1, Verdict.VALID, 2, Verdict.VALID));

      assertThat(clusters)
          .map(ClusterOutcome::historyValid)
          .containsExactly(false, isSecondValid, isThirdValid);
    }
  }

  private static List<ClusterOutcome> decideClusters(
      ConsistencyModel model,
      AnomalyAnnounced announcement,
      Map<AnomalyType, List<Proof>> proofs,
      Map<Integer, Verdict> clusterVerdicts) {
    LoggedRun run =
        new LoggedRun("faults=none", "database.clusters=" + clusterVerdicts.size())
            .addRecord(announcement);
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
            List.of(),
            null);
    return CheckOutcome.decideOutcome(result, run.createLog()).run().clusters();
  }
}
