package io.isoproof.agent.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.agent.os.DurableFiles;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.process.LinuxProcess.StoredIncarnation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * The incarnation of a service that follows the one in {@code recordFile}. Its marker is derived
 * from that file, so a later agent finds it even if the disk has accepted no write since its start.
 *
 * @param nodeId the seed of the first marker, which no other run may share
 */
record UnrecordedService(Path recordFile, String nodeId) {
  String computeMarker() throws IOException {
    String seed = Files.exists(recordFile) ? readIncarnation().tree().marker() : nodeId;
    return UUID.nameUUIDFromBytes(seed.getBytes(UTF_8)).toString();
  }

  /** Returns whether there was a process to kill. */
  boolean killProcesses() throws IOException {
    return (!Files.exists(recordFile) || readIncarnation().service())
        && ProcessTree.killMarkedProcesses(computeMarker());
  }

  private Incarnation readIncarnation() throws IOException {
    return DurableFiles.readJson(recordFile, StoredIncarnation.class).incarnation();
  }
}
