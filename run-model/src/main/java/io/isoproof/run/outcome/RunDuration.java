package io.isoproof.run.outcome;

import io.isoproof.run.config.Quantities;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How long a run's workload was to run, and how long it ran.
 *
 * @param earlyEnd why the workload ended early, or null if it did not
 * @param stoppedByUser whether the user asked for that end, with a stop or with fail-fast
 */
public record RunDuration(
    long plannedMillis, long actualMillis, @Nullable String earlyEnd, boolean stoppedByUser) {
  static RunDuration measureDuration(TestConfiguration configuration, RunLog log) {
    long plannedMillis = configuration.duration().toMillis();
    Optional<ControlRecord.PhaseStarted> end =
        log.getPhases().stream()
            .filter(phase -> phase.phase().compareTo(RunPhase.RUNNING) > 0)
            .findFirst();
    return new RunDuration(
        plannedMillis,
        Math.min(plannedMillis, log.getWorkloadMillis()),
        end.isEmpty() ? "the run's log ends there" : end.get().reason(),
        end.filter(ControlRecord.PhaseStarted::requestedByUser).isPresent());
  }

  /** Returns the part of the plan against which coverage is measured. */
  long computeEvaluatedMillis() {
    return stoppedByUser ? actualMillis : plannedMillis;
  }

  Optional<String> findInsufficientDuration() {
    return stoppedByUser || Coverage.isMajority(actualMillis, plannedMillis)
        ? Optional.empty()
        : Optional.of("The workload ran for only " + formatSummary() + ".");
  }

  public String formatSummary() {
    return "%s of the planned %s%s%s"
        .formatted(
            Quantities.formatMillis(actualMillis),
            Quantities.formatMillis(plannedMillis),
            earlyEnd == null ? "" : ", because " + earlyEnd,
            stoppedByUser ? "; judged on the time that it ran" : "");
  }
}
