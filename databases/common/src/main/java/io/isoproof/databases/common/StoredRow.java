package io.isoproof.databases.common;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Query;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
   * Sets the results of {@code reads} from the {@code rows} of one query for their keys. A key
   * without a row has an empty list.
   */
  public static void setResults(
      List<MicroOperation.Read> reads, List<StoredRow> rows, ToLongFunction<Object> elementParser) {
    Map<@Nullable Object, List<StoredRow>> rowsByKey = new HashMap<>();
    rows.forEach(row -> rowsByKey.computeIfAbsent(row.key, _ -> new ArrayList<>()).add(row));
    for (MicroOperation.Read read : reads) {
      List<StoredRow> matches = rowsByKey.getOrDefault(read.key(), List.of());
      setResult(read, matches.isEmpty() ? List.of() : matches.getFirst().elements, elementParser);
      if (matches.size() > 1) {
        read.reportCorruption("the key has a second row, with " + matches.get(1).elements);
      }
    }
    reads.forEach(read -> rowsByKey.remove(read.key()));
    if (!rowsByKey.isEmpty()) {
      reads.getFirst().reportCorruption("the query returned other keys: " + rowsByKey.keySet());
    }
  }

  /** Sets the results of {@code query} from all {@code rows} that its statement returned. */
  public static void setResults(
      Query query, List<StoredRow> rows, ToLongFunction<Object> elementParser) {
    List<@Nullable Object> corruptKeys = new ArrayList<>();
    for (StoredRow row : rows) {
      if (row.key instanceof Long key) {
        setResult(query.addRow(key), row.elements, elementParser);
      } else {
        corruptKeys.add(row.key);
      }
    }
    query.finishResult();
    if (!corruptKeys.isEmpty()) {
      query.getReads().getFirst().reportCorruption("the query returned other keys: " + corruptKeys);
    }
  }

  private static void setResult(
      MicroOperation.Read read, @Nullable Object value, ToLongFunction<Object> elementParser) {
    if (value instanceof List<?> list) {
      read.parseResult(list, elementParser);
    } else {
      read.reportCorruption("the value '" + value + "' is not a list");
    }
  }
}
