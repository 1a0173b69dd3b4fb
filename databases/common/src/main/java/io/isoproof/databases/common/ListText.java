package io.isoproof.databases.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.api.MicroOperation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A list that is stored as comma-separated decimal text. */
public final class ListText {
  /** No number of this many digits overflows. */
  private static final int MAX_SAFE_DIGIT_COUNT = 18;

  private ListText() {}

  /**
   * Sets the result of {@code read} from a column's text in UTF-8, or null, which may be corrupt.
   */
  public static void setResult(MicroOperation.Read read, byte @Nullable [] text) {
    long[] elements = text == null ? null : tryParseBytes(text);
    if (elements != null) {
      read.setResult(elements);
    } else {
      splitRow(read.key(), text == null ? null : new String(text, UTF_8))
          .setResult(read, ListText::parseElement);
    }
  }

  /** Returns null unless each element is canonical, not negative, and of a safe length. */
  private static long @Nullable [] tryParseBytes(byte[] text) {
    int commaCount = 0;
    for (byte character : text) {
      commaCount += character == ',' ? 1 : 0;
    }
    long[] elements = new long[commaCount + 1];
    int offset = 0;
    for (int index = 0; index < elements.length; index++, offset++) {
      int startOffset = offset;
      long element = 0;
      for (; offset < text.length && text[offset] != ','; offset++) {
        int digit = text[offset] - '0';
        if (digit < 0 || digit > 9) {
          return null;
        }
        element = element * 10 + digit;
      }
      int digitCount = offset - startOffset;
      if (digitCount == 0
          || digitCount > MAX_SAFE_DIGIT_COUNT
          || (text[startOffset] == '0' && digitCount > 1)) {
        return null;
      }
      elements[index] = element;
    }
    return elements;
  }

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
