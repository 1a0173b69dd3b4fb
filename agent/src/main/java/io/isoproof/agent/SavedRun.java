package io.isoproof.agent;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.core.storage.RunDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The file that exists as long as a run may have processes or faults on this machine.
 *
 * @param run the assignment without secret options
 * @param ended whether the run has ended, but left nodes running or faults stuck
 */
record SavedRun(
    AgentConfiguration configuration, RunAssignment run, boolean usesSecrets, boolean ended) {
  /** Returns the saved runs of all agents in a run directory or an agent's directory. */
  static List<SavedRun> findAll(Path directory) throws IOException {
    List<Path> runDirectories = new ArrayList<>(DurableFiles.listDirectory(directory));
    runDirectories.add(directory);
    List<SavedRun> runs = new ArrayList<>();
    for (Path runDirectory : runDirectories) {
      for (Path stateDirectory :
          DurableFiles.listDirectory(runDirectory.resolve(RunDirectory.AGENTS))) {
        if (existsIn(stateDirectory)) {
          runs.add(readFile(stateDirectory).followMove(runDirectory));
        }
      }
    }
    return runs;
  }

  private static SavedRun readFile(Path stateDirectory) throws IOException {
    return DurableFiles.readJson(
        stateDirectory.resolve(RunDirectory.SAVED_RUN_FILE), SavedRun.class);
  }

  /**
   * Returns this run as it lies in {@code runDirectory}. A mere copy keeps the original's location,
   * whose lock shows whether an agent still serves the run.
   */
  private SavedRun followMove(Path runDirectory) throws IOException {
    Path storedLocation = resolveStateDirectory();
    if (existsIn(storedLocation) && readFile(storedLocation).run.runId().equals(run.runId())) {
      return this;
    }
    Path directory = configuration.ownerPid() == null ? runDirectory.resolve("..") : runDirectory;
    return new SavedRun(configuration.withDirectory(directory), run, usesSecrets, ended);
  }

  static boolean existsIn(Path stateDirectory) {
    return Files.exists(stateDirectory.resolve(RunDirectory.SAVED_RUN_FILE));
  }

  Path resolveStateDirectory() {
    return configuration.resolveRunDirectory(run.runId()).resolveAgentState(configuration.name());
  }

  /** Returns the configuration with its database options, which are not stored. */
  AgentConfiguration restoreConfiguration(Map<String, String> localOptions) throws IOException {
    String file = configuration.sourceFile();
    return configuration.withDatabaseOptions(
        file != null && Files.exists(Path.of(file))
            ? AgentConfiguration.load(Path.of(file), Map.of()).databaseOptions()
            : Map.of(run.pluginName(), localOptions));
  }

  void writeFile() throws IOException {
    DurableFiles.writeJson(resolveStateDirectory().resolve(RunDirectory.SAVED_RUN_FILE), this);
  }

  void deleteFile() throws IOException {
    Files.deleteIfExists(resolveStateDirectory().resolve(RunDirectory.SAVED_RUN_FILE));
    DurableFiles.syncPath(resolveStateDirectory());
  }
}
