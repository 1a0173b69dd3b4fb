package io.isoproof.api.support;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a parameter's value from a shell command, a connection string, JSON or YAML. */
final class ParameterValues {
  /** These end an unquoted value in some syntaxes, and are part of it in others. */
  private static final String SEPARATORS = "&;,|<>)]}`\"'";

  /** In a shell, these end a value of any length. A query string may have them inside one. */
  private static final String SHELL_OPERATORS = ";|<>)";

  private static final int MAX_VALUE_COUNT = 16;

  /**
   * A double-quoted string, a single-quoted string, an escaped character or a plain one. An {@code
   * &} ends the value before a parameter or a space.
   */
  private static final Pattern TOKEN =
      Pattern.compile(
          "\"((?:[^\"\\\\]|\\\\.|\"\")*+)\"|'((?:[^'\\\\]|\\\\.|'')*+)'|\\\\(\\W)|([^\\s&]|&(?![\\s&]|$|[\\w.-]+=))",
          Pattern.DOTALL);

  private static final Pattern FIELD_VALUE = Pattern.compile("[^;\"'\\n]++");

  private ParameterValues() {}

  /**
   * Returns each value that the parameter can have, without quotes and escapes.
   *
   * @param nameIndex the index in {@code text} at which the parameter's name starts
   * @param valueIndex the index at which its value starts
   * @param minPrefixLength the length of the shortest value that may end inside a word
   */
  static List<String> listValues(String text, int nameIndex, int valueIndex, int minPrefixLength) {
    List<String> values = new ArrayList<>();
    String rest = text.substring(valueIndex);
    char previous = nameIndex == 0 ? ' ' : text.charAt(nameIndex - 1);
    // An outer string escapes the quotes of the command that it holds.
    addWordPrefixes(
        rest.startsWith("\\\"") ? rest.replace("\\\"", "\"") : rest,
        previous == '?' || previous == '&',
        minPrefixLength,
        values);
    // "NAME=VALUE", where the value may have spaces.
    if ((previous == '"' || previous == '\'')
        && text.lastIndexOf(previous, valueIndex) == nameIndex - 1
        && rest.indexOf(previous) > 0) {
      values.add(rest.substring(0, rest.indexOf(previous)));
    }
    // ;NAME=VALUE; as in ODBC, where the value may have spaces too.
    Matcher field = FIELD_VALUE.matcher(rest);
    if (text.substring(0, nameIndex).stripTrailing().endsWith(";") && field.lookingAt()) {
      values.add(field.group());
    }
    return values.stream().filter(value -> !isOnlySeparators(value)).toList();
  }

  /** Adds the first word of {@code text}, and its part before each separator. */
  private static void addWordPrefixes(
      String text, boolean isInQuery, int minPrefixLength, List<String> values) {
    StringBuilder value = new StringBuilder();
    Matcher token = TOKEN.matcher(text);
    boolean followsQuote = false;
    for (int index = 0; token.region(index, text.length()).lookingAt(); index = token.end()) {
      String plain = token.group(4);
      if (followsQuote && plain != null && isOnlySeparators(plain)) {
        break;
      }
      boolean endsWord =
          index + 1 == text.length()
              || Character.isWhitespace(text.charAt(index + 1))
              || (!isInQuery && SHELL_OPERATORS.indexOf(text.charAt(index)) >= 0);
      if (isOnlySeparators(text.substring(index, index + 1))
          && values.size() < MAX_VALUE_COUNT
          && (endsWord || value.length() >= minPrefixLength)) {
        values.add(value.toString());
      }
      followsQuote = token.group(1) != null || token.group(2) != null;
      if (token.group(1) != null) {
        value.append(token.group(1).replaceAll("\\\\([\"\\\\$`/])|\"(\")", "$1$2"));
      } else if (token.group(2) != null) {
        value.append(token.group(2).replaceAll("[\\\\']'", "'"));
      } else if (plain == null) {
        value.append(token.group(3));
      } else if (!plain.equals("\"") && !plain.equals("'")) {
        value.append(plain);
      }
    }
    values.add(value.toString());
  }

  private static boolean isOnlySeparators(String text) {
    return text.chars().allMatch(character -> SEPARATORS.indexOf(character) >= 0);
  }
}
