package io.isoproof.agent;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.core.storage.RunDirectory;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.recorder.storage.SharedMemoryWatermark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Applies an agent's {@code retained-run-count}. Without that setting, no run ever expires. */
record Retention(AgentConfiguration configuration) {
  private static final String UNFINISHED_MARKER = "unfinished";

  /** Until {@link #recordFinish}, run {@code runId} neither expires nor displaces another. */
  void recordStart(String runId) throws IOException {
    Path stateDirectory = Files.createDirectories(resolveStateDirectory(runId));
    Files.write(stateDirectory.resolve(UNFINISHED_MARKER), new byte[0]);
  }

  /** As {@link #recordStart}, unless the agent already has state of the run. */
  void recordFirstStart(String runId) throws IOException {
    if (!Files.exists(resolveStateDirectory(runId))) {
      recordStart(runId);
    }
  }

  /**
   * Deletes the oldest finished runs beyond the count. Run IDs start with their time, and later
   * runs are kept, so that healing an old run deletes no newer one.
   */
  void recordFinish(String runId) throws IOException {
    Files.deleteIfExists(resolveStateDirectory(runId).resolve(UNFINISHED_MARKER));
    Integer retainedRunCount = configuration.retainedRunCount();
    if (retainedRunCount == null) {
      return;
    }
    Path successorRoot = configuration.resolveRunDirectory(runId).root();
    List<Path> earlierRoots = new ArrayList<>();
    for (Path root : DurableFiles.listDirectory(Path.of(configuration.directory()))) {
      if (root.compareTo(successorRoot) < 0 && isFinishedRun(root)) {
        earlierRoots.add(root);
      }
    }
    for (Path root : earlierRoots.reversed().stream().skip(retainedRunCount - 1).toList()) {
      DurableFiles.deleteRecursively(root);
    }
  }

  /** Deletes the shared memory of the run's stopped recorders, which no heal will need. */
  void deleteWatermarks(String runId) throws IOException {
    Path root = configuration.resolveRunDirectory(runId).root();
    for (Path directory : DurableFiles.listDirectory(root.resolve(RunLayout.RECORDERS_DIRECTORY))) {
      Files.deleteIfExists(SharedMemoryWatermark.resolvePath(runId, directory));
    }
  }

  private Path resolveStateDirectory(String runId) {
    return configuration.resolveRunDirectory(runId).resolveAgentState(configuration.name());
  }

  private boolean isFinishedRun(Path root) throws IOException {
    List<Path> stateDirectories = DurableFiles.listDirectory(root.resolve(RunDirectory.AGENTS));
    return stateDirectories.contains(new RunDirectory(root).resolveAgentState(configuration.name()))
        && stateDirectories.stream()
            .noneMatch(
                directory ->
                    SavedRun.existsIn(directory)
                        || Files.exists(directory.resolve(UNFINISHED_MARKER)));
  }
}
