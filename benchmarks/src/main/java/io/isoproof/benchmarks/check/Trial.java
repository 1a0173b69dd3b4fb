package io.isoproof.benchmarks.check;

import io.isoproof.benchmarks.generator.GeneratorOptions;
import io.isoproof.cli.ExitCode;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.Proof;
import io.isoproof.proof.json.ProofJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/**
 * Generates one history and times its check, as the options in this mixin say. One thread owns it.
 */
final class Trial {
  static final String MIXIN_NAME = "trial";

  @Mixin private HistoryArguments historyArguments = new HistoryArguments();

  @Option(names = "--format", description = "Of the history: ${COMPLETION-CANDIDATES}.")
  private HistoryFormat format = HistoryFormat.RUN;

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description = "Keep histories here, and reuse those that exist.")
  private @Nullable Path cacheDirectory;

  @Option(
      names = {"-c", "--consistency-model"},
      description = "The model to check.")
  private ConsistencyModel model = ConsistencyModel.SNAPSHOT_ISOLATION;

  @Option(names = "--repeats", description = "Timed checks of each history; 0 only generates it.")
  private int repeatCount = 3;

  @Option(
      names = "--cold",
      description = "Evict the history from the page cache before each check.")
  private boolean cold;

  @Option(
      names = "--launcher",
      paramLabel = "COMMAND",
      description =
          "How to start Isoproof, such as 'taskset -c 0,1 bin/isoproof'. Several are timed alternately.")
  private List<String> launchers = new ArrayList<>();

  @Option(
      names = "--check-options",
      paramLabel = "OPTION",
      split = " ",
      description = "Passed to the check command, such as '--memory 8g'.")
  private List<String> checkOptions = new ArrayList<>();

  /** Parses the arguments of {@code command} again, with {@code defaults} for omitted options. */
  static Trial parseWithDefaults(CommandSpec command, Map<String, Object> defaults) {
    List<String> arguments = command.commandLine().getParseResult().originalArgs();
    CommandLine copy =
        new CommandLine(command.userObject().getClass())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setDefaultValueProvider(
                argument ->
                    Objects.toString(defaults.get(((OptionSpec) argument).longestName()), null));
    copy.parseArgs(
        arguments.stream().skip(arguments.indexOf(command.name()) + 1L).toArray(String[]::new));
    return (Trial) Objects.requireNonNull(copy.getMixins().get(MIXIN_NAME));
  }

  ExpectedAnswer getExpectedAnswer() {
    return new ExpectedAnswer(historyArguments.toGeneratorOptions(), model);
  }

  long getTransactionCount() {
    return historyArguments.getTransactionCount();
  }

  /**
   * Prints the measurements, and returns those of the first launcher, fastest first.
   *
   * @throws IllegalStateException if a check gives a wrong answer
   */
  List<ProcessMeasurement> runTrial(String name, PrintWriter output)
      throws IOException, InterruptedException {
    ExpectedAnswer expected = getExpectedAnswer();
    GeneratorOptions options = expected.options();
    List<List<String>> commands = listLaunchCommands(launchers);
    try (HistoryDirectory directory = new HistoryDirectory(options, name, cacheDirectory)) {
      long startNanos = System.nanoTime();
      Path history = directory.prepareHistory(format, commands.getFirst());
      output.printf(
          Locale.ROOT,
          "%s: %,d transactions, %.1f bytes each, %s under %s, prepared in %.1f s: %s%n",
          name,
          options.transactionCount(),
          (double) HistoryDirectory.countBytes(history) / options.transactionCount(),
          expected.isValid() ? "valid" : "invalid",
          model,
          (System.nanoTime() - startNanos) / 1e9,
          history);
      List<List<ProcessMeasurement>> results =
          Stream.<List<ProcessMeasurement>>generate(ArrayList::new).limit(commands.size()).toList();
      for (int index = 0; index < repeatCount * commands.size(); index++) {
        int launcher = index % commands.size();
        Path outputDirectory = directory.clearPath("output");
        ProcessMeasurement measurement =
            measureCheck(commands.get(launcher), history, outputDirectory);
        int proofCount = validateAnswer(expected, measurement.exitCode(), outputDirectory);
        output.printf(
            Locale.ROOT,
            "  %s, %d proofs, %d KiB of output%n",
            measurement,
            proofCount,
            HistoryDirectory.countBytes(outputDirectory) / 1024);
        results.get(launcher).add(measurement);
      }
      for (int launcher = 0; launcher < commands.size() && repeatCount > 0; launcher++) {
        results.get(launcher).sort(Comparator.comparingDouble(ProcessMeasurement::wallSeconds));
        printSummary(
            output,
            launchers.size() > 1 ? name + " with " + launchers.get(launcher) : name,
            results.get(launcher));
      }
      return results.getFirst();
    }
  }

  static List<List<String>> listLaunchCommands(List<String> launchers) {
    return launchers.isEmpty()
        ? List.of(
            List.of(Path.of(System.getProperty("isoproof.home"), "bin", "isoproof").toString()))
        : launchers.stream().map(launcher -> List.of(launcher.strip().split(" +"))).toList();
  }

  private ProcessMeasurement measureCheck(List<String> launcher, Path history, Path outputDirectory)
      throws IOException, InterruptedException {
    if (cold) {
      HistoryDirectory.evictFromPageCache(history);
    }
    List<String> command = new ArrayList<>(launcher);
    command.addAll(
        List.of(
            "check",
            history.toString(),
            "--consistency-models",
            model.toString(),
            "--directory",
            outputDirectory.toString()));
    command.addAll(checkOptions);
    return ProcessMeasurement.measureProcess(
        new ProcessBuilder(command)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT));
  }

  /** Returns the number of proofs, all of which hold. */
  private static int validateAnswer(ExpectedAnswer expected, int exitCode, Path outputDirectory)
      throws IOException {
    int expectedExitCode = expected.isValid() ? ExitCode.VALID : ExitCode.INVALID;
    if (exitCode != expectedExitCode) {
      throw new IllegalStateException(
          "wrong answer: exit code is " + exitCode + ", expected " + expectedExitCode);
    }
    List<Proof> proofs = new ArrayList<>();
    for (Path file : HistoryDirectory.listFiles(outputDirectory)) {
      if (file.startsWith(outputDirectory.resolve("proofs"))) {
        proofs.add(ProofJson.readProof(file));
      }
    }
    List<String> mismatches = expected.findMismatches(proofs);
    if (!mismatches.isEmpty()) {
      throw new IllegalStateException("wrong answer: " + String.join("; ", mismatches));
    }
    return proofs.size();
  }

  private void printSummary(PrintWriter output, String name, List<ProcessMeasurement> sorted) {
    ProcessMeasurement median = sorted.get(sorted.size() / 2);
    output.printf(
        Locale.ROOT,
        "%s: median %.2f s (%.2f to %.2f), %.2f million/s, %.0f s CPU, peak %d MiB%n",
        name,
        median.wallSeconds(),
        sorted.getFirst().wallSeconds(),
        sorted.getLast().wallSeconds(),
        getTransactionCount() / median.wallSeconds() / 1e6,
        median.cpuSeconds(),
        sorted.stream().mapToLong(ProcessMeasurement::peakResidentMib).max().orElseThrow());
  }
}
