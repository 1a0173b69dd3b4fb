package io.isoproof.databases.common;

import static io.isoproof.api.MicroOperation.Read.CORRUPT_ELEMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.isoproof.api.ListScan;
import io.isoproof.api.MicroOperation.Read;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class StoredRowTest {
  private static final StoredRow INTACT_ROW = new StoredRow(1L, List.of(7L));

  @Test
  void givesAKeyWithoutARowAnEmptyList() {
    Read written = new Read(1);
    Read missing = new Read(2);

    StoredRow.setResults(written, List.of(INTACT_ROW), Long.class::cast);
    StoredRow.setResults(missing, List.of(), Long.class::cast);

    assertThat(written.getResult()).containsExactly(7);
    assertThat(missing.getResult()).isEmpty();
    assertThat(List.of(written, missing)).allMatch(read -> read.getCorruption() == null);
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
            "other key"));
  }

  @ParameterizedTest
  @MethodSource("listCorruptRows")
  void keepsTheReadableElementsOfCorruptRows(
      List<StoredRow> rows, long[] expected, String description) {
    Read read = new Read(1);

    StoredRow.setResults(read, rows, Long.class::cast);

    assertThat(read.getResult()).containsExactly(expected);
    assertThat(read.getCorruption()).contains(description);
  }

  @ParameterizedTest
  @MethodSource("listCorruptRows")
  void givesAScanTheSameResultAsARead(List<StoredRow> rows, long[] expected, String description) {
    Read read = new Read(1);
    ListScan scan = new ListScan(new Transaction(List.of(read), new Node(0, "n1", "localhost", 1)));

    rows.forEach(row -> row.addToScan(scan, Long.class::cast));
    scan.finishRows();

    assertThat(read.getResult()).containsExactly(expected);
    assertThat(read.getCorruption()).contains(description);
  }
}
