package io.isoproof.api.support;

import java.util.List;
import java.util.regex.Pattern;

/**
 * A password or key inside a longer option value, such as a query string, a URL or a command.
 *
 * @param name the parameter that it is assigned to
 */
public record EmbeddedSecret(String name, String value) {
  /** The end of a parameter's name. A name such as {@code password-file} does not match. */
  private static final String NAME_SUFFIX =
      "(?:password[0-9]?|passwd|passphrase|[_-]pwd|secret|(?:secret|api|access|account)[_-]?key"
          + "|(?:session|access|api|auth|bearer|refresh|security)[_-]?token|sst[_-]auth|requirepass|masterauth)";

  /**
   * Excludes switches, and references to a value: {@code $NAME}, {@code $(command)}, {@code %s}.
   */
  private static final String NOT_LITERAL =
      "(?![\"']?(?:(?:on|off|true|false|yes|no|null|0|1)(?![^\\s&,;\"'}])|\\$(?:(?-i:[A-Z0-9_]++)\\b|[{(])|%s))";

  private static final String VALUE = NOT_LITERAL + "[\"']?([^\\s&\"']++)";

  private static final List<Pattern> PATTERNS =
      List.of(
          // NAME=VALUE, or NAME: VALUE as in JSON and YAML.
          Pattern.compile(
              "(?i)(?<![\\w/-])([\\w-]*" + NAME_SUFFIX + ")[\"']?(?:=| += *| *: *)" + VALUE),
          // --NAME VALUE
          Pattern.compile(
              "(?i)(?<![\\w-])(--(?!no-|skip-|ask-)[\\w-]*"
                  + NAME_SUFFIX
                  + ") ++(?![-<>|;\\\\])"
                  + VALUE),
          // SCHEME://USER:VALUE@HOST
          Pattern.compile("(?<!\\w)(\\w++://[^\\s:/@]*+):" + NOT_LITERAL + "([^\\s/]+)@"));

  /** Returns the secrets in {@code text}, recognized by the names of their parameters. */
  public static List<EmbeddedSecret> findSecrets(String text) {
    return PATTERNS.stream()
        .flatMap(pattern -> pattern.matcher(text).results())
        .map(match -> new EmbeddedSecret(match.group(1), match.group(2)))
        .toList();
  }

  /** Omits the value. */
  @Override
  public String toString() {
    return name;
  }
}
