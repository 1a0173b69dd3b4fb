package io.isoproof.coordinator.host;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.RunFile;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.transport.Connection;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Gatherers;

/** Copies a run's file or directory from one agent to {@code localPath}. Its methods block. */
record FileFetcher(Connection connection, String runId, String remotePath, Path localPath) {
  /** Bounds the memory that chunks in flight use, however many agents are read at once. */
  private static final Semaphore TRANSFER_PERMITS = new Semaphore(16);

  /** Keeps the agent's disk, the network and the local disk busy at the same time. */
  private static final int CONCURRENT_FILE_COUNT = 4;

  /** Returns the number of bytes copied. */
  long fetchFiles() throws IOException {
    List<RunFile> files =
        connection.call(
            new AgentRequest.ListFiles(runId, remotePath), AgentSession.REQUEST_TIMEOUT);
    try {
      return files.stream()
          .gather(Gatherers.mapConcurrent(CONCURRENT_FILE_COUNT, this::fetchWithPermit))
          .reduce(0L, Long::sum);
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  private long fetchWithPermit(RunFile file) {
    TRANSFER_PERMITS.acquireUninterruptibly();
    try {
      return fetchFile(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      TRANSFER_PERMITS.release();
    }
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
