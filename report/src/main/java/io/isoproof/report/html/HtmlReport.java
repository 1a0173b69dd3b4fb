package io.isoproof.report.html;

import io.isoproof.history.HistorySource;
import io.isoproof.report.CheckReport;
import io.isoproof.report.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Writes report.html: one file of bounded size that needs no network. */
public final class HtmlReport {
  public static final String FILE_NAME = "report.html";

  private HtmlReport() {}

  public static void writeReport(CheckReport report, HistorySource history, Path directory)
      throws IOException {
    TextFiles.replaceFile(directory.resolve(FILE_NAME), formatReport(report, history, directory));
  }

  /** Returns the page that {@link #writeReport} writes to {@code directory}. */
  public static String formatReport(CheckReport report, HistorySource history, Path directory) {
    TimeAxis axis = TimeAxis.create(report.runLog(), history);
    List<FaultView> faults =
        report.runLog().getFaults().stream().map(fault -> new FaultView(fault, axis)).toList();
    List<Plot> plots = new ArrayList<>();
    SamplePlots samples =
        new SamplePlots(WorkloadSampler.listSamples(report.runLog(), history), axis);
    plots.add(AnomalyPlot.createPlot(report, axis));
    plots.addAll(samples.createWorkloadPlots());
    plots.add(ClockPlot.createPlot(history.getClockMeasurements(), axis));
    plots.addAll(samples.createRecorderPlots());
    plots.removeIf(plot -> !plot.hasValues());
    AnomalyRenderer anomalies = new AnomalyRenderer(report.historyPath(), directory, axis, faults);
    ReportPage page =
        new ReportPage(
            report,
            axis,
            anomalies.renderGroups(report.listProofFiles()),
            anomalies.renderGroups(report.listPermittedProofFiles()),
            faults,
            plots);
    return Templates.renderTemplate("report.jte", page);
  }
}
