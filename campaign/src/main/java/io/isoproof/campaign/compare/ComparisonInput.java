package io.isoproof.campaign.compare;

import io.isoproof.campaign.CampaignDirectory;
import io.isoproof.campaign.CampaignState;
import io.isoproof.campaign.TestIdentity;
import io.isoproof.campaign.run.RunResult;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.proof.AnomalyType;
import io.isoproof.report.ResultsJson;
import io.isoproof.report.RunDetails;
import io.isoproof.report.RunIdentity;
import io.isoproof.report.RunResults;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.state.RunFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * One side of a comparison.
 *
 * @param tests by their identity without the keys that a selection has fixed
 */
public record ComparisonInput(Path directory, Map<TestIdentity, ComparedTest> tests) {
  /**
   * Reads a run, a campaign, or the latest campaign in {@code directory}.
   *
   * @param selection the value of some keys of the matrix, which a campaign's tests must have
   */
  public static ComparisonInput readInput(Path directory, Map<String, String> selection)
      throws IOException {
    if (CampaignDirectory.holdsCampaign(directory)) {
      Path root = directory.toRealPath().resolve("..").normalize();
      CampaignState campaign = CampaignDirectory.readCampaign(directory);
      List<CampaignState> siblings = new CampaignDirectory(root).listCampaigns();
      return selectTests(
          directory,
          campaign,
          siblings.subList(0, Math.max(0, siblings.indexOf(campaign))),
          selection);
    }
    if (new CampaignDirectory(directory).exists()) {
      return readInput(
          findCampaign(directory, 0)
              .orElseThrow(() -> new ConfigurationException(directory + " has no campaign yet.")),
          selection);
    }
    if (!selection.isEmpty()) {
      throw new ConfigurationException(
          directory + " is not a campaign, so it has no matrix to select from.");
    }
    return readRun(directory);
  }

  /** Returns the latest campaign in {@code root}, or the one {@code age} campaigns before it. */
  public static Optional<Path> findCampaign(Path root, int age) throws IOException {
    return new CampaignDirectory(root)
        .listCampaigns().reversed().stream()
            .skip(age)
            .findFirst()
            .map(campaign -> root.resolve(campaign.name()));
  }

  private static ComparisonInput selectTests(
      Path directory,
      CampaignState campaign,
      List<CampaignState> earlierCampaigns,
      Map<String, String> selection) {
    Map<TestIdentity, ComparedTest> tests = new LinkedHashMap<>();
    for (int index = 0; index < campaign.tests().size(); index++) {
      TestIdentity test = campaign.tests().get(index);
      if (selection.entrySet().stream()
          .allMatch(entry -> test.hasLabel(entry.getKey(), entry.getValue()))) {
        Set<AnomalyType> earlierTypes = EnumSet.noneOf(AnomalyType.class);
        earlierCampaigns.stream()
            .flatMap(earlier -> earlier.listResults(earlier.tests().indexOf(test)).stream())
            .forEach(
                result -> result.anomalies().forEach(anomaly -> earlierTypes.add(anomaly.type())));
        TestIdentity remainder = test.removeLabels(selection.keySet());
        tests.put(
            remainder,
            new ComparedTest(
                remainder.formatTitle(),
                campaign.listResults(index),
                campaign.countMissingRuns(index),
                earlierTypes));
      }
    }
    if (tests.isEmpty()) {
      throw new ConfigurationException(
          "no test in %s has %s. Its first test is '%s'."
              .formatted(directory, selection, campaign.tests().getFirst().formatTitle()));
    }
    return new ComparisonInput(directory, tests);
  }

  private static ComparisonInput readRun(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(ResultsJson.FILE_NAME))) {
      throw new ConfigurationException(
          new RunFiles(directory).hasManifest()
              ? "the run in %s has no results. Write them with 'isoproof report', or finish it with 'isoproof heal'."
                  .formatted(directory)
              : directory + " is neither a run nor a campaign.");
    }
    RunResults results = ResultsJson.readResults(directory);
    Optional<RunIdentity> run = results.findDetails().map(RunDetails::run);
    Set<AnomalyType> earlierTypes = EnumSet.noneOf(AnomalyType.class);
    if (run.isPresent()) {
      for (Path sibling :
          DurableFiles.listDirectory(directory.toRealPath().resolve("..").normalize())) {
        ResultsJson.findResults(sibling)
            .filter(
                other ->
                    other
                        .findDetails()
                        .filter(details -> isPredecessor(details.run(), run.get()))
                        .isPresent())
            .ifPresent(other -> earlierTypes.addAll(other.anomalyTypes()));
      }
    }
    String name = run.map(RunIdentity::name).orElse("history");
    return new ComparisonInput(
        directory,
        Map.of(
            new TestIdentity(name, Map.of()),
            new ComparedTest(
                name, List.of(RunResult.summarizeResults(results, directory)), 0, earlierTypes)));
  }

  /** A run's ID starts with its start time. */
  private static boolean isPredecessor(RunIdentity other, RunIdentity run) {
    return other.id().compareTo(run.id()) < 0
        && other.name().equals(run.name())
        && other.databaseOptions().equals(run.databaseOptions());
  }
}
