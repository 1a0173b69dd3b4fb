package io.isoproof.cli;

import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.state.RunFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Keeps {@code --replay} without a test file from testing the defaults instead of the run's
 * database.
 */
final class ReplayGuard {
  private ReplayGuard() {}

  /**
   * Rejects {@code replay} if it differs from the run of {@code scheduleFile} in what it tests.
   *
   * @param overriddenKeys the keys that the command line sets, which may differ
   */
  static void requireSameDatabase(
      Path scheduleFile, TestConfiguration replay, Set<String> overriddenKeys) throws IOException {
    String advice = " Name the run's test file: isoproof run TEST.yaml --replay RUN.";
    RunFiles run = new RunFiles(Objects.requireNonNull(scheduleFile.toAbsolutePath().getParent()));
    if (!run.hasManifest()) {
      throw new BadInputException(scheduleFile + " does not say which database to test." + advice);
    }
    Map<String, Object> actual = listSettings(replay);
    Map<String, Object> differences = listSettings(run.readManifest().configuration());
    differences.keySet().removeAll(overriddenKeys);
    differences.entrySet().removeAll(actual.entrySet());
    if (!differences.isEmpty()) {
      throw new BadInputException(
          "--replay takes only the duration, seed and faults, but %s also had %s.%s Or give these with --set."
              .formatted(run.directory(), differences, advice));
    }
  }

  private static Map<String, Object> listSettings(TestConfiguration configuration) {
    TestConfiguration.DatabaseSection database = configuration.database();
    Map<String, Object> settings = new LinkedHashMap<>();
    settings.put("database.plugin", database.plugin());
    settings.put("database.nodes", database.nodeCount());
    settings.put("database.clusters", database.countClusters());
    if (database.clusterOptions().stream().anyMatch(options -> !options.isEmpty())) {
      settings.put("database.cluster-options", database.clusterOptions());
    }
    settings.put("database.attach", database.attachedAddresses());
    database.options().forEach((name, value) -> settings.put("database.options." + name, value));
    settings.put("consistency-models", configuration.consistencyModels());
    return settings;
  }
}
