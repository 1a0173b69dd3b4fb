package io.isoproof.report;

import static io.isoproof.report.RunFixture.READ_SKEW;
import static io.isoproof.report.RunFixture.SERIAL;
import static io.isoproof.report.RunFixture.WRITE_SKEW;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.isoproof.checker.Verdict;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.history.HistorySource;
import io.isoproof.proof.json.ProofJson;
import io.isoproof.proof.verify.ProofVerifier;
import io.isoproof.report.output.FetchedResults;
import io.isoproof.report.output.ReportDirectory;
import io.isoproof.run.log.ConvergenceSampled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.w3c.dom.Element;

class ReportDirectoryTest {
  @TempDir private Path directory;

  @Test
  void writesEllesFieldsAndVerifiableProofs() throws IOException {
    new RunFixture()
        .addTransactions(READ_SKEW)
        .addHealedFault(FaultTypes.CRASH, 1, 2, true)
        .writeReport(directory);

    JsonNode results = readJson("results.json");
    assertThat(results.fieldNames())
        .toIterable()
        .startsWith("valid?", "anomaly-types", "not", "also-not")
        .endsWith("anomalies");
    assertThat(results.get("valid?")).hasToString("false");
    assertThat(results.get("anomaly-types")).hasToString("[\"G-single-item\"]");
    assertThat(results.get("not").toString()).contains("\"snapshot-isolation\"");
    assertThat(results.at("/statistics/transaction-count").asInt()).isEqualTo(2);
    assertThat(results.at("/faults/0/state").asText()).isEqualTo("healed");
    assertThat(results.at("/faults/0/specification").fieldNames())
        .toIterable()
        .containsExactlyInAnyOrder("kind", "effect", "parameters", "role", "selector", "targets");
    assertThat(results.at("/anomalies/G-single-item/0"))
        .isEqualTo(readJson("proofs/G-single-item-1.json"));
    ProofVerifier.verifyProof(
        ProofJson.readProof(directory.resolve("proofs/G-single-item-1.json")));
  }

  @Test
  void resultsHaveEachRolesMeanAndPeakResourceUse() throws IOException {
    new RunFixture().addTransactions(SERIAL).writeReport(directory);

    JsonNode workers = readJson("results.json").at("/resource-usage/0");
    assertThat(workers.get("role").asText()).isEqualTo("worker");
    assertThat(workers.get("cpu-cores")).hasToString("{\"mean\":0.305,\"peak\":0.6}");
    assertThat(workers.get("resident-bytes")).hasToString("{\"mean\":30500000,\"peak\":60000000}");
    assertThat(directory.resolve("report.html")).content(UTF_8).contains("0.31 / 0.60");
  }

  @Test
  void replacesOnlyItsOwnProofs() throws IOException {
    new RunFixture().addTransactions(READ_SKEW).writeReport(directory);
    Path notes = Files.writeString(directory.resolve("proofs/notes-1.json"), "{}");

    new RunFixture().addTransactions(WRITE_SKEW).writeReport(directory);

    assertThat(notes).exists();
    assertThat(directory.resolve("proofs")).isDirectoryNotContaining("glob:**/G*");
    assertThat(directory.resolve("permitted-proofs/G2-item-1.json")).exists();
    assertThat(readJson("results.json").get("valid?")).hasToString("true");
  }

  @Test
  void keepsTheUsersFilesThatHaveTheNamesOfProofs() throws IOException {
    new RunFixture().addTransactions(READ_SKEW).writeReport(directory);
    Path edited = directory.resolve("proofs/G-single-item-1.json");
    Path copy = Files.copy(edited, directory.resolve("proofs/G-single-item-2027.json"));
    Files.writeString(edited, "my notes");

    CheckReport report = new RunFixture().addTransactions(READ_SKEW).writeReport(directory);
    assertThat(report.listProofFiles())
        .map(ProofFile::path)
        .containsExactly("proofs/G-single-item-2.json");
    new RunFixture().addTransactions(SERIAL).writeReport(directory);

    assertThat(edited).hasContent("my notes");
    assertThat(copy).exists();
    assertThat(directory.resolve("proofs/G-single-item-2.json")).doesNotExist();
  }

