package io.isoproof.report;

import io.isoproof.checker.Verdict;
import io.isoproof.run.log.FaultRecord;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Text conversions that several output formats share. */
public final class Formats {
  private static final Pattern SHELL_WORD = Pattern.compile("[\\w@%+=:,./-]+");
  private static final Pattern UNPRINTABLE =
      Pattern.compile("[\\p{Cc}\\p{Cs}\\x{FFFE}\\x{FFFF}&&[^\\n]]");

  private static final int MAX_LISTED_COUNT = 9;

  private Formats() {}

  public static String formatVerdict(Verdict verdict) {
    return verdict.name().toLowerCase(Locale.ROOT);
  }

  public static String formatCount(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  /** Returns a phrase such as {@code 1 run} or {@code 1,200 runs}. */
  public static String formatAmount(long count, String noun) {
    return formatCount(count) + " " + noun + (count == 1 ? "" : "s");
  }

  static String joinNames(Collection<?> values) {
    return values.stream().map(Object::toString).collect(Collectors.joining(", "));
  }

  /** Joins the first few of {@code values}, and counts the others. */
  static String abbreviateList(List<String> values) {
    int omittedCount = values.size() - MAX_LISTED_COUNT;
    return omittedCount <= 0
        ? joinNames(values)
        : joinNames(values.subList(0, MAX_LISTED_COUNT)) + " and " + omittedCount + " more";
  }

  /** Returns {@code argument} as one word of a POSIX shell command. */
  public static String quoteShellArgument(String argument) {
    return SHELL_WORD.matcher(argument).matches()
        ? argument
        : "'" + argument.replace("'", "'\\''") + "'";
  }

  /** Replaces the characters that would control a terminal or that XML forbids. */
  public static String replaceUnprintable(String text) {
    return UNPRINTABLE.matcher(text).replaceAll("\uFFFD");
  }

  static String describeStuckFault(FaultRecord fault) {
    return "Fault %d, %s, is stuck%s: %s.%s"
        .formatted(
            fault.id(),
            fault.specification().formatDescription(),
            fault.isStuckOnlyOnLostMachines() ? " on a lost machine" : "",
            fault.detail(),
            fault.undoCommand() == null ? "" : " To undo it, run: " + fault.undoCommand());
  }
}
