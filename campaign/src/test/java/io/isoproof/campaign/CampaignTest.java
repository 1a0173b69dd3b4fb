package io.isoproof.campaign;

import static io.isoproof.campaign.run.FakeRunner.createResult;
import static io.isoproof.proof.AnomalyType.G2_ITEM;
import static io.isoproof.proof.AnomalyType.LOST_UPDATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.campaign.run.FakeRunner;
import io.isoproof.campaign.run.RunRequest;
import io.isoproof.campaign.run.RunResult;
import io.isoproof.report.JunitXml;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.outcome.RunOutcome.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(300)
class CampaignTest {
  private static final String BUG_MATRIX = "matrix: {database.options.bug: [none, lost-update]}\n";

  @TempDir private Path directory;
  private CampaignDirectory campaigns;
  private final List<String> messages = new ArrayList<>();

  @BeforeEach
  void createDirectory() throws IOException {
    campaigns = new CampaignDirectory(directory.resolve("campaigns"));
    campaigns.lockDirectory().close();
  }

  @Test
  void runsEveryCombinationWithTheSameSeeds() throws Exception {
    FakeRunner runner = new FakeRunner(CampaignTest::revealBug);

    CampaignReport report = executeCampaign(createPlan("seed: 7\n" + BUG_MATRIX, 2), runner, 1);

    assertThat(runner.getRequests())
        .extracting(request -> request.label() + " " + request.seed())
        .containsExactly("bug=none 7", "bug=lost-update 7", "bug=none 8", "bug=lost-update 8");
    assertThat(report.decideKind()).isEqualTo(Kind.INVALID);
    assertThat(report.formatText())
        .contains(
            "Runs of 2 tests: 2 valid, 2 invalid.",
            "test: bug=none\n  2 valid\n",
            "test: bug=lost-update\n  2 invalid: lost-update in 2\n");
    assertThat(readFile("junit.xml"))
        .contains(
            "tests=\"3\" failures=\"1\" errors=\"0\"", "name=\"test: bug=none\" time=\"140.000\"");
    assertThat(readFile("index.html"))
        .containsPattern("href=\"0001-\\w+/004-test-lost-update/report.html\"");
  }

  @ParameterizedTest
  @CsvSource({
    "VALID, VALID, VALID",
    "VALID, KNOWN_ANOMALIES, KNOWN_ANOMALIES",
    "KNOWN_ANOMALIES, UNHEALTHY, UNHEALTHY",
    "BAD_INPUT, VALID, BAD_INPUT",
    "BAD_INPUT, STUCK_FAULT, STUCK_FAULT",
    "UNKNOWN, INVALID, INVALID"
  })
  void junitPassesExactlyIfExitCodeIsZero(Kind first, Kind second, Kind expected) throws Exception {
    FakeRunner runner = createScriptedRunner(createResult(first), createResult(second));

    assertThat(executeCampaign(createPlan("", 2), runner, 1).decideKind()).isEqualTo(expected);
    assertThat(JunitXml.hasProblem(campaigns.root().resolve("junit.xml")))
        .isEqualTo(!expected.isPassing());
  }

  @Test
  void brokenRunDoesNotEndTheOthers() throws Exception {
    FakeRunner runner =
        new FakeRunner(
            request -> {
              if (request.seed() == 1) {
                throw new IOException("cannot start java");
              }
              return createResult();
            });

    CampaignReport report = executeCampaign(createPlan("seed: 1", 3), runner, 1);

    assertThat(report.formatText())
        .contains("2 valid, 1 unknown: Cannot execute the run: cannot start java");
    assertThat(report.decideKind()).isEqualTo(Kind.UNKNOWN);
  }

