package io.isoproof.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ControlRecord.CoordinatorStarted;
import io.isoproof.run.log.RunLog;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The field {@code run} of results.json.
 *
 * @param name the test's name
 * @param database the plugin's name
 * @param databaseOptions the plugin's options of scope TEST, with their defaults
 * @param startTimeMillis null if no cell has a result, as is {@code workloadStartTimeMillis}
 * @param workloadStartTimeMillis the origin of every time in the reports. With cells it is the
 *     earliest, and times count from that of their own cell
 */
public record RunIdentity(
    String id,
    String name,
    @Nullable String label,
    String database,
    SortedMap<String, String> databaseOptions,
    long seed,
    @Nullable String replayCommand,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long startTimeMillis,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long workloadStartTimeMillis,
    int coordinatorCount) {
  /** Returns the test's name, followed by the label if there is one. */
  public String formatTitle() {
    return label == null ? name : name + " (" + label + ")";
  }

  static RunIdentity identifyRun(RunLog log) {
    CoordinatorStarted start = log.findRunStart().orElseThrow();
    return identifyRun(
        start.runId(),
        start.configuration(),
        start.timeMillis(),
        log.findWorkloadStartMillis().orElseThrow(),
        log.getCoordinatorStarts().size());
  }

  static RunIdentity identifyRun(
      String id,
      TestConfiguration configuration,
      @Nullable Long startTimeMillis,
      @Nullable Long workloadStartTimeMillis,
      int coordinatorCount) {
    return new RunIdentity(
        id,
        configuration.name(),
        configuration.launch().label(),
        configuration.database().plugin(),
        new TreeMap<>(configuration.database().options()),
        configuration.seed(),
        configuration.launch().replayCommand(),
        startTimeMillis,
        workloadStartTimeMillis,
        coordinatorCount);
  }
}
