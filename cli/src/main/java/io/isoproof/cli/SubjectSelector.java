package io.isoproof.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.isoproof.history.HistorySource;
import io.isoproof.history.run.RunHistory;
import io.isoproof.proof.InvalidProofException;
import io.isoproof.proof.Proof;
import io.isoproof.proof.json.ProofJson;
import io.isoproof.proof.verify.ProofVerifier;
import io.isoproof.report.CellScoped;
import io.isoproof.report.CheckReport;
import io.isoproof.report.IncidentRow;
import io.isoproof.report.ProofFile;
import io.isoproof.report.ResultsJson;
import io.isoproof.report.RunResults;
import io.isoproof.report.explain.BugSubject;
import io.isoproof.report.output.ReportDirectory;
import io.isoproof.run.incident.Incident;
import io.isoproof.run.outcome.Finding;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.state.RunFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Chooses what {@code isoproof explain} is about. It writes nothing. Owned by one thread. */
final class SubjectSelector {
  /** A subject and the directory of its history, which in a run with cells is one cell's. */
  record Selection(Path directory, BugSubject subject) {}

  private final Path run;
  private final RunResults results;

  /** The proofs of a check that this command had to repeat, by their paths in its results. */
  private final Map<String, Proof> recheckedProofs = new HashMap<>();

  SubjectSelector(Path run) throws IOException {
    if (!Files.isDirectory(run) || !ReportDirectory.holdsRun(run)) {
      throw new BadInputException(
          run
              + " is not a run directory."
              + (Files.isRegularFile(run)
                  ? " A proof follows its run, as in 'isoproof explain RUN PROOF'. For a Jepsen history, run 'isoproof import' first."
                  : ""));
    }
    this.run = run;
    results = loadResults(run, recheckedProofs);
  }

  /** Returns the proof at {@code proofPath}, or else the first incident or finding. */
  Selection selectSubject(@Nullable Path proofPath) throws IOException {
    if (proofPath != null) {
      return selectProof(proofPath);
    }
    if (!results.incidents().isEmpty() && !hasOnlyKnownIncidentsBesideAFailure()) {
      List<String> paths = results.incidents().getFirst().value().proofs();
      return selectIncident(0, paths.isEmpty() ? null : loadListedProof(paths.getFirst()));
    }
    // The results of an earlier release have proofs, but no incidents.
    Optional<String> firstPath =
        results.proofFiles().keySet().stream()
            .filter(path -> !path.contains(ProofFile.PERMITTED_DIRECTORY + "/"))
            .findFirst();
    if (firstPath.isPresent() && results.incidents().isEmpty()) {
      return selectProof(run.resolve(firstPath.get()));
    }
    if (results.findings().isEmpty()) {
      throw new BadInputException(
          run + " has no anomaly and no finding, so there is nothing to explain.");
    }
    CellScoped<Finding> finding = results.findings().getFirst();
    Path directory = resolveCell(finding.cell());
    return new Selection(
        directory, new BugSubject(loadCellResults(directory), null, null, finding.value()));
  }

  /** The first finding then explains the exit code. Known incidents come last. */
  private boolean hasOnlyKnownIncidentsBesideAFailure() {
    return results.incidents().getFirst().value().known()
        && !results.outcome().isPassing()
        && results.outcome() != RunOutcome.Kind.INVALID;
  }

  private Selection selectProof(Path proofPath) throws IOException {
    Path file = Files.exists(run.resolve(proofPath)) ? run.resolve(proofPath) : proofPath;
    Proof proof = readProof(file);
    String digest = ProofFile.computeDigest(file);
    Optional<String> listedPath =
        results.proofFiles().keySet().stream()
            .filter(path -> digest.equals(results.proofFiles().get(path)))
            .findFirst();
    if (listedPath.isEmpty() && !file.toRealPath().startsWith(run.toRealPath())) {
      throw new BadInputException(proofPath + " is not one of the proofs of " + run + ".");
    }
    for (int index = 0; index < results.incidents().size(); index++) {
      if (listedPath
          .filter(results.incidents().get(index).value().proofs()::contains)
          .isPresent()) {
        return selectIncident(index, proof);
      }
    }
    Path directory =
        DividedRun.findRun(run)
            .map(divided -> divided.findCellOfProof(listedPath.map(run::resolve).orElse(file)))
            .orElse(run);
    return new Selection(directory, new BugSubject(loadCellResults(directory), proof, null, null));
  }

  private Selection selectIncident(int index, @Nullable Proof proof) throws IOException {
    CellScoped<Incident> incident = results.incidents().get(index);
    Path directory = resolveCell(incident.cell());
    RunResults cellResults = loadCellResults(directory);
    Long originMillis =
        cellResults
            .findDetails()
            .map(details -> details.run().workloadStartTimeMillis())
            .orElse(null);
    return new Selection(
        directory,
        new BugSubject(
            cellResults,
            proof,
            new IncidentRow(index + 1, incident.value(), /* namesClusters= */ false, originMillis),
            null));
  }

  private Proof loadListedProof(String path) {
    Proof proof = recheckedProofs.get(path);
    return proof != null ? proof : readProof(run.resolve(path));
  }

  private static Proof readProof(Path file) {
    try {
      Proof proof = ProofJson.readProof(file);
      ProofVerifier.verifyProof(proof);
      return proof;
    } catch (InvalidProofException | IOException exception) {
      throw FileErrors.createBadInput(file, exception);
    }
  }

  private Path resolveCell(@Nullable String cellName) {
    return cellName == null ? run : run.resolve(RunFiles.formatCellPath(cellName));
  }

  private RunResults loadCellResults(Path directory) throws IOException {
    return directory.equals(run) ? results : loadResults(directory, new HashMap<>());
  }

  /** Checks the history again if the stored results are absent, or from before the incidents. */
  private static RunResults loadResults(Path directory, Map<String, Proof> proofsByPath)
      throws IOException {
    Path file = directory.resolve(ResultsJson.FILE_NAME);
    RunResults stored = null;
    try {
      stored = Files.exists(file) ? ResultsJson.readResults(directory) : null;
    } catch (JsonProcessingException exception) {
      throw new BadInputException(
          "%s is damaged: %s. 'isoproof report %s' writes it again."
              .formatted(file, exception.getOriginalMessage(), directory));
    }
    boolean hasHistory = RunHistory.isRunDirectory(directory);
    if (stored != null && (!hasHistory || isCurrent(stored))) {
      return stored;
    }
    if (!hasHistory) {
      throw new BadInputException(
          "%s has neither results nor a history. If its run was interrupted, run 'isoproof heal' first."
              .formatted(directory));
    }
    System.err.println(
        "isoproof: checking " + directory + ", because it has no results of this release.");
    try (HistorySource history = RunHistory.open(directory)) {
      CheckReport report =
          new HistoryCheck(
                  directory.toString(),
                  null,
                  OutputFormat.TEXT,
                  new PrintWriter(Writer.nullWriter()))
              .checkHistory(history, UnaryOperator.identity());
      report.listProofFiles().forEach(proof -> proofsByPath.put(proof.path(), proof.proof()));
      return RunResults.summarizeReport(report);
    }
  }

  private static boolean isCurrent(RunResults results) {
    return results
        .findDetails()
        .map(details -> details.run().workloadStartTimeMillis() != null)
        .orElse(results.anomalyTypes().isEmpty() || !results.incidents().isEmpty());
  }
}