  @Test
  void localRunsAreSideBySide() throws Exception {
    CountDownLatch startedRuns = new CountDownLatch(3);
    FakeRunner runner =
        new FakeRunner(
            _ -> {
              startedRuns.countDown();
              startedRuns.await();
              return createResult();
            });

    executeCampaign(createPlan("", 4), runner, 3);

    assertThat(listEvents()).startsWith("start", "start", "start", "end", "start");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "fleet: {coordinators: 'localhost:7000', agents: 1}",
        "database: {attach: 'localhost:5432'}",
        "database: {host-network: true}",
        "metrics-port: 9000"
      })
  void runsThatShareResourceAreInTurn(String text) throws Exception {
    executeCampaign(createPlan(text, 2), new FakeRunner(_ -> createResult()), 3);

    assertThat(listEvents()).containsExactly("start", "end", "start", "end");
  }

  @Test
  void resumptionKeepsEveryResultAndRepeatsOnlyAnInterruptedRun() throws Exception {
    CampaignPlan plan = createPlan("", 4);
    // The second and the third run end, but the campaign is killed before it has stored that.
    FakeRunner firstRunner = new FakeRunner(_ -> createResult());
    executeCampaign(plan, firstRunner, 1);
    CampaignState whole = campaigns.listCampaigns().getLast();
    List<CampaignRun> runs = new ArrayList<>(whole.runs().subList(0, 3));
    for (int index : List.of(1, 2)) {
      runs.set(index, runs.get(index).withResult(null, 0, false));
    }
    campaigns.writeCampaign(
        new CampaignState(
            whole.name(),
            whole.planDigest(),
            null,
            0,
            whole.firstSeed(),
            4,
            whole.tests(),
            runs,
            0,
            false));
    List<RunRequest> requests = firstRunner.getRequests();
    Files.delete(requests.get(3).directory());
    FakeRunner runner = new FakeRunner(_ -> createResult());
    runner.addOrphan(requests.get(1).directory(), createResult(Kind.UNKNOWN).markInterrupted());
    runner.addOrphan(requests.get(2).directory(), createResult(G2_ITEM));

    CampaignReport report = executeCampaign(plan, runner, 1);

    assertThat(runner.getRequests())
        .extracting(RunRequest::seed)
        .containsExactly(requests.get(1).seed(), requests.get(3).seed());
    assertThat(report.formatText()).contains("3 valid, 1 invalid: G2-item in 1");
    assertThat(campaigns.listCampaigns()).hasSize(1);
  }

  @Test
  void stoppedCampaignIsUnknownUntilItIsResumed() throws Exception {
    CampaignPlan plan = createPlan("", 3);

    CampaignReport report = executeUntilStop(plan);

    assertThat(report.decideKind()).isEqualTo(Kind.UNKNOWN);
    assertThat(report.formatText()).contains("1 valid, 2 not run. The campaign has not finished.");
    assertThat(JunitXml.hasProblem(campaigns.root().resolve("junit.xml"))).isTrue();

    FakeRunner runner = new FakeRunner(_ -> createResult());
    assertThat(executeCampaign(plan, runner, 1).decideKind()).isEqualTo(Kind.VALID);
    assertThat(runner.getRequests()).hasSize(2);
  }

  @Test
  void editedTestIsNotResumed() throws Exception {
    executeUntilStop(createPlan("duration: 5s", 3));
    FakeRunner runner = new FakeRunner(_ -> createResult());

    executeCampaign(createPlan("duration: 6s", 3), runner, 1);

    assertThat(runner.getRequests()).hasSize(3);
    assertThat(campaigns.listCampaigns())
        .extracting(CampaignState::finished)
        .containsExactly(false, true);
  }

  @Test
  void fileThatIsEditedDuringCampaignGetsNoRunUntilItIsRestored() throws Exception {
    FakeRunner runner =
        new FakeRunner(
            request -> {
              Files.writeString(request.testFile(), "durability: false");
              return createResult();
            });

    CampaignReport report = executeCampaign(createPlan("duration: 5s", 3), runner, 1);

    assertThat(report.decideKind()).isEqualTo(Kind.UNKNOWN);
    assertThat(report.formatText()).contains("1 valid, 2 not run");
    assertThat(messages).filteredOn(text -> text.contains("test.yaml has changed")).hasSize(1);

    FakeRunner nextRunner = new FakeRunner(_ -> createResult());
    assertThat(executeCampaign(createPlan("duration: 5s", 3), nextRunner, 1).decideKind())
        .isEqualTo(Kind.VALID);
    assertThat(nextRunner.getRequests()).hasSize(2);
  }

  @Test
  void runThatPassesAfterItsHealIsReportedWithItsWarning() throws Exception {
    FakeRunner runner =
        createScriptedRunner(createResult(), createResult().addWarning("The run broke."));

    CampaignReport report = executeCampaign(createPlan("", 2), runner, 1);

    assertThat(List.of(report.formatText(), readFile("index.html")))
        .allMatch(text -> text.contains("2 valid (The run broke.)"));
    assertThat(messages).contains("[2/2] 002-test: valid: The run broke.");
  }

  @Test
  void retentionDoesNotTakeKnownAnomalyForAnExampleOfNewOne() throws Exception {
    FakeRunner runner =
        createScriptedRunner(
            createResult(Kind.KNOWN_ANOMALIES, G2_ITEM).addProblem(Kind.UNHEALTHY, "n1 exited."),
            createResult(LOST_UPDATE),
            createResult(G2_ITEM));

    executeCampaign(createPlan("recording: {keep-runs: 1}", 3), runner, 1);

    assertThat(listExistence(runner)).containsExactly(true, true, true);
  }

  @Test
  void runThatItsUserInterruptsIsNotRepeated() throws Exception {
    FakeRunner runner = createScriptedRunner(createResult(Kind.UNKNOWN).markInterrupted());

    assertThat(executeCampaign(createPlan("", 1), runner, 1).decideKind()).isEqualTo(Kind.UNKNOWN);
    assertThat(runner.getRequests()).hasSize(1);
  }

  @Test
  void timeLimitStartsOnlyRunsThatFit() throws Exception {
    FakeRunner runner = new FakeRunner(_ -> createResult());
    long startMillis = runner.millis();

    CampaignReport report =
        executeCampaign(createTimedPlan("duration: 50s\n" + BUG_MATRIX, 355), runner, 1);

    assertThat(runner.millis() - startMillis).isEqualTo(300_000);
    assertThat(report.formatText()).contains("bug=none\n  3 valid", "bug=lost-update\n  2 valid");
    assertThat(report.decideKind()).isEqualTo(Kind.VALID);
  }

  @Test
  void combinationThatTheTimeLimitLeavesOutIsUnknown() throws Exception {
    CampaignReport report =
        executeCampaign(
            createTimedPlan("duration: 50s\n" + BUG_MATRIX, 100),
            new FakeRunner(_ -> createResult()),
            1);

    assertThat(report.formatText()).contains("bug=lost-update\n  1 not run");
    assertThat(report.decideKind()).isEqualTo(Kind.UNKNOWN);
  }

  @Test
  void timeLimitDoesNotRepeatRefusedTestAllNight() throws Exception {
    FakeRunner runner =
        new FakeRunner(_ -> RunResult.createMissing(Kind.BAD_INPUT, "Not installed."));

    assertThat(executeCampaign(createTimedPlan("", 36_000), runner, 1).decideKind())
        .isEqualTo(Kind.BAD_INPUT);
    assertThat(runner.getRequests()).hasSize(3);
  }

  @Test
  void indexSpansCampaignsAndSurvivesRetention() throws Exception {
    CampaignPlan plan = createPlan("recording: {keep-runs: 1}", 1);

    for (RunResult result : List.of(createResult(G2_ITEM), createResult(), createResult(G2_ITEM))) {
      assertThat(executeCampaign(plan, createScriptedRunner(result), 1).decideKind())
          .isEqualTo(result.kind());
    }

    assertThat(readFile("index.html"))
        .containsSubsequence(
            "Runs of all campaigns",
            "href=\"0003-",
            "<mark>returned",
            "<a>0002-",
            "<a>0001-",
            "<mark>new");
  }

  @Test
  void retentionDeletesPassingRunsFirstAndKeepsAnExampleOfEachFailure() throws Exception {
    CampaignPlan plan = createPlan("recording: {keep-runs: 2}", 3);
    FakeRunner first = createScriptedRunner(createResult(G2_ITEM), createResult(), createResult());
    executeCampaign(plan, first, 1);
    assertThat(listExistence(first)).containsExactly(true, false, true);

    FakeRunner second =
        createScriptedRunner(
            createResult(G2_ITEM),
            createResult(G2_ITEM),
            createResult(G2_ITEM, LOST_UPDATE),
            createResult(Kind.UNHEALTHY));
    executeCampaign(createPlan("recording: {keep-runs: 2}", 4), second, 1);

    assertThat(listExistence(first)).containsExactly(false, false, false);
    assertThat(listExistence(second)).containsExactly(true, false, true, true);
  }

  @Test
  void retentionKeepsRunThatNeedsHeal() throws Exception {
    CampaignPlan plan = createPlan("recording: {keep-runs: 2}", 2);
    FakeRunner first = createScriptedRunner(createResult(G2_ITEM), createResult(Kind.STUCK_FAULT));
    executeCampaign(plan, first, 1);
    FakeRunner second =
        createScriptedRunner(createResult(Kind.UNHEALTHY), createResult(Kind.UNKNOWN));
    second.markUnhealed(first.getRequests().getLast().directory());

    executeCampaign(plan, second, 1);

    assertThat(listExistence(first)).containsExactly(false, true);
    assertThat(messages).anyMatch(message -> message.contains("Run 'isoproof heal "));
  }

  @Test
  void outputHasNoLocalOptionAndNoMarkup() throws Exception {
    FakeRunner runner = new FakeRunner(_ -> createResult(G2_ITEM));
    CampaignPlan plan =
        createPlan("name: <b>&\nmatrix: {database.options.program: [hunter2, hunter3]}", 1);

    messages.add(executeCampaign(plan, runner, 1).formatText());

    assertThat(runner.getRequests().getFirst().overrides()).containsValue("hunter2");
    runner.getRequests().forEach(request -> messages.add(request.label()));
    try (Stream<Path> paths = Files.walk(campaigns.root())) {
      for (Path path : paths.toList()) {
        messages.add(path + (Files.isRegularFile(path) ? Files.readString(path) : ""));
      }
    }
    assertThat(messages).noneMatch(text -> text.contains("hunter"));
    assertThat(readFile("index.html") + readFile("junit.xml"))
        .contains("program=#2")
        .doesNotContain("<b>");
  }

  @Test
  void refusesWhatCannotBeCampaign() throws IOException {
    assertThatThrownBy(() -> createPlan("database: {leave-running: true}", 1))
        .hasMessageContaining("leave-running");
    assertThatThrownBy(() -> createTimedPlan("duration: 1h", 60))
        .hasMessageContaining("does not fit in --time-limit 60s");
    Path file = Files.writeString(directory.resolve("test.yaml"), "");
    assertThatThrownBy(
            () ->
                CampaignPlan.createPlan(
                    List.of(file, file), new CampaignPlan.Options(Map.of(), 1, null, null)))
        .hasMessageContaining("both have the test 'test'");
    assertThatThrownBy(new CampaignDirectory(directory)::lockDirectory)
        .hasMessageContaining("is not empty");
    try (var _ = campaigns.lockDirectory()) {
      assertThatThrownBy(campaigns::lockDirectory)
          .isInstanceOf(ConfigurationException.class)
          .hasMessageContaining("another campaign is running");
    }
  }

  private static RunResult revealBug(RunRequest request) {
    return request.overrides().containsValue("lost-update")
        ? createResult(LOST_UPDATE)
        : createResult();
  }

  private static FakeRunner createScriptedRunner(RunResult... results) {
    Queue<RunResult> queue = new ArrayDeque<>(List.of(results));
    return new FakeRunner(_ -> queue.remove());
  }

  private static List<Boolean> listExistence(FakeRunner runner) {
    return runner.getRequests().stream().map(request -> Files.exists(request.directory())).toList();
  }

  /** The first run passes, and a signal interrupts the second. */
  private CampaignReport executeUntilStop(CampaignPlan plan) throws Exception {
    AtomicReference<FakeRunner> runner = new AtomicReference<>();
    runner.set(
        new FakeRunner(
            _ -> {
              if (runner.get().getRequests().size() == 1) {
                return createResult();
              }
              runner.get().stopRuns();
              return createResult().markInterrupted();
            }));
    return executeCampaign(plan, runner.get(), 1);
  }

  private List<String> listEvents() {
    return messages.stream()
        .filter(message -> message.startsWith("starting") || message.startsWith("["))
        .map(message -> message.startsWith("[") ? "end" : "start")
        .toList();
  }

  private CampaignPlan createPlan(String text, int seedCount) throws IOException {
    return createPlan(text, new CampaignPlan.Options(Map.of(), seedCount, null, null));
  }

  private CampaignPlan createPlan(String text, CampaignPlan.Options options) throws IOException {
    return CampaignPlan.createPlan(
        List.of(Files.writeString(directory.resolve("test.yaml"), text)), options);
  }

  private CampaignPlan createTimedPlan(String text, long limitSeconds) throws IOException {
    return createPlan(
        text, new CampaignPlan.Options(Map.of(), 1, Duration.ofSeconds(limitSeconds), null));
  }

  private CampaignReport executeCampaign(CampaignPlan plan, FakeRunner runner, int jobCount)
      throws Exception {
    return new Campaign(plan, campaigns, runner, runner, messages::add).executeCampaign(jobCount);
  }

  private String readFile(String name) throws IOException {
    return Files.readString(campaigns.root().resolve(name));
  }
}
