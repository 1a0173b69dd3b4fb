package io.isoproof.report;

import static io.isoproof.report.RunFixture.INTERMEDIATE_READ;
import static io.isoproof.report.RunFixture.READ_SKEW;
import static io.isoproof.report.RunFixture.START_MILLIS;
import static io.isoproof.report.RunFixture.WRITE_SKEW;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jsoup.Jsoup;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AnomalyTotalTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @TempDir private Path directory;

  @Test
  void resultsHaveTheClusterNodeAndTimeOfTheWrite() throws IOException {
    new RunFixture()
        .addTransaction(":type :ok, :node \"n1\", :value [[:append :x 1] [:append :y 2]]")
        .addTransactions("[:r :x []] [:r :y [2]]")
        .writeReport(directory);

    assertThat(readCounts())
        .isEqualTo(
            MAPPER.readTree(
                """
                [{"type": "G-single-item", "count": 1, "exact": false, "groups": [
                  {"unit": "two-transaction-cycle", "edge-kinds": ["rw", "wr"], "cluster": "c1",
                   "node": "n1", "count": 1, "exact": true, "interval-millis": 1000,
                   "counts-by-time-millis": {"%d": 1}}]}]
                """
                    .formatted(START_MILLIS + 10_000)));
  }

  @Test
  void everyFormatHasTheTotalsWithTheLargestFirst() throws IOException {
    CheckReport report =
        new RunFixture()
            .addTransactions(READ_SKEW)
            .addTransaction(":type :fail, :node \"<b>\", :value [[:append :a 1]]")
            .addTransaction(":type :fail, :node \"n3\", :value [[:append :a 2] [:append :b 3]]")
            .addTransactions("[:r :a [1 2]] [:r :b [3]]", "[:r :a [1 2]]")
            .writeReport(directory);

    assertThat(TextReport.formatReport(report, directory))
        .contains(
            """
              Total G1a: 3 appends (n3: 2, <b>: 1)
              Total G-single-item: at least 1 cycle (n2: 1)
            """);
    assertThat(Files.readString(directory.resolve(JunitXml.FILE_NAME)))
        .contains("name=\"Total G1a\" value=\"3 appends (", "Total G1a: 3 appends (");
    assertThat(
            Jsoup.parse(directory.resolve("report.html"))
                .select("#anomaly-counts tbody tr")
                .eachText())
        .containsExactly(
            "G1a 3 appends n3: 2, <b>: 1", "G-single-item at least 1 cycle n2: 1 rw+wr pairs: 1");
  }

  @Test
  void totalOfATypeWithoutAProofSaysSo() throws IOException {
    CheckReport report =
        new RunFixture()
            .addTransactions(
                "[:r 1 [3]] [:append 2 1]",
                "[:append 2 2] [:append 1 3]",
                "[:append 1 4] [:r 2 [1]]",
                "[:r 1 [3 4]] [:r 2 [1 2]]")
            .writeReport(directory);

    assertThat(TextReport.formatReport(report, directory))
        .contains("forbidden anomalies: G1c.\n")
        .containsPattern("Total G1c: at least 1 cycle \\(n.: 1\\)\n")
        .containsPattern("Total G-single-item: at least 1 cycle .*; counted without a proof\n");
  }

  @Test
  void gapMakesACountALowerBound() throws IOException {
    CheckReport report =
        new RunFixture().addTransactions(INTERMEDIATE_READ).addGap().writeReport(directory);

    assertThat(report.listAnomalyTotals())
        .extracting(AnomalyTotal::formatTotal)
        .containsExactly("at least 1 read", "at least 1 cycle");
  }

  @Test
  void permittedAnomalyIsNotCounted() throws IOException {
    CheckReport report = new RunFixture().addTransactions(WRITE_SKEW).writeReport(directory);

    assertThat(report.result().permittedProofs()).isNotEmpty();
    assertThat(readCounts()).hasToString("[]");
  }

  private JsonNode readCounts() throws IOException {
    return MAPPER.readTree(directory.resolve(ResultsJson.FILE_NAME).toFile()).get("anomaly-counts");
  }
}
