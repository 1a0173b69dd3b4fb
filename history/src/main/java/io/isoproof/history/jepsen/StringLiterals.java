package io.isoproof.history.jepsen;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts between text and string literals, whose escapes EDN and JSON share. */
final class StringLiterals {
  private static final Pattern ESCAPE = Pattern.compile("\\\\(u\\p{XDigit}{4}|[btnfr\"/\\\\])");

  private static final Pattern UNPAIRED_SURROGATE = Pattern.compile("\\p{Cs}");

  private StringLiterals() {}

  static String quoteText(String text) {
    StringBuilder literal = new StringBuilder(text.length() + 2).append('"');
    JsonStringEncoder.getInstance().quoteAsString(text, literal);
    return literal.append('"').toString();
  }

  /** Returns the one literal for all spellings of {@code content}, the text between the quotes. */
  static String requoteText(String content) {
    return content.indexOf('\\') < 0
        ? quoteText(content)
        : escapeSurrogates(quoteText(decodeEscapes(content)));
  }

  /**
   * Decodes the text between a literal's quotes. An unknown escape stays one, and so does an
   * unpaired surrogate, which UTF-8 cannot encode.
   */
  static String unescapeText(String content) {
    return content.indexOf('\\') < 0 ? content : escapeSurrogates(decodeEscapes(content));
  }

  private static String decodeEscapes(String content) {
    return ESCAPE
        .matcher(content)
        .replaceAll(match -> Matcher.quoteReplacement(decodeEscape(match.group(1))));
  }

  private static String escapeSurrogates(String text) {
    return UNPAIRED_SURROGATE
        .matcher(text)
        .replaceAll(match -> "\\\\u" + HexFormat.of().toHexDigits(match.group().charAt(0)));
  }

  private static String decodeEscape(String escape) {
    return switch (escape.charAt(0)) {
      case 'u' -> Character.toString(Integer.parseInt(escape.substring(1), 16));
      case '/' -> "/";
      default -> ("\\" + escape).translateEscapes();
    };
  }
}
