package io.isoproof.databases.common;

import static io.isoproof.api.MicroOperation.Read.CORRUPT_ELEMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.isoproof.api.MicroOperation.Read;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class StoredRowTest {
  private static final StoredRow INTACT_ROW = new StoredRow(1L, List.of(7L));

  @Test
  void matchesRowsToReadsByKey() {
    List<Read> reads = List.of(new Read(1), new Read(2), new Read(1));

    StoredRow.setResults(reads, List.of(INTACT_ROW), Long.class::cast);

    assertThat(reads)
        .map(Read::getResult)
        .containsExactly(new long[] {7}, new long[0], new long[] {7});
    assertThat(reads).allMatch(read -> read.getCorruption() == null);
  }

  static List<Arguments> listCorruptRows() {
    return List.of(
        arguments(
            List.of(new StoredRow(1L, Arrays.asList(7L, null, "x", 8L))),
            new long[] {7, CORRUPT_ELEMENT, 8},
            "'null'"),
        arguments(List.of(new StoredRow(1L, "text")), new long[] {CORRUPT_ELEMENT}, "'text'"),
        arguments(List.of(new StoredRow(1L, null)), new long[] {CORRUPT_ELEMENT}, "not a list"),
        arguments(List.of(INTACT_ROW, INTACT_ROW), new long[] {7, CORRUPT_ELEMENT}, "second row"),
        arguments(
            List.of(INTACT_ROW, new StoredRow(null, List.of())),
            new long[] {7, CORRUPT_ELEMENT},
            "other keys"));
  }

  @ParameterizedTest
  @MethodSource("listCorruptRows")
  void keepsTheReadableElementsOfCorruptRows(
      List<StoredRow> rows, long[] expected, String description) {
    Read read = new Read(1);

    StoredRow.setResults(List.of(read), rows, Long.class::cast);

    assertThat(read.getResult()).containsExactly(expected);
    assertThat(read.getCorruption()).contains(description);
  }
}