  @Test
  void everyFormatStatesTheSameOutcome() throws Exception {
    CheckReport report =
        new RunFixture()
            .addTransactions(SERIAL)
            .addProcessExit("exited with code 139")
            .writeReport(directory);

    JsonNode results = readJson("results.json");
    assertThat(results.get("valid?")).hasToString("true");
    assertThat(results.get("outcome").asText()).isEqualTo("unhealthy");
    assertThat(results.get("exit-code").asInt()).isEqualTo(4);
    assertThat(results.at("/duration/planned-millis").asInt()).isEqualTo(60_000);
    assertThat(results.at("/coverage/committing-window-count").asInt()).isEqualTo(14);
    assertThat(results.at("/health/0/status").asText()).isEqualTo("failed");
    assertThat(readSuite().getAttribute("failures")).isEqualTo("1");
    assertThat(
            List.of(
                TextReport.formatReport(report, null),
                Files.readString(directory.resolve("junit.xml")),
                Files.readString(directory.resolve("report.html"))))
        .allSatisfy(
            text ->
                assertThat(text)
                    .containsPattern("[ \">]unhealthy[\n\"<]")
                    .contains(
                        "n3 exited with code 139",
                        "60s of the planned 60s",
                        "14 of 14 windows",
                        "Clock-skew bound"));
  }

  @Test
  void errorReplacesOnlyAPassingSuite() throws Exception {
    new RunFixture().addTransactions(SERIAL).writeReport(directory);
    ReportDirectory.ensureError(directory, "timeout");
    assertThat(readSuite().getAttribute("errors")).isEqualTo("1");

    new RunFixture().addTransactions(READ_SKEW).writeReport(directory);
    ReportDirectory.ensureError(directory, "timeout");
    assertThat(readSuite().getAttribute("failures")).isEqualTo("2");
  }

  @Test
  void anUnfinishedSweepPreventsAPassButNotAFailure() throws IOException {
    new RunFixture().addTransactions(SERIAL).endSweep("timeout").writeReport(directory);
    assertThat(readJson("results.json").get("valid?").asText()).isEqualTo("unknown");
    assertThat(readJson("results.json").get("reason").asText()).contains("sweep", "timeout");

    CheckReport report =
        new RunFixture().addTransactions(READ_SKEW).endSweep("timeout").writeReport(directory);
    assertThat(report.result().verdict()).isEqualTo(Verdict.INVALID);
  }

  @Test
  void anUnknownVerdictGivesTheCheckersReasonAndTheRuns() throws IOException {
    CheckReport report =
        new RunFixture()
            .addTransactions(SERIAL)
            .addGap()
            .endSweep("timeout")
            .writeReport(directory);
    assertThat(report.result().reason()).contains("gap", "sweep");
  }

  @Test
  void junitSuitePassesOnlyForAValidRunWithoutStuckFaults() throws Exception {
    assertThat(countProblems(new RunFixture().addTransactions(SERIAL)))
        .isEqualTo("0 failures, 0 errors");
    assertThat(countProblems(new RunFixture().addTransactions(READ_SKEW)))
        .isEqualTo("2 failures, 0 errors");
    assertThat(countProblems(new RunFixture().addTransactions(SERIAL).addGap()))
        .isEqualTo("0 failures, 1 errors");
    assertThat(countProblems(new RunFixture().addTransactions(SERIAL).addStuckFault("n1", "undo")))
        .isEqualTo("0 failures, 1 errors");
  }

  @Test
  void junitSuiteHasTheStartAndTheDurationOfTheRun() throws Exception {
    new RunFixture().addTransactions(SERIAL).writeReport(directory);

    Element suite = readSuite();
    assertThat(LocalDateTime.parse(suite.getAttribute("timestamp")).toInstant(ZoneOffset.UTC))
        .isEqualTo(Instant.ofEpochMilli(RunFixture.START_MILLIS));
    assertThat(suite.getAttribute("time")).isEqualTo("60.000");
    assertThat(((Element) suite.getElementsByTagName("testcase").item(0)).getAttribute("time"))
        .isEqualTo("60.000");
  }

  @Test
  void textSaysIfWeakerModelsWereNotChecked() throws IOException {
    RunFixture run = new RunFixture().addTransactions(READ_SKEW);
    assertThat(TextReport.formatReport(run.writeReport(directory), null))
        .contains("Weakest models violated")
        .doesNotContain("--all-models");
    assertThat(TextReport.formatReport(run.checkOnlyClaimedModel().writeReport(directory), null))
        .containsPattern("Weakest models violated: .*--all-models");
  }

  @Test
  void markupAndControlCharactersStayInert() throws Exception {
    CheckReport report =
        new RunFixture()
            .addTransactions(SERIAL)
            .addStuckFault("</error>&\u001b[2J", "undo")
            .writeReport(directory);

    assertThat(readSuite().getTextContent()).contains("</error>&\uFFFD[2J");
    assertThat(TextReport.formatReport(report, null))
        .contains("To undo it, run: undo")
        .doesNotContain("\u001b");
  }

