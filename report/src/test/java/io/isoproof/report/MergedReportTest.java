package io.isoproof.report;

import static io.isoproof.report.RunFixture.SERIAL;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.checker.Verdict;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.report.output.ReportDirectory;
import io.isoproof.run.config.KnownAnomaly;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.jsoup.parser.Parser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class MergedReportTest {
  private static final String[] READ_SKEW = {"[:append 1 1] [:append 2 2]", "[:r 1 []] [:r 2 [2]]"};

  @TempDir private Path directory;
  private Integer maxLostCount;
  private RunManifest manifest;

  /** What the subdirectory of a cell holds. */
  enum CellState {
    VALID,
    INVALID,
    INVALID_TWICE,
    KNOWN,
    KNOWN_WITHOUT_RESULTS,
    GAP,
    STUCK,
    UNHEALTHY,
    LOST_MACHINE,
    UNREAD_APPENDS,
    NO_DIRECTORY,
    DESTROYED,
    REFUSED,
    VALID_WITHOUT_RESULTS,
    VALID_WITHOUT_OUTCOME,
    VALID_THEN_UNKNOWN,
    TRUNCATED_RESULTS,
    TRUNCATED_STATUS,
    RESULTS_OF_ANOTHER_RUN,
    INVALID_WITHOUT_RESULTS,
    INVALID_WITHOUT_OUTCOME,
    INVALID_WITHOUT_PROOF_FILE
  }

  @ParameterizedTest
  @CsvSource({
    "VALID VALID, 0, true",
    "VALID KNOWN, 0, false",
    "KNOWN UNHEALTHY, 4, false",
    "KNOWN GAP, 2, unknown",
    "KNOWN KNOWN_WITHOUT_RESULTS, 2, unknown",
    "KNOWN INVALID, 1, false",
    "VALID UNHEALTHY, 4, true",
    "UNHEALTHY STUCK, 3, true",
    "STUCK GAP UNHEALTHY, 2, unknown",
    "STUCK DESTROYED, 2, unknown",
    "STUCK REFUSED, 2, unknown",
    "DESTROYED DESTROYED, 2, unknown",
    "DESTROYED REFUSED, 254, unknown",
    "GAP INVALID, 1, false",
    "GAP GAP GAP GAP INVALID, 1, false",
    "DESTROYED DESTROYED DESTROYED DESTROYED INVALID_WITHOUT_RESULTS, 1, false",
    "VALID INVALID_WITHOUT_OUTCOME, 1, false",
    "VALID INVALID_WITHOUT_PROOF_FILE, 1, false"
  })
  void runHasTheLowestNonzeroExitCodeInEveryFormat(String states, int exitCode, String verdict)
      throws IOException {
    MergedReport report =
        mergeCells(Stream.of(states.split(" ")).map(CellState::valueOf).toArray(CellState[]::new));

    assertThat(report.getKind().getExitCode()).isEqualTo(exitCode);
    assertThat(readResults(directory).get("exit-code").asInt()).isEqualTo(exitCode);
    assertThat(readResults(directory).get("valid?").asText()).isEqualTo(verdict);
    assertThat(readResults(directory).at("/findings/0/outcome").asText("valid"))
        .isEqualTo(exitCode == 254 ? "unknown" : report.formatOutcome());
    assertThat(JunitXml.hasProblem(directory.resolve("junit.xml"))).isEqualTo(exitCode != 0);
    assertThat(readPage().select("#verdict").text()).isEqualTo(report.formatOutcome());
    assertThat(TextReport.formatReport(report, directory))
        .startsWith("my run: " + report.formatOutcome());
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "NO_DIRECTORY",
        "DESTROYED",
        "REFUSED",
        "VALID_WITHOUT_RESULTS",
        "VALID_WITHOUT_OUTCOME",
        "VALID_THEN_UNKNOWN",
        "TRUNCATED_RESULTS",
        "TRUNCATED_STATUS",
        "RESULTS_OF_ANOTHER_RUN"
      })
  void cellWithoutResultMakesTheRunUnknownAndIsNamed(CellState state) throws IOException {
    MergedReport report = mergeCells(CellState.VALID, state);

    assertThat(report.getKind()).isEqualTo(Kind.UNKNOWN);
    assertThat(report.result().reason()).startsWith("cell2 (cluster c2, on a2) has no result.");
    JsonNode results = readResults(directory);
    assertThat(results.get("clusters").findValuesAsText("outcome"))
        .containsExactly("valid", "unknown");
    assertThat(results.at("/model-verdicts/snapshot-isolation").asText()).isEqualTo("unknown");
    assertThat(results.at("/health/0/status").asText()).isEqualTo("not-checked");
    assertThat(readSuite().select("testcase:has(error)").eachAttr("name"))
        .contains("cell cell2", "cluster c2")
        .doesNotContain("cell cell1", "cluster c1");
  }

  @Test
  void anomalyLeadsAndEveryFormatNamesItsClusterTheMissingCellAndTheLostMachine()
      throws IOException {
    MergedReport report =
        mergeCells(CellState.DESTROYED, CellState.LOST_MACHINE, CellState.INVALID);

    String proofPath = "cells/cell3/proofs/G-single-item-1.json";
    String text = TextReport.formatReport(report, directory);
    assertThat(report.result().reason()).startsWith("cell3: ");
    assertThat(text)
        .contains("In cluster c3:\n", "isoproof verify " + directory.resolve(proofPath));
    assertThat(List.of(text, readPage().text(), readSuite().outerHtml()))
        .allSatisfy(
            output ->
                assertThat(output)
                    .contains(
                        "The proofs are from cluster c3.",
                        "cell1 (cluster c1, on a1) has no result. No coordinator answers.",
                        "a2 (c2n1)"));
    JsonNode results = readResults(directory);
    assertThat(results.get("anomaly-types")).hasToString("[\"G-single-item\"]");
    assertThat(results.at("/clusters/2/proofs/0").asText()).isEqualTo(proofPath);
    assertThat(results.at("/anomalies/G-single-item/0"))
        .isEqualTo(new ObjectMapper().readTree(directory.resolve(proofPath).toFile()));
    assertThat(results.get("proof-files").get(proofPath).asText())
        .isEqualTo(ProofFile.computeDigest(directory.resolve(proofPath)));
    assertThat(results.at("/lost-machines/0/cell").asText()).isEqualTo("cell2");
    assertThat(results.get("not"))
        .isEqualTo(readResults(directory.resolve("cells/cell3")).get("not"));
    assertThat(readPage().select("#cluster-c3 a.proof").eachAttr("href"))
        .containsExactly(proofPath);
    assertThat(readPage().select("a[href]:not([href^=#])").eachAttr("href"))
        .allSatisfy(link -> assertThat(directory.resolve(link.split("#", -1)[0])).exists());
  }

  @Test
  void anomalyCountsAreTheSumsOfTheCellsAndKeepTheirClusters() throws IOException {
    MergedReport report = mergeCells(CellState.INVALID, CellState.VALID, CellState.INVALID);

    JsonNode counts = readResults(directory).get("anomaly-counts");
    assertThat(counts.at("/0/count").asLong()).isEqualTo(2);
    assertThat(counts.findValuesAsText("cluster")).containsExactly("c1", "c3");
    assertThat(
            List.of(
                TextReport.formatReport(report, directory), readPage().text(), readSuite().text()))
        .allSatisfy(output -> assertThat(output).contains("at least 2 cycles"));
  }

  @Test
  void resultsHaveEveryFieldOfACellAndTheTotals() throws IOException {
    mergeCells(CellState.VALID, CellState.STUCK, CellState.UNHEALTHY);

    JsonNode results = readResults(directory);
    assertThat(results.fieldNames())
        .toIterable()
        .containsAll(readResults(directory.resolve("cells/cell1"))::fieldNames)
        .startsWith("valid?")
        .endsWith("anomalies");
    assertThat(results.at("/statistics/transaction-count").asInt()).isEqualTo(6);
    assertThat(results.at("/coverage/window-count").asInt()).isEqualTo(3 * 14);
    assertThat(results.get("faults").findValuesAsText("cell"))
        .containsExactly("cell1", "cell2", "cell2", "cell3");
    assertThat(results.at("/health/0/detail").asText()).startsWith("cell3: ");
    assertThat(readPage().select("#stuck-faults code").text()).isEqualTo("kill -CONT 7");
  }

  @ParameterizedTest
  @CsvSource({"1, UNKNOWN", "2, VALID", ", UNKNOWN"})
  void maxLostLimitsTheSumOverTheCells(Integer limit, Kind expectedKind) throws IOException {
    maxLostCount = limit;

    MergedReport report = mergeCells(CellState.LOST_MACHINE, CellState.LOST_MACHINE);

    assertThat(report.listCells()).extracting(CellResult::kind).containsOnly(Kind.VALID);
    assertThat(report.getKind()).isEqualTo(expectedKind);
    assertThat(JunitXml.hasProblem(directory.resolve("junit.xml")))
        .isEqualTo(expectedKind != Kind.VALID);
  }

  @ParameterizedTest
  @CsvSource({"VALID, UNREAD_APPENDS, VALID", "INVALID, LOST_MACHINE, UNKNOWN"})
  void modelThatPermitsTheAnomalyHasTheVerdictOfItsOwnCheck(
      CellState first, CellState others, Verdict expectedVerdict) throws IOException {
    maxLostCount = 1;

    MergedReport report = mergeCells(first, others, others);

    assertThat(report.getKind()).isNotEqualTo(Kind.VALID);
    assertThat(report.result().modelVerdicts())
        .containsEntry(ConsistencyModel.READ_COMMITTED, expectedVerdict);
  }

  @Test
  void defaultMaxLostIsAFifthOfTheNodeMachinesOfAllCells() throws IOException {
    CellState[] states = Stream.generate(() -> CellState.VALID).limit(10).toArray(CellState[]::new);
    states[0] = CellState.LOST_MACHINE;
    states[1] = CellState.LOST_MACHINE;

    assertThat(mergeCells(states).getKind()).isEqualTo(Kind.VALID);
    assertThat(readResults(directory).get("node-machine-count").asInt()).isEqualTo(10);
  }

  @Test
  void everyMissingCellIsNamed() throws IOException {
    CellState[] states =
        Stream.generate(() -> CellState.DESTROYED).limit(12).toArray(CellState[]::new);

    assertThat(mergeCells(states).result().reason())
        .endsWith("cell10, cell11, cell12 also have no result.");
  }

  @Test
  void missingCellIsReportedWithTheAnomaliesAndOpenFaultsOfItsLastStatus() throws IOException {
    Cell cell = mergeCells(CellState.VALID, CellState.DESTROYED).listCells().getLast().cell();
    FaultSpecification pause =
        new FaultSpecification(FaultTypes.PAUSE, TargetRole.DATABASE, TargetSelector.ONE)
            .withTargets(TargetSelector.NAMED, List.of("c2n1"));
    List<FaultRecord> faults = List.of(FaultRecord.createIntent(1, pause, List.of("a2"), 0));
    RunFiles run = new RunFiles(directory);
    run.resolveCell(cell)
        .writeStatus(
            new RunStatus(
                "id2", RunPhase.RUNNING, 1, 0, 0, 1, null, null, faults, List.of("G1a"), null));

    CellResult result = CellResult.readResult(cell, run);

    assertThat(result.kind()).isEqualTo(Kind.UNKNOWN);
    assertThat(result.reason()).contains("had found G1a.", "may be stuck there: pause c2n1.");
  }

  @Test
  void medianOfTheClockSkewBoundIsLabelledAsTheHighestCells() throws IOException {
    mergeCells(CellState.VALID, CellState.VALID);
    RunFiles run = new RunFiles(directory);
    List<CellResult> cells = new ArrayList<>();
    for (Cell cell : manifest.listCells()) {
      Path file = run.resolveCell(cell).directory().resolve("results.json");
      ObjectNode results = (ObjectNode) readResults(file.getParent());
      results
          .putObject("clock-skew-bound")
          .put("median-micros", 1_000 * (cells.size() + 1))
          .put("max-micros", 5_000);
      Files.writeString(file, results.toString());
      cells.add(CellResult.readResult(cell, run));
    }

    assertThat(new MergedReport("my run", manifest, cells).describeRun())
        .containsEntry(
            "Clock-skew bound", "median 2.00 ms, widest 5.00 ms, each the highest of any cell");
  }

  @Test
  void knownAnomaliesOfAllCellsAreSummedAndFollowANewOne() throws IOException {
    MergedReport report = mergeCells(CellState.KNOWN, CellState.INVALID, CellState.KNOWN);

    JsonNode results = readResults(directory);
    assertThat(results.at("/known-anomalies/0/count").asInt()).isEqualTo(2);
    assertThat(results.get("incidents").findValuesAsText("cell"))
        .containsExactly("cell2", "cell1", "cell3");
    assertThat(results.get("clusters").findValuesAsText("outcome"))
        .containsExactly("known-anomalies", "invalid", "known-anomalies");
    assertThat(TextReport.formatReport(report, directory))
        .containsSubsequence(
            "cell2: ", "Incident 1 in c2", "Known incident 2 in c1", "In cluster c2:");
    assertThat(readPage().select("#known-anomalies .badge").text()).isEqualTo("occurred");
  }

  @Test
  void incidentsOfAllCellsAreInOneOrder() throws IOException {
    MergedReport report = mergeCells(CellState.INVALID, CellState.VALID, CellState.INVALID_TWICE);

    JsonNode incidents = readResults(directory).get("incidents");
    assertThat(incidents.findValuesAsText("cell")).containsExactly("cell3", "cell1");
    String proofPath = incidents.at("/0/proofs/0").asText();
    assertThat(directory.resolve(proofPath)).exists().startsWith(directory.resolve("cells/cell3"));
    assertThat(TextReport.formatReport(report, directory))
        .containsSubsequence(
            "Incident 1 in c3: G-single-item: at least 2 cycles",
            "Proof: " + proofPath,
            "From incident 1:\nIn cluster c3:");
    assertThat(readSuite().select("testcase[name^=no]").eachAttr("name"))
        .containsExactly("no G-single-item in c3", "no G-single-item in c1");
    String[] link = readPage().select("#incident-1 a").attr("href").split("#", 2);
    assertThat(Jsoup.parse(directory.resolve(link[0])).getElementById(link[1])).isNotNull();
  }

  @Test
  void incidentHasTheTimeOfDayOfItsOwnCell() throws IOException {
    MergedReport report = mergeCells(CellState.VALID, CellState.INVALID);
    Path earlierResults = directory.resolve("cells/cell1/results.json");
    Files.writeString(
        earlierResults,
        Files.readString(earlierResults)
            .replace(
                Long.toString(RunFixture.START_MILLIS),
                Long.toString(RunFixture.START_MILLIS - 40_000)));

    RunFiles run = new RunFiles(directory);
    MergedReport staggered =
        new MergedReport(
            report.historyPath(),
            manifest,
            manifest.listCells().stream().map(cell -> CellResult.readResult(cell, run)).toList());

    assertThat(staggered.findDetails().orElseThrow().run().workloadStartTimeMillis())
        .isEqualTo(RunFixture.START_MILLIS - 40_000);
    assertThat(TextReport.formatReport(staggered, directory))
        .contains("between 10.0 s and 11.0 s (from 08:00:10 UTC)");
  }

  private MergedReport mergeCells(CellState... states) throws IOException {
    List<Cell> cells =
        IntStream.rangeClosed(1, states.length)
            .mapToObj(n -> new Cell("cell" + n, "id" + n, n - 1, 1, List.of(), List.of("a" + n)))
            .toList();
    manifest =
        new RunManifest(
            "id",
            RunFixture.createConfiguration("nightly", 60, null, maxLostCount),
            new LocalSettings(List.of(), Map.of(), null, List.of(), Map.of(), false, null, 0),
            null,
            new Placement(List.of(), List.of(), cells),
            false);
    RunFiles run = new RunFiles(directory);
    for (Cell cell : cells) {
      writeCell(cell, states[cell.firstClusterIndex()], manifest, run.resolveCell(cell));
    }
    MergedReport report =
        new MergedReport(
            "my run",
            manifest,
            cells.stream().map(cell -> CellResult.readResult(cell, run)).toList());
    ReportDirectory.writeReport(report, directory);
    return report;
  }

  private void writeCell(Cell cell, CellState state, RunManifest manifest, RunFiles files)
      throws IOException {
    if (state == CellState.NO_DIRECTORY) {
      return;
    }
    Path cellDirectory = files.directory();
    Kind kind = createFixture(cell, state).writeReport(cellDirectory).getKind();
    RunOutcome outcome =
        switch (state) {
          case VALID_WITHOUT_OUTCOME, INVALID_WITHOUT_OUTCOME -> null;
          case DESTROYED, VALID_THEN_UNKNOWN -> RunOutcome.createUnknown("No coordinator answers.");
          case REFUSED -> new RunOutcome(Kind.BAD_INPUT, "the plugin is missing.");
          default -> new RunOutcome(kind, "summary");
        };
    files.writeStatus(RunStatus.createIdle(manifest, outcome));
    switch (state) {
      case DESTROYED,
          REFUSED,
          VALID_WITHOUT_RESULTS,
          KNOWN_WITHOUT_RESULTS,
          INVALID_WITHOUT_RESULTS ->
          Files.delete(cellDirectory.resolve("results.json"));
      case INVALID_WITHOUT_PROOF_FILE ->
          Files.delete(cellDirectory.resolve("proofs/G-single-item-1.json"));
      case TRUNCATED_RESULTS -> truncateFile(cellDirectory.resolve("results.json"));
      case TRUNCATED_STATUS -> truncateFile(cellDirectory.resolve("status.json"));
      default -> {}
    }
  }

  private RunFixture createFixture(Cell cell, CellState state) {
    List<KnownAnomaly> knownAnomalies =
        state.name().startsWith("KNOWN")
            ? List.of(new KnownAnomaly(AnomalyType.G1A, List.of(), null, 1, "DB-1"))
            : List.of();
    String agent = cell.agents().getFirst();
    Placement.Location node =
        new Placement.Location("c" + (cell.firstClusterIndex() + 1) + "n1", agent, agent, 1);
    RunFixture fixture =
        new RunFixture(
                state == CellState.RESULTS_OF_ANOTHER_RUN ? "other" : cell.runId(),
                RunFixture.createConfiguration(
                        "nightly", 60, cell.firstClusterIndex(), maxLostCount)
                    .withKnownAnomalies(knownAnomalies),
                new Placement(List.of(), List.of(node)))
            .addHealedFault(FaultTypes.CRASH, 1, 2, true)
            .addTransactions(state.name().startsWith("INVALID") ? READ_SKEW : SERIAL);
    return switch (state) {
      case GAP -> fixture.addGap();
      case KNOWN, KNOWN_WITHOUT_RESULTS ->
          fixture
              .addTransaction(":type :fail, :value [[:append 5 1]]")
              .addTransactions("[:r 5 [1]]");
      case INVALID_TWICE ->
          fixture.addTransactions("[:append 3 1] [:append 4 2]", "[:r 3 []] [:r 4 [2]]");
      case UNREAD_APPENDS ->
          fixture.addTransactions(
              "[:append 11 1] [:append 12 1] [:r 13 []]",
              "[:append 11 2] [:append 13 1] [:r 12 []]",
              "[:r 12 [1]] [:r 13 [1]]");
      case STUCK -> fixture.addStuckFault(node.name(), "kill -CONT 7");
      case UNHEALTHY -> fixture.addProcessExit("exited with code 139");
      case LOST_MACHINE -> fixture.loseMachine(node);
      default -> fixture;
    };
  }

  private static void truncateFile(Path file) throws IOException {
    String text = Files.readString(file);
    Files.writeString(file, text.substring(0, text.length() - 5));
  }

  private static JsonNode readResults(Path runDirectory) throws IOException {
    return new ObjectMapper().readTree(runDirectory.resolve("results.json").toFile());
  }

  private Document readPage() throws IOException {
    return Jsoup.parse(directory.resolve("report.html"));
  }

  private Document readSuite() throws IOException {
    return Jsoup.parse(Files.readString(directory.resolve("junit.xml")), Parser.xmlParser());
  }
}
