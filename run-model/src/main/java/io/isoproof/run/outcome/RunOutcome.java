package io.isoproof.run.outcome;

import io.isoproof.run.config.ConfigurationException;
import java.util.List;

/**
 * How a run ended.
 *
 * @param summary the text for the user
 * @param completeRecorders the recorders known to hold the whole sealed history
 */
public record RunOutcome(Kind kind, String summary, List<String> completeRecorders) {
  /** The outcomes that have an exit code of their own. */
  public enum Kind {
    VALID(0),
    INVALID(1),
    UNKNOWN(2),
    STUCK_FAULT(3),
    UNHEALTHY(4),
    BAD_INPUT(254);

    private final int exitCode;

    Kind(int exitCode) {
      this.exitCode = exitCode;
    }

    public int getExitCode() {
      return exitCode;
    }
  }

  public RunOutcome(Kind kind, String summary) {
    this(kind, summary, List.of());
  }

  /** Returns whether the verdict is unknown and no recorder had the whole sealed history. */
  public boolean lacksSealedHistory() {
    return kind == Kind.UNKNOWN && completeRecorders.isEmpty();
  }

  public static RunOutcome createBadInput(ConfigurationException error) {
    return new RunOutcome(Kind.BAD_INPUT, String.valueOf(error.getMessage()));
  }

  public static RunOutcome createUnknown(String reason) {
    return new RunOutcome(Kind.UNKNOWN, "Verdict: unknown. " + reason);
  }
}
