package io.isoproof.checker.inference;

import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.checker.inference.rules.InferenceContext;
import io.isoproof.history.HistorySource;
import io.isoproof.history.SweepKind;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.digest.KeyRanges;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what each node last returned to the sweep for some keys. The history has those reads even
 * after the node or the coordinator is lost. One pass over the sweep serves all clusters. One
 * thread owns an instance.
 */
final class ServedLengths {
  /** Nearly all of the sweep's keys are absent, which a sparse table shows at the first slot. */
  private static final float SPARSE_LOAD_FACTOR = 0.1f;

  private final HistorySource history;
  private final LongFunction<KeyState> stateLoader;
  private final Map<Integer, ClusterLengths> lengthsByCluster = new HashMap<>();

  /** Elements that the lengths exclude. No digest has one. */
  private final Map<Long, LongSet> ignoredValuesByKey;

  /** The index of each key among the entries of its cluster. */
  private final Long2IntMap indexesByKey = new Long2IntOpenHashMap(16, SPARSE_LOAD_FACTOR);

  private final NavigableMap<Long, DigestCoverage.Entry> digestsByRank = new TreeMap<>();
  private final Map<Long, List<Long>> keysByRange;

  private record ClusterLengths(List<KeyPage.Entry> entries, Map<String, int[]> lengthsByNode) {
    boolean isIncomplete(int[] lengths, int index) {
      return entries.get(index).isIncomplete(lengths[index]);
    }

    IntStream streamIncompleteIndexes(int[] lengths) {
      return IntStream.range(0, lengths.length).filter(index -> isIncomplete(lengths, index));
    }
  }

  /** Reads the sweep for {@code entries}. */
  ServedLengths(
      InferenceContext context,
      LongFunction<KeyState> stateLoader,
      DigestCoverage digests,
      List<KeyPage.Entry> entries,
      Map<Long, LongSet> ignoredValuesByKey) {
    this.ignoredValuesByKey = ignoredValuesByKey;
    history = context.history();
    this.stateLoader = stateLoader;
    for (KeyPage.Entry entry : entries) {
      List<KeyPage.Entry> clusterEntries = getLengths(KeyRanges.findCluster(entry.key())).entries();
      indexesByKey.put(entry.key(), clusterEntries.size());
      clusterEntries.add(entry);
    }
    keysByRange =
        entries.stream()
            .map(KeyPage.Entry::key)
            .collect(Collectors.groupingBy(KeyRanges::findFirstKey));
    for (long firstKey : keysByRange.keySet()) {
      digests.listEntries(firstKey).forEach(entry -> digestsByRank.put(entry.read().rank(), entry));
    }
    TransactionBlock block = new TransactionBlock();
    for (int blockIndex = history.findBlockIndex(context.firstSweepRank().get());
        !entries.isEmpty() && blockIndex < history.getBlockCount();
        blockIndex++) {
      if (mayHaveSelectedRow(blockIndex, block)) {
        addBlock(blockIndex, block);
      }
    }
  }

  /** Returns a cluster's entries, in their given order. */
  List<KeyPage.Entry> getEntries(int clusterIndex) {
    return getLengths(clusterIndex).entries();
  }

  /** Returns a cluster's {@link KeyPage#lengthsByNode}. */
  Map<String, List<Integer>> selectIncompleteNodes(int clusterIndex) {
    ClusterLengths cluster = getLengths(clusterIndex);
    Map<String, List<Integer>> incompleteLengths = new TreeMap<>();
    cluster
        .lengthsByNode()
        .forEach(
            (node, lengths) -> {
              if (cluster.streamIncompleteIndexes(lengths).findAny().isPresent()) {
                incompleteLengths.put(node, IntArrayList.wrap(lengths));
              }
            });
    return incompleteLengths;
  }

  /** Returns the keys for which some node last served fewer elements than its entry expects. */
  Set<Long> selectIncompleteKeys() {
    Set<Long> keys = new HashSet<>();
    for (ClusterLengths cluster : lengthsByCluster.values()) {
      for (int[] lengths : cluster.lengthsByNode().values()) {
        cluster
            .streamIncompleteIndexes(lengths)
            .forEach(index -> keys.add(cluster.entries().get(index).key()));
      }
    }
    return keys;
  }

  private ClusterLengths getLengths(int clusterIndex) {
    return lengthsByCluster.computeIfAbsent(
        clusterIndex, _ -> new ClusterLengths(new ArrayList<>(), new HashMap<>()));
  }

