package io.isoproof.cli;

import java.util.List;
import java.util.function.Function;

/** Applies parsers that throw {@link IllegalArgumentException} to the values of options. */
final class OptionValues {
  private OptionValues() {}

  static <T> T parseValue(String optionName, String value, Function<String, T> parser) {
    try {
      return parser.apply(value.strip());
    } catch (IllegalArgumentException exception) {
      throw new BadInputException(optionName + ": " + exception.getMessage());
    }
  }

  /** Parses the values that are not blank. */
  static <T> List<T> parseValues(
      String optionName, List<String> values, Function<String, T> parser) {
    return values.stream()
        .filter(value -> !value.isBlank())
        .map(value -> parseValue(optionName, value, parser))
        .toList();
  }
}
