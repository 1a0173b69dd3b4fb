package io.isoproof.report.output;

import io.isoproof.core.storage.DurableFiles;
import io.isoproof.history.HistorySource;
import io.isoproof.history.run.RunHistory;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import io.isoproof.proof.json.JsonDocuments;
import io.isoproof.proof.json.ProofJson;
import io.isoproof.report.CheckReport;
import io.isoproof.report.JunitXml;
import io.isoproof.report.MergedReport;
import io.isoproof.report.ProofFile;
import io.isoproof.report.Report;
import io.isoproof.report.ResultsJson;
import io.isoproof.report.TextFiles;
import io.isoproof.report.html.HtmlReport;
import io.isoproof.report.html.RunIndex;
import io.isoproof.run.state.RunFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Writes a report in every format to an output directory, replacing an earlier report there. */
public final class ReportDirectory {
  private static final String ANNOUNCED_PROOF_SUFFIX = "-announced.json";

  private ReportDirectory() {}

  /**
   * Returns {@code report} with proof paths that none of the user's files in {@code directory} has.
   */
  public static CheckReport avoidUserFiles(CheckReport report, Path directory) throws IOException {
    return report.withReservedPaths(EarlierReport.readReport(directory).listUserFiles(report));
  }

  public static boolean holdsRun(Path directory) {
    return new RunFiles(directory).hasManifest() || RunHistory.isRunDirectory(directory);
  }

  /** Replaces junit.xml with one whose only case has the error {@code message}. */
  public static void writeError(Path directory, String message) throws IOException {
    writeSuite(directory, JunitXml.formatError(message));
  }

  private static void writeSuite(Path directory, String suiteXml) throws IOException {
    Path file = directory.resolve(JunitXml.FILE_NAME);
    Files.deleteIfExists(file); // This succeeds on a full disk too.
    TextFiles.replaceFile(file, suiteXml);
  }

  /** As {@link #writeError}, unless junit.xml already has a failure or an error. */
  public static void ensureError(Path directory, String message) throws IOException {
    ensureProblem(directory, JunitXml.formatError(message));
  }

  /** Replaces junit.xml with {@code suiteXml}, unless it already has a failure or an error. */
  public static void ensureProblem(Path directory, String suiteXml) throws IOException {
    if (!JunitXml.hasProblem(directory.resolve(JunitXml.FILE_NAME))) {
      writeSuite(directory, suiteXml);
    }
  }

  /** Deletes an earlier report whose verdict is valid, or that passes with known anomalies. */
  public static void deleteValidReport(Path directory) throws IOException {
    EarlierReport earlier = EarlierReport.readReport(directory);
    if (earlier.isValid()) {
      earlier.deleteFiles();
    }
  }

  /**
   * Writes results.json last, so its presence shows that the other files are complete.
   *
   * @param report a result of {@link #avoidUserFiles}
   */
  public static void writeReport(CheckReport report, HistorySource history, Path directory)
      throws IOException {
    Files.createDirectories(directory.resolve(ProofFile.DIRECTORY));
    writeFiles(
        report,
        () -> HtmlReport.formatReport(report, history, directory),
        report.listAllProofFiles(),
        directory);
  }

  /** Writes a proof of an unfinished check. The next report that proves an anomaly deletes it. */
  public static void writeAnnouncedProof(Proof proof, Path directory) throws IOException {
    Files.createDirectories(directory.resolve(ProofFile.DIRECTORY));
    TextFiles.replaceFile(
        resolveAnnouncedProof(proof.type(), directory),
        JsonDocuments.indentDocument(ProofJson.toJsonTree(proof)));
  }

  /** Returns whether {@code directory} has a file of {@link #writeAnnouncedProof}. */
  public static boolean hasAnnouncedProof(Path directory) {
    return Stream.of(AnomalyType.values())
        .anyMatch(type -> Files.exists(resolveAnnouncedProof(type, directory)));
  }

  private static Path resolveAnnouncedProof(AnomalyType type, Path directory) {
    return directory.resolve(ProofFile.DIRECTORY, type + ANNOUNCED_PROOF_SUFFIX);
  }

  /** Writes the files of the whole run, which link to those in the cells' subdirectories. */
  public static void writeReport(MergedReport report, Path directory) throws IOException {
    Files.createDirectories(directory);
    writeFiles(report, () -> HtmlReport.formatReport(report), List.of(), directory);
  }

  /** An earlier report that does not pass stays until every new file has been written. */
  private static void writeFiles(
      Report report, Supplier<String> page, List<ProofFile> proofFiles, Path directory)
      throws IOException {
    deleteValidReport(directory);
    Path staging = Files.createTempDirectory(directory, ".report");
    try {
      CompletableFuture<String> html = CompletableFuture.supplyAsync(page);
      CompletableFuture<JsonDocuments.Content> json =
          CompletableFuture.supplyAsync(() -> ResultsJson.encodeReport(report));
      writeProofs(proofFiles, staging);
      TextFiles.replaceFile(staging.resolve(HtmlReport.FILE_NAME), html.join());
      TextFiles.replaceFile(staging.resolve(JunitXml.FILE_NAME), JunitXml.formatReport(report));
      TextFiles.replaceFile(staging.resolve(ResultsJson.FILE_NAME), json.join());
      installReport(staging, directory);
    } finally {
      DurableFiles.deleteRecursively(staging);
    }
    if (report.isRun()) {
      RunIndex.refreshParentIndex(directory);
    }
  }

  /**
   * Replaces the report in {@code directory} with the one in {@code staging}. The user's files
   * stay, and one that has the path of a new proof is renamed.
   */
  public static void installReport(Path staging, Path directory) throws IOException {
    EarlierReport next = EarlierReport.readReport(staging);
    List<String> proofPaths = next.listPaths();
    for (String path : proofPaths) {
      Files.createDirectories(directory.resolve(path).getParent());
    }
    EarlierReport earlier = EarlierReport.readReport(directory);
    if (holdsRun(directory)) {
      earlier.archiveUnlessRepeated(next);
    }
    earlier.deleteFiles();
    for (String path : proofPaths) {
      renameConflictingFile(directory.resolve(path), staging.resolve(path));
    }
    for (String path :
        Stream.concat(
                proofPaths.stream(),
                Stream.of(HtmlReport.FILE_NAME, JunitXml.FILE_NAME, ResultsJson.FILE_NAME))
            .filter(candidate -> Files.exists(staging.resolve(candidate)))
            .toList()) {
      Files.move(
          staging.resolve(path), directory.resolve(path), StandardCopyOption.REPLACE_EXISTING);
    }
    if (!next.listAnomalyDigests().isEmpty()) {
      for (AnomalyType type : AnomalyType.values()) {
        Files.deleteIfExists(resolveAnnouncedProof(type, directory));
      }
    }
  }

  private static void renameConflictingFile(Path file, Path replacement) throws IOException {
    if (Files.isRegularFile(file) && Files.mismatch(file, replacement) >= 0) {
      int number = 1;
      while (Files.exists(Path.of(file + "." + number))) {
        number++;
      }
      Files.move(file, Path.of(file + "." + number));
    }
  }

  private static void writeProofs(List<ProofFile> files, Path directory) throws IOException {
    for (ProofFile file : files) {
      Path path = directory.resolve(file.path());
      Files.createDirectories(path.getParent());
      ProofJson.writeProof(file.proof(), path);
    }
  }
}
