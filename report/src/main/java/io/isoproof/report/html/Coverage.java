package io.isoproof.report.html;

import static io.isoproof.report.Formats.formatCount;

import io.isoproof.checker.CheckStatistics;
import io.isoproof.report.CheckReport;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.ClusterSwept.NodeResult;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.RunLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalLong;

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
            describeSweeps(runLog.listSweeps()),
            "It reads every key after the last heal. Without it, lost writes can go unnoticed."),
        new Figure(
            "Keys that each node answered for",
            describeSample(runLog.listSweeps()),
            "The convergence check covers these keys. A node may lack appends to any other."));
  }

  private static String describeSample(List<ClusterSwept> sweeps) {
    List<NodeResult> nodes = sweeps.stream().flatMap(sweep -> sweep.nodes().stream()).toList();
    List<String> exemptNodes =
        nodes.stream()
            .filter(node -> node.status() == ClusterSwept.Status.EXEMPT)
            .map(NodeResult::node)
            .toList();
    OptionalLong minKeyCount =
        nodes.stream()
            .filter(node -> node.status() != ClusterSwept.Status.EXEMPT)
            .mapToLong(NodeResult::readKeyCount)
            .min();
    long keyCount = sweeps.stream().mapToLong(ClusterSwept::keyCount).max().orElse(0);
    return minKeyCount.isEmpty()
        ? "not measured"
        : Limits.truncateText(
            "at least "
                + formatShare(minKeyCount.getAsLong(), keyCount)
                + (exemptNodes.isEmpty() ? "" : "; exempt: " + String.join(", ", exemptNodes)));
  }

  private static String describeSweeps(List<ClusterSwept> sweeps) {
    List<String> failures =
        sweeps.stream().map(ClusterSwept::failure).filter(Objects::nonNull).distinct().toList();
    if (!failures.isEmpty()) {
      return Limits.truncateText("incomplete: " + String.join("; ", failures));
    }
    return sweeps.stream()
        .map(ClusterSwept::durationMillis)
        .max(Long::compare)
        .map(millis -> String.format(Locale.ROOT, "complete in %.1f s", millis / 1e3))
        .orElse("not run");
  }

  private static String formatShare(long count, long total) {
    String share = formatCount(count) + " of " + formatCount(total);
    return total == 0
        ? share
        : share + String.format(Locale.ROOT, " (%.1f%%)", 100.0 * count / total);
  }
}
