package io.isoproof.databases.external;

import io.isoproof.api.Cluster;
import io.isoproof.databases.common.CommonOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Starts processes of the client program on demand, and replaces those that failed. Thread-safe.
 */
final class ProgramPool implements AutoCloseable {
  /** Keeps a program that crashes at its start from being started in a tight loop. */
  private static final Duration RESTART_DELAY = Duration.ofMillis(250);

  private final Cluster cluster;
  private final int maxUserCount;
  private final AtomicLong loggedCharacterCount = new AtomicLong();
  private final Map<ClientProgram, Integer> userCounts = new LinkedHashMap<>();
  private boolean closed;

  ProgramPool(Cluster cluster) {
    this.cluster = cluster;
    if (cluster.getOption(ExternalPlugin.CLIENT_COMMAND).isBlank()) {
      throw new IllegalArgumentException("option 'client-command' must not be empty");
    }
    maxUserCount = CommonOptions.getInteger(cluster, ExternalPlugin.WORKERS_PER_PROGRAM, 1);
  }

  /**
   * Starts enough programs for {@code userCount} users. Returns when one is initialized or all have
   * failed, so that a slow program delays only its own users.
   */
  void startPrograms(int userCount) throws IOException, InterruptedException {
    List<Callable<ClientProgram>> initializations = new ArrayList<>();
    for (ClientProgram program : launchPrograms(userCount)) {
      initializations.add(
          () -> {
            program.awaitInitialization();
            return program;
          });
    }
    if (initializations.isEmpty()) {
      return;
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      executor.invokeAny(initializations);
    } catch (ExecutionException e) {
      throw new IOException("no client program has initialized", e);
    }
  }

  private synchronized List<ClientProgram> launchPrograms(int userCount) throws IOException {
    while (!closed && userCounts.size() < Math.ceilDiv(userCount, maxUserCount)) {
      userCounts.put(new ClientProgram(cluster, loggedCharacterCount), 0);
    }
    return List.copyOf(userCounts.keySet());
  }

  /** Returns an initialized program, which the caller must release. */
  ClientProgram acquireProgram() throws IOException, InterruptedException {
    ClientProgram program = reserveProgram();
    try {
      program.awaitInitialization();
      return program;
    } catch (IllegalArgumentException | InterruptedException e) {
      releaseProgram(program);
      throw e;
    }
  }

  private synchronized ClientProgram reserveProgram() throws IOException, InterruptedException {
    if (closed) {
      throw new IOException("the database handle is closed");
    }
    if (userCounts.keySet().removeIf(program -> !program.isRunning())) {
      Thread.sleep(RESTART_DELAY);
    }
    ClientProgram program =
        userCounts.entrySet().stream()
            .filter(entry -> entry.getValue() < maxUserCount)
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(null);
    if (program == null) {
      program = new ClientProgram(cluster, loggedCharacterCount);
    }
    userCounts.merge(program, 1, Integer::sum);
    return program;
  }

  synchronized void releaseProgram(ClientProgram program) {
    userCounts.computeIfPresent(program, (_, userCount) -> userCount - 1);
  }

  @Override
  public synchronized void close() {
    closed = true;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      userCounts.keySet().forEach(program -> executor.execute(program::stopProgram));
    }
  }
}
