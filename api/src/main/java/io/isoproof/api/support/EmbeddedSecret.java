package io.isoproof.api.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A password or key inside a longer option value, such as a query string, a URL or a command.
 *
 * @param name the parameter that it is assigned to
 */
public record EmbeddedSecret(String name, String value) {
  /** A shorter part of a word is ordinary text, whose redaction would make a log unreadable. */
  private static final int MIN_PREFIX_LENGTH = 4;

  /** ODBC's {@code Pwd}, but not the shell's variable, which is expanded or gets a directory. */
  private static final String PWD_NAME =
      "(?<![\\w$]|\\$\\{)(?:(?-i:Pwd)|pwd(?![\\\\\"' ]*+[=:][\\\\\"' ]*+[/.~$`]))";

  /** The end of a parameter's name. A name such as {@code password-file} does not match. */
  private static final String NAME_SUFFIX =
      "(?:password[0-9]?|passwd|passphrase|(?-i:_PASS)|[_-]pwd|(?<=[;&?])pwd|secret"
          + "|(?:secret|api|access|account)[_-]?key|(?<!(?:cluster|initial)[_-])token"
          + "|sst[_-]auth|filekey|requirepass|masterauth|"
          + PWD_NAME
          + ")";

  /**
   * Excludes switches, and references to a value: {@code $NAME}, {@code $(command)}, {@code %s}.
   */
  private static final String NOT_LITERAL =
      "(?!(?:\\\\?[\"'])?(?:(?:on|off|true|false|yes|no|null|0|1)(?![^\\s&,;\"'}])|\\$(?:(?-i:[A-Z0-9_]++)\\b|[{(])|%s))";

  private static final String VALUE_START = NOT_LITERAL + "(?=[^\\s&\"']|[\"'][^\\s\"'])";

  /** Each match ends where the value starts. */
  private static final List<Pattern> PARAMETER_PATTERNS =
      List.of(
          // NAME=VALUE, or NAME: VALUE as in JSON and YAML.
          Pattern.compile(
              "(?i)(?<![\\w/-])([\\w-]*"
                  + NAME_SUFFIX
                  + ")(?:\\\\?[\"'])?(?:=| += *| *: *)"
                  + VALUE_START),
          // --NAME VALUE
          Pattern.compile(
              "(?i)(?<![\\w-])(--(?!no-|skip-|ask-)[\\w-]*"
                  + NAME_SUFFIX
                  + ") ++(?![-<>|;]|\\\\\\s)"
                  + VALUE_START));

  /** SCHEME://USER:VALUE@HOST */
  private static final Pattern URL_PATTERN =
      Pattern.compile("(?<!\\w)(\\w++://[^\\s:/@]*+):" + NOT_LITERAL + "([^\\s/]+)@");

  /**
   * Returns the secrets in {@code text}, recognized by the names of their parameters. If a value
   * depends on the syntax of {@code text}, which is unknown, each possible value is returned.
   */
  public static List<EmbeddedSecret> findSecrets(String text) {
    return findSecrets(text, MIN_PREFIX_LENGTH);
  }

  /**
   * Returns the values that {@link #findSecrets(String)} omits, because each may be only the first
   * characters of a longer one, as {@code abc} is in {@code password=abc,def}.
   */
  public static List<EmbeddedSecret> findShortPrefixes(String text) {
    List<EmbeddedSecret> secrets = findSecrets(text);
    return findSecrets(text, 1).stream().filter(secret -> !secrets.contains(secret)).toList();
  }

  private static List<EmbeddedSecret> findSecrets(String text, int minPrefixLength) {
    Stream<EmbeddedSecret> parameters =
        PARAMETER_PATTERNS.stream()
            .flatMap(pattern -> pattern.matcher(text).results())
            .flatMap(
                match ->
                    ParameterValues.listValues(text, match.start(), match.end(), minPrefixLength)
                        .stream()
                        .map(value -> new EmbeddedSecret(match.group(1), value)));
    Stream<EmbeddedSecret> urls =
        URL_PATTERN
            .matcher(text)
            .results()
            .map(match -> new EmbeddedSecret(match.group(1), match.group(2)));
    return Stream.concat(parameters, urls)
        .flatMap(secret -> Stream.of(secret, secret.decodePercentEscapes()))
        .distinct()
        .toList();
  }

  private EmbeddedSecret decodePercentEscapes() {
    try {
      return new EmbeddedSecret(name, URLDecoder.decode(value.replace("+", "%2B"), UTF_8));
    } catch (IllegalArgumentException _) {
      return this;
    }
  }

  /** Omits the value. */
  @Override
  public String toString() {
    return name;
  }
}
