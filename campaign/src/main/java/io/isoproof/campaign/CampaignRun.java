package io.isoproof.campaign;

import io.isoproof.campaign.run.RunResult;
import org.jspecify.annotations.Nullable;

/**
 * One run of a campaign. It is stored before the run starts.
 *
 * @param name that of its directory
 * @param seedIndex which of its test's runs it is, from 0
 * @param wallMillis the time from its start to its result, or 0 if that is unknown
 * @param result null until the run has ended
 * @param superseded whether the campaign's own end interrupted it. It then does not count, and
 *     another run gets its seed
 * @param deleted whether retention has deleted its directory
 */
public record CampaignRun(
    String name,
    int testIndex,
    int seedIndex,
    long seed,
    long startTimeMillis,
    long wallMillis,
    @Nullable RunResult result,
    boolean superseded,
    boolean deleted) {

  CampaignRun withResult(RunResult newResult, long newWallMillis, boolean isSuperseded) {
    return new CampaignRun(
        name,
        testIndex,
        seedIndex,
        seed,
        startTimeMillis,
        newWallMillis,
        newResult,
        isSuperseded,
        false);
  }

  CampaignRun markDeleted() {
    return new CampaignRun(
        name, testIndex, seedIndex, seed, startTimeMillis, wallMillis, result, superseded, true);
  }

  boolean counts() {
    return result != null && !superseded;
  }
}
