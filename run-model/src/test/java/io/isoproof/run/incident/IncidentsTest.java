package io.isoproof.run.incident;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Checker;
import io.isoproof.history.jepsen.JepsenHistory;
import io.isoproof.history.jepsen.JepsenOptions;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.run.log.RunLog;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IncidentsTest {
  private static final int BURST_COUNT = 30;
  private static final int TRANSACTIONS_PER_BURST = 2_000;

  /**
   * Each burst has more anomalies than the one before, and they are 100 s apart. The checker's own
   * 8 examples leave most without a proof. The history spans several pages of the graph.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "G1a | :fail | [:append %1$d 1] | [:r %1$d [1]]",
        "G-single-item | :ok | [:append %1$d 1] [:append %2$d 1] | [:r %1$d []] [:r %2$d [1]]",
        "G1c | :ok | [:append %1$d 1] [:r -%3$d [1]] | [:r %1$d [1]] [:append %2$d 1] ; [:r %2$d [1]] [:append -%3$d 1]"
      })
  void eachOfTheLargestIncidentsHasAProofOfItsOwn(
      String type, String writerOutcome, String write, String read) throws IOException {
    StringBuilder edn = new StringBuilder();
    int key = 0;
    for (int burst = 0; burst < BURST_COUNT; burst++) {
      for (int index = 0; index < TRANSACTIONS_PER_BURST; index++, key += 2) {
        if (index <= burst) {
          addTransaction(
              edn, 100 * burst + 10, writerOutcome, write.formatted(key, key + 1, key + 2));
          for (String operations : read.formatted(key, key + 1, key + 2).split(";", -1)) {
            addTransaction(edn, 100 * burst + 10, ":ok", operations);
          }
        } else {
          addTransaction(edn, 100 * burst + 50, ":ok", "[:r " + key + " []]");
        }
      }
    }
    RunLog log = new RunLog(List.of());
    try (JepsenHistory history =
        JepsenHistory.readStream(
            new ByteArrayInputStream(edn.toString().getBytes(UTF_8)),
            new JepsenOptions(null, null))) {
      CheckResult result =
          Checker.checkTransactions(
              history,
              CheckOptions.forModels(ConsistencyModel.SNAPSHOT_ISOLATION).withThreadCount(2),
              checked -> Incidents.selectExampleWindows(checked, log, history));
      List<Incident> incidents =
          new Incidents(result, log, WorkloadPeriod.measurePeriod(log, history))
              .listIncidents(
                  proof ->
                      proof.type()
                          + " at "
                          + proof.transactions().getFirst().timing().wallStartMicros() / 1000);

      assertThat(incidents).hasSize(BURST_COUNT);
      assertThat(incidents.getFirst().startMillis()).isEqualTo(2_910_000);
      assertThat(incidents.getFirst().anomalies().getFirst().count()).isEqualTo(BURST_COUNT);
      assertThat(incidents.subList(0, 16))
          .allSatisfy(
              incident ->
                  assertThat(incident.proofs())
                      .containsOnly(type + " at " + incident.startMillis()));
    }
  }

  private static void addTransaction(
      StringBuilder edn, long second, String outcome, String operations) {
    long nanos = second * 1_000_000_000;
    edn.append(
        "{:type :invoke, :time %d}%n{:type %s, :time %d, :value [%s]}%n"
            .formatted(nanos, outcome, nanos, operations));
  }
}
