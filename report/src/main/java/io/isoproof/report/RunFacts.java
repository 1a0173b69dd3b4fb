package io.isoproof.report;

import io.isoproof.run.outcome.Coverage;
import io.isoproof.run.outcome.HealthCheck;
import io.isoproof.run.outcome.RunDuration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a run tested. Each component is the field of results.json with the same name.
 *
 * @param clockSkewBound null if the history has no clock measurement
 */
record RunFacts(
    RunDuration duration,
    WorkloadRate rate,
    Coverage coverage,
    List<HealthCheck> health,
    @Nullable SkewBound clockSkewBound) {
  static final String CLOCK_SKEW_LABEL = "Clock-skew bound";

  /** Returns the facts and {@code events} as texts, by their labels. */
  Map<String, String> describeFacts(String sweepDescription, UnplannedEvents events) {
    Map<String, String> facts = new LinkedHashMap<>();
    facts.put("Duration", duration.formatSummary());
    facts.put("Workload", rate.formatSummary());
    facts.put("Coverage", coverage.formatSummary());
    facts.put("Final sweep", sweepDescription);
    facts.put(
        "Health",
        health.isEmpty()
            ? "not checked"
            : Formats.joinNames(
                health.stream().map(check -> check.name() + " " + check.status()).toList()));
    facts.put(
        CLOCK_SKEW_LABEL, clockSkewBound == null ? "not measured" : clockSkewBound.formatSummary());
    facts.putAll(events.describeEvents());
    return facts;
  }
}
