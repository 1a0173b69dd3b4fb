package io.isoproof.cli;

import static java.util.Objects.requireNonNull;

import io.isoproof.coordinator.host.PluginOptionValidator;
import io.isoproof.coordinator.launch.RunPreparation;
import io.isoproof.history.codec.CompressionLibrary;
import io.isoproof.report.JunitXml;
import io.isoproof.run.config.RunLaunch;
import io.isoproof.run.config.ScheduleFormatter;
import io.isoproof.run.config.TestFile;
import io.isoproof.run.config.TestFileParser;
import io.isoproof.run.state.RunFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

@Command(
    name = "run",
    description =
        "Runs a test: starts the database, applies faults under load, records the history and checks it.",
    sortOptions = false,
    footerHeading = "%nExamples:%n",
    footer = {
      "  isoproof run --duration 30s",
      "  isoproof run --bug lost-update --fail-fast",
      "  isoproof run examples/nightly.yaml --dry-run",
      "  isoproof run test.yaml --replay runs/20270108T020000.000Z",
      "  isoproof run --set database.nodes=5 --set faults=none"
    })
final class RunCommand implements Callable<Integer> {
  /** The test file's key that each option overrides. */
  private static final Map<String, String> KEY_BY_OPTION =
      Map.of(
          "--duration", "duration",
          "--rate", "workload.rate",
          "--workers", "workload.workers",
          "--consistency-models", "consistency-models",
          "--seed", "seed",
          "--bug", "database.options.bug",
          "--fail-fast", "fail-fast",
          "--leave-db-running", "database.leave-running");

  @Spec @Nullable CommandSpec specification;

  @Parameters(
      arity = "0..1",
      paramLabel = "TEST.yaml",
      description = "The test file. Default: the reference store on this machine.")
  @Nullable Path testFile;

  @Option(
      names = "--duration",
      paramLabel = "D",
      description = "The workload's duration, such as 60s or 2h.")
  @Nullable String duration;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Transactions a second, or 0 for no limit.")
  @Nullable String rate;

  @Option(names = "--workers", paramLabel = "N", description = "The number of concurrent clients.")
  @Nullable String workerCount;

  @Option(
      names = {"-c", "--consistency-models"},
      split = ",",
      paramLabel = "MODEL",
      description = "The models that the database claims.")
  List<String> models = new ArrayList<>();

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The seed of the fault schedule and the workload.")
  @Nullable String seed;

  @Option(
      names = "--bug",
      paramLabel = "NAME",
      description =
          "Plants a bug in the reference store: lost-update, read-skew, long-fork, dirty-read, stale-read, phantom, stale-index, expired-snapshot, lost-write or skipped-fsync.")
  @Nullable String bug;

  @Option(names = "--fail-fast", description = "Ends the workload at the first proven anomaly.")
  boolean failFast;

  @Option(names = "--leave-db-running", description = "Keeps the database running for inspection.")
  boolean leaveDatabaseRunning;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Overrides any key of the test file, such as database.nodes=5.")
  Map<String, String> overrides = new LinkedHashMap<>();

  @Option(
      names = {"-d", "--directory"},
      paramLabel = "DIR",
      description = "The run directory. Default: runs/TIMESTAMP.")
  @Nullable Path directory;

  @Option(
      names = "--label",
      paramLabel = "TEXT",
      description = "Names this run in its reports, for example by the database's commit.")
  @Nullable String label;

  @Option(
      names = "--replay",
      paramLabel = "RUN",
      description = "Takes the duration, seed and faults from a run directory or a schedule file.")
  @Nullable Path replayedRun;

  @Option(
      names = "--dry-run",
      description = "Validates the test file and prints the fault schedule.")
  boolean dryRun;

  @Option(
      names = "--standby",
      paramLabel = "N",
      description = "Runs as standby N, from 1, which takes over if the fleet's coordinator fails.")
  int standbyNumber;

  @Override
  public Integer call() throws InterruptedException {
    try {
      return executeRun();
    } catch (RuntimeException e) {
      if (directory != null
          && !dryRun
          && JunitXml.isOwnSuite(directory.resolve(JunitXml.FILE_NAME))) {
        OutputDirectories.ensureError(
            directory,
            "A later run in this directory did not start. Read that command's error output.");
      }
      throw e;
    }
  }

  private int executeRun() throws InterruptedException {
    return RunLauncher.translateErrors(
        directory,
        () -> {
          TestFile test = parseTestFile();
          if (dryRun) {
            PluginOptionValidator.validateOptions(test);
            System.out.print(ScheduleFormatter.formatSchedule(test.configuration()));
            return 0;
          }
          if (test.localSettings().fleet() == null) {
            requireCompressionLibrary();
          }
          return RunLauncher.launchRun(
              RunPreparation.createRun(test, testFile, directory, standbyNumber),
              test.localSettings().pluginOptions());
        });
  }

  /** Refuses a run whose recorders and checker would fail only after its workload. */
  private static void requireCompressionLibrary() {
    try {
      CompressionLibrary.loadLibrary();
    } catch (IOException e) {
      throw new BadInputException(e);
    }
  }

  private TestFile parseTestFile() throws IOException {
    TestFileParser parser = new TestFileParser();
    Path scheduleFile =
        replayedRun != null && Files.isDirectory(replayedRun)
            ? new RunFiles(replayedRun).resolveScheduleFile()
            : replayedRun;
    if (scheduleFile != null) {
      parser.addScheduleFile(scheduleFile);
    }
    overrides.forEach((key, value) -> parser.addOverride("--set", key, value));
    ParseResult arguments = requireNonNull(specification).commandLine().getParseResult();
    for (OptionSpec option : arguments.matchedOptions()) {
      String key = KEY_BY_OPTION.get(option.longestName());
      if (key != null) {
        parser.addOverride(option.longestName(), key, option.getValue().toString());
      }
    }
    TestFile test = parser.parseTestFile(testFile);
    if (scheduleFile != null && testFile == null) {
      ReplayGuard.requireSameDatabase(
          scheduleFile, test.configuration(), parser.listOverriddenKeys());
    }
    String replayCommand = ReplayCommand.formatCommand(arguments, test.configuration());
    return new TestFile(
        test.configuration().withLaunch(new RunLaunch(label, replayCommand)), test.localSettings());
  }
}
