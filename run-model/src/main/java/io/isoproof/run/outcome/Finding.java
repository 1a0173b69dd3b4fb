package io.isoproof.run.outcome;

import java.util.Comparator;
import java.util.List;

/**
 * One reason why a run or a cluster does not pass.
 *
 * @param kind the outcome that it gives, unless another finding takes precedence
 * @param text whole sentences, the first of which is the cause
 */
record Finding(RunOutcome.Kind kind, String text) {
  private static final Comparator<Finding> PRECEDENCE =
      Comparator.comparingInt(finding -> finding.kind.getExitCode());

  static Finding createUnknown(String text) {
    return new Finding(RunOutcome.Kind.UNKNOWN, text);
  }

  /** Returns the lowest nonzero exit code's outcome, or valid without {@code findings}. */
  static RunOutcome.Kind decideKind(List<Finding> findings) {
    return RunOutcome.Kind.selectDecisive(findings.stream().map(Finding::kind));
  }

  /** Returns the texts, those of the deciding findings first. */
  static List<String> listTexts(List<Finding> findings) {
    return findings.stream().sorted(PRECEDENCE).map(Finding::text).distinct().toList();
  }
}
