package io.isoproof.agent.service;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.RunEnd;
import io.isoproof.agent.protocol.RunFile;
import io.isoproof.core.config.RunAssignment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The machine of an {@link AgentService}: its clock, its threads and its stored runs. */
public interface AgentHost {
  /**
   * A run that may have processes or faults on the machine.
   *
   * @param ended whether the run has ended, but left nodes running or faults stuck
   */
  record StoredRun(String runId, boolean ended) {}

  /** Returns a monotonic clock's reading. */
  long getClockMillis();

  /** Applies {@code function} to all inputs, concurrently if possible, and keeps their order. */
  <T, R> List<R> mapConcurrently(List<T> inputs, Function<T, R> function);

  /** Runs {@code task} soon. The caller does not wait for it. */
  void executeTask(Runnable task);

  /** Runs {@code task}. A host with threads waits at most {@code timeout}, and lets it continue. */
  default void awaitTask(Runnable task, Duration timeout) throws IOException {
    task.run();
  }

  /** Completes the arguments to a description of the machine. */
  AgentDescription describeMachine(
      String defaultHost,
      @Nullable RunAssignment activeRun,
      long epoch,
      AgentDescription.Availability availability)
      throws IOException;

  /** Returns the runs that were created and not yet released without leftovers. */
  List<StoredRun> listStoredRuns() throws IOException;

  /** Stores a run durably. It keeps any processes and files that its ID had earlier. */
  RunHost createRun(RunAssignment assignment) throws IOException;

  /** Opens one of {@link #listStoredRuns}, without its secret options. */
  RunHost reopenRun(String runId) throws IOException;

  /** Returns the list that {@link #writeRunEnds} last stored, or an empty one. */
  List<RunEnd> readRunEnds() throws IOException;

  /** Replaces the stored list atomically and durably. */
  void writeRunEnds(List<RunEnd> ends) throws IOException;

  /** Serves {@link AgentRequest.ListFiles}. */
  List<RunFile> listFiles(AgentRequest.ListFiles request) throws IOException;

  /** Serves {@link AgentRequest.ReadFile}. */
  byte[] readFile(AgentRequest.ReadFile request) throws IOException;
}
