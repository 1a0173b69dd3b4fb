package io.isoproof.report.html;

import io.isoproof.history.Timing;
import io.isoproof.proof.Claim;
import io.isoproof.proof.ProofTransaction;
import io.isoproof.proof.explain.Explanation;
import io.isoproof.proof.explain.Explanation.LabelledTransaction;
import io.isoproof.proof.explain.Sentence;
import io.isoproof.proof.explain.Span;
import io.isoproof.report.IncidentRow;
import io.isoproof.report.ProofFile;
import io.isoproof.run.incident.ProofWrites;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One anomaly as the templates show it. */
public record AnomalyView(
    ProofFile file,
    @Nullable IncidentRow incident,
    Explanation explanation,
    String verifyCommand,
    TimeAxis axis,
    List<Integer> clusterIndexes,
    List<FaultView> faults) {
  private static final int MAX_LISTED_FAULTS = 6;

  /** Returns the key that the explanation cites first, which is the key of a direct anomaly. */
  public Span findKey() {
    return explanation.steps().stream()
        .flatMap(step -> step.sentence().spans().stream())
        .filter(span -> span.kind() == Span.Kind.KEY)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the transaction's micro-operations on {@link #findKey}. */
  public List<Sentence> listOperationsOnKey(LabelledTransaction transaction) {
    Span key = findKey();
    return transaction.operations().stream()
        .filter(operation -> operation.spans().contains(key))
        .toList();
  }

  public static boolean isRead(Sentence operation) {
    return operation.spans().getFirst().text().startsWith("read");
  }

  public static String formatOutcome(ProofTransaction transaction) {
    return switch (transaction.outcome()) {
      case OK -> "committed";
      case FAIL -> "failed";
      case INDETERMINATE -> "indeterminate";
    };
  }

  public String formatInterval(Timing timing) {
    if (timing.wallStartMicros() == Timing.UNKNOWN) {
      return "not recorded";
    }
    String start = "at " + axis.formatElapsedTime(timing.wallStartMicros());
    return timing.latencyMicros() == Timing.UNKNOWN
        ? start
        : start + String.format(Locale.ROOT, " for %,.1f ms", timing.latencyMicros() / 1e3);
  }

  /**
   * Describes the faults that were active during the write, or during a transaction of a cycle. A
   * read that only shows an order can be hours later, so it does not count.
   */
  public String describeActiveFaults() {
    Set<Long> ranks = new HashSet<>(Set.of(ProofWrites.selectWriter(file.proof()).rank()));
    if (file.proof().claim() instanceof Claim.Cycle cycle) {
      cycle.edges().forEach(edge -> ranks.add(edge.from()));
    }
    List<Timing> timings =
        file.proof().transactions().stream()
            .filter(transaction -> ranks.contains(transaction.rank()))
            .map(ProofTransaction::timing)
            .filter(timing -> timing.wallStartMicros() != Timing.UNKNOWN)
            .toList();
    List<String> labels =
        faults.stream()
            .filter(
                fault ->
                    timings.stream()
                        .anyMatch(
                            timing ->
                                fault.overlapsInterval(
                                    timing.wallStartMicros(),
                                    timing.wallStartMicros()
                                        + Math.max(0, timing.latencyMicros()))))
            .map(FaultView::formatLabel)
            .toList();
    if (labels.size() > MAX_LISTED_FAULTS) {
      return String.join("; ", labels.subList(0, MAX_LISTED_FAULTS))
          + "; and "
          + (labels.size() - MAX_LISTED_FAULTS)
          + " later ones";
    }
    return labels.isEmpty() ? "none" : String.join("; ", labels);
  }
}
