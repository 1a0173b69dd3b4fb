package io.isoproof.run.outcome;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One reason why a run or a cluster does not pass. It is an element of {@code findings} in
 * results.json.
 *
 * @param cluster null if the finding concerns the whole run, as the other fields are if they do not
 *     apply
 * @param check the name of the health check
 * @param fault the ID of the fault that is stuck, or that precedes the problem in time
 * @param timeMillis when the problem began, from the start of the workload
 * @param text whole sentences, the first of which is the cause
 */
public record Finding(
    FindingKind kind,
    @Nullable String cluster,
    @Nullable String check,
    @Nullable String node,
    @Nullable Integer fault,
    @Nullable Long timeMillis,
    String text) {
  /** Orders findings by their outcomes' precedence. */
  public static final Comparator<Finding> PRECEDENCE =
      Comparator.comparing(Finding::getOutcome, RunOutcome.Kind.PRECEDENCE);

  /** Returns the outcome that it gives, unless another finding takes precedence. */
  public RunOutcome.Kind getOutcome() {
    return kind.getOutcome();
  }

  Finding withCluster(@Nullable String newCluster) {
    return new Finding(kind, newCluster, check, node, fault, timeMillis, text);
  }

  Finding withNode(@Nullable String newNode) {
    return new Finding(kind, cluster, check, newNode, fault, timeMillis, text);
  }

  Finding withTime(@Nullable Integer newFault, @Nullable Long newTimeMillis) {
    return new Finding(kind, cluster, check, node, newFault, newTimeMillis, text);
  }

  /** Returns the lowest nonzero exit code's outcome, or valid without {@code findings}. */
  static RunOutcome.Kind decideKind(List<Finding> findings) {
    return RunOutcome.Kind.selectHighestPrecedence(findings.stream().map(Finding::getOutcome));
  }

  /** Returns the texts, those of the deciding findings first. */
  static List<String> listTexts(List<Finding> findings) {
    return findings.stream().sorted(PRECEDENCE).map(Finding::text).distinct().toList();
  }
}
