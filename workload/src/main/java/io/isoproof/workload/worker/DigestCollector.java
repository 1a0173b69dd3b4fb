package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.RangeDigest;
import io.isoproof.history.digest.RangeSums;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;

/** Sums the lists that a sweep task reads without recording them. Thread-safe. */
final class DigestCollector {
  /** A session takes an instance for one read, so that sessions hash in parallel. */
  private final Queue<RangeSums> idleSums = new ConcurrentLinkedQueue<>();

  private final Map<Integer, Integer> nodesByRange = new ConcurrentSkipListMap<>();

  /** Adds {@code reads}, which have results and belong to one range. */
  void addReads(Node node, List<MicroOperation> reads) {
    RangeSums sums = Objects.requireNonNullElseGet(idleSums.poll(), RangeSums::new);
    for (MicroOperation read : reads) {
      long[] values = Objects.requireNonNull(((MicroOperation.Read) read).getResult());
      sums.addList(read.key(), values, values.length, 1);
    }
    idleSums.add(sums);
    nodesByRange.put(KeyRanges.findRange(reads.getFirst().key()), node.index());
  }

  /** Call this after the last {@link #addReads} has returned. */
  List<RangeDigest> listDigests() {
    RangeSums total = new RangeSums();
    idleSums.forEach(total::addSums);
    return nodesByRange.entrySet().stream()
        .map(entry -> total.createDigest(entry.getKey(), entry.getValue()))
        .toList();
  }
}
