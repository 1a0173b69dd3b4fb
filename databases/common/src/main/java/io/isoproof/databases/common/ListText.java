package io.isoproof.databases.common;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A list that is stored as comma-separated decimal text. */
public final class ListText {
  private ListText() {}

  /** Returns a row with the elements of {@code value}, or a corrupt one if that is no string. */
  public static StoredRow splitRow(@Nullable Object key, @Nullable Object value) {
    return new StoredRow(
        key, value instanceof String text ? List.of(text.split(",", -1)) : String.valueOf(value));
  }

  /** Accepts only the text that {@link Long#toString} writes, so neither "+7" nor "07". */
  public static long parseElement(Object text) {
    long element = Long.parseLong((String) text);
    if (!Long.toString(element).equals(text)) {
      throw new NumberFormatException("'" + text + "' is not the canonical form of " + element);
    }
    return element;
  }
}
