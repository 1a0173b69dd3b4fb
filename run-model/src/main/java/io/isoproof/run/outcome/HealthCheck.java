package io.isoproof.run.outcome;

import com.fasterxml.jackson.annotation.JsonValue;
import io.isoproof.run.schedule.Keywords;

/**
 * The result of one health check.
 *
 * @param name the check's key under {@code health} in the test file
 * @param detail what was observed, without a final period
 */
public record HealthCheck(String name, Status status, String detail) {
  /** A check is skipped if the run did not finish the step that it needs. */
  public enum Status {
    PASSED,
    FAILED,
    SKIPPED;

    @JsonValue
    @Override
    public String toString() {
      return Keywords.formatKeyword(this);
    }
  }

  public boolean hasFailed() {
    return status == Status.FAILED;
  }
}
