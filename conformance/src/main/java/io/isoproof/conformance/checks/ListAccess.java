package io.isoproof.conformance.checks;

import io.isoproof.api.Client;
import io.isoproof.api.Database;
import io.isoproof.api.ListScan;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;

/** Runs transactions while no fault is active, each on a new client. Thread-safe. */
final class ListAccess {
  /** The largest transaction of a run's final sweep. */
  static final int MAX_READ_COUNT = 1_000;

  private static final int MAX_PRINTED_ELEMENT_COUNT = 20;

  private interface ClientFactory {
    Client openClient(Node node, Duration timeout) throws Exception;
  }

  private final Database database;
  private final ClientFactory clientFactory;
  private final boolean usesScans;
  private final List<Node> nodes;
  private final PluginCalls calls;
  private final AtomicInteger attemptCount = new AtomicInteger();
  private final AtomicLong lastKey = new AtomicLong();

  ListAccess(Database database, List<Node> nodes, PluginCalls calls) {
    this(database, database::openClient, false, nodes, calls);
  }

  private ListAccess(
      Database database,
      ClientFactory clientFactory,
      boolean usesScans,
      List<Node> nodes,
      PluginCalls calls) {
    this.usesScans = usesScans;
    this.database = database;
    this.clientFactory = clientFactory;
    this.nodes = nodes;
    this.calls = calls;
  }

  /** Returns an instance for reads only, which uses the pinned clients of {@code node}. */
  ListAccess pinToNode(Node node) {
    return new ListAccess(
        database,
        (target, timeout) -> database.openPinnedClient(target, timeout).orElseThrow(),
        usesScans,
        List.of(node),
        calls);
  }

  /** Returns an instance for reads only, which sends them to {@link Client#scanLists}. */
  ListAccess useScans() {
    return new ListAccess(database, clientFactory, true, nodes, calls);
  }

  /** Returns a key that no earlier call returned. */
  long allocateKey() {
    return lastKey.incrementAndGet();
  }

  /**
   * Commits a transaction, and returns its operations. A failed attempt may have committed, so each
   * attempt gets a new key, and the next node.
   */
  List<MicroOperation> commitTransaction(
      LongFunction<List<? extends MicroOperation>> operationsOfKey) throws Exception {
    return calls.callWithRetries(
        () -> {
          Node node = nodes.get(attemptCount.getAndIncrement() % nodes.size());
          Transaction transaction = new Transaction(operationsOfKey.apply(allocateKey()), node);
          try (Client client = clientFactory.openClient(node, calls.transactionTimeout())) {
            if (usesScans) {
              client.scanLists(new ListScan(transaction));
            } else {
              client.executeTransaction(transaction);
            }
          }
          return transaction.getOperations();
        });
  }

  /** Appends {@code element} to a new key, and returns that key. */
  long appendToNewKey(long element) throws Exception {
    return commitTransaction(key -> List.of(new MicroOperation.Append(key, element)))
        .getFirst()
        .key();
  }

  /**
   * Commits the appends of {@code elements} to a new key, {@code batchSize} in each transaction,
   * and returns that key. One client sends them all, so that replication lag cannot reorder them.
   */
  long writeList(List<Long> elements, int batchSize) throws Exception {
    List<List<Long>> batches = elements.stream().gather(Gatherers.windowFixed(batchSize)).toList();
    AtomicLong key = new AtomicLong();
    calls.runWithRetries(
        calls.transactionTimeout().multipliedBy(batches.size()),
        () -> {
          Node node = nodes.get(attemptCount.getAndIncrement() % nodes.size());
          long newKey = allocateKey();
          try (Client client = clientFactory.openClient(node, calls.transactionTimeout())) {
            for (List<Long> batch : batches) {
              client.executeTransaction(
                  new Transaction(
                      batch.stream()
                          .map(element -> new MicroOperation.Append(newKey, element))
                          .toList(),
                      node));
            }
          }
          key.set(newKey);
        });
    return key.get();
  }

  /** Returns the list of each key, in the order of {@code keys}. */
  List<List<Long>> readLists(List<Long> keys) throws Exception {
    List<List<Long>> lists = new ArrayList<>();
    for (List<Long> batch : keys.stream().gather(Gatherers.windowFixed(MAX_READ_COUNT)).toList()) {
      lists.addAll(
          getReadResults(
              commitTransaction(_ -> batch.stream().map(MicroOperation.Read::new).toList())));
    }
    return lists;
  }

  /**
   * Requires that {@code keys} have the {@code expected} lists, at the latest after the settle
   * delay.
   */
  void requireLists(List<Long> keys, List<List<Long>> expected, String remedy) throws Exception {
    requireResults(() -> readLists(keys), keys, expected, remedy);
  }

  /** Like {@link #requireLists}, for the lists of {@code keys} that {@code reader} returns. */
  void requireResults(
      Callable<List<List<Long>>> reader, List<Long> keys, List<List<Long>> expected, String remedy)
      throws Exception {
    List<List<Long>> actual = reader.call();
    if (!actual.equals(expected)) {
      Thread.sleep(calls.settleDelay());
      actual = reader.call();
    }
    for (int index = 0; index < keys.size(); index++) {
      if (!actual.get(index).equals(expected.get(index))) {
        throw new ContractViolationException(
            "the read of key %d returned %s, expected %s. %s"
                .formatted(
                    keys.get(index),
                    describeList(actual.get(index)),
                    describeList(expected.get(index)),
                    remedy));
      }
    }
  }

  private static String describeList(List<Long> list) {
    return list.size() <= MAX_PRINTED_ELEMENT_COUNT
        ? list.toString()
        : "%d elements from %d to %d".formatted(list.size(), list.getFirst(), list.getLast());
  }

  static List<List<Long>> getReadResults(List<MicroOperation> operations)
      throws ContractViolationException {
    List<List<Long>> results = new ArrayList<>();
    for (MicroOperation operation : operations) {
      if (operation instanceof MicroOperation.Read read) {
        long[] elements = read.getResult();
        if (elements == null) {
          throw new ContractViolationException(
              "the read of key "
                  + read.key()
                  + " has no result. Call setResult on every read, with no elements for a missing key.");
        }
        if (read.getCorruption() != null) {
          throw new ContractViolationException(
              "the read of key %d reported corruption: %s. Convert each stored element to a 64-bit integer."
                  .formatted(read.key(), read.getCorruption()));
        }
        results.add(Arrays.stream(elements).boxed().toList());
      }
    }
    return results;
  }
}
