package io.isoproof.history.jepsen;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.HistorySource;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.RecordedTransaction;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Reads histories from memory and describes them as short strings. */
final class JepsenFixtures {
  static final int LARGE_CHUNK_BYTES = 1 << 16;

  private JepsenFixtures() {}

  static JepsenHistory readText(String text) throws IOException {
    return readBytes(text.getBytes(UTF_8), LARGE_CHUNK_BYTES, null, null);
  }

  static JepsenHistory readBytes(
      byte[] input, int chunkBytes, JepsenFormat format, Duration clockSkew) throws IOException {
    Path scratchDirectory = Path.of(System.getProperty("java.io.tmpdir"));
    return JepsenHistory.readStream(
        new ByteArrayInputStream(input),
        new JepsenOptions(format, clockSkew, input.length > chunkBytes ? 3 : 1, scratchDirectory),
        chunkBytes);
  }

  static List<RecordedTransaction> listTransactions(HistorySource history) {
    return IntStream.range(0, history.getBlockCount())
        .mapToObj(history::readTransactions)
        .flatMap(List::stream)
        .toList();
  }

  /** Returns a line such as {@code OK :x+1 :y=[1 2] :z=?} for each transaction in {@code text}. */
  static List<String> describeText(String text) throws IOException {
    try (JepsenHistory history = readText(text)) {
      return listTransactions(history).stream()
          .map(transaction -> describeTransaction(history, transaction))
          .toList();
    }
  }

  /** Returns every field and gap of the history in {@code input}, or else the word "malformed". */
  static List<String> describeFully(byte[] input, int chunkBytes, JepsenFormat format) {
    try (JepsenHistory history = readBytes(input, chunkBytes, format, null)) {
      List<String> lines = new ArrayList<>();
      for (RecordedTransaction transaction : listTransactions(history)) {
        lines.add(describeTransaction(history, transaction) + transaction);
      }
      history.getGaps().forEach(gap -> lines.add(gap.toString()));
      return lines;
    } catch (HistoryFormatException | IOException _) {
      return List.of("malformed");
    }
  }

  private static String describeTransaction(
      HistorySource history, RecordedTransaction transaction) {
    return transaction.outcome()
        + transaction.microOperations().stream()
            .map(
                operation ->
                    " " + history.formatKey(operation.key()) + describeArgument(history, operation))
            .collect(joining());
  }

  private static String describeArgument(HistorySource history, MicroOperation operation) {
    return switch (operation) {
      case MicroOperation.Append append -> "+" + history.formatElement(append.value());
      case MicroOperation.Read read when read.values() == null -> "=?";
      case MicroOperation.Read read ->
          read.values().stream().map(history::formatElement).collect(joining(" ", "=[", "]"));
    };
  }
}
