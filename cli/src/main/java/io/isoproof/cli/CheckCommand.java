package io.isoproof.cli;

import io.isoproof.checker.CheckOptions;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.jepsen.JepsenOptions;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.report.output.ReportDirectory;
import io.isoproof.run.config.Quantities;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Checks run directories and Jepsen histories. */
@Command(
    name = "check",
    description = "Checks run directories or Jepsen list-append histories.",
    sortOptions = false,
    footer = {
      "%nExit code: 0 valid or only known anomalies, 1 invalid, 2 unknown, 3 valid",
      "with a stuck fault, 4 valid with a failed health check, 254 bad input.",
      "%nExamples:",
      "  isoproof check runs/TIMESTAMP",
      "  isoproof check -c snapshot-isolation -d results history.edn.gz",
      "  cat history.json | isoproof check --output json -"
    })
@SuppressWarnings("NullAway.Init")
final class CheckCommand implements Callable<Integer> {
  private static final String WORKLOAD = "list-append";
  private static final long MIN_MEMORY_BYTES = 512L << 20;

  @Spec private CommandSpec specification;

  @Parameters(
      arity = "1..*",
      paramLabel = "PATH",
      description =
          "A run directory, a Jepsen history (EDN, JSON or JSON Lines, optionally compressed with gzip or zstd), or - for standard input.")
  private List<Path> paths = new ArrayList<>();

  @Option(
      names = {"-c", "--consistency-models"},
      paramLabel = "MODEL",
      split = ",",
      description = "Models to satisfy. Default: the run's, or else strict-serializable.")
  private @Nullable List<String> modelNames;

  @Option(
      names = {"-a", "--anomalies"},
      paramLabel = "ANOMALY",
      split = ",",
      description = "Anomalies to forbid in addition to those that the models forbid.")
  private List<String> anomalyNames = new ArrayList<>();

  @Option(
      names = "--all-models",
      negatable = true,
      description = "Also give the verdict for every other model. Default: for runs only.")
  private @Nullable Boolean allModels;

  @Option(
      names = {"-v", "--output"},
      paramLabel = "text|json",
      description = "Format of standard output. Default: text.")
  private OutputFormat outputFormat = OutputFormat.TEXT;

