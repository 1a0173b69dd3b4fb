package io.isoproof.databases.common;

import io.isoproof.api.ListScan;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A row or document as a query returned it, which may be corrupt.
 *
 * @param key a {@code Long}, if it is intact
 * @param elements a {@code List}, if it is intact
 */
public record StoredRow(@Nullable Object key, @Nullable Object elements) {
  /** Widens the key, because a server may return an integer in the narrowest type that holds it. */
  public StoredRow {
    if (key instanceof Integer number) {
      key = number.longValue();
    }
  }

  /**
   * Sets the result of {@code read} from all {@code rows} of a query for its key. A key without a
   * row has an empty list.
   */
  public static void setResults(
      MicroOperation.Read read, List<StoredRow> rows, ToLongFunction<Object> elementParser) {
    List<StoredRow> matches = new ArrayList<>();
    List<@Nullable Object> otherKeys = new ArrayList<>();
    for (StoredRow row : rows) {
      if (row.key instanceof Long key && key == read.key()) {
        matches.add(row);
      } else {
        otherKeys.add(row.key);
      }
    }
    (matches.isEmpty() ? new StoredRow(read.key(), List.of()) : matches.getFirst())
        .setResult(read, elementParser);
    if (matches.size() > 1) {
      read.reportCorruption("the key has a second row, with " + matches.get(1).elements);
    }
    if (!otherKeys.isEmpty()) {
      read.reportCorruption("the query returned other keys: " + otherKeys);
    }
  }

  /** Sets the results of {@code query} from all {@code rows} that its statement returned. */
  public static void setResults(
      Query query, List<StoredRow> rows, ToLongFunction<Object> elementParser) {
    List<@Nullable Object> corruptKeys = new ArrayList<>();
    for (StoredRow row : rows) {
      if (row.key instanceof Long key) {
        row.setResult(query.addRow(key), elementParser);
      } else {
        corruptKeys.add(row.key);
      }
    }
    query.finishResult();
    if (!corruptKeys.isEmpty()) {
      query.getReads().getFirst().reportCorruption("the query returned other keys: " + corruptKeys);
    }
  }

  /** Gives this row to {@code scan}. */
  public void addToScan(ListScan scan, ToLongFunction<Object> elementParser) {
    if (key instanceof Long intactKey) {
      setResult(scan.visitRow(intactKey), elementParser);
    } else {
      scan.visitUnexpectedKey(key);
    }
  }

  void setResult(MicroOperation.Read read, ToLongFunction<Object> elementParser) {
    if (elements instanceof List<?> list) {
      read.parseResult(list, elementParser);
    } else {
      read.reportCorruption("the value '" + elements + "' is not a list");
    }
  }
}
