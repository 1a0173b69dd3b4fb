package io.isoproof.checker.inference;

import io.isoproof.checker.inference.archive.KeyArchive;
import io.isoproof.checker.inference.archive.RangeTotals;
import io.isoproof.checker.inference.grouping.BlockGrouper;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.checker.parallel.WorkerLocal;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.history.digest.ListSum;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Access to all keys between the phases of inference. The pipeline's thread owns an instance. */
record KeyPartitions(
    List<KeyPartition> partitions, WorkerPool pool, WorkerLocal<InferenceWorker> workers) {

  /** Returns the state of a key for reading. Any worker may call this. */
  KeyState loadState(int workerIndex, long key) {
    return findPartition(key).loadKey(key, workers.get(workerIndex).archive);
  }

  <T> List<T> mapPartitions(BiFunction<InferenceWorker, KeyPartition, T> mapper) {
    return pool.mapInputs(
        partitions, (worker, partition) -> mapper.apply(workers.get(worker), partition));
  }

  void visitPartitions(BiConsumer<InferenceWorker, KeyPartition> visitor) {
    pool.runTasks(
        partitions.stream()
            .<WorkerPool.Task>map(
                partition -> worker -> visitor.accept(workers.get(worker), partition))
            .toList());
  }

  void visitIrregularKeys(BiConsumer<InferenceWorker, KeyState> visitor) {
    visitPartitions(
        (worker, partition) ->
            partition.visitIrregularKeys(worker.archive, state -> visitor.accept(worker, state)));
  }

  /** Returns the running totals of the archived keys; see {@link KeyArchive#getTotals}. */
  RangeTotals sumArchivedKeys() {
    RangeTotals totals = new RangeTotals();
    workers.listValues().forEach(worker -> totals.addTotals(worker.archive.getTotals()));
    return totals;
  }

  /** Returns the sums of the longest read of every key. It visits only the unfinished keys. */
  RangeTotals sumLongestReads() {
    RangeTotals totals = sumArchivedKeys();
    visitPartitions(
        (worker, partition) -> {
          RangeTotals remainder = partition.sumRemainingKeys(worker.archive);
          synchronized (totals) {
            totals.addTotals(remainder);
          }
        });
    return totals;
  }

  /**
   * Returns the sums of the longest reads without {@code recentKeys} and the keys for which no
   * digest may stand. It passes each key that it leaves out to {@code excluder}, once.
   */
  RangeTotals sumIncludedKeys(LongStream recentKeys, LongConsumer excluder) {
    List<LongList> recentKeysByPartition = splitKeys(recentKeys);
    RangeTotals totals = sumArchivedKeys();
    visitPartitions(
        (worker, partition) -> {
          LongSet excludedKeys =
              new LongOpenHashSet(recentKeysByPartition.get(partition.getIndex()));
          RangeTotals difference = partition.sumIncludedKeys(excludedKeys, worker.archive);
          synchronized (totals) {
            totals.addTotals(difference);
            excludedKeys.forEach(excluder);
          }
        });
    return totals;
  }

  /** Returns the keys of each partition. */
  List<LongList> splitKeys(LongStream keys) {
    List<LongList> lists =
        Stream.<LongList>generate(LongArrayList::new).limit(partitions.size()).toList();
    keys.forEach(key -> lists.get(BlockGrouper.findPartition(key, lists.size())).add(key));
    return lists;
  }

  /**
   * Returns the negated sums of the longest reads of {@code keys}. It takes them by partition, so
   * that each index stays in the processor's cache.
   */
  RangeTotals subtractLongestReads(LongStream keys) {
    List<LongList> keysByPartition = splitKeys(keys);
    RangeTotals totals = new RangeTotals();
    visitPartitions(
        (worker, partition) -> {
          RangeTotals part = new RangeTotals();
          keysByPartition
              .get(partition.getIndex())
              .forEach(key -> partition.subtractLongestRead(key, worker.archive, part.getSum(key)));
          synchronized (totals) {
            totals.addTotals(part);
          }
        });
    return totals;
  }

  /** Returns the sums of the non-empty longest reads of the keys that the sweep has not read. */
  RangeTotals sumUnsweptReads() {
    RangeTotals totals = new RangeTotals();
    Consumer<KeyState> adder =
        state -> {
          if (state.sweepReader == KeyState.NONE && state.length > 0) {
            synchronized (totals) {
              totals.addLongestRead(state);
            }
          }
        };
    visitPartitions((worker, partition) -> partition.visitAllKeys(worker.archive, adder));
    return totals;
  }

  /** Removes the longest read of {@code key} from {@code sum}, if the history has that key. */
  void subtractLongestRead(long key, ListSum sum) {
    findPartition(key).subtractLongestRead(key, workers.get(0).archive, sum);
  }

  private KeyPartition findPartition(long key) {
    return partitions.get(BlockGrouper.findPartition(key, partitions.size()));
  }
}
