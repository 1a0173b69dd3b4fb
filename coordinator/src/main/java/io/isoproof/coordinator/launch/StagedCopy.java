package io.isoproof.coordinator.launch;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.isoproof.core.storage.DurableFiles;
import io.isoproof.history.run.RunHistory;
import io.isoproof.history.run.RunIdentity;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.history.storage.Seal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A recorder's files on their way into a run directory. They arrive outside {@code recorders}, and
 * replace an earlier copy only if they are the whole sealed history. Otherwise they are added as
 * {@code recorders/NAME.N}, because readers take each batch from any copy that has it.
 */
record StagedCopy(Path runDirectory, String runId, String recorderName) {
  private static final String STAGING_DIRECTORY = "fetch.partial";

  /** Returns the empty directory that receives the files. */
  Path createDirectory() throws IOException {
    DurableFiles.deleteRecursively(resolveStagingRun());
    return Files.createDirectories(resolveStagedCopy());
  }

  /**
   * Moves the files that have arrived into the run directory.
   *
   * @param countsTowardMajority whether they are known to hold every batch that the recorder
   *     acknowledged
   */
  void installFiles(boolean countsTowardMajority) throws IOException {
    Path staged = resolveStagedCopy();
    if (!countsTowardMajority) {
      // With this file, readers would take the directory for all that its recorder acknowledged.
      Files.deleteIfExists(staged.resolve(RunLayout.MEMBERSHIP_FILE));
    }
    List<Path> earlierCopies = listEarlierCopies();
    if (!DurableFiles.listDirectory(staged).isEmpty() && !isContainedInAny(earlierCopies)) {
      boolean supersedes = !earlierCopies.isEmpty() && isWholeHistory();
      Path installed = moveToUnusedName(staged);
      if (supersedes) {
        for (Path copy : earlierCopies) {
          DurableFiles.deleteRecursively(copy);
        }
        if (!Files.exists(resolveCopy(1))) {
          Files.move(installed, resolveCopy(1), ATOMIC_MOVE);
        }
      }
    }
    DurableFiles.deleteRecursively(resolveStagingRun());
  }

  private List<Path> listEarlierCopies() throws IOException {
    Pattern name = Pattern.compile(Pattern.quote(recorderName) + "(\\.\\d+)?");
    return DurableFiles.listDirectory(runDirectory.resolve(RunLayout.RECORDERS_DIRECTORY)).stream()
        .filter(copy -> name.matcher(copy.getFileName().toString()).matches())
        .filter(copy -> RunIdentity.findCopyRunId(copy).orElse(runId).equals(runId))
        .toList();
  }

  private boolean isContainedInAny(List<Path> copies) throws IOException {
    List<Path> files = DurableFiles.listDirectory(resolveStagedCopy());
    return copies.stream()
        .anyMatch(
            copy ->
                files.stream()
                    .allMatch(file -> hasSameContent(file, copy.resolve(file.getFileName()))));
  }

  private static boolean hasSameContent(Path file, Path otherFile) {
    try {
      return Files.mismatch(file, otherFile) < 0;
    } catch (IOException _) {
      return false;
    }
  }

  private boolean isWholeHistory() {
    int knownEpoch = RunHistory.findSeal(runDirectory).map(Seal::epoch).orElse(Integer.MIN_VALUE);
    return RunIdentity.findCopyRunId(resolveStagedCopy()).equals(Optional.of(runId))
        && RunHistory.findSeal(resolveStagingRun())
            .filter(seal -> seal.epoch() >= knownEpoch)
            .isPresent()
        && RunHistory.findGaps(resolveStagingRun()).isEmpty();
  }

  /** The copy is durable when this method returns. */
  private Path moveToUnusedName(Path staged) throws IOException {
    for (Path file : DurableFiles.listDirectory(staged)) {
      DurableFiles.syncPath(file);
    }
    DurableFiles.syncPath(staged);
    int number = 1;
    while (Files.exists(resolveCopy(number))) {
      number++;
    }
    Path recorders = Files.createDirectories(runDirectory.resolve(RunLayout.RECORDERS_DIRECTORY));
    Path installed = Files.move(staged, resolveCopy(number), ATOMIC_MOVE);
    DurableFiles.syncPath(recorders);
    return installed;
  }

  private Path resolveCopy(int number) {
    return runDirectory.resolve(
        RunLayout.RECORDERS_DIRECTORY, number == 1 ? recorderName : recorderName + "." + number);
  }

  private Path resolveStagingRun() {
    return runDirectory.resolve(STAGING_DIRECTORY);
  }

  private Path resolveStagedCopy() {
    return resolveStagingRun().resolve(RunLayout.RECORDERS_DIRECTORY, recorderName);
  }
}
