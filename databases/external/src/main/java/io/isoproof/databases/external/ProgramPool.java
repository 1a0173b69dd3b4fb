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
  private int waitingCount;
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
      userCounts.put(
          new ClientProgram(cluster, Map.of(), loggedCharacterCount, this::wakeWaitingUsers), 0);
    }
    return List.copyOf(userCounts.keySet());
  }

  /**
   * Returns an initialized program, which the caller must release. The caller waits for no
   * particular one, so a slow start never leaves an initialized program unused.
   */
  synchronized ClientProgram acquireProgram() throws IOException, InterruptedException {
    if (userCounts.keySet().removeIf(program -> !program.isRunning())) {
      Thread.sleep(RESTART_DELAY);
    }
    waitingCount++;
    try {
      launchPrograms(waitingCount + userCounts.values().stream().mapToInt(Integer::intValue).sum());
      while (!closed) {
        for (ClientProgram program : userCounts.keySet()) {
          if (!program.isInitializing() && userCounts.getOrDefault(program, 0) < maxUserCount) {
            program.awaitInitialization(); // Throws if that has failed.
            userCounts.merge(program, 1, Integer::sum);
            return program;
          }
        }
        wait();
      }
      throw new IOException("the database handle is closed");
    } finally {
      waitingCount--;
    }
  }

  synchronized void releaseProgram(ClientProgram program) {
    userCounts.computeIfPresent(program, (_, userCount) -> userCount - 1);
    wakeWaitingUsers();
  }

  private synchronized void wakeWaitingUsers() {
    notifyAll();
  }

  @Override
  public synchronized void close() {
    closed = true;
    wakeWaitingUsers();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      userCounts.keySet().forEach(program -> executor.execute(program::stopProgram));
    }
  }
}
