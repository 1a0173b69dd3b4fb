package io.isoproof.report.html;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * One row of the index of runs.
 *
 * @param verdict the run's outcome, or unfinished if the run has no readable results.json
 */
public record RunSummary(
    String directoryName,
    String testName,
    long startMillis,
    String verdict,
    long transactionCount,
    List<String> anomalyTypes,
    long stuckFaultCount) {
  static final String UNFINISHED = "unfinished";

  static RunSummary create(String directoryName, JsonNode results, long defaultStartMillis) {
    return new RunSummary(
        directoryName,
        results.at("/run/name").asText(),
        results.at("/run/start-time-millis").asLong(defaultStartMillis),
        switch (results.path("valid?").asText()) {
          case "true" -> results.path("outcome").asText("valid");
          case "false" -> "invalid";
          case "unknown" -> "unknown";
          default -> UNFINISHED;
        },
        results.at("/statistics/transaction-count").asLong(),
        results.path("anomaly-types").valueStream().map(JsonNode::asText).toList(),
        results
            .path("faults")
            .valueStream()
            .filter(fault -> fault.path("state").asText().equals("stuck"))
            .count());
  }

  /** Returns the relative URL of the run's report, or of its directory if it is unfinished. */
  public String formatLink() {
    String directory = URLEncoder.encode(directoryName, StandardCharsets.UTF_8).replace("+", "%20");
    return directory + "/" + (verdict.equals(UNFINISHED) ? "" : HtmlReport.FILE_NAME);
  }
}