  private boolean mayHaveSelectedRow(int blockIndex, TransactionBlock block) {
    if (!digestsByRank
        .subMap(history.getBlockBase(blockIndex), history.getBlockBase(blockIndex + 1))
        .isEmpty()) {
      return true;
    }
    history.readKeys(blockIndex, block);
    return Arrays.stream(block.getKeys(), 0, block.getKeyCount())
        .anyMatch(indexesByKey::containsKey);
  }

  private void addBlock(int blockIndex, TransactionBlock block) {
    List<@Nullable String> nodes = history.readNodesAndWallTimes(blockIndex, block);
    history.readOperations(blockIndex, block);
    BitSet selectedKeyIndexes = new BitSet();
    for (int keyIndex = 0; keyIndex < block.getKeyCount(); keyIndex++) {
      if (indexesByKey.containsKey(block.getKeys()[keyIndex])) {
        selectedKeyIndexes.set(keyIndex);
      }
    }
    long baseRank = history.getBlockBase(blockIndex);
    int[] offsets = block.getOperationOffsets();
    for (int row = 0; row < block.getRowCount(); row++) {
      String node = nodes.get(row);
      DigestCoverage.Entry digest = digestsByRank.get(baseRank + row);
      if (digest != null && node != null) {
        addDigest(digest, node);
      }
      // The sweep's probe is an unmarked transaction of one append.
      if (block.getSweepKind(row) != SweepKind.NONE || offsets[row + 1] - offsets[row] == 1) {
        addRow(block, row, node, selectedKeyIndexes);
      }
    }
  }

  private void addDigest(DigestCoverage.Entry digest, String node) {
    for (long key : keysByRange.getOrDefault(digest.read().digest().firstKey(), List.of())) {
      if (digest.coversKey(key)) {
        setLength(node, key, digest.getListLength(stateLoader.apply(key)));
      }
    }
  }

  private void addRow(
      TransactionBlock block, int row, @Nullable String node, BitSet selectedKeyIndexes) {
    boolean isOk = block.getOutcomes()[row] == TransactionBlock.OK;
    SweepKind sweepKind = block.getSweepKind(row);
    boolean isNodeRead = isOk && (sweepKind == SweepKind.PINNED || sweepKind == SweepKind.ROUTED);
    int[] offsets = block.getOperationOffsets();
    for (int operation = offsets[row]; operation < offsets[row + 1]; operation++) {
      int keyIndex = block.getKeyIndexes()[operation];
      if (!selectedKeyIndexes.get(keyIndex)) {
        continue;
      }
      long key = block.getKeys()[keyIndex];
      long argument = block.getArguments()[operation];
      byte kind = block.getKinds()[operation];
      if (kind == TransactionBlock.APPEND && (isOk || isSwept(key, argument))) {
        addAppend(key);
      } else if (kind == TransactionBlock.READ && isNodeRead && node != null) {
        setLength(node, key, countElements(key, block.getElements(), argument));
      }
    }
  }

  /** Returns the length of the list at {@code readRange}, without {@link #ignoredValuesByKey}. */
  private int countElements(long key, long[] elements, long readRange) {
    LongSet ignoredValues = ignoredValuesByKey.get(key);
    int length = TransactionBlock.getReadLength(readRange);
    if (ignoredValues == null || length == 0) {
      return length;
    }
    int offset = TransactionBlock.getReadOffset(readRange);
    return (int)
        Arrays.stream(elements, offset, offset + length)
            .filter(value -> !ignoredValues.contains(value))
            .count();
  }

  private void setLength(String node, long key, int length) {
    ClusterLengths cluster = getLengths(KeyRanges.findCluster(key));
    int[] lengths =
        cluster
            .lengthsByNode()
            .computeIfAbsent(
                node,
                _ -> {
                  int[] unread = new int[cluster.entries().size()];
                  Arrays.fill(unread, KeyPage.UNREAD);
                  return unread;
                });
    lengths[indexesByKey.get(key)] = length;
  }

  /** An append of the sweep is no evidence against a node that was read before it. */
  private void addAppend(long key) {
    int index = indexesByKey.get(key);
    ClusterLengths cluster = getLengths(KeyRanges.findCluster(key));
    for (int[] lengths : cluster.lengthsByNode().values()) {
      lengths[index] += cluster.isIncomplete(lengths, index) ? 1 : 0;
    }
  }

  private boolean isSwept(long key, long value) {
    KeyState state = stateLoader.apply(key);
    int element = state.elements.findElement(value);
    return element >= 0 && state.isSwept(element);
  }
}
