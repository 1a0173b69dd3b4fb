package io.isoproof.history.jepsen;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Gives all spellings of one number, character, UUID or instant the same text. */
final class CanonicalLiterals {
  private static final Pattern INTEGER = Pattern.compile("([+-]?\\d++)N?");
  private static final Pattern HEXADECIMAL = Pattern.compile("([+-]?)0[xX](\\p{XDigit}++)N?");
  private static final Pattern RATIO = Pattern.compile("([+-]?\\d++)/(0*+[1-9]\\d*+)");
  private static final Pattern DECIMAL =
      Pattern.compile("([+-]?\\d++(?:\\.\\d*+)?(?:[eE][+-]?\\d{1,9}+)?)M?");
  private static final Pattern UUID =
      Pattern.compile("\"\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}\"");
  private static final Pattern CHARACTER =
      Pattern.compile("\\\\(?:u(\\p{XDigit}{4})|o([0-7]{1,3})|(.))", Pattern.DOTALL);
  private static final Pattern INVISIBLE_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cs}\\p{Z}]");

  /** A quoted timestamp of which each part after the year is optional, as in Clojure. */
  private static final Pattern TIMESTAMP =
      Pattern.compile(
          "\"(\\d{4})(?:(-\\d\\d)(?:(-\\d\\d)(?:(T\\d\\d)(:\\d\\d(?::\\d\\d(?:\\.\\d++)?)?)?)?)?)?(Z|[+-]\\d\\d:\\d\\d)?\"");

  private static final List<String> TIMESTAMP_DEFAULTS =
      List.of("", "-01", "-01", "T00", ":00", "Z");
  private static final int QUOTED_UUID_LENGTH = 38;

  /** A keyword or symbol without a namespace, or with {@code _}, which stands for none. */
  private static final Pattern UNQUALIFIED_NAME =
      Pattern.compile("(?!(?:nil|true|false)$|-?\\d|[\"#\\[{\\\\])(:?+)(_/)?([^/]++)");

  /** From here on, a double stands for more than one integer. */
  private static final long MIN_AMBIGUOUS_DOUBLE = 1L << 53;

  private CanonicalLiterals() {}

  /**
   * Returns the canonical text of {@code token} if it is a number, and otherwise {@code token}.
   *
   * @throws SyntaxException if a conversion to floating point may have changed the number
   */
  static String normalizeNumber(String token, int lineOffset) {
    if (!Character.isDigit(token.charAt(0)) && token.charAt(0) != '-' && token.charAt(0) != '+') {
      return token;
    }
    Matcher matcher = INTEGER.matcher(token);
    if (matcher.matches()) {
      return new BigInteger(matcher.group(1)).toString();
    }
    if (matcher.usePattern(HEXADECIMAL).matches()) {
      return new BigInteger(matcher.group(1) + matcher.group(2), 16).toString();
    }
    if (matcher.usePattern(RATIO).matches()) {
      return normalizeRatio(new BigInteger(matcher.group(1)), new BigInteger(matcher.group(2)));
    }
    if (!matcher.usePattern(DECIMAL).matches()) {
      return token;
    }
    BigDecimal value = new BigDecimal(matcher.group(1));
    boolean isExact = token.endsWith("M") && value.scale() >= 0;
    if (!isExact && isAmbiguousAsDouble(value)) {
      throw new SyntaxException(
          lineOffset,
          "the floating-point number "
              + token
              + " is at least 2^53, so it may have been rounded; write it as an integer");
    }
    return formatDecimal(value);
  }

  static boolean isUnambiguousAsDouble(long value) {
    return -MIN_AMBIGUOUS_DOUBLE < value && value < MIN_AMBIGUOUS_DOUBLE;
  }

  /** Returns the canonical text of {@code key} in a map that has the prefix {@code #:namespace}. */
  static String qualifyKey(String namespace, String key) {
    Matcher matcher = UNQUALIFIED_NAME.matcher(key);
    if (!matcher.matches()) {
      return key;
    }
    return matcher.group(1) + (matcher.group(2) == null ? namespace + "/" : "") + matcher.group(3);
  }

  /** Returns the string literal {@code literal}, in lower case if it is a UUID. */
  static String normalizeString(String literal) {
    return isUuid(literal) ? literal.toLowerCase(Locale.ROOT) : literal;
  }

  /** Returns the canonical text of the EDN character {@code token}. */
  static String normalizeCharacter(String token) {
    Matcher matcher = CHARACTER.matcher(token);
    if (!matcher.matches()) {
      return token;
    }
    int codePoint = token.codePointAt(1);
    if (matcher.group(3) == null) {
      codePoint = Integer.parseInt(token.substring(2), matcher.group(1) == null ? 8 : 16);
    }
    String text = Character.toString(codePoint);
    return "\\"
        + switch (codePoint) {
          case '\b' -> "backspace";
          case '\f' -> "formfeed";
          case '\n' -> "newline";
          case '\r' -> "return";
          case ' ' -> "space";
          case '\t' -> "tab";
          default ->
              INVISIBLE_CHARACTER.matcher(text).matches() ? "u%04x".formatted(codePoint) : text;
        };
  }

  /** Returns the canonical text of the EDN element {@code tag value}. */
  static String normalizeTaggedValue(String tag, String value) {
    if (tag.equals("#uuid") && isUuid(value)) {
      return value;
    }
    return tag + " " + (tag.equals("#inst") ? normalizeInstant(value) : value);
  }

  private static boolean isUuid(String literal) {
    return literal.length() == QUOTED_UUID_LENGTH && UUID.matcher(literal).matches();
  }

  private static String normalizeInstant(String literal) {
    try {
      return "\"" + OffsetDateTime.parse(expandTimestamp(literal)).toInstant() + "\"";
    } catch (DateTimeParseException _) {
      return literal;
    }
  }

  private static String expandTimestamp(String literal) {
    Matcher matcher = TIMESTAMP.matcher(literal);
    if (!matcher.matches()) {
      return literal.replace("\"", "");
    }
    return IntStream.range(0, TIMESTAMP_DEFAULTS.size())
        .mapToObj(
            index ->
                Objects.requireNonNullElse(matcher.group(index + 1), TIMESTAMP_DEFAULTS.get(index)))
        .collect(Collectors.joining());
  }

  private static String normalizeRatio(BigInteger numerator, BigInteger denominator) {
    try {
      return formatDecimal(new BigDecimal(numerator).divide(new BigDecimal(denominator)));
    } catch (ArithmeticException _) {
      // The quotient has no finite decimal expansion.
      BigInteger divisor = numerator.gcd(denominator);
      return numerator.divide(divisor) + "/" + denominator.divide(divisor);
    }
  }

  private static boolean isAmbiguousAsDouble(BigDecimal value) {
    return value.abs().compareTo(BigDecimal.valueOf(MIN_AMBIGUOUS_DOUBLE)) >= 0;
  }

  /** Returns text that {@link #normalizeNumber} accepts, because the EDN export writes it. */
  private static String formatDecimal(BigDecimal value) {
    BigDecimal stripped = value.stripTrailingZeros();
    if (stripped.scale() <= 0) {
      return stripped.toPlainString();
    }
    return stripped + (isAmbiguousAsDouble(stripped) ? "M" : "");
  }
}
