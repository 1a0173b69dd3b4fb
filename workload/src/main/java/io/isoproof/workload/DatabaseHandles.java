package io.isoproof.workload;

import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Opens and closes a plugin's {@link Database}, and calls its launcher, without hanging when the
 * plugin does.
 */
public final class DatabaseHandles {
  /** None of these calls waits for a node. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** A readiness check may wait for its node, and its callers start others meanwhile. */
  private static final Duration READINESS_TIMEOUT = Duration.ofMinutes(2);

  private DatabaseHandles() {}

  /** Calls {@link DatabasePlugin#openDatabase}, and once more if that call hangs. */
  public static Database openDatabase(DatabasePlugin plugin, Cluster cluster) {
    return openDatabase(() -> plugin.openDatabase(cluster), TIMEOUT);
  }

  static Database openDatabase(Callable<Database> call, Duration timeout) {
    return callWithTimeout(call, timeout)
        .or(() -> callWithTimeout(call, timeout))
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "two calls of the plugin's openDatabase did not return within "
                        + timeout.toSeconds()
                        + " s"));
  }

  /**
   * Calls {@link Database#setUp}. The caller limits its duration.
   *
   * @throws IllegalArgumentException if {@code requiresOnePrimary}, and there are several
   */
  public static void setUpDatabase(Database database, boolean requiresOnePrimary) throws Exception {
    List<Node> primaries = requiresOnePrimary ? database.findPrimaries() : List.of();
    if (primaries.size() > 1) {
      throw new IllegalArgumentException(
          "the attached nodes %s all accept writes, so the default consistency model is ambiguous. Set 'consistency-models'."
              .formatted(primaries.stream().map(Node::name).toList()));
    }
    database.setUp();
  }

  /** Calls {@link Database#isReady}, and interrupts the call if it hangs. */
  public static boolean checkReadiness(Database database, Node node) throws Exception {
    return checkReadiness(() -> database.isReady(node), READINESS_TIMEOUT);
  }

  static boolean checkReadiness(Callable<Boolean> call, Duration timeout) throws Exception {
    FutureTask<Boolean> task = new FutureTask<>(call);
    // The interrupt of a virtual thread also closes the socket on which it blocks.
    Thread.startVirtualThread(task);
    try {
      return task.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Exception cause ? cause : e;
    } catch (TimeoutException e) {
      throw new IOException(
          "the plugin's isReady did not return within " + timeout.toSeconds() + " s", e);
    } finally {
      task.cancel(true);
    }
  }

  /** Closes {@code database}, and abandons the call if it hangs. */
  public static void closeDatabase(Database database) {
    var _ =
        callWithTimeout(
            () -> {
              database.close();
              return database;
            },
            TIMEOUT);
  }

  /** Returns the result of the node launcher's method {@code methodName}, and fails if it hangs. */
  public static <T> T callLauncher(String methodName, Callable<T> call) throws IOException {
    return callLauncher(methodName, call, TIMEOUT);
  }

  static <T> T callLauncher(String methodName, Callable<T> call, Duration timeout)
      throws IOException {
    try {
      return callWithTimeout(call, timeout)
          .orElseThrow(
              () ->
                  new IOException(
                      "the plugin's %s did not return within %d s"
                          .formatted(methodName, timeout.toSeconds())));
    } catch (CompletionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    }
  }

  private static <T> Optional<T> callWithTimeout(Callable<T> call, Duration timeout) {
    try {
      return CompletableFuture.supplyAsync(
              () -> {
                try {
                  return Optional.of(call.call());
                } catch (Exception e) {
                  throw new CompletionException(e);
                }
              },
              Thread.ofPlatform().daemon()::start)
          .completeOnTimeout(Optional.empty(), timeout.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
