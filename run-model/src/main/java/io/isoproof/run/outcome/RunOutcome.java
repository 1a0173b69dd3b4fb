package io.isoproof.run.outcome;

import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.schedule.Keywords;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How a run ended.
 *
 * @param summary the text for the user
 * @param completeRecorders the recorders known to hold the whole sealed history
 * @param checkUnfinished whether no checker gave a verdict, the proofs of an invalid one, or the
 *     results of a valid one
 * @param unsealed whether the run is known to have ended without a seal. An anomaly makes it
 *     invalid even so
 */
public record RunOutcome(
    Kind kind,
    String summary,
    List<String> completeRecorders,
    boolean checkUnfinished,
    boolean unsealed) {
  private static final String UNKNOWN_PREFIX = "Verdict: unknown. ";

  /** The outcomes and their exit codes. */
  public enum Kind {
    VALID(0),
    /** As valid, except for anomalies that the test declares as known. */
    KNOWN_ANOMALIES(0),
    INVALID(1),
    UNKNOWN(2),
    STUCK_FAULT(3),
    UNHEALTHY(4),
    BAD_INPUT(254);

    /** Orders kinds by their nonzero exit codes, followed by known anomalies and then valid. */
    public static final Comparator<Kind> PRECEDENCE =
        Comparator.comparing(Kind::isPassing)
            .thenComparingInt(Kind::getExitCode)
            .thenComparing(kind -> kind == VALID);

    private final int exitCode;

    Kind(int exitCode) {
      this.exitCode = exitCode;
    }

    public int getExitCode() {
      return exitCode;
    }

    /** Returns whether the exit code is 0. */
    public boolean isPassing() {
      return exitCode == 0;
    }

    /** Returns the first of {@code kinds} in {@link #PRECEDENCE}, or else valid. */
    public static Kind selectHighestPrecedence(Stream<Kind> kinds) {
      return kinds.min(PRECEDENCE).orElse(VALID);
    }

    /** Returns the kind that reports call {@code keyword}, such as {@code stuck-fault}. */
    public static Optional<Kind> findByKeyword(String keyword) {
      return Stream.of(values())
          .filter(kind -> Keywords.formatKeyword(kind).equals(keyword))
          .findFirst();
    }
  }

  public RunOutcome(Kind kind, String summary) {
    this(kind, summary, List.of());
  }

  public RunOutcome(Kind kind, String summary, List<String> completeRecorders) {
    this(kind, summary, completeRecorders, false);
  }

  public RunOutcome(
      Kind kind, String summary, List<String> completeRecorders, boolean checkUnfinished) {
    this(kind, summary, completeRecorders, checkUnfinished, false);
  }

  /** Returns the exit code of the run. A pass whose results are not stored is an output error. */
  public int computeExitCode() {
    return (kind.isPassing() && checkUnfinished ? Kind.BAD_INPUT : kind).getExitCode();
  }

  /** Returns whether the seal or the check is left to {@code isoproof heal}. */
  public boolean needsHeal() {
    return checkUnfinished || lacksSealedHistory();
  }

  /** Returns whether the seal is missing, or no recorder had all of it for an unknown verdict. */
  public boolean lacksSealedHistory() {
    return unsealed || (kind == Kind.UNKNOWN && completeRecorders.isEmpty());
  }

  public static RunOutcome createBadInput(ConfigurationException error) {
    return new RunOutcome(Kind.BAD_INPUT, String.valueOf(error.getMessage()));
  }

  public static RunOutcome createUnknown(String reason) {
    return new RunOutcome(Kind.UNKNOWN, UNKNOWN_PREFIX + reason);
  }

  /** Returns the summary as one line, without the prefix of {@link #createUnknown}. */
  public String formatReason() {
    return summary.replace(UNKNOWN_PREFIX, "").strip().replaceAll("\\s+", " ");
  }
}
