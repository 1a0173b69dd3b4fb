package io.isoproof.cli;

import io.isoproof.campaign.CampaignDirectory;
import io.isoproof.campaign.compare.Comparison;
import io.isoproof.campaign.compare.ComparisonInput;
import io.isoproof.run.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "compare",
    description = {
      "Lists the new, returned and vanished anomalies of two runs or campaigns, and the changes in rate, latency and outage.",
      "Exits with 1 for a new or returned anomaly, and else with 2 if a test is not comparable."
    },
    sortOptions = false,
    footerHeading = "%nExamples:%n",
    footer = {
      "  isoproof compare runs/yesterday runs/today",
      "  isoproof compare campaigns",
      "  isoproof compare campaigns --before version=17 --after version=18"
    })
final class CompareCommand implements Callable<Integer> {
  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "BEFORE",
      description =
          "A run, a campaign, or a directory of campaigns for its latest. Default: campaigns.")
  Path firstPath = Path.of(CampaignCommand.DEFAULT_DIRECTORY);

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "AFTER",
      description =
          "The same. Without it, compares the last two campaigns in BEFORE, or two selections from its latest.")
  @Nullable Path secondPath;

  @Option(
      names = "--before",
      paramLabel = "KEY=VALUE",
      description = "Selects the tests of BEFORE that have this value in their matrix.")
  Map<String, String> beforeSelection = new LinkedHashMap<>();

  @Option(names = "--after", paramLabel = "KEY=VALUE", description = "The same for AFTER.")
  Map<String, String> afterSelection = new LinkedHashMap<>();

  @Override
  public Integer call() {
    Optional<Path> beforePath = findBeforePath();
    ComparisonInput after = readInput(secondPath == null ? firstPath : secondPath, afterSelection);
    if (beforePath.isEmpty()) {
      System.out.println(after.directory() + ": not comparable, because it is the first campaign");
      return Comparison.Kind.NOT_COMPARABLE.getExitCode();
    }
    Comparison comparison = new Comparison(readInput(beforePath.get(), beforeSelection), after);
    System.out.print(comparison.formatText());
    return comparison.decideKind().getExitCode();
  }

  private Optional<Path> findBeforePath() {
    if (secondPath != null || !beforeSelection.equals(afterSelection)) {
      return Optional.of(firstPath);
    }
    if (!new CampaignDirectory(firstPath).exists()) {
      throw new BadInputException(
          firstPath + " is not a directory of campaigns. Name two runs or two campaigns.");
    }
    try {
      return ComparisonInput.findCampaign(firstPath, 1);
    } catch (IOException e) {
      throw FileErrors.createBadInput(firstPath, e);
    }
  }

  private static ComparisonInput readInput(Path path, Map<String, String> selection) {
    try {
      return ComparisonInput.readInput(path, selection);
    } catch (ConfigurationException e) {
      throw new BadInputException(e);
    } catch (IOException e) {
      throw FileErrors.createBadInput(path, e);
    }
  }
}
