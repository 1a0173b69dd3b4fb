package io.isoproof.agent.volume;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** What a {@link NodeVolume} needs from its node. */
public interface VolumeOwner {
  /** Returns the files of the node's output and logs, inside or outside the volume. */
  List<Path> listLogFiles() throws IOException;

  /** Returns the files that a power loss deletes. */
  List<Path> listVolatileFiles() throws IOException;

  /** Reads the logs to their end, and closes them until {@link #resumeLogs}. */
  void suspendLogs();

  void resumeLogs();
}
