package io.isoproof.checker.evidence;

import io.isoproof.checker.inference.Inference;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.history.ClockEvidence;
import io.isoproof.history.Gap;
import io.isoproof.history.HistorySource;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SupplementaryTimeline;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * A view of a history that remembers the transactions that proofs need, because fetching one
 * decodes its whole block. Any thread may use an instance.
 */
final class TransactionCache implements HistorySource {
  private final HistorySource history;
  private final Inference inference;
  private final List<SupplementaryTimeline> supplements;
  private final Queue<TransactionBlock> idleBuffers = new ConcurrentLinkedQueue<>();
  private final Map<Long, LoadedTransaction> transactions = new ConcurrentHashMap<>();

  TransactionCache(
      HistorySource history, Inference inference, List<SupplementaryTimeline> supplements) {
    this.supplements = supplements;
    this.inference = inference;
    this.history = history;
  }

  /** Decodes into the buffers of inference. The pipeline's thread calls this between phases. */
  void borrowDecodeBuffers() {
    idleBuffers.clear();
    idleBuffers.addAll(inference.listDecodeBuffers());
  }

  List<LoadedTransaction> loadWithoutCaching(LongList ranks) {
    Map<Long, LoadedTransaction> loaded = new HashMap<>();
    ranks
        .longStream()
        .distinct()
        .boxed()
        .collect(Collectors.groupingBy(history::findBlockIndex))
        .forEach(
            (blockIndex, blockRanks) ->
                readFromBlock(blockIndex, blockRanks, each -> loaded.put(each.getRank(), each)));
    return ranks.longStream().mapToObj(loaded::get).toList();
  }

  void cacheTransaction(LoadedTransaction transaction) {
    transactions.putIfAbsent(transaction.getRank(), transaction);
  }

  /** Loads {@code ranks} in one phase of {@code pool}, decoding each block once. */
  void preloadRanks(LongStream ranks, WorkerPool pool) {
    borrowDecodeBuffers();
    List<WorkerPool.Task> tasks = new ArrayList<>();
    ranks
        .distinct()
        .boxed()
        .filter(rank -> !transactions.containsKey(rank))
        .collect(Collectors.groupingBy(history::findBlockIndex))
        .forEach((blockIndex, blockRanks) -> tasks.add(_ -> loadFromBlock(blockIndex, blockRanks)));
    pool.runTasks(tasks);
  }

  LoadedTransaction loadTransaction(long rank) {
    if (!transactions.containsKey(rank)) {
      loadFromBlock(history.findBlockIndex(rank), List.of(rank));
    }
    return Objects.requireNonNull(transactions.get(rank));
  }

  private void loadFromBlock(int blockIndex, List<Long> ranks) {
    readFromBlock(blockIndex, ranks, this::cacheTransaction);
  }

  private void readFromBlock(
      int blockIndex, List<Long> ranks, Consumer<LoadedTransaction> consumer) {
    long baseRank = history.getBlockBase(blockIndex);
    TransactionBlock buffer =
        Objects.requireNonNullElseGet(idleBuffers.poll(), TransactionBlock::new);
    List<RecordedTransaction> loaded =
        history.readRows(
            blockIndex, ranks.stream().map(rank -> (int) (rank - baseRank)).toList(), buffer);
    idleBuffers.add(buffer);
    for (int index = 0; index < ranks.size(); index++) {
      consumer.accept(new LoadedTransaction(ranks.get(index), loaded.get(index)));
    }
  }

  @Override
  public RecordedTransaction getTransaction(long rank) {
    return loadTransaction(rank).getRecorded();
  }

  @Override
  public int getBlockCount() {
    return history.getBlockCount();
  }

  @Override
  public long getBlockBase(int blockIndex) {
    return history.getBlockBase(blockIndex);
  }

  @Override
  public void readBlock(int blockIndex, TransactionBlock target) {
    history.readBlock(blockIndex, target);
  }

  @Override
  public List<RecordedTransaction> readTransactions(int blockIndex) {
    return history.readTransactions(blockIndex);
  }

  @Override
  public Optional<ClockEvidence> findClockEvidence(long earlierRank, long laterRank) {
    return history
        .findClockEvidence(earlierRank, laterRank)
        .or(
            () ->
                supplements.stream()
                    .filter(each -> each.getBlockIndexes().get(history.findBlockIndex(earlierRank)))
                    .filter(each -> each.getBlockIndexes().get(history.findBlockIndex(laterRank)))
                    .flatMap(each -> each.findClockEvidence(earlierRank, laterRank).stream())
                    .findFirst());
  }

  @Override
  public List<Gap> getGaps() {
    return history.getGaps();
  }

  @Override
  public String formatKey(long key) {
    return history.formatKey(key);
  }

  @Override
  public String formatProcess(long process) {
    return history.formatProcess(process);
  }

  @Override
  public String formatElement(long element) {
    return history.formatElement(element);
  }
}
