package io.isoproof.campaign;

import io.isoproof.campaign.run.RunResult;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of campaign.json. It has no local or secret option.
 *
 * @param name that of its directory
 * @param firstSeed that of each test that declares none
 * @param seedCount the runs that each test needs
 * @param elapsedMillis the time used so far, without the time between a kill and the resumption
 * @param runs in the order of their starts
 */
public record CampaignState(
    String name,
    String planDigest,
    @Nullable String label,
    long startTimeMillis,
    long firstSeed,
    int seedCount,
    List<TestIdentity> tests,
    List<CampaignRun> runs,
    long elapsedMillis,
    boolean finished) {

  /** Returns the runs of a test that have ended, and count. */
  public List<CampaignRun> listRuns(int testIndex) {
    return runs.stream().filter(run -> run.testIndex() == testIndex && run.counts()).toList();
  }

  public List<RunResult> listResults(int testIndex) {
    return listRuns(testIndex).stream().flatMap(run -> Stream.ofNullable(run.result())).toList();
  }

  /** Returns the runs that a test needs, and that have no result. */
  public int countMissingRuns(int testIndex) {
    return Math.max(0, seedCount - listRuns(testIndex).size());
  }

  /** Adds {@code run}, or replaces the one with its name. */
  CampaignState withRun(CampaignRun run) {
    List<CampaignRun> newRuns = new ArrayList<>(runs);
    newRuns.replaceAll(other -> other.name().equals(run.name()) ? run : other);
    if (!newRuns.contains(run)) {
      newRuns.add(run);
    }
    return new CampaignState(
        name,
        planDigest,
        label,
        startTimeMillis,
        firstSeed,
        seedCount,
        tests,
        newRuns,
        elapsedMillis,
        finished);
  }

  CampaignState withProgress(long newElapsedMillis, boolean isFinished) {
    return new CampaignState(
        name,
        planDigest,
        label,
        startTimeMillis,
        firstSeed,
        seedCount,
        tests,
        runs,
        newElapsedMillis,
        isFinished);
  }
}
