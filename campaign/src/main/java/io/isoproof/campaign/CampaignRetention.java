package io.isoproof.campaign;

import io.isoproof.campaign.run.RunResult;
import io.isoproof.campaign.run.Runner;
import io.isoproof.proof.AnomalyType;
import io.isoproof.run.outcome.RunOutcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Applies a test's {@code recording.keep-runs} to its runs in all campaigns of a directory. */
record CampaignRetention(CampaignDirectory directory, Runner runner, Consumer<String> messageSink) {
  private record StoredRun(int campaignIndex, CampaignRun run, RunResult result) {
    /** A run without anomalies goes before one with known ones, and a proof goes last. */
    int computeRank() {
      if (run.superseded()) {
        return 0;
      }
      return (result.passes() ? 1 : 3) + (result.anomalies().isEmpty() ? 0 : 1);
    }
  }

  /**
   * Deletes the directories beyond {@code retainedCount}, and updates {@code campaigns}. Passing
   * runs go first, and among equal ones the oldest. The last campaign keeps an example of each
   * failure.
   */
  void deleteExpiredRuns(List<CampaignState> campaigns, TestIdentity test, int retainedCount)
      throws IOException {
    List<StoredRun> runs = listStoredRuns(campaigns, test);
    List<StoredRun> examples = selectExamples(runs, campaigns.size() - 1);
    runs.sort(Comparator.comparingInt(StoredRun::computeRank));
    for (StoredRun stored :
        runs.stream()
            .filter(run -> !examples.contains(run))
            .limit(Math.max(0, runs.size() - retainedCount))
            .toList()) {
      CampaignState campaign = campaigns.get(stored.campaignIndex);
      if (tryDeleteRun(directory.resolveRun(campaign, stored.run.name()))) {
        campaigns.set(stored.campaignIndex, campaign.withRun(stored.run.markDeleted()));
        directory.writeCampaign(campaigns.get(stored.campaignIndex));
      }
    }
  }

  /** Returns a campaign's first run with each outcome that does not pass, and with each type. */
  private static List<StoredRun> selectExamples(List<StoredRun> runs, int campaignIndex) {
    List<StoredRun> examples = new ArrayList<>();
    Set<RunOutcome.Kind> seenKinds = EnumSet.noneOf(RunOutcome.Kind.class);
    Set<Map.Entry<AnomalyType, Boolean>> seenTypes = new HashSet<>();
    for (StoredRun stored : runs) {
      if (stored.campaignIndex == campaignIndex && stored.run.counts() && !stored.result.passes()) {
        // A known anomaly is no example of one that is not known.
        boolean hasNewType =
            seenTypes.addAll(
                stored.result.anomalies().stream()
                    .map(anomaly -> Map.entry(anomaly.type(), anomaly.known()))
                    .toList());
        if (seenKinds.add(stored.result.kind()) || hasNewType) {
          examples.add(stored);
        }
      }
    }
    return examples;
  }

  private boolean tryDeleteRun(Path run) {
    try {
      if (runner.deleteRun(run)) {
        return true;
      }
      messageSink.accept("keep-runs keeps %1$s. Run 'isoproof heal %1$s'.".formatted(run));
    } catch (IOException e) {
      messageSink.accept("cannot apply keep-runs to " + run + ": " + e);
    }
    return false;
  }

  private static List<StoredRun> listStoredRuns(List<CampaignState> campaigns, TestIdentity test) {
    List<StoredRun> runs = new ArrayList<>();
    for (int index = 0; index < campaigns.size(); index++) {
      int testIndex = campaigns.get(index).tests().indexOf(test);
      for (CampaignRun run : campaigns.get(index).runs()) {
        if (run.testIndex() == testIndex && run.result() != null && !run.deleted()) {
          runs.add(new StoredRun(index, run, run.result()));
        }
      }
    }
    return runs;
  }
}
