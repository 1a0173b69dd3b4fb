package io.isoproof.cli;

import io.isoproof.history.jepsen.JepsenFormat;
import io.isoproof.history.jepsen.JepsenOptions;
import io.isoproof.run.config.Quantities;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that parse Jepsen histories. */
final class JepsenInputOptions {
  @Option(
      names = {"-f", "--format"},
      paramLabel = "edn|json|jsonl",
      description = "Format of Jepsen histories. Default: recognized from the content.")
  private @Nullable JepsenFormat format;

  @Option(
      names = "--clock-skew",
      paramLabel = "DURATION",
      description =
          "Order a Jepsen history by :time with this bound, such as 50ms. Default: line order.")
  private @Nullable String clockSkew;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Number of threads. Default: one for each processor.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--scratch-directory",
      paramLabel = "DIR",
      description = "Directory for temporary files. Default: $TMPDIR or /tmp.")
  private Path scratchDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  JepsenOptions createOptions() {
    if (threadCount <= 0) {
      throw new BadInputException("--threads must be positive, but is " + threadCount);
    }
    if (!Files.isDirectory(scratchDirectory) || !Files.isWritable(scratchDirectory)) {
      throw new BadInputException(
          "--scratch-directory " + scratchDirectory + " is not a writable directory");
    }
    return new JepsenOptions(
        format,
        clockSkew == null
            ? null
            : OptionValues.parseValue("--clock-skew", clockSkew, Quantities::parseDuration),
        threadCount,
        scratchDirectory);
  }
}
