package io.isoproof.api;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A key of a fault in a test file. A fault gets each value as text, with the default applied. */
public sealed interface FaultParameter {
  String name();

  String formatDefaultValue();

  /** One of {@code values}. The first is the default. */
  record Choice(String name, List<String> values) implements FaultParameter {
    @Override
    public String formatDefaultValue() {
      return values.getFirst();
    }
  }

  /** A required word of at most 64 letters, digits and {@code . _ + -}, such as a version. */
  record Identifier(String name) implements FaultParameter {
    /** Returns whether {@code text} is such a word. It starts with a letter or a digit. */
    public static boolean isValid(String text) {
      return text.matches("\\p{Alnum}[\\w.+-]{0,63}");
    }

    @Override
    public String formatDefaultValue() {
      return "";
    }
  }

  /** A decimal integer from {@code minimum} to {@code maximum}. */
  record IntegerRange(String name, int minimum, int maximum, int defaultValue)
      implements FaultParameter {
    public int getValue(Map<String, String> parameters) {
      return Integer.parseInt(parameters.get(name));
    }

    @Override
    public String formatDefaultValue() {
      return Integer.toString(defaultValue);
    }
  }

  /** A duration from {@code minimum} to {@code maximum}, in the form of {@link SignedDuration}. */
  record DurationRange(String name, Duration minimum, Duration maximum, Duration defaultValue)
      implements FaultParameter {
    public Duration getValue(Map<String, String> parameters) {
      return new SignedDuration(name, defaultValue).getValue(parameters);
    }

    @Override
    public String formatDefaultValue() {
      return SignedDuration.formatValue(defaultValue);
    }
  }

  /**
   * A positive or negative duration, as seconds with up to three decimals, such as {@code -1.5s}.
   */
  record SignedDuration(String name, Duration defaultValue) implements FaultParameter {
    public static String formatValue(Duration value) {
      return BigDecimal.valueOf(value.toMillis(), 3).stripTrailingZeros().toPlainString() + "s";
    }

    public Duration getValue(Map<String, String> parameters) {
      return Duration.parse("PT" + parameters.get(name));
    }

    @Override
    public String formatDefaultValue() {
      return formatValue(defaultValue);
    }
  }
}
