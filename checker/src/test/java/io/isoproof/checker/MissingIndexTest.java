package io.isoproof.checker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.history.HistorySource;
import io.isoproof.history.jepsen.ExportFilter;
import io.isoproof.history.jepsen.JepsenExporter;
import io.isoproof.history.jepsen.JepsenFormat;
import io.isoproof.history.jepsen.JepsenHistory;
import io.isoproof.history.jepsen.JepsenImporter;
import io.isoproof.history.jepsen.JepsenOptions;
import io.isoproof.history.run.RunHistory;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import io.isoproof.proof.verify.HistoryVerifier;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Jepsen files whose indexes show that operations were removed. */
class MissingIndexTest {
  @ParameterizedTest
  @CsvSource({
    "0, 3, 1,   VALID",
    "0, 5, 1,   VALID",
    "0, 3, 1 2, INVALID",
    "1, 4, 1 2, INVALID",
    "0, 5, 1 2, UNKNOWN",
    "2, 5, 1 2, UNKNOWN",
    "0, 5, 2,   INVALID"
  })
  void missingIndexesWithholdOnlyGarbageReads(
      int appendIndex, int readIndex, String elements, Verdict expected, @TempDir Path directory)
      throws IOException {
    try (JepsenHistory history = createHistory(appendIndex, readIndex, elements)) {
      JepsenImporter.importHistory(history, directory, 1);
      ByteArrayOutputStream export = new ByteArrayOutputStream();
      JepsenExporter.exportHistory(history, ExportFilter.ALL, List.of(), JepsenFormat.JSON, export);

      try (HistorySource imported = RunHistory.open(directory);
          HistorySource exported = readText(export.toString(UTF_8))) {
        assertThat(List.of(history, imported, exported))
            .map(each -> Checker.check(each, Histories.ALL_MODELS).verdict())
            .containsOnly(expected);
      }
    }
  }

  @Test
  void verifierCannotConfirmAGarbageRead() throws IOException {
    try (JepsenHistory whole = createHistory(2, 5, "1 2", 0, 1);
        JepsenHistory partial = createHistory(2, 5, "1 2")) {
      Proof proof =
          Checker.check(whole, Histories.ALL_MODELS)
              .proofs()
              .get(AnomalyType.GARBAGE_READ)
              .getFirst();

      assertThatThrownBy(() -> new HistoryVerifier(partial).confirmProof(proof))
          .hasMessageContaining("lacks some indexes");
    }
  }

  /** An append, a nemesis operation and a read, and then more nemesis operations. */
  private static JepsenHistory createHistory(
      int appendIndex, int readIndex, String elements, int... lastIndexes) throws IOException {
    String nemesis = "{:index %d, :type :info, :process :nemesis}";
    String transaction =
        "{:index %1$d, :type :invoke, :value %2$s} {:index %3$d, :type :ok, :value %2$s}";
    StringBuilder text =
        new StringBuilder(transaction.formatted(appendIndex, "[[:append 7 1]]", appendIndex + 1))
            .append(nemesis.formatted(appendIndex + 2))
            .append(transaction.formatted(readIndex, "[[:r 7 [" + elements + "]]]", readIndex + 1));
    for (int index : lastIndexes) {
      text.append(nemesis.formatted(index));
    }
    return readText(text.toString());
  }

  private static JepsenHistory readText(String text) throws IOException {
    return JepsenHistory.readStream(
        new ByteArrayInputStream(text.getBytes(UTF_8)), new JepsenOptions(null, null));
  }
}
