package io.isoproof.cli;

import io.isoproof.report.Formats;
import io.isoproof.run.config.TestConfiguration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParseResult;

/** Formats the command that repeats a run. It is stored, so it has no local or secret value. */
final class ReplayCommand {
  private static final String OMITTED_VALUE = "VALUE";

  /** The options that do not change the test, and the seed, which is always stated. */
  private static final Set<String> OMITTED_OPTIONS =
      Set.of("--directory", "--label", "--standby", "--seed");

  private static final String OPTION_PREFIX = "database.options.";

  /** The keys whose values can contain local options. {@code cluster-options} has none. */
  private static final Pattern OPTION_KEY =
      Pattern.compile("database(\\.options(\\..*)?)?|matrix(\\..*)?");

  private ReplayCommand() {}

  /** {@code arguments} are those of {@code isoproof run}, which gave {@code configuration}. */
  static String formatCommand(ParseResult arguments, TestConfiguration configuration) {
    List<String> words = new ArrayList<>(List.of("isoproof", "run"));
    arguments.matchedPositionals().forEach(file -> words.addAll(file.originalStringValues()));
    for (OptionSpec option : arguments.matchedOptionsSet()) {
      String name = option.longestName();
      if (OMITTED_OPTIONS.contains(name)) {
        continue;
      }
      if (option.arity().max() == 0) {
        // A switch also accepts a value, as in --fail-fast=false.
        words.add(Boolean.FALSE.equals(option.getValue()) ? name + "=false" : name);
        continue;
      }
      for (String value : option.originalStringValues()) {
        words.add(name);
        words.add(name.equals("--set") ? formatOverride(value, configuration) : value);
      }
    }
    words.addAll(List.of("--seed", Long.toString(configuration.seed())));
    return words.stream().map(Formats::quoteShellArgument).collect(Collectors.joining(" "));
  }

  private static String formatOverride(String override, TestConfiguration configuration) {
    String key = override.split("=", 2)[0];
    boolean isStored =
        !OPTION_KEY.matcher(key.strip()).matches()
            || (key.startsWith(OPTION_PREFIX)
                && configuration
                    .database()
                    .options()
                    .containsKey(key.substring(OPTION_PREFIX.length())));
    return isStored ? override : key + "=" + OMITTED_VALUE;
  }
}
