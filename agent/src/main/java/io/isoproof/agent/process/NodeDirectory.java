package io.isoproof.agent.process;

import io.isoproof.core.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Tells a node's directory from an emptied one and from another run's, by an empty file that is
 * named after the run. It is created once the node is ready, because a database may refuse to
 * initialize a directory that is not empty.
 */
record NodeDirectory(Path path, String runId) {
  Path resolveIdentityFile() {
    return path.resolve(".isoproof-" + runId);
  }

  boolean belongsToRun() {
    return Files.exists(resolveIdentityFile());
  }

  void assignToRun() throws IOException {
    if (!belongsToRun()) {
      Files.createFile(resolveIdentityFile());
      DurableFiles.syncPath(path);
    }
  }
}
