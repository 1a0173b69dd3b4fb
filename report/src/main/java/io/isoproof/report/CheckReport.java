package io.isoproof.report;

import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Verdict;
import io.isoproof.proof.AnomalyType;
import io.isoproof.run.log.RunLog;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Everything that the output formats state about one history.
 *
 * @param historyPath the run directory or file, as the user can pass it to a command
 * @param result the checker's result; a valid one becomes unknown if the run tested too little, and
 *     so does one whose only anomalies are lost writes that were not reread
 * @param runLog empty for a history that no run recorded
 */
public record CheckReport(String historyPath, CheckResult result, RunLog runLog) {
  public CheckReport {
    if (result.verdict() == Verdict.INVALID
        && result.proofs().keySet().equals(Set.of(AnomalyType.LOST_WRITE))) {
      result = runLog.findRereadFailure().map(result::withUnknownVerdict).orElse(result);
    }
    List<String> unknownReasons = runLog.findUnknownReasons();
    if (result.verdict() != Verdict.INVALID && !unknownReasons.isEmpty()) {
      String checkerReason = result.verdict() == Verdict.UNKNOWN ? result.reason() + " " : "";
      result = result.withUnknownVerdict(checkerReason + String.join(" ", unknownReasons));
    }
  }

  public boolean isRun() {
    return runLog.findRunStart().isPresent();
  }

  /** Returns the proofs of the anomalies that the checked models forbid. */
  public List<ProofFile> listProofFiles() {
    return ProofFile.assignPaths(ProofFile.DIRECTORY, result.proofs());
  }

  /** Returns the proofs of the anomalies that only other models forbid. */
  public List<ProofFile> listPermittedProofFiles() {
    return ProofFile.assignPaths(ProofFile.PERMITTED_DIRECTORY, result.permittedProofs());
  }

  /** Returns the first of the forbidden anomalies that have the fewest transactions. */
  public Optional<ProofFile> findShortestProof() {
    return listProofFiles().stream()
        .min(Comparator.comparingInt(file -> file.proof().transactions().size()));
  }
}
