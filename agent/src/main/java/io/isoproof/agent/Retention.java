package io.isoproof.agent;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.config.RunDirectory;
import io.isoproof.agent.os.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Applies an agent's {@code retained-run-count}. Without that setting, no run ever expires. */
record Retention(AgentConfiguration configuration) {
  /**
   * Deletes the oldest finished runs beyond the count. Run IDs start with their time, and later
   * runs are kept, so that healing an old run deletes no newer one.
   */
  void deleteExpiredRuns(String openingRunId) throws IOException {
    Path openingRoot = configuration.resolveRunDirectory(openingRunId).root();
    for (Path root : listExpiredRuns(candidate -> candidate.compareTo(openingRoot) < 0)) {
      DurableFiles.deleteRecursively(root);
    }
  }

  /** Returns the size of the files that the start of a new run deletes. */
  long measureExpiredBytes() throws IOException {
    long byteCount = 0;
    for (Path root : listExpiredRuns(_ -> true)) {
      try (Stream<Path> files =
          Files.find(root, Integer.MAX_VALUE, (_, attributes) -> attributes.isRegularFile())) {
        byteCount += files.mapToLong(file -> file.toFile().length()).sum();
      }
    }
    return byteCount;
  }

  private List<Path> listExpiredRuns(Predicate<Path> isCandidate) throws IOException {
    Integer retainedRunCount = configuration.retainedRunCount();
    if (retainedRunCount == null) {
      return List.of();
    }
    List<Path> finishedRuns = new ArrayList<>();
    for (Path root : DurableFiles.listDirectory(Path.of(configuration.directory()))) {
      if (isCandidate.test(root) && isFinishedRun(root)) {
        finishedRuns.add(root);
      }
    }
    return finishedRuns.reversed().stream().skip(retainedRunCount - 1).toList();
  }

  private boolean isFinishedRun(Path root) throws IOException {
    List<Path> stateDirectories = DurableFiles.listDirectory(root.resolve(RunDirectory.AGENTS));
    return stateDirectories.contains(new RunDirectory(root).resolveAgentState(configuration.name()))
        && stateDirectories.stream().noneMatch(SavedRun::existsIn);
  }
}
