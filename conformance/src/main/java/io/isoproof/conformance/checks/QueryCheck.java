package io.isoproof.conformance.checks;

import static io.isoproof.api.IndexTable.BUCKET_SIZE;

import io.isoproof.api.IndexTable;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.MicroOperation.Append;
import io.isoproof.api.MicroOperation.Read;
import io.isoproof.api.Node;
import io.isoproof.api.Query;
import io.isoproof.api.ReadPattern;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The check of the {@linkplain Query queries} that a plugin declares, in each of its tables. */
record QueryCheck(ListAccess lists, PluginCalls calls, Set<ReadPattern> patterns) {
  /** The first key of the queries in the main table, above those of the other checks. */
  private static final long MAIN_FIRST_KEY = 1_000_000_000;

  /** With commas, these elements of 19 digits are one byte below the index table's limit. */
  private static final List<Long> LONGEST_LIST =
      LongStream.range(0, IndexTable.MAX_LIST_BYTES / 20)
          .map(index -> (1L << 60) + index)
          .boxed()
          .toList();

  /** The lists of the bucket that {@link #writeBucket} writes. */
  private static final List<List<Long>> BUCKET_LISTS =
      List.of(List.of(2L, 1L), List.of(), LONGEST_LIST, List.of(3L));

  /** Also queries through the pinned clients of {@code pinnedNodes}, as the final sweep does. */
  String checkQueries(List<Node> pinnedNodes) throws Exception {
    List<ReadPattern> sortedPatterns = patterns.stream().sorted().toList();
    long mainKey = writeBucket(MAIN_FIRST_KEY);
    long indexKey = writeBucket(IndexTable.FIRST_KEY);
    for (ReadPattern pattern : sortedPatterns) {
      requireOwnAppends(pattern, IndexTable.FIRST_KEY);
    }
    if (patterns.contains(ReadPattern.KEY_RANGE)) {
      requireOwnAppends(ReadPattern.KEY_RANGE, MAIN_FIRST_KEY);
    }
    requireBuckets(lists, mainKey, indexKey, "");
    for (Node node : pinnedNodes) {
      String prefix = "This read was pinned to " + node.name() + ". ";
      // The node may be a replica that lags.
      calls.runWithRetries(
          calls.retryTimeout().multipliedBy(3),
          () -> requireBuckets(lists.pinToNode(node), mainKey, indexKey, prefix));
    }
    return sortedPatterns.stream().map(ReadPattern::getKeyword).toList()
        + " return exactly the rows of their keys, with the transaction's own appends";
  }

  /** Leaves room for a neighboring bucket on each side. */
  private static long computeBucketKey(long tableFirstKey, long allocatedKey) {
    return tableFirstKey + (3 * allocatedKey + 1) * BUCKET_SIZE;
  }

  /** Writes {@link #BUCKET_LISTS} and the two adjacent keys, and returns the bucket's first key. */
  private long writeBucket(long tableFirstKey) throws Exception {
    return lists
        .commitTransaction(
            allocatedKey -> {
              long key = computeBucketKey(tableFirstKey, allocatedKey);
              return Stream.concat(
                      Stream.of(
                          new Append(key, 2),
                          new Append(key - 1, 4),
                          new Append(key + 3, 3),
                          new Append(key + BUCKET_SIZE, 5),
                          new Append(key, 1)),
                      LONGEST_LIST.stream().map(element -> new Append(key + 2, element)))
                  .toList();
            })
        .getFirst()
        .key();
  }

  private void requireOwnAppends(ReadPattern pattern, long tableFirstKey) throws Exception {
    List<MicroOperation> operations =
        lists.commitTransaction(
            allocatedKey -> {
              long key = computeBucketKey(tableFirstKey, allocatedKey);
              List<MicroOperation> sequence = new ArrayList<>();
              for (long element = 1; element <= 2; element++) {
                sequence.add(new Append(key + 1, element));
                sequence.addAll(new Query(pattern, key, BUCKET_SIZE).getReads());
              }
              return sequence;
            });
    List<List<Long>> actual = getQueryResults(operations);
    List<List<Long>> expected =
        List.of(
            List.of(),
            List.of(1L),
            List.of(),
            List.of(),
            List.of(),
            List.of(1L, 2L),
            List.of(),
            List.of());
    if (!actual.equals(expected)) {
      throw new ContractViolationException(
          "two %s queries, each after an append of their transaction, returned %s, expected %s. Run each query inside the transaction, in order."
              .formatted(pattern.getKeyword(), actual, expected));
    }
  }

  private void requireBuckets(ListAccess reader, long mainKey, long indexKey, String remedyPrefix)
      throws Exception {
    for (ReadPattern pattern : patterns) {
      for (long key :
          pattern == ReadPattern.KEY_RANGE ? List.of(mainKey, indexKey) : List.of(indexKey)) {
        reader.requireResults(
            () ->
                getQueryResults(
                    reader.commitTransaction(_ -> new Query(pattern, key, BUCKET_SIZE).getReads())),
            listBucketKeys(key),
            BUCKET_LISTS,
            "%sA %s query must return each row from its first to its last key, inclusive."
                .formatted(remedyPrefix, pattern.getKeyword()));
      }
    }
    List<Long> keys = new ArrayList<>(listBucketKeys(mainKey));
    keys.addAll(listBucketKeys(indexKey));
    List<List<Long>> expected = new ArrayList<>(BUCKET_LISTS);
    expected.addAll(BUCKET_LISTS);
    String remedy = remedyPrefix + "A transaction or a scan may have keys of both tables.";
    reader.requireLists(keys, expected, remedy);
    reader.useScans().requireLists(keys, expected, remedy);
    reader.useScans().requireLists(listBucketKeys(indexKey), BUCKET_LISTS, remedy);
  }

  private static List<Long> listBucketKeys(long firstKey) {
    return LongStream.range(firstKey, firstKey + BUCKET_SIZE).boxed().toList();
  }

  /** Without the flag, a phantom would count as an anomaly that repeatable read forbids. */
  private static List<List<Long>> getQueryResults(List<MicroOperation> operations)
      throws ContractViolationException {
    for (MicroOperation operation : operations) {
      if (operation instanceof Read read
          && (read.getResult() == null || read.getResult().length == 0)
          && !read.hasMissingRow()) {
        throw new ContractViolationException(
            "a query has neither a list nor a missing row for key "
                + read.key()
                + ". Pass only the rows that exist to addRow, and then call finishResult.");
      }
    }
    return ListAccess.getReadResults(operations);
  }
}
