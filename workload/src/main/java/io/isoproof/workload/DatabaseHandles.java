package io.isoproof.workload;

import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Opens and closes a plugin's {@link Database} without hanging when the plugin does. */
public final class DatabaseHandles {
  /** Neither call waits for a node. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private DatabaseHandles() {}

  /** Calls {@link DatabasePlugin#openDatabase}, and once more if that call hangs. */
  public static Database openDatabase(DatabasePlugin plugin, Cluster cluster) {
    return openDatabase(() -> plugin.openDatabase(cluster), TIMEOUT);
  }

  static Database openDatabase(Supplier<Database> call, Duration timeout) {
    return callWithTimeout(call, timeout)
        .or(() -> callWithTimeout(call, timeout))
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "two calls of the plugin's openDatabase did not return within "
                        + timeout.toSeconds()
                        + " s"));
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

  private static Optional<Database> callWithTimeout(Supplier<Database> call, Duration timeout) {
    try {
      return CompletableFuture.supplyAsync(
              () -> Optional.of(call.get()), Thread.ofPlatform().daemon()::start)
          .completeOnTimeout(Optional.empty(), timeout.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
