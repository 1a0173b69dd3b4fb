package io.isoproof.history.jepsen;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class NemesisOperationsTest {
  private static final String HISTORY =
      """
      {:type :invoke, :process 0, :time 1000000000, :value [[:append 1 1]]}
      {:type :ok, :process 0, :time 1100000000, :value [[:append 1 1]]}
      {:type :invoke, :process 0, :time 3000000000, :value [[:r 1 nil]]}
      {:type :ok, :process 0, :time 3100000000, :value [[:r 1 [1]]]}
      """;
  private static final List<ExportedFault> FAULTS =
      List.of(
          new ExportedFault(1, "crash \"n1\"", 2_000_000, 2_100_000, 2_500_000L),
          new ExportedFault(2, "pause n2", 5_000_000, 5_000_000, null));

  @Test
  void faultsAreBetweenTheTransactionsOfTheirTime() throws IOException {
    List<String> lines = exportHistory(ExportFilter.ALL, JepsenFormat.EDN).lines().toList();

    assertThat(lines)
        .map(line -> line.replaceAll("\\{:index (\\d), :type :\\w+, :f :(\\w+).*", "$1 $2"))
        .containsExactly(
            "0 txn", "1 txn", "2 start", "3 start", "4 stop", "5 stop", "6 txn", "7 txn", "8 start",
            "9 start");
    assertThat(lines.get(2))
        .isEqualTo(
            "{:index 2, :type :info, :f :start, :process :nemesis, :time 1000000000, :value \"crash \\\"n1\\\"\", :fault 1}");
  }

  @Test
  void timeRangeOmitsOtherFaults() throws IOException {
    assertThat(
            exportHistory(
                new ExportFilter(Set.of(), null, Duration.ofSeconds(3)), JepsenFormat.EDN))
        .contains(":fault 1")
        .doesNotContain(":fault 2");
  }

  /** The transactions start at 1 s and 3 s of the wall clock, and fault 1 at 2 s. */
  @ParameterizedTest
  @CsvSource({"200000, 2800000000, 1800000000", "1500000, 2000000000, 1000000000"})
  void timesCountFromTheWorkloadsStartUnlessATransactionIsEarlier(
      long workloadStartMicros, long expectedReadNanos, long expectedFaultNanos)
      throws IOException {
    ExportFilter filter = new ExportFilter(Set.of(), Duration.ofNanos(expectedReadNanos), null);

    assertThat(exportHistory(filter, JepsenFormat.EDN, workloadStartMicros))
        .contains(":time " + expectedReadNanos + ", :value [[:r 1 nil]]");
    assertThat(exportHistory(ExportFilter.ALL, JepsenFormat.EDN, workloadStartMicros))
        .contains(":process :nemesis, :time " + expectedFaultNanos);
  }

  @ParameterizedTest
  @EnumSource
  void exportWithFaultsIsReadWhole(JepsenFormat format) throws IOException {
    try (JepsenHistory history = readHistory(exportHistory(ExportFilter.ALL, format))) {
      assertThat(history.getTransactionCount()).isEqualTo(2);
      assertThat(history.getGaps()).isEmpty();
    }
  }

  private static String exportHistory(ExportFilter filter, JepsenFormat format) throws IOException {
    return exportHistory(filter, format, null);
  }

  private static String exportHistory(
      ExportFilter filter, JepsenFormat format, Long workloadStartMicros) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JepsenHistory history = readHistory(HISTORY)) {
      JepsenExporter.exportHistory(
          history, filter, List.of(), new ExportedRun(workloadStartMicros, FAULTS), format, output);
    }
    return output.toString(UTF_8);
  }

  private static JepsenHistory readHistory(String text) throws IOException {
    return JepsenHistory.readStream(
        new ByteArrayInputStream(text.getBytes(UTF_8)), new JepsenOptions(null, null));
  }
}
