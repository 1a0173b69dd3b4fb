package io.isoproof.report.html;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.isoproof.checker.Verdict;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.OrderScope;
import io.isoproof.proof.ViolatedModels;
import io.isoproof.report.CheckReport;
import io.isoproof.report.Formats;
import io.isoproof.report.ProofFile;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ControlRecord.CoordinatorStarted;
import io.isoproof.run.outcome.ProofClusters;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** The model of report.jte. */
public record ReportPage(
    CheckReport report,
    TimeAxis axis,
    List<AnomalyGroup> anomalies,
    List<AnomalyGroup> permittedAnomalies,
    List<FaultView> faults,
    List<Plot> plots) {

  public String getName() {
    return report
        .findDetails()
        .map(details -> details.run().formatTitle())
        .orElse(report.historyPath());
  }

  private String formatVerdict() {
    return Formats.formatVerdict(report.result().verdict());
  }

  /** Returns short facts that identify the history. */
  public List<String> listFacts() {
    List<String> facts = new ArrayList<>();
    facts.add(
        Formats.formatCount(report.result().statistics().transactionCount()) + " transactions");
    report.runLog().findRunStart().map(ReportPage::listRunFacts).ifPresent(facts::addAll);
    return facts;
  }

  public static String describeScope(OrderScope scope) {
    return switch (scope) {
      case NONE -> "By reads and appends alone";
      case PROCESS -> "With each client's own order";
      case REALTIME -> "With real-time order";
    };
  }

  public List<ConsistencyModel> listModels(OrderScope scope) {
    return ConsistencyModel.listReportedModels(report.result().models()).stream()
        .filter(model -> model.getOrderScope() == scope)
        .toList();
  }

  /** Returns valid, invalid, unknown or unchecked. A proof also decides models never checked. */
  public String formatModelVerdict(ConsistencyModel model) {
    Verdict verdict = report.result().modelVerdicts().get(model);
    if (verdict != null) {
      return Formats.formatVerdict(verdict);
    }
    ViolatedModels violated = report.result().violatedModels();
    return violated.not().contains(model) || violated.alsoNot().contains(model)
        ? formatVerdict()
        : "unchecked";
  }

  /** Returns the input of report.js. */
  public String formatPlotJson() {
    // The faults of all clusters together would shade the whole plot.
    List<Integer> clusterIndexes =
        ProofClusters.listClusterIndexes(
            report.runLog(), report.findLeadingProof().map(ProofFile::proof).stream());
    List<FaultView.Band> bands =
        faults.stream()
            .filter(fault -> fault.affectsAnyCluster(clusterIndexes))
            .filter(fault -> fault.record().effective())
            .limit(Limits.MAX_FAULT_BANDS)
            .map(FaultView::createBand)
            .toList();
    try {
      return new JsonMapper().writeValueAsString(new PlotData(plots, bands));
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static List<String> listRunFacts(CoordinatorStarted start) {
    TestConfiguration configuration = start.configuration();
    return List.of(
        configuration.database().plugin()
            + " on "
            + configuration.database().formatNodeCount()
            + " nodes",
        configuration.workload().workerCount() + " workers",
        "seed " + configuration.seed(),
        "started " + TimeAxis.formatCalendarTime(start.timeMillis() * 1000));
  }

  record PlotData(List<Plot> plots, List<FaultView.Band> bands) {}
}
