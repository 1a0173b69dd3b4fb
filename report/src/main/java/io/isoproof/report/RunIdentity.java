package io.isoproof.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ControlRecord.CoordinatorStarted;
import io.isoproof.run.log.RunLog;
import org.jspecify.annotations.Nullable;

/**
 * The field {@code run} of results.json.
 *
 * @param name the test's name
 * @param database the plugin's name
 * @param startTimeMillis null if no cell has a result
 */
public record RunIdentity(
    String id,
    String name,
    String database,
    long seed,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long startTimeMillis,
    int coordinatorCount) {
  static RunIdentity identifyRun(RunLog log) {
    CoordinatorStarted start = log.findRunStart().orElseThrow();
    return identifyRun(
        start.runId(),
        start.configuration(),
        start.timeMillis(),
        log.getCoordinatorStarts().size());
  }

  static RunIdentity identifyRun(
      String id,
      TestConfiguration configuration,
      @Nullable Long startTimeMillis,
      int coordinatorCount) {
    return new RunIdentity(
        id,
        configuration.name(),
        configuration.database().plugin(),
        configuration.seed(),
        startTimeMillis,
        coordinatorCount);
  }
}