  @Option(
      names = {"-d", "--directory"},
      paramLabel = "DIR",
      description =
          "Write results.json, report.html, junit.xml and proofs/ here. Several histories get a subdirectory each.")
  private @Nullable Path directory;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description =
          "Limit on the whole process's memory, at least 512m. Default: a budget of half of the machine's memory.")
  private @Nullable String memoryLimit;

  @Mixin private JepsenInputOptions inputOptions;

  @Option(
      names = {"-m", "--model"},
      paramLabel = WORKLOAD,
      description = "The workload, as in elle-cli. Only list-append is supported.")
  private String workload = WORKLOAD;

  @Option(names = "--verbose", hidden = true)
  void setVerbose(boolean verbose) {
    outputFormat = verbose ? OutputFormat.JSON : outputFormat;
  }

  /** Accepts elle-cli's flag. An unknown verdict never has the exit code 0 here. */
  @Option(names = "--strict", hidden = true)
  boolean ignoredStrictFlag;

  /** Accepts elle-cli's limits on searches and plots. No timeout decides a verdict here. */
  @Option(
      names = {
        "-s",
        "--cycle-search-timeout",
        "-p",
        "--plot-format",
        "-t",
        "--plot-timeout",
        "-b",
        "--max-plot-bytes"
      },
      hidden = true)
  @Nullable List<String> ignoredValues;

  @Override
  public Integer call() {
    prepareOutputDirectories();
    if (!workload.equalsIgnoreCase(WORKLOAD)) {
      throw new BadInputException(
          "--model names the workload, which must be list-append, but is '"
              + workload
              + "'. To choose a consistency model, use --consistency-models.");
    }
    JepsenOptions jepsenOptions = inputOptions.createOptions();
    Long memoryBytes = memoryLimit == null ? null : parseMemoryLimit(memoryLimit);
    UnaryOperator<CheckOptions> overrides = parseOverrides(jepsenOptions, memoryBytes);
    if (memoryBytes != null) {
      jepsenOptions = jepsenOptions.limitMemory(memoryBytes);
    }
    List<Integer> exitCodes = new ArrayList<>();
    for (int index = 0; index < paths.size(); index++) {
      exitCodes.add(checkPath(index, jepsenOptions, overrides));
    }
    // Among the nonzero codes, the lowest is the most severe.
    return exitCodes.stream()
        .filter(code -> code != ExitCode.VALID)
        .min(Integer::compare)
        .orElse(ExitCode.VALID);
  }

  private int checkPath(
      int index, JepsenOptions jepsenOptions, UnaryOperator<CheckOptions> overrides) {
    Path path = paths.get(index);
    HistoryCheck check =
        new HistoryCheck(
            path.toString(),
            directory == null ? null : resolveOutputDirectory(directory, index),
            outputFormat,
            specification.commandLine().getOut());
    try {
      return check.checkPath(path, jepsenOptions, overrides);
    } catch (HistoryFormatException | UncheckedIOException exception) {
      throw FileErrors.createBadInput(path, exception);
    } catch (OutOfMemoryError _) {
      throw createMemoryError(path);
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof OutOfMemoryError ? createMemoryError(path) : exception;
    }
  }

  private BadInputException createMemoryError(Path path) {
    return new BadInputException(
        path
            + ": out of memory. "
            + (memoryLimit == null
                ? "Use fewer --threads, or a machine with more memory."
                : "This history needs more than --memory " + memoryLimit + "; raise that limit."));
  }

  private static long parseMemoryLimit(String text) {
    long byteCount = OptionValues.parseValue("--memory", text, Quantities::parseSize);
    if (byteCount < MIN_MEMORY_BYTES) {
      throw new BadInputException(
          "--memory must be at least 512m, because it includes the JVM, but is " + text);
    }
    return byteCount;
  }

  /** Parses the options before any history is read, and returns the function that applies them. */
  private UnaryOperator<CheckOptions> parseOverrides(
      JepsenOptions resources, @Nullable Long memoryBytes) {
    List<ConsistencyModel> models =
        modelNames == null
            ? null
            : OptionValues.parseValues(
                "--consistency-models", modelNames, ConsistencyModel::parseName);
    Set<AnomalyType> extraTypes = EnumSet.noneOf(AnomalyType.class);
    OptionValues.parseValues("--anomalies", anomalyNames, AnomalyNames::expandName)
        .forEach(extraTypes::addAll);
    if (models != null && models.isEmpty() && extraTypes.isEmpty()) {
      throw new BadInputException(
          "--consistency-models is empty, and --anomalies names nothing to check");
    }
    return defaults ->
        CheckOptions.forModels(models == null ? defaults.models() : models)
            .withExtraAnomalyTypes(extraTypes)
            .withKnownPatterns(defaults.knownPatterns())
            .withAllModels(allModels == null ? defaults.allModels() : allModels)
            .withMemoryLimitBytes(memoryBytes == null ? defaults.memoryLimitBytes() : memoryBytes)
            .withThreadCount(resources.threadCount())
            .withScratchDirectory(resources.scratchDirectory());
  }

  /** Prepares the output directories of {@code arguments} that the parser has rejected. */
  static void handleUsageError(String[] arguments) {
    CheckCommand command = new CheckCommand();
    CommandLine parser = new CommandLine(command).setUnmatchedArgumentsAllowed(true);
    parser.getCommandSpec().parser().collectErrors(true);
    parser.parseArgs(arguments);
    try {
      command.prepareOutputDirectories();
    } catch (BadInputException exception) {
      System.err.println("isoproof: " + exception.getMessage());
    }
  }

  /** Ensures that no earlier passing result outlives a failure of this command. */
  private void prepareOutputDirectories() {
    if (directory == null) {
      return;
    }
    if (paths.size() != 1) {
      OutputDirectories.deleteValidReport(directory);
    }
    for (int index = 0; index < paths.size(); index++) {
      Path outputDirectory = resolveOutputDirectory(directory, index);
      if (ReportDirectory.holdsRun(outputDirectory)
          && !isSameFile(outputDirectory, paths.get(index))) {
        throw new BadInputException(
            "--directory %s is a run, and the results of %s would replace its own. Name another directory."
                .formatted(outputDirectory, paths.get(index)));
      }
      OutputDirectories.markUnfinished(outputDirectory);
    }
  }

  private static boolean isSameFile(Path existingPath, Path otherPath) {
    try {
      return Files.exists(otherPath) && Files.isSameFile(existingPath, otherPath);
    } catch (IOException exception) {
      throw FileErrors.createBadInput(otherPath, exception);
    }
  }

  private Path resolveOutputDirectory(Path parent, int index) {
    return paths.size() == 1
        ? parent
        : parent.resolve((index + 1) + "-" + paths.get(index).getFileName());
  }
}
