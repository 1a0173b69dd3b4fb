package io.isoproof.agent.doctor;

import java.io.IOException;

/** The result of one check. {@code detail} has the remedy unless the check passed. */
public record Finding(Severity severity, String subject, String detail) {
  /** What a finding means for a run. */
  public enum Severity {
    OK,
    /** A run works, but some feature does not. */
    WARNING,
    /** A run would fail. */
    ERROR
  }

  /** Returns what it found, or throws the problem. */
  interface Check {
    String run() throws IOException;
  }

  static Finding runCheck(String subject, Severity failureSeverity, Check check) {
    try {
      return new Finding(Severity.OK, subject, check.run());
    } catch (IOException | IllegalArgumentException e) {
      return new Finding(failureSeverity, subject, String.valueOf(e.getMessage()));
    }
  }
}
