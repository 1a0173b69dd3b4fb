package io.isoproof.cli;

import io.isoproof.run.config.Quantities;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that start runs as child processes. */
final class ChildRunOptions {
  /** A default run on an overloaded machine can miss its plan, which makes it unknown. */
  private static final int PROCESSORS_PER_JOB = 8;

  @Option(
      names = {"-j", "--jobs"},
      paramLabel = "N",
      description =
          "Local runs at a time. Default: one for each 8 processors. A fleet has one at a time.")
  int jobCount = Math.max(1, Runtime.getRuntime().availableProcessors() / PROCESSORS_PER_JOB);

  @Option(
      names = "--run-timeout",
      paramLabel = "D",
      description =
          "Kills and heals a run after this long. Default: its duration plus twice its timeouts.")
  @Nullable String runTimeout;

  int getJobCount() {
    return requirePositive("--jobs", jobCount);
  }

  ChildRunner createRunner() {
    return new ChildRunner(runTimeout == null ? null : parseDuration("--run-timeout", runTimeout));
  }

  static int requirePositive(String optionName, int value) {
    if (value < 1) {
      throw new BadInputException(optionName + ": expected at least 1, not " + value + ".");
    }
    return value;
  }

  static Duration parseDuration(String optionName, String text) {
    Duration duration = OptionValues.parseValue(optionName, text, Quantities::parseDuration);
    if (duration.isZero()) {
      throw new BadInputException(optionName + ": expected a duration of at least 1ms.");
    }
    return duration;
  }

  static void printProgress(String message) {
    System.err.println(
        DateTimeFormatter.ofPattern("HH:mm:ss ").format(LocalTime.now(ZoneOffset.UTC)) + message);
  }
}
