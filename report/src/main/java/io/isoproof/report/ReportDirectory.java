package io.isoproof.report;

import io.isoproof.history.HistorySource;
import io.isoproof.proof.json.ProofJson;
import io.isoproof.report.html.HtmlReport;
import io.isoproof.report.html.RunIndex;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes a report in every format to an output directory, replacing an earlier report there. */
public final class ReportDirectory {
  private ReportDirectory() {}

  /** Writes results.json last, so its presence shows that the other files are complete. */
  public static void writeReport(CheckReport report, HistorySource history, Path directory)
      throws IOException {
    Files.createDirectories(directory.resolve(ProofFile.DIRECTORY));
    Files.deleteIfExists(directory.resolve(ResultsJson.FILE_NAME));
    deleteProofs(directory.resolve(ProofFile.DIRECTORY));
    deleteProofs(directory.resolve(ProofFile.PERMITTED_DIRECTORY));
    CompletableFuture<String> html =
        CompletableFuture.supplyAsync(() -> HtmlReport.formatReport(report, history, directory));
    CompletableFuture<String> json =
        CompletableFuture.supplyAsync(() -> ResultsJson.formatReport(report));
    writeProofs(report.listProofFiles(), directory);
    writeProofs(report.listPermittedProofFiles(), directory);

    TextFiles.replaceFile(directory.resolve(JunitXml.FILE_NAME), JunitXml.formatReport(report));
    TextFiles.replaceFile(directory.resolve(HtmlReport.FILE_NAME), html.join());
    TextFiles.replaceFile(directory.resolve(ResultsJson.FILE_NAME), json.join());
    if (report.isRun()) {
      RunIndex.refreshParentIndex(directory);
    }
  }

  private static void writeProofs(List<ProofFile> files, Path directory) throws IOException {
    for (ProofFile file : files) {
      Path path = directory.resolve(file.path());
      Files.createDirectories(path.getParent());
      ProofJson.writeProof(file.proof(), path);
    }
  }

  /** Deletes the proofs of an earlier report, and no other file. */
  private static void deleteProofs(Path proofDirectory) throws IOException {
    if (!Files.isDirectory(proofDirectory)) {
      return;
    }
    try (DirectoryStream<Path> files = Files.newDirectoryStream(proofDirectory)) {
      for (Path file : files) {
        if (ProofFile.isGeneratedName(file.getFileName().toString())) {
          Files.delete(file);
        }
      }
    }
  }
}
