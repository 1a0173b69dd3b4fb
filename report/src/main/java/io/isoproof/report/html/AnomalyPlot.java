package io.isoproof.report.html;

import io.isoproof.history.Timing;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Claim;
import io.isoproof.proof.Proof;
import io.isoproof.report.CheckReport;
import io.isoproof.report.ProofFile;
import io.isoproof.report.html.Plot.Series;
import java.util.Comparator;
import java.util.List;

/** Plots when the reported examples of each forbidden anomaly type occurred. */
final class AnomalyPlot {
  private AnomalyPlot() {}

  static Plot createPlot(CheckReport report, TimeAxis axis) {
    List<Proof> proofs =
        report.listProofFiles().stream()
            .map(ProofFile::proof)
            .filter(proof -> findWallMicros(proof) != Timing.UNKNOWN)
            .sorted(Comparator.comparingLong(AnomalyPlot::findWallMicros))
            .toList();
    List<AnomalyType> types = proofs.stream().map(Proof::type).distinct().sorted().toList();
    return new Plot(
        "Anomalies (the reported examples, not every occurrence)",
        Plot.Style.MARKERS,
        proofs.stream().map(proof -> axis.toSeconds(findWallMicros(proof))).toList(),
        types.stream()
            .map(
                type ->
                    Series.create(
                        type.toString(),
                        "red",
                        proofs,
                        proof -> proof.type() == type ? types.indexOf(type) : Double.NaN))
            .toList());
  }

  /** Returns the start of the first transaction; for a lost write, of the writer. */
  private static long findWallMicros(Proof proof) {
    return proof.transactions().stream()
        .filter(
            transaction ->
                !(proof.claim() instanceof Claim.LostWrite lost)
                    || lost.writer() == transaction.rank())
        .mapToLong(transaction -> transaction.timing().wallStartMicros())
        .findFirst()
        .orElse(Timing.UNKNOWN);
  }
}
