package io.isoproof.api;

import java.time.Duration;
import java.util.List;

/** A key of a fault in a test file. A fault gets each value as text, with the default applied. */
public sealed interface FaultParameter {
  String name();

  /** One of {@code values}. The first is the default. */
  record Choice(String name, List<String> values) implements FaultParameter {}

  /** A decimal integer from {@code minimum} to {@code maximum}. */
  record IntegerRange(String name, int minimum, int maximum, int defaultValue)
      implements FaultParameter {}

  /** A positive or negative duration, in whole milliseconds. */
  record SignedDuration(String name, Duration defaultValue) implements FaultParameter {
    private static final String UNIT = "ms";

    public static String formatValue(Duration value) {
      return value.toMillis() + UNIT;
    }

    public static Duration parseValue(String value) {
      return Duration.ofMillis(Long.parseLong(value.substring(0, value.length() - UNIT.length())));
    }
  }
}
