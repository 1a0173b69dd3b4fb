package io.isoproof.databases.external;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;

/**
 * Parses the options that say which exits of a node are normal, and which log lines are crashes.
 */
final class ExitRules {
  static final String NORMAL_EXIT_CODES = "normal-exit-codes";
  static final String NORMAL_EXIT_PATTERN = "normal-exit-pattern";
  static final String CRASH_LOG_PATTERN = "crash-log-pattern";

  /** Those of SIGILL, SIGBUS, SIGFPE and SIGSEGV. */
  private static final Set<Integer> PROGRAM_ERROR_EXIT_CODES = Set.of(132, 135, 136, 139);

  /**
   * Each reports a program error that has happened. A signal's name alone does not, because servers
   * log the handlers that they install.
   */
  private static final List<String> DEFAULT_CRASH_LOG_PATTERNS =
      List.of(
          // strsignal(3), which shells and many servers print. "D-Bus error" is no crash.
          "(?<![\\w-])(Segmentation fault|Bus error|Illegal instruction)\\b",
          // Redis, MySQL, nginx and supervisord.
          "\\b(crashed by|killed by|terminated by|exited on|got) (signal:? (4|7|8|11)|(signal )?SIG(ILL|BUS|FPE|SEGV))\\b",
          // A failed assertion or a PANIC in a child process of PostgreSQL.
          "\\(PID [0-9]+\\) was terminated by signal 6\\b",
          // Go, the JVM and AddressSanitizer.
          "\\[signal SIG(ILL|BUS|FPE|SEGV):|\\bSIG(ILL|BUS|FPE|SEGV) \\(0x\\p{XDigit}+\\) at pc=|ERROR: AddressSanitizer:");

  private ExitRules() {}

  /** An exit is normal if at least one of the two options is set, and it satisfies each that is. */
  static boolean isNormalExit(Map<String, String> options, int exitCode, String output) {
    List<Integer> codes = parseNormalExitCodes(options);
    Optional<Pattern> pattern = parsePattern(options, NORMAL_EXIT_PATTERN);
    return !PROGRAM_ERROR_EXIT_CODES.contains(exitCode)
        && (codes.isEmpty() ? pattern.isPresent() : codes.contains(exitCode))
        && pattern.map(value -> value.matcher(output).find()).orElse(true);
  }

  static List<String> listCrashLogPatterns(Map<String, String> options) {
    return Stream.concat(
            DEFAULT_CRASH_LOG_PATTERNS.stream(),
            parsePattern(options, CRASH_LOG_PATTERN).map(Pattern::pattern).stream())
        .toList();
  }

  static void validateOptions(Map<String, String> options) {
    var _ = parseNormalExitCodes(options);
    var _ = parsePattern(options, NORMAL_EXIT_PATTERN);
    var _ = parsePattern(options, CRASH_LOG_PATTERN);
  }

  private static List<Integer> parseNormalExitCodes(Map<String, String> options) {
    String text = options.getOrDefault(NORMAL_EXIT_CODES, "");
    List<String> words =
        Stream.of(text.split("[,\\s]+", -1)).filter(word -> !word.isEmpty()).toList();
    if (!words.stream()
        .allMatch(word -> word.matches("-1|[0-9]{1,3}") && Integer.parseInt(word) <= 255)) {
      throw new IllegalArgumentException(
          "option '%s' must be integers from 0 to 255, separated by commas, not '%s'. The code of a signal is 128 plus its number, and -1 is an unknown code"
              .formatted(NORMAL_EXIT_CODES, text));
    }
    List<Integer> codes = words.stream().map(Integer::valueOf).toList();
    Optional<Integer> errorCode =
        codes.stream().filter(PROGRAM_ERROR_EXIT_CODES::contains).findFirst();
    if (errorCode.isPresent()) {
      throw new IllegalArgumentException(
          "option '%s' is '%s', but SIGSEGV, SIGBUS, SIGILL and SIGFPE are never normal exits. Remove %d, or set 'health.node-exits: false' to check no exits"
              .formatted(NORMAL_EXIT_CODES, text, errorCode.get()));
    }
    return codes;
  }

  private static Optional<Pattern> parsePattern(Map<String, String> options, String optionName) {
    String text = options.getOrDefault(optionName, "").strip();
    if (text.isEmpty()) {
      return Optional.empty();
    }
    Pattern pattern;
    try {
      pattern = Pattern.compile(text, Pattern.MULTILINE);
    } catch (PatternSyntaxException e) {
      throw new IllegalArgumentException(
          "option '%s' must be a regular expression, not '%s': %s"
              .formatted(optionName, text, e.getDescription()),
          e);
    }
    if (pattern.matcher("").find()) {
      throw new IllegalArgumentException(
          "option '%s' is '%s', which matches even empty output. Set it to a message that the server prints"
              .formatted(optionName, text));
    }
    return Optional.of(pattern);
  }
}
