package io.isoproof.report.html;

import static io.isoproof.report.Formats.formatCount;

import io.isoproof.checker.CheckStatistics;
import io.isoproof.report.CheckReport;
import io.isoproof.run.log.ControlRecord.SweepEnded;
import io.isoproof.run.log.ConvergenceSampled;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.RunLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The figures that say how much a history could have revealed. */
public final class Coverage {
  /** One figure, with a sentence that says how to read it. */
  public record Figure(String name, String value, String meaning) {}

  private Coverage() {}

  public static List<Figure> listFigures(CheckReport report) {
    List<Figure> figures = new ArrayList<>(listHistoryFigures(report.result().statistics()));
    if (report.isRun()) {
      figures.addAll(listRunFigures(report.runLog()));
    }
    return figures;
  }

  private static List<Figure> listHistoryFigures(CheckStatistics statistics) {
    return List.of(
        new Figure(
            "Committed transactions",
            formatShare(statistics.okCount(), statistics.transactionCount()),
            "Only committed transactions can form a cycle."),
        new Figure(
            "Indeterminate, proven committed",
            formatShare(statistics.indeterminateCommittedCount(), statistics.indeterminateCount()),
            "A read returned one of their appends. The others are left out of the check."),
        new Figure(
            "Contended reads",
            formatShare(statistics.staleReadCount(), statistics.readCount()),
            "Reads that raced with an append to their key. With few, isolation was hardly tested."),
        new Figure(
            "Dependencies",
            formatCount(statistics.dependencyCount())
                + " on "
                + formatCount(statistics.keyCount())
                + " keys",
            "Orderings between transactions that the reads revealed."),
        new Figure(
            "Appends that no read saw",
            formatShare(statistics.unreadAppendCount(), statistics.appendCount()),
            "Their order among themselves is unknown, so an anomaly in it goes unnoticed."));
  }

  private static List<Figure> listRunFigures(RunLog runLog) {
    List<FaultRecord> faults = runLog.getFaults();
    return List.of(
        new Figure(
            "Faults that had no effect",
            formatShare(faults.stream().filter(fault -> !fault.effective()).count(), faults.size()),
            "No agent confirmed an effect, so they tested nothing."),
        new Figure(
            "Final sweep",
            runLog.findSweep().map(Coverage::describeSweep).orElse("not run"),
            "It reads every key after the last heal. Without it, lost writes can go unnoticed."),
        new Figure(
            "Keys that each node answered for",
            runLog.findConvergence().map(Coverage::describeSample).orElse("not measured"),
            "The sample of the convergence check. A node may lack appends to other keys."));
  }

  private static String describeSample(ConvergenceSampled sample) {
    long minKeyCount =
        sample.nodes().stream()
            .mapToLong(ConvergenceSampled.NodeSample::readKeyCount)
            .min()
            .orElse(0);
    return Limits.truncateText(
        "at least "
            + formatShare(minKeyCount, sample.keyCount())
            + (sample.exemptNodes().isEmpty()
                ? ""
                : "; exempt: " + String.join(", ", sample.exemptNodes())));
  }

  private static String describeSweep(SweepEnded sweep) {
    return sweep.failure() == null
        ? String.format(Locale.ROOT, "complete in %.1f s", sweep.durationMillis() / 1e3)
        : Limits.truncateText("incomplete: " + sweep.failure());
  }

  private static String formatShare(long count, long total) {
    String share = formatCount(count) + " of " + formatCount(total);
    return total == 0
        ? share
        : share + String.format(Locale.ROOT, " (%.1f%%)", 100.0 * count / total);
  }
}
