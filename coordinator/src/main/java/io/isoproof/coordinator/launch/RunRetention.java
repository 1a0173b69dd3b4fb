package io.isoproof.coordinator.launch;

import static java.util.Objects.requireNonNull;

import io.isoproof.core.storage.DurableFiles;
import io.isoproof.core.storage.RunCompletion;
import io.isoproof.core.storage.RunDirectory;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Applies {@code recording.keep-runs} to the runs beside {@code successor}. */
public record RunRetention(RunFiles successor, Consumer<String> messageSink) {
  /**
   * If {@code successor} has finished, deletes the earlier finished runs of its test beyond the
   * count, except those that {@code isoproof heal} still needs. Returns whether it deleted any.
   */
  public boolean deleteExpiredRuns() throws IOException {
    RunManifest manifest = successor.readManifest();
    int retainedRunCount = manifest.configuration().recording().retainedRunCount();
    if (retainedRunCount == 0 || !isFinished(successor)) {
      return false;
    }
    // A coordinator and its standby have a directory each for the same run.
    SortedMap<String, List<RunFiles>> newestFirst = new TreeMap<>(Comparator.reverseOrder());
    for (RunFiles run : RunFiles.listRuns(requireNonNull(successor.directory().getParent()))) {
      findPredecessorId(run, manifest)
          .ifPresent(runId -> newestFirst.computeIfAbsent(runId, _ -> new ArrayList<>()).add(run));
    }
    // A symbolic link cannot be read once its target is deleted, so all runs are read first.
    List<RunFiles> expiredRuns = new ArrayList<>();
    for (RunFiles run :
        newestFirst.values().stream().skip(retainedRunCount - 1L).flatMap(List::stream).toList()) {
      if (needsHeal(run)) {
        messageSink.accept(
            "keep-runs keeps %1$s, which may have nodes or faults left. Run 'isoproof heal %1$s'."
                .formatted(run.directory()));
      } else {
        expiredRuns.add(run);
      }
    }
    for (RunFiles run : expiredRuns) {
      DurableFiles.deleteRecursively(run.directory());
    }
    return !expiredRuns.isEmpty();
  }

  /** Returns the ID of {@code run} if it is an earlier finished run of the same test. */
  private Optional<String> findPredecessorId(RunFiles run, RunManifest successorManifest) {
    try {
      RunManifest manifest = run.readManifest();
      Optional<String> testFilePath = run.readTestFilePath();
      return manifest.runId().compareTo(successorManifest.runId()) < 0
              && manifest.configuration().name().equals(successorManifest.configuration().name())
              && testFilePath.isPresent()
              && testFilePath.equals(successor.readTestFilePath())
              && isFinished(run)
              && !run.isActive()
          ? Optional.of(manifest.runId())
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty(); // A directory that cannot be identified is never deleted.
    }
  }

  private static boolean isFinished(RunFiles run) throws IOException {
    return run.readStatus().map(RunStatus::classifyCompletion).orElse(null)
            == RunCompletion.FINISHED
        && !run.needsHeal();
  }

  /**
   * Returns whether {@code run} has left faults or nodes. On a fleet, the next run stops the nodes.
   */
  public static boolean needsHeal(RunFiles run) throws IOException {
    if (!run.readManifest().usesFleet()) {
      return new RunDirectory(run.directory()).needsCleanup();
    }
    return !run.isHealed()
        && run.readStatus().stream()
            .flatMap(status -> status.faults().stream())
            .anyMatch(fault -> !fault.isStuckOnlyOnLostMachines());
  }
}
