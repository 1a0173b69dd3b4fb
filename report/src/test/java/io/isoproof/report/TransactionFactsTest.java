package io.isoproof.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ControlRecord.CountsRecorded;
import io.isoproof.run.outcome.TransactionCounts;
import io.isoproof.run.outcome.TransactionCounts.NodeTotal;
import io.isoproof.run.outcome.TransactionCounts.ShapeTotal;
import io.isoproof.run.placement.Placement;
import io.isoproof.workload.WorkerCounts;
import io.isoproof.workload.WorkerCounts.ErrorCounts;
import io.isoproof.workload.WorkerCounts.NodeCounts;
import io.isoproof.workload.WorkerCounts.ShapeCounts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionFactsTest {
  @TempDir private Path directory;

  /** Each of two processes commits 600 transactions on n1 and 100 on n3. */
  private CheckReport writeReport(String readFrom, long replicaOkCount) throws IOException {
    TestConfiguration configuration =
        RunFixture.createConfiguration("test", 60, null, null, Map.of("read-from", readFrom));
    WorkerCounts counts =
        new WorkerCounts(
            0,
            1_000,
            1_000,
            1_000,
            700,
            List.of(),
            List.of(new ShapeCounts(0, 700, 250, 40, 10)),
            List.of(new NodeCounts("n3", 100, replicaOkCount), new NodeCounts("n1", 600, 0)),
            List.of(new ErrorCounts("<b>", 4, 10), new ErrorCounts("refused", 36, 0)));
    return new RunFixture("id", configuration, new Placement(List.of(), List.of()))
        .addRecord(new CountsRecorded(0, counts))
        .addRecord(new CountsRecorded(1, counts))
        .addTransactions(RunFixture.SERIAL)
        .writeReport(directory);
  }

  @Test
  void everyFormatHasTheErrorsByKind() throws IOException {
    CheckReport report = writeReport("primary", 0);

    assertThat(TextReport.formatReport(report, directory))
        .contains("Errors other than conflicts: refused 72, <b> 28\n");
    assertThat(ResultsJson.readResults(directory).details().workload().errors())
        .containsExactly(
            new TransactionCounts.ErrorTotal("refused", 72, 0),
            new TransactionCounts.ErrorTotal("<b>", 8, 20));
    assertThat(Jsoup.parse(directory.resolve("report.html")).select("#errors tbody tr").eachText())
        .containsExactly("refused 72 0", "<b> 8 20");
  }

  @Test
  void plotOfPrimariesOmitsAReplica() throws IOException {
    writeReport("replicas", 100);

    JsonNode plot =
        new ObjectMapper()
            .readTree(
                Jsoup.parse(directory.resolve("report.html"))
                    .select("#timeline")
                    .attr("data-plots"))
            .at("/plots/0");
    assertThat(plot.get("title").asText()).startsWith("Primaries");
    assertThat(plot.get("series").findValuesAsText("label")).containsExactly("n1");
    assertThat(plot.at("/series/0/values").toString()).startsWith("[0.0,null,");
  }

  @Test
  void everyFormatHasTheCommitsOfEachShapeAndNode() throws IOException {
    CheckReport report = writeReport("replicas", 100);

    assertThat(TextReport.formatReport(report, directory))
        .contains("Commits by shape: standard 1,400 (25.0% conflicts)")
        .contains("Commits by node: n1 1,200, n3 200 (200 as a replica), n2 0\n");
    JsonNode workload =
        new ObjectMapper().readTree(directory.resolve("results.json").toFile()).get("workload");
    assertThat(workload.at("/shapes/0").toString())
        .isEqualTo(
            """
            {"name":"standard","ok-count":1400,"conflict-count":500,"fail-count":80,"indeterminate-count":20}""");
    assertThat(workload.at("/nodes/2").toString())
        .isEqualTo(
            """
            {"name":"n3","ok-count":200,"replica-ok-count":200}""");
    Document page = Jsoup.parse(directory.resolve("report.html"));
    assertThat(page.select("#shapes tbody tr").eachText())
        .contains("standard 1,400 500 25.0% 80 20");
    assertThat(page.select("#nodes tbody tr").eachText())
        .containsExactly("n1 1,200 0", "n3 200 200", "n2 0 0");
  }

  @ParameterizedTest
  @CsvSource({"replicas, 0, true", "all, 0, true", "replicas, 1, false", "primary, 0, false"})
  void reportSaysIfReadsOnReplicasWereRequestedAndNoneRan(
      String readFrom, long replicaOkCount, boolean expectsNotice) throws IOException {
    String text = TextReport.formatReport(writeReport(readFrom, replicaOkCount), directory);

    assertThat(text.contains("Replicas: not tested: read-from")).isEqualTo(expectsNotice);
  }

  @Test
  void runOfAnEarlierReleaseHasNoCounts() throws IOException {
    CheckReport report = new RunFixture().addTransactions(RunFixture.SERIAL).writeReport(directory);

    assertThat(TextReport.formatReport(report, directory)).doesNotContain("Commits by");
    assertThat(Jsoup.parse(directory.resolve("report.html")).select("#workload")).isEmpty();
  }

  @Test
  void mergedCountsSumEachShapeAndNameTheClustersWithoutReplicaReads() {
    TransactionCounts merged =
        TransactionCounts.mergeCounts(
            List.of(
                new TransactionCounts(
                    List.of(new ShapeTotal("hot", 10, 30, 0, 0)),
                    List.of(new NodeTotal("c1n1", 10, 4)),
                    List.of(),
                    List.of(new TransactionCounts.ErrorTotal("timeout", 1, 2))),
                new TransactionCounts(
                    List.of(new ShapeTotal("hot", 50, 10, 0, 0)),
                    List.of(new NodeTotal("c2n1", 50, 0)),
                    List.of("c2"),
                    List.of(new TransactionCounts.ErrorTotal("timeout", 4, 0)))));

    Map<String, String> facts = TransactionFacts.describeCounts(merged, true);

    assertThat(facts)
        .containsEntry("Errors other than conflicts", "timeout 7")
        .containsEntry("Commits by shape", "hot 60 (40.0% conflicts)")
        .containsEntry("Commits by node", "c2n1 50, c1n1 10 (4 as a replica)");
    assertThat(facts.get("Replicas")).startsWith("not tested in c2:");
  }
}
