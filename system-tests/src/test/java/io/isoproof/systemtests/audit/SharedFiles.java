package io.isoproof.systemtests.audit;

import io.isoproof.api.Cluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * The client journals and fault markers of a run or a cell. Each file's name starts with the run ID
 * of its cluster.
 *
 * @param runId a cell's run ID, or empty for all files of {@code directory}
 */
record SharedFiles(Path directory, String runId) {
  static Path resolveDirectory(Path testDirectory) {
    return testDirectory.resolve("journals");
  }

  static String formatPathPrefix(Cluster cluster) {
    return cluster.getOption(JournalingPlugin.DIRECTORY_OPTION) + "/" + cluster.runId();
  }

  List<Path> listFiles() throws IOException {
    return Directories.listFiles(directory).stream()
        .filter(file -> file.getFileName().toString().startsWith(runId))
        .toList();
  }
}
