package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the whole product against several clusters of the reference store. */
class MultipleClustersTest {
  @TempDir private Path directory;

  /** Real-time order needs a staleness above the transactions' latency plus the skew bound. */
  @Test
  void everyOutputNamesTheClusterWithStaleReads() throws Exception {
    String testFile =
        """
    duration: 5m
    database: {nodes: 1, clusters: 3, cluster-options: {c2: {bug: stale-read, staleness-ms: 1000}}}
    workload: {workers: 600, processes: 3, rate: 300, live-keys: 100}
    faults: none
    """;
    try (TestRun run = new TestRun(directory.resolve("run"), testFile)) {
      run.awaitTransactions(4_000);
      run.awaitStatus("a count of anomalies", status -> !status.anomalyCounts().isEmpty());
      run.stopAfterCoverage();
      assertThat(run.awaitExit(1).standardOutput()).contains("In cluster c2:");
      JsonNode results = run.readResults();
      assertThat(results.get("anomaly-types"))
          .extracting(JsonNode::asText)
          .contains("G-single-item-realtime");
      assertThat(results.get("clusters"))
          .extracting(cluster -> cluster.has("proofs"))
          .containsExactly(false, true, false);
      assertThat(results.get("clusters").findValuesAsText("outcome"))
          .containsExactly("valid", "invalid", "valid");
      assertThat(results.get("anomaly-counts").findValuesAsText("cluster")).containsOnly("c2");
      assertThat(results.get("anomaly-counts").findValuesAsText("node")).containsOnly("c2n1");
      assertThat(run.readLog().listSweeps().stream().flatMap(sweep -> sweep.nodes().stream()))
          .hasSize(3)
          .allMatch(node -> node.readKeyCount() > 0);
      assertThat(Files.readString(run.getDirectory().resolve("junit.xml")))
          .contains(
              "In cluster c2:",
              "Total G-single-item-realtime",
              "name=\"cluster c2\" time=\"0.000\"><failure",
              "name=\"cluster c3\" time=\"0.000\"></testcase>");
      assertThat(Files.readString(run.getDirectory().resolve("report.html")))
          .contains("<strong>cluster c2</strong>", "<tr id=\"cluster-c3\">");
    }
  }
}
