package io.isoproof.history;

/** Shortens the texts that histories store and reports display. */
public final class Texts {
  private Texts() {}

  /** Returns at most {@code maxLength} chars of {@code text}, and never half a surrogate pair. */
  public static String truncateText(String text, int maxLength) {
    if (text.length() <= maxLength) {
      return text;
    }
    return text.substring(
        0, Character.isLowSurrogate(text.charAt(maxLength)) ? maxLength - 1 : maxLength);
  }

  /** Like {@link #truncateText}, but keeps the end of {@code text}. */
  public static String takeSuffix(String text, int maxLength) {
    if (text.length() <= maxLength) {
      return text;
    }
    int startIndex = text.length() - maxLength;
    return text.substring(text.offsetByCodePoints(startIndex - 1, 1));
  }
}
