package io.isoproof.report.output;

import io.isoproof.checker.Verdict;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.report.ProofFile;
import io.isoproof.report.ResultsJson;
import io.isoproof.report.explain.KeyTimelines;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Stages the results that another machine has written, so that they destroy no stored proof. */
public record FetchedResults(Path runDirectory) {
  /** Returns an empty directory for the files. */
  public Path createStagingDirectory() throws IOException {
    DurableFiles.deleteRecursively(resolveStagingDirectory());
    return Files.createDirectory(resolveStagingDirectory());
  }

  /**
   * Replaces the run's report with the staged one, unless only the run's proves an anomaly and the
   * staged one has no verdict.
   *
   * @param proofsOnly whether to add only the staged proofs, and replace nothing
   * @return whether the run's report was kept in place of a staged one
   */
  public boolean installResults(boolean proofsOnly) throws IOException {
    Path staging = resolveStagingDirectory();
    boolean hasReport = !proofsOnly && Files.exists(staging.resolve(ResultsJson.FILE_NAME));
    boolean keepsReport = hasReport && isStoredReportBetter();
    if (hasReport && !keepsReport) {
      ReportDirectory.installReport(staging, runDirectory);
      Path timelines = staging.resolve(KeyTimelines.FILE_NAME);
      if (Files.exists(timelines)) {
        Files.move(
            timelines,
            runDirectory.resolve(KeyTimelines.FILE_NAME),
            StandardCopyOption.REPLACE_EXISTING);
      }
    } else {
      addProofs(); // A check that did not finish leaves only the proofs that it announced.
    }
    DurableFiles.deleteRecursively(staging);
    return keepsReport;
  }

  private boolean isStoredReportBetter() throws IOException {
    EarlierReport staged = EarlierReport.readReport(resolveStagingDirectory());
    return staged.verdict() == Verdict.UNKNOWN
        && staged.listAnomalyDigests().isEmpty()
        && !EarlierReport.readReport(runDirectory).listAnomalyDigests().isEmpty();
  }

  private void addProofs() throws IOException {
    for (Path proof :
        DurableFiles.listDirectory(resolveStagingDirectory().resolve(ProofFile.DIRECTORY))) {
      Path target = runDirectory.resolve(ProofFile.DIRECTORY).resolve(proof.getFileName());
      if (proof.toString().endsWith(".json") && !Files.exists(target)) {
        Files.createDirectories(target.getParent());
        Files.move(proof, target);
      }
    }
  }

  private Path resolveStagingDirectory() {
    return runDirectory.resolve("results.partial");
  }
}
