package io.isoproof.report.html;

import io.isoproof.history.HistorySource;
import io.isoproof.report.CheckReport;
import io.isoproof.report.MergedReport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Formats report.html: one file of bounded size that needs no network. */
public final class HtmlReport {
  public static final String FILE_NAME = "report.html";

  private HtmlReport() {}

  /** Returns the page of a run with cells, which links to the cells' own pages. */
  public static String formatReport(MergedReport report) {
    return Templates.renderTemplate("mergedReport.jte", report);
  }

  /** Returns the page for a file in {@code directory}. */
  public static String formatReport(CheckReport report, HistorySource history, Path directory) {
    TimeAxis axis = new TimeAxis(report.period().startMillis() * 1000);
    List<FaultView> faults =
        report.runLog().getFaults().stream().map(fault -> new FaultView(fault, axis)).toList();
    List<Plot> plots = new ArrayList<>();
    SamplePlots samples =
        new SamplePlots(WorkloadSampler.listSamples(report.runLog(), history), axis);
    plots.add(AnomalyPlot.createPlot(report, axis));
    if (report.isRun()) {
      plots.add(PrimaryPlot.createPlot(report));
    }
    plots.addAll(samples.createWorkloadPlots());
    plots.add(ClockPlot.createPlot(history.getClockMeasurements(), axis));
    plots.addAll(samples.createRecorderPlots());
    plots.removeIf(plot -> !plot.hasValues());
    AnomalyRenderer anomalies = new AnomalyRenderer(report, directory, axis, faults);
    ReportPage page =
        new ReportPage(
            report,
            axis,
            anomalies.renderGroups(report.listProofsByIncident()),
            anomalies.renderGroups(report.listPermittedProofFiles()),
            faults,
            plots);
    return Templates.renderTemplate("report.jte", page);
  }
}
