package io.isoproof.history.jepsen;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Gives all spellings of one number, UUID or instant the same text. */
final class CanonicalLiterals {
  private static final Pattern INTEGER = Pattern.compile("([+-]?\\d++)N?");
  private static final Pattern HEXADECIMAL = Pattern.compile("([+-]?)0[xX](\\p{XDigit}++)N?");
  private static final Pattern RATIO = Pattern.compile("([+-]?\\d++)/(0*+[1-9]\\d*+)");
  private static final Pattern DECIMAL =
      Pattern.compile("([+-]?\\d++(?:\\.\\d*+)?(?:[eE][+-]?\\d{1,9}+)?)M?");
  private static final Pattern UUID =
      Pattern.compile("\"\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}\"");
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
      return "\"" + OffsetDateTime.parse(literal.replace("\"", "")).toInstant() + "\"";
    } catch (DateTimeParseException _) {
      return literal;
    }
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
