package io.isoproof.report;

import io.isoproof.report.JunitXml.Status;
import io.isoproof.report.JunitXml.TestCase;
import io.isoproof.run.incident.KnownAnomalyResult;

/**
 * The texts of one declaration in {@code known-anomalies}.
 *
 * @param isExact whether its count is not a lower bound
 * @param namesClusters whether the run has several clusters
 */
public record KnownAnomalyRow(KnownAnomalyResult result, boolean isExact, boolean namesClusters) {
  public String formatSubject() {
    return result.declaration().formatSubject();
  }

  /** Returns how often it occurred, and what follows from that. */
  public String formatOccurrence() {
    if (result.status() == KnownAnomalyResult.Status.ABSENT) {
      return "did not occur. If it is fixed, remove its declaration";
    }
    return AnomalyTotal.formatAmount(result.declaration().type(), result.count(), isExact)
        + "; "
        + (namesClusters ? "in " + result.cluster() + ", " : "")
        + result.formatRate()
        + (result.keysWithoutEdges().isEmpty()
            ? ""
            : ". These keys have no edges, so a cycle through them goes unnoticed: "
                + Formats.abbreviateList(result.keysWithoutEdges()));
  }

  /** Returns a line for the terminal. */
  String formatText() {
    return "Known %s (%s): %s"
        .formatted(formatSubject(), result.declaration().issue(), formatOccurrence());
  }

  /** {@code exceededStatus} is that of a case that does not pass. */
  TestCase createCase(Status exceededStatus) {
    Status status =
        switch (result.status()) {
          case ABSENT -> Status.SKIPPED;
          case OCCURRED -> Status.PASSED;
          case EXCEEDED -> exceededStatus;
        };
    return new TestCase(
        "known " + formatSubject(), status, formatOccurrence(), result.declaration().issue());
  }
}
