package io.isoproof.cli;

import io.isoproof.history.run.RunHistory;
import io.isoproof.report.ResultsJson;
import io.isoproof.run.state.RunFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** The copy of a fleet's history in the directory of a run or a cell. */
final class FetchedCopy {
  private FetchedCopy() {}

  /**
   * Returns why a check of the copy in {@code directory} must not replace the results there, if
   * those come from the whole sealed history and the copy has a gap.
   */
  static Optional<String> findShortfall(Path directory) {
    RunFiles files = new RunFiles(directory);
    try {
      if (!RunHistory.isRunDirectory(directory)
          || !files.readManifest().usesFleet()
          || files.readOutcome().filter(outcome -> !outcome.completeRecorders().isEmpty()).isEmpty()
          || !ResultsJson.readResults(directory).gaps().isEmpty()) {
        return Optional.empty();
      }
    } catch (IOException _) {
      return Optional.empty(); // Without readable results, any check is an improvement.
    }
    return RunHistory.findSeal(directory).isPresent() && RunHistory.findGaps(directory).isEmpty()
        ? Optional.empty()
        : Optional.of(
            "%1$s has only a part of the history that its results come from. Run 'isoproof fetch %1$s'."
                .formatted(directory));
  }
}
