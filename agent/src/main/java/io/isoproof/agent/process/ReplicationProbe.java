package io.isoproof.agent.process;

import io.isoproof.api.Client;
import io.isoproof.api.Database;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import io.isoproof.history.digest.KeyRanges;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.LongStream;

/**
 * Finds out whether nodes' own copies have an append that was committed after some event. Each
 * fault has two keys for that, which no transaction of the history uses. The element identifies the
 * fault's target, so any process can continue a probe. Owned by one thread.
 */
final class ReplicationProbe {
  /** Above the workload's keys, and below the markers. */
  private static final long FIRST_KEY = KeyRanges.KEYS_PER_CLUSTER - (1L << 33);

  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final Database database;
  private final long key;
  private final long element;

  private ReplicationProbe(Database database, long key, Node target) {
    this.database = database;
    this.key = key;
    element = target.index() + 1L;
  }

  /**
   * Commits an append, and returns once each of {@code voters} has it. They then have all that the
   * stopped {@code target} has acknowledged.
   */
  static void awaitReplication(
      Database database, long faultId, Node target, List<Node> voters, Duration timeout)
      throws IOException, InterruptedException {
    ReplicationProbe probe = new ReplicationProbe(database, FIRST_KEY + 2 * faultId, target);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        probe.commitAppend(voters);
        for (Node voter : voters) {
          if (!probe
              .readOwnCopy(voter)
              .orElseThrow(() -> new IOException("no read can be pinned to " + voter.name()))) {
            throw new IOException(voter.name() + " lacks an append from after the stop");
          }
        }
        return;
      } catch (IOException e) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw e;
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  /**
   * Returns whether {@code target} has an append from the first call or a later one. It is true if
   * the plugin cannot pin reads to the node.
   *
   * @param nodes all nodes of the cluster
   */
  static boolean checkRejoin(Database database, long faultId, Node target, List<Node> nodes)
      throws IOException, InterruptedException {
    ReplicationProbe probe = new ReplicationProbe(database, FIRST_KEY + 2 * faultId + 1, target);
    List<Node> writers = new ArrayList<>(nodes);
    writers.remove(target);
    writers.add(target);
    probe.commitAppend(writers);
    return probe.readOwnCopy(target).orElse(true);
  }

  /** Appends the element through the first of {@code writers} that can, unless the list has it. */
  private void commitAppend(List<Node> writers) throws IOException, InterruptedException {
    String lastError = "";
    for (Node writer : writers) {
      try {
        var _ =
            callNode(
                writer,
                () -> {
                  try (Client client = database.openClient(writer, CLIENT_TIMEOUT)) {
                    if (!readElement(client, writer)) {
                      client.executeTransaction(
                          new Transaction(
                              List.of(new MicroOperation.Append(key, element)), writer));
                    }
                    return true;
                  }
                });
        return;
      } catch (IOException e) {
        lastError = e.getMessage();
      }
    }
    throw new IOException("no append commits (last error: " + lastError + ")");
  }

  /** Returns whether the copy of {@code node} has the element, or empty if no read is pinned. */
  private Optional<Boolean> readOwnCopy(Node node) throws IOException, InterruptedException {
    return callNode(
        node,
        () -> {
          try (Client client = database.openPinnedClient(node, CLIENT_TIMEOUT).orElse(null)) {
            return client == null ? Optional.empty() : Optional.of(readElement(client, node));
          }
        });
  }

  private boolean readElement(Client client, Node node) throws Exception {
    MicroOperation.Read read = new MicroOperation.Read(key);
    client.executeTransaction(new Transaction(List.of(read), node));
    return LongStream.of(Objects.requireNonNull(read.getResult(), "the read has no result"))
        .anyMatch(value -> value == element);
  }

  private static <T> T callNode(Node node, Callable<T> call)
      throws IOException, InterruptedException {
    FutureTask<T> task = new FutureTask<>(call);
    // The interrupt of a virtual thread also closes the socket on which it blocks.
    Thread.startVirtualThread(task);
    try {
      // A call connects, and runs up to two transactions.
      return task.get(3 * CLIENT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw new IOException(node.name() + ": " + e.getCause(), e);
    } catch (TimeoutException e) {
      throw new IOException(node.name() + " does not answer", e);
    } finally {
      task.cancel(true);
    }
  }
}
