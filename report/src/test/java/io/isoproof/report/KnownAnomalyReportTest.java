package io.isoproof.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.proof.AnomalyType;
import io.isoproof.report.html.RunIndex;
import io.isoproof.report.output.ReportDirectory;
import io.isoproof.run.config.KnownAnomaly;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.placement.Placement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.jsoup.parser.Parser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first transaction of each run starts at 10 s, and the others follow each second. */
class KnownAnomalyReportTest {
  private static final String ISSUE = "https://bugs.example/1";

  /** A G-single-item cycle with a ww and an rw edge. */
  private static final String[] MISSED_CONFLICT = {
    "[:append 1 1] [:append 2 1]", "[:r 2 []] [:append 1 2]", "[:r 1 [1 2]] [:r 2 [1]]"
  };

  /** A G-single-item cycle with a wr and an rw edge. */
  private static final String[] READ_SKEW = {
    "[:append 3 1] [:append 4 1]", "[:r 3 []] [:r 4 [1]]", "[:r 3 [1]]"
  };

  private static final KnownAnomaly KNOWN = declareConflict(null, 0.5);

  @TempDir private Path runs;

  private static KnownAnomaly declareConflict(String fault, double maxRate) {
    return new KnownAnomaly(AnomalyType.G_SINGLE_ITEM, List.of("ww", "rw"), fault, maxRate, ISSUE);
  }

  private static RunFixture createRun(KnownAnomaly... declarations) {
    return new RunFixture(
            "id",
            RunFixture.createConfiguration("nightly", 60, null, null)
                .withKnownAnomalies(List.of(declarations)),
            new Placement(List.of(), List.of()))
        .addTransactions(MISSED_CONFLICT);
  }

  @Test
  void runWithOnlyKnownAnomaliesPassesInEveryFormatAndStillShowsThem() throws IOException {
    KnownAnomaly fixed = new KnownAnomaly(AnomalyType.G1A, List.of(), null, 0.1, "DB-2");

    CheckReport report = writeReport(createRun(KNOWN, fixed), Kind.KNOWN_ANOMALIES);

    JsonNode results = readResults();
    assertThat(results.get("valid?").asText()).isEqualTo("false");
    assertThat(results.get("known-anomalies").findValuesAsText("status"))
        .containsExactly("occurred", "absent");
    assertThat(results.at("/anomaly-counts/0/count").asInt()).isEqualTo(1);
    assertThat(getDirectory().resolve(results.at("/incidents/0/proofs/0").asText())).exists();
    assertThat(ResultsJson.readResults(getDirectory()).knownAnomalies())
        .isEqualTo(report.listKnownAnomalies());
    assertThat(TextReport.formatReport(report, null))
        .containsSubsequence(
            "Known G-single-item [rw, ww] ("
                + ISSUE
                + "): at least 1 cycle; 0.33 a commit, within max-rate 0.5",
            "Known G1a (DB-2): did not occur",
            "Known incident 1: G-single-item",
            "From incident 1:")
        .doesNotContain("- {type");
    assertThat(readSuite().select("testcase:has(skipped)").eachAttr("name"))
        .contains("history is valid (snapshot-isolation)", "no G-single-item", "known G1a");
    assertThat(readPage().select("#known-anomalies a").eachAttr("href")).containsExactly(ISSUE);
    RunIndex.writeIndex(runs);
    assertThat(Jsoup.parse(runs.resolve("index.html")).select(".known-anomalies")).isNotEmpty();
  }

  @Test
  void newCycleOfAKnownTypeFailsTheRunAndLeadsEveryFormat() throws IOException {
    CheckReport report = writeReport(createRun(KNOWN).addTransactions(READ_SKEW), Kind.INVALID);

    assertThat(report.result().reason())
        .isEqualTo("Anomalies that known-anomalies does not cover: G-single-item [rw, wr].");
    assertThat(readResults().get("incidents").findValuesAsText("known"))
        .containsExactly("false", "true");
    assertThat(readResults().at("/findings/0/cluster").asText()).isEqualTo("c1");
    String declaration = "- {type: G-single-item, edge-kinds: [rw, wr], max-rate: 3, issue: ISSUE}";
    assertThat(TextReport.formatReport(report, null))
        .containsSubsequence(
            "Incident 1: ", "Known incident 2: ", declaration, "From incident 1:", "read(3)");
    assertThat(readSuite().select("testcase:has(failure)").eachAttr("name"))
        .containsExactly("history is valid (snapshot-isolation)", "no G-single-item");
    assertThat(readPage().select("#incident-1 code").text()).isEqualTo(declaration);
    assertThat(readPage().selectFirst(".anomaly").id())
        .isEqualTo(readResults().at("/incidents/0/proofs/0").asText());
  }

  @Test
  void suggestedDeclarationsCoverTheirRun() throws IOException {
    RunFixture run =
        createRun().addTransactions(READ_SKEW).addTransactions(RunFixture.INTERMEDIATE_READ);
    KnownAnomaly[] suggestions =
        writeReport(run, Kind.INVALID).listIncidents().stream()
            .flatMap(incident -> incident.value().declarations().stream())
            .distinct()
            .toArray(KnownAnomaly[]::new);

    writeReport(
        createRun(suggestions)
            .addTransactions(READ_SKEW)
            .addTransactions(RunFixture.INTERMEDIATE_READ),
        Kind.KNOWN_ANOMALIES);
  }

