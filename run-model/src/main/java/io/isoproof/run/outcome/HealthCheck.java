package io.isoproof.run.outcome;

import com.fasterxml.jackson.annotation.JsonValue;
import io.isoproof.run.schedule.Keywords;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The result of one health check.
 *
 * @param name the check's key under {@code health} in the test file
 * @param detail what was observed, without a final period
 */
public record HealthCheck(String name, Status status, String detail) {
  private static final int MAX_QUOTED_FINDING_COUNT = 3;

  /** What the run's evidence shows. */
  public enum Status {
    PASSED,
    FAILED,
    /** Nothing failed, and evidence is missing only for nodes that are exempt. */
    PARTLY_CHECKED,
    /** The evidence for a pass is missing, so the run's verdict is unknown. */
    NOT_CHECKED,
    /** The test, or the release that recorded the run, has no step for this check. */
    SKIPPED;

    @JsonValue
    @Override
    public String toString() {
      return Keywords.formatKeyword(this);
    }
  }

  /** Evidence of a failure stands, whatever else is {@code missingEvidence}. */
  static HealthCheck createResult(
      String name, List<String> failures, List<String> missingEvidence, String passDetail) {
    if (!failures.isEmpty()) {
      return new HealthCheck(name, Status.FAILED, joinFindings(failures));
    }
    return missingEvidence.isEmpty()
        ? new HealthCheck(name, Status.PASSED, passDetail)
        : new HealthCheck(name, Status.NOT_CHECKED, joinFindings(missingEvidence));
  }

  /**
   * Turns a pass into a partial one if there are {@code exemptions}, listed after {@code label}.
   */
  HealthCheck withExemptions(String label, List<String> exemptions) {
    return status == Status.PASSED && !exemptions.isEmpty()
        ? new HealthCheck(
            name, Status.PARTLY_CHECKED, detail + "; " + label + joinFindings(exemptions))
        : this;
  }

  /** Quotes the first few of {@code findings}, and counts the others. */
  static String joinFindings(List<String> findings) {
    int omittedCount = findings.size() - MAX_QUOTED_FINDING_COUNT;
    return findings.stream()
        .limit(MAX_QUOTED_FINDING_COUNT)
        .map(String::strip)
        .collect(
            Collectors.joining(
                "; ", "", omittedCount > 0 ? "; and " + omittedCount + " more" : ""));
  }

  Optional<Finding> toFinding() {
    return switch (status) {
      case FAILED ->
          Optional.of(
              new Finding(
                  RunOutcome.Kind.UNHEALTHY,
                  "The health check %s failed: %s.".formatted(name, detail)));
      case NOT_CHECKED ->
          Optional.of(
              Finding.createUnknown(
                  "The health check %s did not finish (%s).".formatted(name, detail)));
      case PASSED, PARTLY_CHECKED, SKIPPED -> Optional.empty();
    };
  }

  public boolean hasFailed() {
    return status == Status.FAILED;
  }
}
