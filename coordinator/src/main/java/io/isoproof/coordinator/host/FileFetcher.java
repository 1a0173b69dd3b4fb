package io.isoproof.coordinator.host;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.RunFile;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.transport.Connection;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.Semaphore;

/** Copies a run's file or directory from one agent to {@code localPath}. Its methods block. */
record FileFetcher(Connection connection, String runId, String remotePath, Path localPath) {
  /** Bounds the memory that chunks in flight use, however many agents are read at once. */
  private static final Semaphore TRANSFER_PERMITS = new Semaphore(16);

  /** Returns the number of bytes copied. */
  long fetchFiles() throws IOException, InterruptedException {
    long byteCount = 0;

    for (RunFile file :
        connection.call(
            new AgentRequest.ListFiles(runId, remotePath), AgentSession.REQUEST_TIMEOUT)) {
      TRANSFER_PERMITS.acquire();
      try {
        byteCount += fetchFile(file);
      } finally {
        TRANSFER_PERMITS.release();
      }
    }
    return byteCount;
  }

  private long fetchFile(RunFile file) throws IOException {
    Path target =
        localPath.resolve(Path.of(remotePath).relativize(Path.of(file.path()))).normalize();
    if (!target.startsWith(localPath)) {
      throw new IOException("The agent listed " + file.path() + ", which is outside " + remotePath);
    }
    Files.createDirectories(requireNonNull(target.getParent()));
    Path partialFile = target.resolveSibling(target.getFileName() + ".partial");
    long offset = 0;
    try (OutputStream output = Files.newOutputStream(partialFile)) {
      while (offset < file.size()) {
        byte[] chunk =
            connection.call(
                new AgentRequest.ReadFile(runId, file.path(), offset),
                AgentSession.REQUEST_TIMEOUT);
        if (chunk.length == 0) {
          throw new IOException(
              "%s ended at byte %d of %d".formatted(file.path(), offset, file.size()));
        }
        output.write(chunk);
        offset += chunk.length;
      }
    }
    Files.move(partialFile, target, StandardCopyOption.ATOMIC_MOVE);
    return offset;
  }
}
