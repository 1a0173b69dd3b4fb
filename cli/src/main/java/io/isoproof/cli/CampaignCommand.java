package io.isoproof.cli;

import io.isoproof.campaign.Campaign;
import io.isoproof.campaign.CampaignDirectory;
import io.isoproof.campaign.CampaignPlan;
import io.isoproof.campaign.CampaignReport;
import io.isoproof.campaign.PlannedTest;
import io.isoproof.coordinator.host.PluginOptionValidator;
import io.isoproof.run.config.ConfigurationException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "campaign",
    description = {
      "Runs every combination of each test file's matrix, and writes one page and one junit.xml. After a kill, the same command resumes.",
      "Exits with the lowest nonzero exit code of its runs."
    },
    sortOptions = false,
    footerHeading = "%nExamples:%n",
    footer = {
      "  isoproof campaign test.yaml --seeds 3",
      "  isoproof campaign tests/*.yaml --time-limit 8h -d /var/lib/isoproof/nights",
      "  isoproof campaign test.yaml --set 'matrix.database.nodes=[3, 5]' --dry-run"
    })
final class CampaignCommand implements Callable<Integer> {
  static final String DEFAULT_DIRECTORY = "campaigns";

  @Parameters(arity = "1..*", paramLabel = "TEST.yaml", description = "The test files.")
  List<Path> testFiles = new ArrayList<>();

  @Option(
      names = {"-d", "--directory"},
      paramLabel = "DIR",
      description = "Holds this campaign and the earlier ones. Default: campaigns.")
  Path directory = Path.of(DEFAULT_DIRECTORY);

  @Option(
      names = "--seeds",
      paramLabel = "N",
      description = "The runs of each combination. Default: 1.")
  @Nullable Integer seedCount;

  @Option(
      names = "--time-limit",
      paramLabel = "D",
      description =
          "Instead of --seeds: repeats the combinations with further seeds for this long.")
  @Nullable String timeLimit;

  @Mixin ChildRunOptions runOptions = new ChildRunOptions();

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Overrides a key of every test file. The matrix does not vary it.")
  Map<String, String> overrides = new LinkedHashMap<>();

  @Option(
      names = "--label",
      paramLabel = "TEXT",
      description =
          "Names the campaign, for example by the database's commit. Only the same label resumes it.")
  @Nullable String label;

  @Option(names = "--dry-run", description = "Validates and lists the combinations.")
  boolean dryRun;

  @Override
  public Integer call() throws InterruptedException {
    return RunLauncher.translateErrors(directory, dryRun ? this::listTests : this::executeCampaign);
  }

  private int listTests() throws IOException {
    createPlan().tests().forEach(test -> System.out.println(test.identity().formatTitle()));
    return 0;
  }

  private int executeCampaign() throws IOException, InterruptedException {
    CampaignDirectory campaigns = new CampaignDirectory(directory);
    // A command with a mistake creates nothing, but must not leave the last junit.xml either.
    try (FileChannel earlierLock = campaigns.exists() ? campaigns.lockDirectory() : null) {
      if (earlierLock != null) {
        CampaignReport.markUnfinished(campaigns);
      }
      int jobCount = runOptions.getJobCount();
      ChildRunner runner = runOptions.createRunner();
      Campaign campaign =
          new Campaign(
              createPlan(),
              campaigns,
              runner,
              InstantSource.system(),
              ChildRunOptions::printProgress);
      try (var _ = earlierLock == null ? campaigns.lockDirectory() : null) {
        return runner.executeUntilSignal(
            () -> {
              CampaignReport report = campaign.executeCampaign(jobCount);
              System.out.print(report.formatText());
              return report.decideKind().getExitCode();
            });
      }
    }
  }

  private CampaignPlan createPlan() throws IOException {
    if (seedCount != null && timeLimit != null) {
      throw new BadInputException("--seeds and --time-limit exclude each other. Remove one.");
    }
    CampaignPlan plan =
        CampaignPlan.createPlan(
            testFiles,
            new CampaignPlan.Options(
                overrides,
                seedCount == null ? 1 : ChildRunOptions.requirePositive("--seeds", seedCount),
                timeLimit == null ? null : ChildRunOptions.parseDuration("--time-limit", timeLimit),
                label));
    for (PlannedTest test : plan.tests()) {
      try {
        PluginOptionValidator.validateOptions(test.test());
      } catch (ConfigurationException e) {
        throw new ConfigurationException(test.identity().formatTitle() + ": " + e.getMessage(), e);
      }
    }
    return plan;
  }
}
