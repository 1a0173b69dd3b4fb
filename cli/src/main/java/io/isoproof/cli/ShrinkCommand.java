package io.isoproof.cli;

import io.isoproof.campaign.shrink.FailedRun;
import io.isoproof.campaign.shrink.ShrinkTarget;
import io.isoproof.campaign.shrink.Shrinker;
import io.isoproof.campaign.shrink.Trial;
import io.isoproof.coordinator.host.PluginOptionValidator;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.proof.AnomalyType;
import io.isoproof.run.config.TestFileParser;
import io.isoproof.run.state.RunFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "shrink",
    description = {
      "Repeats a run with fewer faults, nodes, shapes and seconds, and writes the smallest test file that still shows its anomaly.",
      "Exits with 0 if it wrote one, and with 2 if no run showed the anomaly again."
    },
    sortOptions = false,
    footerHeading = "%nExamples:%n",
    footer = {
      "  isoproof shrink runs/20270108T020000.000Z",
      "  isoproof shrink runs/night --anomaly G2-item --time-limit 1h --jobs 3"
    })
final class ShrinkCommand implements Callable<Integer> {
  @Parameters(paramLabel = "RUN", description = "The directory of a run with an anomaly.")
  Path run = Path.of("");

  @Option(
      names = "--time-limit",
      paramLabel = "D",
      description = "Starts no run that would end later. Default: 10m.")
  String timeLimit = "10m";

  @Option(
      names = "--anomaly",
      paramLabel = "TYPE",
      description = "The anomaly to keep. Default: the first of the first incident.")
  @Nullable String anomalyName;

  @Option(
      names = {"-d", "--directory"},
      paramLabel = "DIR",
      description = "Gets test.yaml and a run of it. Default: shrunk/RUN's name.")
  @Nullable Path directory;

  @Mixin ChildRunOptions runOptions = new ChildRunOptions();

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Repeats a command or another local option that the run's command line set.")
  Map<String, String> overrides = new LinkedHashMap<>();

  @Override
  public Integer call() throws InterruptedException {
    return RunLauncher.translateErrors(run, this::shrinkRun);
  }

  private int shrinkRun() throws IOException, InterruptedException {
    RunFiles files = RunFiles.openRun(run);
    Shrinker.Options options =
        new Shrinker.Options(
            directory == null
                ? Path.of("shrunk").resolve(files.directory().getFileName())
                : directory,
            ChildRunOptions.parseDuration("--time-limit", timeLimit),
            runOptions.getJobCount(),
            PluginOptionValidator::validateOptions);
    if (!DurableFiles.listDirectory(options.directory()).isEmpty()) {
      throw new BadInputException(
          options.directory() + " is not empty. Name another with --directory.");
    }
    FailedRun failedRun = new FailedRun(files, parseAnomaly(), createParser());
    ShrinkTarget target = failedRun.createTarget();
    ChildRunner runner = runOptions.createRunner();
    Shrinker shrinker =
        new Shrinker(
            target,
            failedRun,
            runner,
            options,
            InstantSource.system(),
            ChildRunOptions::printProgress);
    ChildRunOptions.printProgress(
        "shrinking %s: %s".formatted(target.type(), target.original().formatSummary()));
    return runner.executeUntilSignal(
        () -> {
          Optional<Trial> result = shrinker.shrinkTest();
          if (result.isPresent()) {
            System.out.printf(
                "%s: %s %s%n  From: %s%n  To:   %s%n",
                options.resolveTestFile(),
                target.type(),
                result.get().formatShare(),
                target.original().formatSummary(),
                result.get().getVariant().formatSummary());
            result
                .get()
                .findExample()
                .ifPresent(example -> System.out.println("  Example: " + example));
          } else {
            System.out.println("No run showed " + target.type() + " again.");
          }
          if (shrinker.hasSkippedVariant()) {
            System.out.println(
                runner.isStopped()
                    ? "The search was stopped."
                    : "The search reached --time-limit.");
          }
          return result.isPresent() ? ExitCode.VALID : ExitCode.UNKNOWN;
        });
  }

  private @Nullable AnomalyType parseAnomaly() {
    return anomalyName == null
        ? null
        : AnomalyType.findByName(anomalyName.strip())
            .orElseThrow(
                () ->
                    new BadInputException(
                        "--anomaly: '" + anomalyName + "' is not an anomaly type."));
  }

  private TestFileParser createParser() {
    TestFileParser parser = new TestFileParser();
    overrides.forEach(
        (key, value) -> {
          if (!key.matches(HealCommand.LOCAL_OPTION_KEY)) {
            throw new BadInputException(
                "--set " + key + ": 'shrink' takes only the local options of database.options.");
          }
          parser.addOverride("--set", key, value);
        });
    return parser;
  }
}
