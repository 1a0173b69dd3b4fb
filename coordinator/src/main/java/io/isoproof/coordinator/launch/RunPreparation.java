package io.isoproof.coordinator.launch;

import static java.util.Objects.requireNonNullElse;

import io.isoproof.core.storage.DurableFiles;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.config.TestFile;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Creates the directory of a new run. */
public final class RunPreparation {
  private static final DateTimeFormatter TIMESTAMP =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);

  private RunPreparation() {}

  /**
   * Writes the run's manifest.
   *
   * @param testFile the file that {@code test} was read from, if any
   * @param directory null for a new directory under {@code runs}
   * @param standbyNumber this coordinator's index in the fleet's list; 0 for the one that starts
   */
  public static RunFiles createRun(
      TestFile test, @Nullable Path testFile, @Nullable Path directory, int standbyNumber)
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
    files.writeTestFilePath(testFile);
    return files;
  }
}
