package io.isoproof.workload.worker;

import io.isoproof.api.IndexTable;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Query;
import io.isoproof.api.ReadPattern;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.workload.generator.KeyLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Compares a node's secondary index with its table. */
final class IndexComparison {
  /** Each bucket costs a statement, and all of a transaction's share one timeout. */
  static final int MAX_BUCKET_COUNT = 32;

  private IndexComparison() {}

  /** Returns the first key of each bucket that is live at any time between the two counts. */
  static Stream<Long> streamBuckets(
      KeyLayout layout, InvocationCounts firstCounts, InvocationCounts lastCounts) {
    return layout
        .streamLiveKeys(firstCounts, lastCounts)
        .filter(key -> IndexTable.containsKey(key) && key % IndexTable.BUCKET_SIZE == 0)
        .boxed();
  }

  /**
   * Reads the buckets that start at the keys of {@code firstReads} in both ways, and reports a
   * difference to {@code progress}. Returns the node that answered, or empty if a read failed.
   */
  static Optional<Node> compareBuckets(
      Session session, List<MicroOperation> firstReads, ReadProgress progress)
      throws InterruptedException {
    List<MicroOperation.Read> indexReads =
        firstReads.stream()
            .map(read -> new Query(ReadPattern.SECONDARY_INDEX, read.key(), IndexTable.BUCKET_SIZE))
            .flatMap(query -> query.getReads().stream())
            .toList();
    List<MicroOperation.Read> keyReads =
        indexReads.stream().map(read -> new MicroOperation.Read(read.key())).toList();
    Optional<Node> keyNode = session.tryReadUnrecorded(List.copyOf(keyReads));
    Optional<Node> indexNode =
        keyNode.isEmpty() ? keyNode : session.tryReadUnrecorded(List.copyOf(indexReads));
    // A routed read shows nothing about this node, and two nodes may differ by their lag.
    if (indexNode.isPresent()
        && indexNode.equals(keyNode)
        && indexNode.get().index() == progress.getNodeIndex()) {
      for (int index = 0; index < keyReads.size(); index++) {
        if (!Arrays.equals(keyReads.get(index).getResult(), indexReads.get(index).getResult())) {
          progress.addIndexDifference(
              describeDifference(keyReads.get(index), indexReads.get(index)));
          break;
        }
      }
    }
    return indexNode;
  }

  private static String describeDifference(
      MicroOperation.Read keyRead, MicroOperation.Read indexRead) {
    String indexResult =
        indexRead.hasMissingRow() ? "no row" : Arrays.toString(indexRead.getResult());
    return "returns %s for key %d, but %s through its secondary index%s"
        .formatted(
            Arrays.toString(keyRead.getResult()),
            keyRead.key(),
            indexResult,
            indexRead.getCorruption() == null ? "" : " (" + indexRead.getCorruption() + ")");
  }
}