  @Test
  void textExplainsTheShortestAnomaly() throws IOException {
    CheckReport report =
        new RunFixture()
            .addTransactions(READ_SKEW)
            .addTransactions("[:r :z [9]]")
            .writeReport(directory);

    assertThat(TextReport.formatReport(report, Path.of("it's")))
        .startsWith("my run: invalid\n")
        .contains("T1 read key :z as [9]")
        .contains("isoproof verify 'it'\\''s/proofs/garbage-read-1.json' --history 'my run'");
  }

  private String countProblems(RunFixture run) throws Exception {
    run.writeReport(directory);
    Element suite = readSuite();
    return suite.getAttribute("failures")
        + " failures, "
        + suite.getAttribute("errors")
        + " errors";
  }

  private Element readSuite() throws Exception {
    return DocumentBuilderFactory.newDefaultInstance()
        .newDocumentBuilder()
        .parse(directory.resolve("junit.xml").toFile())
        .getDocumentElement();
  }

  private JsonNode readJson(String path) throws IOException {
    return new ObjectMapper().readTree(directory.resolve(path).toFile());
  }

  @Test
  void resultsHaveTheSizeOfTheConvergenceSample() throws IOException {
    new RunFixture()
        .addConvergenceSample(
            new ConvergenceSampled(
                0,
                900,
                List.of(
                    new ConvergenceSampled.NodeSample("n1", 350, null),
                    new ConvergenceSampled.NodeSample("n2", 0, null),
                    new ConvergenceSampled.NodeSample("n3", 350, null)),
                List.of("n2")))
        .addTransactions(SERIAL)
        .writeReport(directory);

    JsonNode sample = readJson("results.json").get("convergence");
    assertThat(sample.get("key-count").asInt()).isEqualTo(900);
    assertThat(sample.at("/nodes/0/read-key-count").asInt()).isEqualTo(350);
    assertThat(sample.get("exempt-nodes")).hasToString("[\"n2\"]");
  }

  @Test
  void runKeepsTheProofsThatANewReportLacks() throws IOException {
    Files.createDirectory(directory.resolve("recorders"));
    new RunFixture().addTransactions(READ_SKEW).writeReport(directory);
    new RunFixture().addTransactions(READ_SKEW).writeReport(directory);
    assertThat(directory.resolve("earlier-reports")).doesNotExist();
    JsonNode proof = readJson("proofs/G-single-item-1.json");

    new RunFixture().addTransactions(SERIAL).addGap().writeReport(directory);

    assertThat(directory.resolve("proofs")).isEmptyDirectory();
    assertThat(readJson("earlier-reports/1/proofs/G-single-item-1.json")).isEqualTo(proof);
    assertThat(readJson("earlier-reports/1/results.json").get("valid?")).hasToString("false");
  }

  @Test
  void fetchedReportWithoutAVerdictDoesNotReplaceOneWithAProof() throws IOException {
    Files.createDirectory(directory.resolve("recorders"));
    new RunFixture().addTransactions(READ_SKEW).addGap().writeReport(directory);
    JsonNode results = readJson("results.json");
    JsonNode proof = readJson("proofs/G-single-item-1.json");
    FetchedResults fetched = new FetchedResults(directory);

    new RunFixture().addTransactions(SERIAL).addGap().writeReport(fetched.createStagingDirectory());
    assertThat(fetched.installResults(false)).isTrue();
    assertThat(readJson("results.json")).isEqualTo(results);

    new RunFixture().addTransactions(SERIAL).writeReport(fetched.createStagingDirectory());
    assertThat(fetched.installResults(false)).isFalse();
    assertThat(readJson("results.json")).isNotEqualTo(results);
    assertThat(readJson("earlier-reports/1/proofs/G-single-item-1.json")).isEqualTo(proof);
  }

  @Test
  void reportThatCannotBeWrittenLeavesTheEarlierProofs() throws IOException {
    CheckReport report = new RunFixture().addTransactions(READ_SKEW).writeReport(directory);
    String[] names = directory.toFile().list();
    HistorySource unreadableHistory =
        (HistorySource)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {HistorySource.class},
                (_, _, _) -> {
                  throw new UncheckedIOException(new IOException("Input/output error"));
                });

    assertThatThrownBy(() -> ReportDirectory.writeReport(report, unreadableHistory, directory))
        .hasMessageContaining("Input/output error");

    assertThat(directory.toFile().list()).containsExactlyInAnyOrder(names);
    assertThat(readJson("results.json").at("/anomalies/G-single-item/0"))
        .isEqualTo(readJson("proofs/G-single-item-1.json"));
  }
}
