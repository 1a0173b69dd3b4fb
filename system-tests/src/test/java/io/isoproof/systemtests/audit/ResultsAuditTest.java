package io.isoproof.systemtests.audit;

import static io.isoproof.systemtests.audit.HistoryAuditTest.createCall;
import static io.isoproof.systemtests.audit.Operation.createAppend;
import static io.isoproof.systemtests.audit.Operation.createRead;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.transport.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Shows that each check of {@link ResultsAudit} accepts true results and rejects false ones. */
class ResultsAuditTest {
  private static final String LOST_WRITE_RESULTS =
      """
      {"statistics": {"ok-count": 1, "fail-count": 0, "indeterminate-count": 0},
       "clusters": [{"name": "c1", "outcome": "invalid"}],
       "anomaly-types": ["lost-write"],
       "anomaly-counts": [
         {"type": "lost-write", "groups": [{"cluster": "c1", "count": 1, "exact": true}]}],
       "incidents": [
         {"cluster": "c1", "known": false, "anomalies": [{"count": 1, "type": "lost-write"}]}]}
      """;

  @Test
  void acceptsTrueResults() throws IOException {
    ResultsAudit audit = createAudit(LOST_WRITE_RESULTS);
    assertThat(
            List.of(
                audit.findWrongTransactionCounts(),
                audit.findWrongOutcomes(),
                audit.findWrongAnomalyCounts(),
                audit.findWrongIncidents()))
        .allMatch(List::isEmpty);
  }

  @Test
  void reportsEachAlteredField() throws IOException {
    assertThat(alterResults("\"ok-count\": 1", "\"ok-count\": 2").findWrongTransactionCounts())
        .hasSize(1);
    assertThat(alterResults("invalid", "valid").findWrongOutcomes()).hasSize(1);
    assertThat(alterResults("invalid", "known-anomalies").findWrongOutcomes()).hasSize(1);
    assertThat(alterResults("1, \"exact\": true", "0, \"exact\": true").findWrongAnomalyCounts())
        .hasSize(1);
    assertThat(alterResults("1, \"exact\": true", "2, \"exact\": false").findWrongAnomalyCounts())
        .hasSize(1);
    assertThat(alterResults("1, \"type\"", "2, \"type\"").findWrongIncidents()).hasSize(1);
  }

  @Test
  void reportsAValidClusterWhoseJournalsHaveAnAnomaly() throws IOException {
    ResultsAudit audit =
        createAudit("{\"clusters\": [{\"name\": \"c1\", \"outcome\": \"valid\"}]}");
    assertThat(audit.findWrongOutcomes()).hasSize(1);
  }

  @Test
  void reportsAPassedNodeThatTheSweepDidNotRead() throws IOException {
    HistoryEntry read =
        new HistoryEntry("0:0", null, 0, "ok", true, "n1", List.of(createRead(7)), 0, 1);
    String results =
        """
        {"clusters": [], "convergence": {"nodes": [
          {"node": "n1", "status": "passed"}, {"node": "n2", "status": "passed"}]}}
        """;
    assertThat(
            new ResultsAudit(Json.MAPPER.readTree(results), List.of(read), List.of(), List.of())
                .findUnreadNodes())
        .containsExactly("n2 passed, but the sweep did not read all keys there");
  }

  @Test
  void countsEachTypeOfAnomaly() {
    ClientCall first = createCall(1, 10, "ok", createRead(7), createAppend(7, 1));
    assertThat(countAnomalies(first, createCall(2, 10, "ok", createAppend(7, 2)))).isEmpty();
    assertThat(countAnomalies(first, createCall(2, 10, "ok", createRead(7), createAppend(7, 2))))
        .isEqualTo(Map.of("lost-update", 1L));
    assertThat(countAnomalies(first, createCall(2, 20, "ok", createRead(7))))
        .isEqualTo(Map.of(AnomalyCounter.STALE_READ, 1L));
    assertThat(countAnomalies(first, createCall(2, 10, "ok", createRead(7), createRead(7, 1))))
        .isEqualTo(Map.of("internal", 1L));
    assertThat(countAnomalies(first, createCall(2, 10, "fail", createAppend(7, 2))))
        .isEqualTo(Map.of("G1a", 1L));
    assertThat(countAnomalies(first, createCall(2, 10, "ok", createRead(7, 2, 1))))
        .isEqualTo(Map.of("incompatible-order", 1L));
  }

  /** Adds a sweep that reads key 7 as [1, 2]. */
  private static Map<String, Long> countAnomalies(ClientCall... workloadCalls) {
    ClientCall sweep = createCall(3, 90, "ok", createRead(7, 1, 2));
    List<ClientCall> calls = new ArrayList<>(List.of(workloadCalls));
    calls.add(sweep);
    return new AnomalyCounter(calls, List.of(sweep)).countAnomalies();
  }

  private static ResultsAudit alterResults(String original, String replacement) throws IOException {
    return createAudit(LOST_WRITE_RESULTS.replace(original, replacement));
  }

  /** The journals have one committed append, which no read returned. */
  private static ResultsAudit createAudit(String results) throws IOException {
    ClientCall call = createCall(1, 10, "ok", createAppend(7, 1));
    HistoryEntry entry =
        new HistoryEntry("0:0", call.formatId(), 0, "ok", false, "n1", call.operations(), 0, 1);
    return new ResultsAudit(
        Json.MAPPER.readTree(results), List.of(entry), List.of(call), List.of());
  }
}
