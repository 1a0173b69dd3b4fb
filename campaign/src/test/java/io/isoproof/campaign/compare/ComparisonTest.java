package io.isoproof.campaign.compare;

import static io.isoproof.campaign.run.FakeRunner.createResult;
import static io.isoproof.proof.AnomalyType.G1A;
import static io.isoproof.proof.AnomalyType.G2_ITEM;
import static io.isoproof.proof.AnomalyType.LOST_UPDATE;
import static io.isoproof.proof.AnomalyType.LOST_WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.campaign.Campaign;
import io.isoproof.campaign.CampaignDirectory;
import io.isoproof.campaign.CampaignPlan;
import io.isoproof.campaign.TestIdentity;
import io.isoproof.campaign.run.FakeRunner;
import io.isoproof.campaign.run.RunResult;
import io.isoproof.report.TransactionLatency;
import io.isoproof.run.outcome.RunOutcome.Kind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ComparisonTest {
  private static final String MATRIX =
      "matrix: {database.options.settings: [old, new], database.nodes: [3, 5]}";

  @TempDir private Path directory;

  @Test
  void classifiesAnomaliesByTheEarlierCampaigns() throws Exception {
    executeCampaign("", _ -> createResult(G1A));
    Path before = executeCampaign("", _ -> createResult(LOST_WRITE, LOST_UPDATE));
    Path after = executeCampaign("", _ -> createResult(G1A, G2_ITEM, LOST_UPDATE));

    Comparison comparison = compareDirectories(before, after);

    assertThat(comparison.decideKind().getExitCode()).isEqualTo(1);
    assertThat(comparison.formatText())
        .containsSubsequence(
            ": new G1a, G2-item\n",
            "new             G2-item: at least 14 cycles in 2 of 2 runs. Write skew",
            "returned        G1a: 14 appends in 2 of 2 runs",
            "vanished        lost-write: 14 appends in 2 of 2 runs -> none in 2 runs",
            "remains         lost-update");
  }

  @Test
  void selectionsPairTheOtherKeysOfOneCampaign() throws Exception {
    Path campaign =
        executeCampaign(
            MATRIX,
            request ->
                request.label().equals("settings=new, database.nodes=5")
                    ? createResult(G2_ITEM)
                    : createResult());
    ComparisonInput oldTests = ComparisonInput.readInput(campaign, Map.of("settings", "old"));
    ComparisonInput newTests =
        ComparisonInput.readInput(campaign.getParent(), Map.of("database.options.settings", "new"));

    assertThat(new Comparison(oldTests, newTests).formatText())
        .contains(
            "test: database.nodes=3\n  outcome         2 valid -> 2 valid\n  rate",
            "test: database.nodes=5\n  outcome         2 valid -> 2 invalid\n  new ");
    assertThat(new Comparison(newTests, oldTests).decideKind())
        .isEqualTo(Comparison.Kind.NO_NEW_ANOMALY);
    assertThatThrownBy(() -> ComparisonInput.readInput(campaign, Map.of("settings", "other")))
        .hasMessageContaining("no test in");
  }

  @Test
  void testOfOneSideIsNotComparableButHidesNoNewAnomaly() throws Exception {
    Path before = executeCampaign("matrix: {database.nodes: [3, 5]}", _ -> createResult());
    String matrix = "matrix: {database.nodes: [3, 7]}";

    Comparison comparison =
        compareDirectories(before, executeCampaign(matrix, _ -> createResult()));

    assertThat(comparison.decideKind().getExitCode()).isEqualTo(2);
    assertThat(comparison.formatText())
        .contains(
            "nodes=7\n  not comparable  tested only after",
            "nodes=5\n  not comparable  tested only before");
    assertThat(
            compareDirectories(before, executeCampaign(matrix, _ -> createResult(G1A)))
                .decideKind())
        .isEqualTo(Comparison.Kind.NEW_ANOMALY);
  }

  @Test
  void otherModelMakesNoAnomalyNew() {
    RunResult before = createResult();
    RunResult after = createResult(G2_ITEM);
    before.setup().scope().put("consistency-models", "snapshot-isolation");
    after.setup().scope().put("consistency-models", "serializable");

    Comparison comparison = compareResults(before, after);

    assertThat(comparison.decideKind()).isEqualTo(Comparison.Kind.NOT_COMPARABLE);
    assertThat(comparison.formatText())
        .contains(
            "not comparable  consistency-models: snapshot-isolation -> serializable",
            "none -> G2-item")
        .doesNotContain("new");
  }

  @Test
  void absenceNeedsVerdictAndProofDoesNot() {
    Comparison vanished = compareResults(createResult(G1A), createResult(Kind.UNKNOWN));
    assertThat(vanished.decideKind()).isEqualTo(Comparison.Kind.NOT_COMPARABLE);
    assertThat(vanished.formatText()).doesNotContain("vanished");
    assertThat(compareResults(createResult(Kind.UNKNOWN), createResult(G1A)).decideKind())
        .isEqualTo(Comparison.Kind.NOT_COMPARABLE);
    assertThat(compareResults(createResult(), createResult(Kind.UNKNOWN, G1A)).decideKind())
        .isEqualTo(Comparison.Kind.NEW_ANOMALY);
  }

  @Test
  void knownAnomalyIsNewOnlyBeyondItsDeclaration() {
    RunResult known = createResult(Kind.KNOWN_ANOMALIES, G1A);

    assertThat(compareResults(createResult(), known).decideKind())
        .isEqualTo(Comparison.Kind.NO_NEW_ANOMALY);
    assertThat(compareResults(createResult(), known).formatText())
        .contains("G1a: 7 appends, known");
    assertThat(compareResults(known, createResult(G1A)).decideKind())
        .isEqualTo(Comparison.Kind.NEW_ANOMALY);
  }

  @Test
  void campaignWithMissingRunsDoesNotPass() throws Exception {
    Path before = executeCampaign("", _ -> createResult());
    Path after =
        executeCampaign(
            "",
            request -> {
              Files.delete(request.testFile());
              return createResult();
            });

    Comparison comparison = compareDirectories(before, after);

    assertThat(comparison.decideKind()).isEqualTo(Comparison.Kind.NOT_COMPARABLE);
    assertThat(comparison.formatText()).contains("2 valid -> 1 valid, 1 not run");
  }

  @Test
  void showsChangesOfSetUpAndMeasurements() {
    RunResult before = createResult();
    RunResult after =
        new RunResult(
            Kind.VALID,
            "",
            List.of(),
            new RunResult.Measurements(1, 0, 750L, new TransactionLatency(3000, 9000), 12_500L),
            createResult().setup(),
            false,
            null);
    before.setup().variables().put("server version", "17.2");
    after.setup().variables().put("server version", "18.1");

    assertThat(compareResults(before, after).formatText())
        .isEqualTo(
            """
            before -> after: no new anomaly

            test
              set-up          server version: 17.2 -> 18.1
              outcome         valid -> valid
              rate            1,000 txn/s -> 750 txn/s (-25%)
              latency p50     2.00 ms -> 3.00 ms (+50%)
              latency p99     9.00 ms -> 9.00 ms (+0%)
              longest outage  under 1s -> 12.5s
            """);
  }

  private static Comparison compareResults(RunResult before, RunResult after) {
    return new Comparison(createInput("before", before), createInput("after", after));
  }

  private static ComparisonInput createInput(String name, RunResult result) {
    return new ComparisonInput(
        Path.of(name),
        Map.of(
            new TestIdentity("test", Map.of()),
            new ComparedTest("test", List.of(result), 0, Set.of())));
  }

  private static Comparison compareDirectories(Path before, Path after) throws Exception {
    return new Comparison(
        ComparisonInput.readInput(before, Map.of()), ComparisonInput.readInput(after, Map.of()));
  }

  private Path executeCampaign(String text, FakeRunner.Behavior behavior) throws Exception {
    CampaignDirectory campaigns = new CampaignDirectory(directory.resolve("campaigns"));
    CampaignPlan plan =
        CampaignPlan.createPlan(
            List.of(Files.writeString(directory.resolve("test.yaml"), text)),
            new CampaignPlan.Options(Map.of(), 2, null, null));
    FakeRunner runner = new FakeRunner(behavior);
    try (var _ = campaigns.lockDirectory()) {
      new Campaign(plan, campaigns, runner, runner, _ -> {}).executeCampaign(1);
    }
    return ComparisonInput.findCampaign(campaigns.root(), 0).orElseThrow();
  }
}
