package io.isoproof.report;

import static io.isoproof.report.RunFixture.READ_SKEW;
import static io.isoproof.report.RunFixture.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.NodeChanged;
import io.isoproof.run.log.NodeState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.jsoup.parser.Parser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IncidentReportTest {
  private static final String FIRST_PERIOD = "between 20.0 s and 22.0 s (from 08:00:20 UTC)";
  private static final String FIRST_FAULT =
      "during fault 2 (partition (isolate) n1), from 19.0 s to 24.0 s";

  @TempDir private Path directory;

  /** A cycle at 10 s, in fault 1. Two aborted appends in fault 2, which are read in fault 3. */
  private static RunFixture createRun() {
    RunFixture run = new RunFixture().addTransactions(READ_SKEW);
    for (int second = 12; second < 40; second++) {
      run.addTransaction(
          second == 20 || second == 21
              ? ":type :fail, :node \"n1\", :value [[:append :a " + second + "]]"
              : ":type :ok, :value [[:r :b []]]");
    }
    return run.addTransactions("[:r :a [20 21]]")
        .addHealedFault(FaultTypes.PAUSE, 9, 12, true)
        .addHealedFault(FaultTypes.PARTITION, 19, 24, true)
        .addHealedFault(FaultTypes.CRASH, 38, 45, true);
  }

  @Test
  void resultsNameTheFaultOfTheWritesAndNotOfTheRead() throws IOException {
    CheckReport report = createRun().writeReport(directory);

    ObjectMapper mapper = new ObjectMapper();
    assertThat(
            mapper.readTree(directory.resolve(ResultsJson.FILE_NAME).toFile()).at("/incidents/0"))
        .isEqualTo(
            mapper.readTree(
                """
            {"cluster": "c1",
             "anomalies": [{"type": "G1a", "count": 2, "exact": true, "counts-by-node": {"n1": 2}}],
             "start-millis": 20000, "end-millis": 22000, "kind": "fault",
             "fault": {"id": 2, "description": "partition (isolate) n1", "start-millis": 19000,
                       "end-millis": 24000, "writes": "during"},
             "proofs": ["proofs/G1a-1.json"], "known": false,
             "declarations": [{"type": "G1a", "max-rate": 0.6, "issue": "ISSUE"}]}
            """));
    assertThat(ResultsJson.readResults(directory).incidents())
        .hasSize(2)
        .isEqualTo(report.listIncidents());
  }

  @Test
  void everyFormatLeadsWithTheSameIncidentAndItsProof() throws IOException {
    CheckReport report = createRun().writeReport(directory);

    String incident =
        "Incident 1: G1a: 2 appends (n1: 2)\n  Written "
            + FIRST_PERIOD
            + ", "
            + FIRST_FAULT
            + "\n  Proof: proofs/G1a-1.json\n";
    assertThat(TextReport.formatReport(report, directory))
        .containsSubsequence(
            incident, "Incident 2: G-single-item", IncidentRow.CAVEAT, "From incident 1:\nG1a: ");
    Document suite =
        Jsoup.parse(Files.readString(directory.resolve(JunitXml.FILE_NAME)), Parser.xmlParser());
    assertThat(suite.select("testcase[name^=no]:has(failure)").eachAttr("name"))
        .containsExactly("no G1a", "no G-single-item");
    assertThat(suite.selectFirst("testcase[name=no G1a]").wholeText())
        .startsWith(incident)
        .doesNotContain("Incident 2");
    Document page = Jsoup.parse(directory.resolve("report.html"));
    assertThat(page.select("#incident-1").text())
        .isEqualTo(
            "1 G1a: 2 appends (n1: 2) Declare under known-anomalies - {type: G1a, max-rate: 0.6, issue: ISSUE} "
                + FIRST_PERIOD
                + " "
                + FIRST_FAULT
                + " G1a-1.json");
    assertThat(page.select("#incident-1 a").attr("href"))
        .isEqualTo("#" + page.selectFirst(".anomaly").id());
    assertThat(page.selectFirst(".active-faults").text()).endsWith(": #2 partition (isolate) n1");
  }

  @Test
  void textNamesNoProofFileWithoutAnOutputDirectory() throws IOException {
    assertThat(TextReport.formatReport(createRun().writeReport(directory), null))
        .contains("Incident 1: G1a", "From incident 1:\nG1a: ")
        .doesNotContain("proofs/");
  }

  @Test
  void faultWithoutAnEffectIsNotNamed() throws IOException {
    CheckReport report =
        new RunFixture()
            .addTransactions(READ_SKEW)
            .addHealedFault(FaultTypes.PAUSE, 9, 12, false)
            .writeReport(directory);

    assertThat(TextReport.formatReport(report, null))
        .contains(
            "Written between 10.0 s and 11.0 s (from 08:00:10 UTC), with no fault at that time\n")
        .doesNotContain(IncidentRow.CAVEAT);
  }

  @Test
  void unplannedExitIsNamed() throws IOException {
    CheckReport report =
        new RunFixture()
            .addTransactions(READ_SKEW)
            .addRecord(
                new NodeChanged(
                    START_MILLIS + 11_500,
                    11_500,
                    "n2",
                    "a1",
                    NodeState.EXITED,
                    null,
                    "exited with code 139",
                    true,
                    false))
            .writeReport(directory);

    assertThat(TextReport.formatReport(report, null))
        .contains(", before an unplanned stop (n2 exited with code 139), from 11.5 s on\n");
  }
}
