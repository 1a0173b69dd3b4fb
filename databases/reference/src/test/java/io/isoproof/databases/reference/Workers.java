package io.isoproof.databases.reference;

import io.isoproof.api.Client;
import io.isoproof.api.Database;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import io.isoproof.databases.reference.client.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.apache.ratis.util.function.CheckedConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Virtual threads that repeat a task, each with a client of its own. Owned by the test's thread.
 */
final class Workers implements AutoCloseable {
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<?>> results = new ArrayList<>();
  private volatile boolean stopped;

  Workers(LocalCluster cluster, int workerCount, CheckedConsumer<Client, Exception> task) {
    this(cluster, cluster::getDatabase, workerCount, task);
  }

  Workers(
      LocalCluster cluster,
      Supplier<Database> databases,
      int workerCount,
      CheckedConsumer<Client, Exception> task) {
    for (int index = 0; index < workerCount; index++) {
      Database database = databases.get();
      results.add(
          threads.submit(
              () -> {
                try (Client client =
                    database.openClient(cluster.getNodes().getFirst(), Duration.ofSeconds(10))) {
                  while (!stopped) {
                    task.accept(client);
                  }
                }
                return null;
              }));
    }
  }

  /** Runs one transaction, and returns the classification of its error, or null if it committed. */
  static @Nullable ErrorOutcome runTransaction(
      Client client, List<? extends MicroOperation> operations) throws Exception {
    Transaction transaction = new Transaction(operations, new Node(0, "assigned", "127.0.0.1", 1));
    try {
      client.executeTransaction(transaction);
      return null;
    } catch (StoreException e) {
      return client.classifyError(e, transaction);
    }
  }

  /** Waits for the current tasks, and rethrows the first failure. */
  @Override
  public void close() throws ExecutionException, InterruptedException {
    stopped = true;
    threads.close();
    for (Future<?> result : results) {
      result.get();
    }
  }
}
