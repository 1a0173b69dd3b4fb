package io.isoproof.coordinator.launch;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.isoproof.agent.os.DurableFiles;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.config.TestFile;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Creates the directory of a new run. */
public final class RunPreparation {
  private static final DateTimeFormatter TIMESTAMP =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);

  private RunPreparation() {}

  /**
   * Writes the run's manifest, and applies the test's retention setting to the sibling runs.
   *
   * @param directory null for a new directory under {@code runs}
   * @param standbyNumber this coordinator's index in the fleet's list; 0 for the one that starts
   */
  public static RunFiles createRun(TestFile test, @Nullable Path directory, int standbyNumber)
      throws IOException {
    LocalSettings.FleetSection fleet = test.localSettings().fleet();
    if (standbyNumber < 0 || standbyNumber >= (fleet == null ? 1 : fleet.coordinators().size())) {
      throw new ConfigurationException(
          "standby "
              + standbyNumber
              + " has no address. List it after the coordinator's in fleet.coordinators.");
    }
    String timestamp = TIMESTAMP.format(Instant.now());
    RunFiles files =
        new RunFiles(requireNonNullElse(directory, RunFiles.DEFAULT_PARENT.resolve(timestamp)));
    if (!DurableFiles.listDirectory(Files.createDirectories(files.directory())).isEmpty()) {
      throw new ConfigurationException(
          files.directory() + " is not empty. Give each run a directory of its own.");
    }
    String runId =
        "run_%s_%04x"
            .formatted(
                timestamp.replaceAll("\\D", ""), ThreadLocalRandom.current().nextInt(1 << 16));
    files.writeManifest(
        new RunManifest(
            runId,
            test.configuration(),
            test.localSettings(),
            fleet == null ? null : fleet.coordinators().get(standbyNumber),
            null,
            standbyNumber > 0));
    applyRetention(requireNonNull(files.directory().getParent()), test.configuration());
    return files;
  }

  /** Deletes the oldest finished runs of the same test, leaving room for the new one. */
  private static void applyRetention(Path parent, TestConfiguration configuration)
      throws IOException {
    int retainedRunCount = configuration.recording().retainedRunCount();
    if (retainedRunCount == 0) {
      return;
    }
    SortedMap<String, RunFiles> newestFirst = new TreeMap<>(Comparator.reverseOrder());
    for (RunFiles run : RunFiles.listRuns(parent)) {
      findFinishedRunId(run, configuration.name()).ifPresent(runId -> newestFirst.put(runId, run));
    }
    for (RunFiles run : newestFirst.values().stream().skip(retainedRunCount - 1L).toList()) {
      DurableFiles.deleteRecursively(run.directory());
    }
  }

  /** A refused run does not count, or a few refusals would displace every history. */
  private static Optional<String> findFinishedRunId(RunFiles run, String testName) {
    try {
      RunManifest manifest = run.readManifest();
      return manifest.configuration().name().equals(testName)
              && run.readOutcome()
                  .filter(outcome -> outcome.kind() != RunOutcome.Kind.BAD_INPUT)
                  .isPresent()
              && !run.isActive()
          ? Optional.of(manifest.runId())
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty(); // A directory that cannot be identified is never deleted.
    }
  }
}