  @ParameterizedTest
  @CsvSource({"0.25, KNOWN_ANOMALIES, occurred", "0.24, INVALID, exceeded"})
  void rateAboveMaxRateFailsTheRun(double maxRate, Kind expectedKind, String expectedStatus)
      throws IOException {
    CheckReport report =
        writeReport(
            createRun(declareConflict(null, maxRate)).addTransactions("[:r 9 []]"), expectedKind);

    assertThat(readResults().at("/known-anomalies/0/status").asText()).isEqualTo(expectedStatus);
    assertThat(report.result().reason().contains("0.25 a commit, above max-rate 0.24"))
        .isEqualTo(expectedKind == Kind.INVALID);
  }

  @ParameterizedTest
  @CsvSource({"pause, 9, KNOWN_ANOMALIES", "partition, 9, INVALID", "pause, 40, INVALID"})
  void declarationWithAFaultCoversOnlyTheIncidentsOfThatKind(
      String declaredKind, int faultSecond, Kind expectedKind) throws IOException {
    writeReport(
        createRun(declareConflict(declaredKind, 1))
            .addHealedFault(FaultTypes.PAUSE, faultSecond, faultSecond + 3, true),
        expectedKind);
  }

  @Test
  void keysWithoutEdgesAreNamed() throws IOException {
    KnownAnomaly order =
        new KnownAnomaly(AnomalyType.INCOMPATIBLE_ORDER, List.of(), null, 1, ISSUE);

    CheckReport report =
        writeReport(
            createRun(KNOWN, order)
                .addTransactions("[:append 7 1]", "[:append 7 2]", "[:r 7 [1 2]]", "[:r 7 [2 1]]"),
            Kind.KNOWN_ANOMALIES);

    assertThat(readResults().at("/known-anomalies/1/keys-without-edges").toString())
        .isEqualTo("[\"7\"]");
    assertThat(TextReport.formatReport(report, null))
        .contains("a cycle through them goes unnoticed: 7");
  }

  @Test
  void gapsCoverageAndHealthCountAsWithoutAnAnomaly() throws IOException {
    writeReport(createRun(KNOWN).addGap(), Kind.UNKNOWN);
    writeReport(createRun(KNOWN).endSweep("c1 never committed"), Kind.UNKNOWN);
    writeReport(createRun(KNOWN).addStuckFault("n1", "kill -CONT 7"), Kind.STUCK_FAULT);
    writeReport(createRun(KNOWN).addProcessExit("exited with code 139"), Kind.UNHEALTHY);

    assertThat(readResults().get("valid?").asText()).isEqualTo("false");
  }

  @Test
  void knownAnomalyDoesNotExplainAnAnnouncedOneOfItsType() throws IOException {
    CheckReport report =
        writeReport(
            createRun(KNOWN).addRecord(new ControlRecord.AnomalyAnnounced(0, "G-single-item")),
            Kind.UNKNOWN);

    assertThat(report.result().reason()).startsWith("A live checker proved G-single-item");
  }

  /** Without the known cycle, this history is unknown too. */
  @Test
  void knownAnomalyDoesNotHideAConflictOfUnreadAppends() throws IOException {
    writeReport(
        createRun(KNOWN)
            .addTransactions(
                "[:append 11 1] [:append 12 1] [:r 13 []]",
                "[:append 11 2] [:append 13 1] [:r 12 []]",
                "[:r 12 [1]] [:r 13 [1]]"),
        Kind.UNKNOWN);
  }

  @Test
  void nothingIsKnownIfTheCheckerWasNotToldWhatToSearchAround() throws IOException {
    writeReport(createRun(KNOWN).ignoreDeclarations(), Kind.INVALID);
  }

  @Test
  void passingReportDoesNotOutliveAFailedCommand() throws IOException {
    writeReport(createRun(KNOWN), Kind.KNOWN_ANOMALIES);

    ReportDirectory.deleteValidReport(getDirectory());

    assertThat(getDirectory().resolve(ResultsJson.FILE_NAME)).doesNotExist();
  }

  /** Verifies that every format has {@code expectedKind}. */
  private CheckReport writeReport(RunFixture run, Kind expectedKind) throws IOException {
    CheckReport report = run.writeReport(getDirectory());
    assertThat(report.getKind()).as(report.result().reason()).isEqualTo(expectedKind);
    JsonNode results = readResults();
    assertThat(results.get("exit-code").asInt()).isEqualTo(expectedKind.getExitCode());
    assertThat(
            List.of(
                results.get("outcome").asText(),
                results.at("/findings/0/outcome").asText(),
                readPage().select("#verdict").text()))
        .isEqualTo(Collections.nCopies(3, report.formatOutcome()));
    assertThat(TextReport.formatReport(report, null))
        .startsWith("my run: " + report.formatOutcome());
    assertThat(JunitXml.hasProblem(getDirectory().resolve(JunitXml.FILE_NAME)))
        .isEqualTo(!expectedKind.isPassing());
    return report;
  }

  private Path getDirectory() {
    return runs.resolve("run");
  }

  private JsonNode readResults() throws IOException {
    return new ObjectMapper().readTree(getDirectory().resolve(ResultsJson.FILE_NAME).toFile());
  }

  private Document readPage() throws IOException {
    return Jsoup.parse(getDirectory().resolve("report.html"));
  }

  private Document readSuite() throws IOException {
    return Jsoup.parse(
        Files.readString(getDirectory().resolve(JunitXml.FILE_NAME)), Parser.xmlParser());
  }
}
