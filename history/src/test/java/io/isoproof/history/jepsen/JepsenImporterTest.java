package io.isoproof.history.jepsen;

import static io.isoproof.history.jepsen.JepsenFixtures.listTransactions;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.run.RunHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JepsenImporterTest {
  /** With the smallest chunks, most blocks have no transaction. */
  @ParameterizedTest
  @ValueSource(ints = {16, 500, JepsenFixtures.LARGE_CHUNK_BYTES})
  void keepsEveryTransactionInOrder(int chunkBytes, @TempDir Path directory) throws IOException {
    String text =
        IntStream.range(0, 600)
            .mapToObj(
                """
                {:type :invoke, :process 1, :value [[:append :x %1$d] [:r 7 nil]]}
                {:type :ok, :process 1, :node "n%1$d", :value [[:append :x %1$d] [:r 7 [%1$d]]], :by-index [1]}
                """
                    ::formatted)
            .collect(joining());
    try (JepsenHistory history =
        JepsenFixtures.readBytes(text.getBytes(UTF_8), chunkBytes, null, null)) {
      JepsenImporter.importHistory(history, directory, 3);
      try (RunHistory imported = RunHistory.open(directory)) {
        assertThat(listTransactions(imported))
            .hasSize(600)
            .usingRecursiveFieldByFieldElementComparatorIgnoringFields("id")
            .isEqualTo(listTransactions(history));
        assertThat(imported.getGaps()).isEmpty();
      }
    }
  }

  @Test
  void importsTransactionsThatTogetherExceedABatch(@TempDir Path directory) throws IOException {
    String text =
        "{:type :invoke, :value [[:r 7 nil]]} {:type :ok, :value [[:r 7 [%s]]]}\n"
            .formatted("1 ".repeat(25_000))
            .repeat(200);
    try (JepsenHistory history =
        JepsenFixtures.readBytes(text.getBytes(UTF_8), JepsenHistory.CHUNK_BYTES, null, null)) {
      JepsenImporter.importHistory(history, directory, 1);
    }
    try (RunHistory imported = RunHistory.open(directory)) {
      assertThat(imported.getTransactionCount()).isEqualTo(200);
      assertThat(imported.getGaps()).isEmpty();
    }
  }
}
