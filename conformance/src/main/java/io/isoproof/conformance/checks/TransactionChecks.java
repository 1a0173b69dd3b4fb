package io.isoproof.conformance.checks;

import io.isoproof.api.MicroOperation.Append;
import io.isoproof.api.MicroOperation.Read;
import io.isoproof.api.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Checks of transactions without faults or concurrency. Each returns its evidence. */
record TransactionChecks(ListAccess lists) {
  /** No 32-bit integer and no double-precision number represents an odd offset from this value. */
  private static final long LARGE_NUMBER = 1L << 60;

  /** The appends of each transaction that writes the keys of the bulk read. */
  private static final int BULK_APPEND_COUNT = 20;

  /** Exceeds the usual page of 1,000 rows, and as text the usual limits up to 4,096 bytes. */
  private static final int LONG_LIST_LENGTH = 1_100;

  private static final String LONG_LIST_REMEDY =
      "Store and return the whole list, without a limit on its rows or its length.";

  String checkReadResults() throws Exception {
    lists.requireLists(
        List.of(lists.allocateKey()),
        List.of(List.of()),
        "A key that this run has not written must be empty. Put the run ID in the name of every table.");
    return "a missing key is read as an empty list";
  }

  String checkCommit() throws Exception {
    lists.requireLists(
        List.of(lists.appendToNewKey(1)),
        List.of(List.of(1L)),
        "Commit before executeTransaction returns. If reads go to lagging replicas, raise timeouts.settle.");
    return "another client reads a committed append";
  }

  String checkOperationOrder() throws Exception {
    List<List<Long>> expected = List.of(List.of(), List.of(20L), List.of(20L, 0L, 10L));
    List<List<Long>> actual =
        ListAccess.getReadResults(
            lists.commitTransaction(
                key ->
                    List.of(
                        new Read(key),
                        new Append(key, 20),
                        new Read(key),
                        new Append(key, 0),
                        new Append(key, 10),
                        new Read(key))));
    if (!actual.equals(expected)) {
      throw new ContractViolationException(
          "the reads between the appends of one transaction returned %s, expected %s. Run the micro-operations in order, and return elements in the order of their appends."
              .formatted(actual, expected));
    }
    return "reads contain the earlier appends of their transaction, in order";
  }

  String checkLargeNumbers() throws Exception {
    long element = LARGE_NUMBER + 1;
    long key =
        lists
            .commitTransaction(smallKey -> List.of(new Append(LARGE_NUMBER + smallKey, element)))
            .getFirst()
            .key();
    lists.requireLists(
        List.of(key, key + 1, key - LARGE_NUMBER),
        List.of(List.of(element), List.of(), List.of()),
        "Store keys and elements as 64-bit integers or as text.");
    return "keys and elements keep 64 bits";
  }

  /** Only the duration shows a pause, because a transaction without one is correct too. */
  String checkPause(Duration pause) throws Exception {
    long startNanos = System.nanoTime();
    List<List<Long>> actual =
        ListAccess.getReadResults(
            lists.commitTransaction(key -> List.of(new Append(key, 1), new Read(key, pause))));
    long elapsedMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
    if (elapsedMillis < pause.toMillis() || !actual.equals(List.of(List.of(1L)))) {
      throw new ContractViolationException(
          "an append, a pause of %d ms and a read took %d ms and returned %s, expected [[1]]. Call pauseBefore before each operation, and keep the transaction open."
              .formatted(pause.toMillis(), elapsedMillis, actual));
    }
    return "a transaction stays open for " + pause.toMillis() + " ms";
  }

  /** Also reads through the pinned clients of {@code pinnedNodes}, as the final sweep does. */
  String checkBulkRead(PluginCalls calls, List<Node> pinnedNodes) throws Exception {
    List<Long> longList = LongStream.rangeClosed(1, LONG_LIST_LENGTH).boxed().toList();
    long longListKey = lists.writeList(longList, BULK_APPEND_COUNT);
    List<Long> keys = new ArrayList<>();
    while (keys.size() < ListAccess.MAX_READ_COUNT) {
      lists
          .commitTransaction(_ -> createAppendsToNewKeys())
          .forEach(append -> keys.add(append.key()));
    }
    requireBulkReads(lists.useScans(), keys, longListKey, longList, "");
    lists.requireLists(List.of(longListKey), List.of(longList), LONG_LIST_REMEDY);
    for (Node node : pinnedNodes) {
      String prefix = "This read was pinned to " + node.name() + ". ";
      // The node may be a replica that lags.
      calls.runWithRetries(
          calls.retryTimeout().multipliedBy(3),
          () ->
              requireBulkReads(
                  lists.pinToNode(node).useScans(), keys, longListKey, longList, prefix));
    }
    return "one transaction reads %d keys, as in the final sweep, or a list of %d elements"
        .formatted(keys.size(), LONG_LIST_LENGTH);
  }

  private void requireBulkReads(
      ListAccess reader,
      List<Long> writtenKeys,
      long longListKey,
      List<Long> longList,
      String remedyPrefix)
      throws Exception {
    List<Long> keys = new ArrayList<>(writtenKeys);
    List<List<Long>> expected = new ArrayList<>(keys.stream().map(List::of).toList());
    String remedy =
        remedyPrefix + "Fetch every page of a bulk query, and match its rows to the reads by key.";
    reader.requireLists(keys.reversed(), expected.reversed(), remedy);
    // A missing key has no row, which shifts the later rows.
    for (int index = 0; index < keys.size(); index += 3) {
      keys.set(index, lists.allocateKey());
      expected.set(index, List.of());
    }
    reader.requireLists(keys, expected, remedy);
    // One range query is no answer to keys that are far apart.
    reader.requireLists(
        List.of(writtenKeys.getFirst(), writtenKeys.getLast()),
        List.of(List.of(writtenKeys.getFirst()), List.of(writtenKeys.getLast())),
        remedy);
    reader.requireLists(List.of(longListKey), List.of(longList), remedyPrefix + LONG_LIST_REMEDY);
  }

  /** Each element equals its key. */
  private List<Append> createAppendsToNewKeys() {
    return LongStream.generate(lists::allocateKey)
        .limit(BULK_APPEND_COUNT)
        .mapToObj(key -> new Append(key, key))
        .toList();
  }
}
