package io.isoproof.coordinator.fleet;

import io.isoproof.agent.protocol.AgentRequest;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** One connection from an agent. Its futures may complete on any thread. */
public interface AgentConnection {
  boolean isOpen();

  /** Fails after {@link AgentSession#selectTimeout} without a reply. */
  <R> CompletableFuture<R> sendRequest(AgentRequest<R> request);

  /** Copies a run's file or directory {@code remotePath}, and returns the number of bytes. */
  CompletableFuture<Long> fetchFiles(String runId, String remotePath, Path localPath);

  void close();
}
