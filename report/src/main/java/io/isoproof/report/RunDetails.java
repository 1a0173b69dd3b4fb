package io.isoproof.report;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;
import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.isoproof.run.log.ControlRecord.PhaseStarted;
import io.isoproof.run.log.ControlRecord.ProcessExited;
import io.isoproof.run.log.ControlRecord.RecorderReplaced;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultSkipped;
import io.isoproof.run.log.MachineRecord.LostMachine;
import io.isoproof.run.log.NodeInterval;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.outcome.Coverage;
import io.isoproof.run.outcome.HealthCheck;
import io.isoproof.run.outcome.RunDuration;
import io.isoproof.run.outcome.RunEvidence;
import io.isoproof.run.outcome.TransactionCounts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The fields of results.json that only a run has. {@link DetailsMerger} combines those of cells.
 *
 * @param cells empty for a single history
 * @param duration null if no cell has a result, as is {@code coverage}
 * @param latency null if no transaction completed
 * @param clockSkewBound null if the history has no clock measurement
 * @param convergence null without a final sweep
 * @param timeToVerdict {@code total-millis} and its parts; empty until the coordinator adds them
 */
public record RunDetails(
    RunIdentity run,
    @JsonInclude(NON_EMPTY) List<CellRow> cells,
    List<ClusterRow> clusters,
    @JsonInclude(NON_NULL) @Nullable RunDuration duration,
    @JsonInclude(NON_NULL) @Nullable Coverage coverage,
    TransactionCounts workload,
    List<HealthCheck> health,
    long nodeMachineCount,
    long lostNodeMachineCount,
    WorkloadRate rate,
    @JsonInclude(NON_NULL) @Nullable TransactionLatency latency,
    @Nullable SkewBound clockSkewBound,
    List<CellScoped<FaultRecord>> faults,
    List<CellScoped<NodeInterval>> interruptions,
    List<CellScoped<ProcessExited>> processExits,
    List<CellScoped<RecorderReplaced>> recorderReplacements,
    List<CellScoped<FaultSkipped>> skippedFaults,
    List<CellScoped<LostMachine>> lostMachines,
    List<CellScoped<LostMachine>> returnedMachines,
    @JsonInclude(NON_NULL) @Nullable Convergence convergence,
    List<CellScoped<PhaseStarted>> phases,
    List<CellScoped<RoleSummary>> resourceUsage,
    @JsonInclude(NON_EMPTY) Map<String, Long> timeToVerdict) {
  public RunDetails {
    workload = Objects.requireNonNullElse(workload, TransactionCounts.EMPTY); // Earlier releases.
  }

  static RunDetails collectDetails(CheckReport report, RunEvidence evidence) {
    RunLog log = report.runLog();
    return new RunDetails(
        RunIdentity.identifyRun(log),
        List.of(),
        ClusterRow.listRows(report, evidence),
        evidence.duration(),
        evidence.coverage(),
        evidence.transactionCounts(),
        evidence.health(),
        evidence.nodeMachineCount(),
        evidence.lostNodeMachineCount(),
        WorkloadRate.measureRate(report, evidence),
        TransactionLatency.summarizeSamples(log.getSamples()).orElse(null),
        report.skewBound(),
        CellScoped.wrapValues(log.getFaults()),
        CellScoped.wrapValues(log.getNodeTimeline().listInterruptions()),
        CellScoped.wrapValues(log.getProcessExits()),
        CellScoped.wrapValues(log.getRecorderReplacements()),
        CellScoped.wrapValues(log.getSkippedFaults()),
        CellScoped.wrapValues(log.getMachines().getLostMachines()),
        CellScoped.wrapValues(log.getMachines().listReturnedMachines()),
        Convergence.summarizeSweeps(log.listSweeps()).orElse(null),
        CellScoped.wrapValues(log.getPhases()),
        CellScoped.wrapValues(RoleSummary.summarizeRoles(log.getSamples())),
        Map.of());
  }

  boolean hasIdentity() {
    return Objects.nonNull(run);
  }

  public List<FaultRecord> listFaults() {
    return CellScoped.unwrapValues(faults);
  }

  @JsonProperty(value = "untested", access = JsonProperty.Access.READ_ONLY)
  List<String> listUntestedNames() {
    return listUntested().stream().map(FaultCoverage.Subject::name).toList();
  }

  private List<FaultCoverage.Subject> listUntested() {
    return FaultCoverage.listUntested(
        listFaults(), clusters.stream().mapToInt(ClusterRow::nodeCount).max().orElse(0));
  }

  /** Returns what the run tested, and its unplanned events, as texts, by their labels. */
  Map<String, String> describeFacts(String sweepDescription) {
    Map<String, String> facts = new LinkedHashMap<>();
    if (duration == null || coverage == null) {
      return facts;
    }
    facts.put("Duration", duration.formatSummary());
    facts.put("Workload", rate.formatSummary());
    facts.put("Coverage", coverage.formatSummary());
    facts.putAll(TransactionFacts.describeCounts(workload, clusters.size() > 1));
    if (!listUntested().isEmpty()) {
      facts.put("Untested", FaultCoverage.formatSubjects(listUntested()));
    }
    ContextFacts.describeVersions(clusters).ifPresent(text -> facts.put("Versions", text));
    facts.put("Final sweep", sweepDescription);
    facts.put(
        "Health",
        health.isEmpty()
            ? "not checked"
            : Formats.joinNames(
                health.stream().map(check -> check.name() + " " + check.status()).toList()));
    facts.put(
        "Clock-skew bound",
        clockSkewBound == null
            ? "not measured"
            : clockSkewBound.formatSummary()
                + (cells.isEmpty() ? "" : ", each the highest of any cell"));
    facts.putAll(UnplannedEvents.describeEvents(this));
    return facts;
  }
}
