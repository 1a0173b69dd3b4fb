package io.isoproof.checker.inference;

import io.isoproof.checker.CheckStatistics;
import io.isoproof.checker.graph.Adjacency;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.GraphPage;
import io.isoproof.checker.graph.RankSet;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.parallel.WorkerLocal;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.checker.storage.HeapLimiter;
import io.isoproof.checker.storage.Storage;
import io.isoproof.history.HistorySource;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.TransactionBlock;
import io.isoproof.proof.OrderScope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Streams a history's blocks into the dependency graph. Each phase decodes one batch of blocks,
 * analyzes the batch before it by key partition, and builds the pages that lag far enough behind.
 * The pipeline's thread owns an instance.
 */
public final class Inference {
  /** A partition's state is loaded into cache once for a batch, so batches should not be small. */
  private static final int MIN_BATCH_SIZE = 32;

  /** How many partitions are finished between two counts of the queued edges, at least. */
  private static final int MIN_FINISH_GROUP_SIZE = 16;

  private final HistorySource history;
  private final InferenceSettings settings;
  private final DependencyGraph graph;
  private final Timeline timeline;
  private final WorkerPool pool;
  private final HeapLimiter heapLimiter;
  private final BuildScheduler buildScheduler;
  private final InferenceContext context;
  private final WorkerLocal<InferenceWorker> workers;
  private final List<KeyPartition> partitions;
  private final List<ProcessOrder> processShards;
  private final List<BlockSummary> summaries = new ArrayList<>();
  private final BlockEndRanges endRanges;
  private final LostWriteDetector lostWriteDetector;
  private final Deque<GroupedBlock> spareBlocks = new ArrayDeque<>();
  private final List<KeyFinisher> finishers = new ArrayList<>();
  private int decodedBlockCount;

  /** The number of transactions that {@link #markSweptWriters} has covered. */
  private long markedCount;

  private long blockBytes = 6 << 20;

  public Inference(
      HistorySource history,
      InferenceSettings settings,
      DependencyGraph graph,
      Timeline timeline,
      WorkerPool pool,
      Storage storage) {
    this.history = history;
    this.settings = settings;
    this.graph = graph;
    this.timeline = timeline;
    this.pool = pool;
    heapLimiter = new HeapLimiter(settings.heapBudgetBytes() * 3 / 2);
    context =
        new InferenceContext(
            history,
            settings,
            graph,
            new FindingSampler(),
            new RetractionQueue(),
            new AtomicLong(Long.MAX_VALUE));
    buildScheduler = new BuildScheduler(context);
    ArchiveAllocators allocators = new ArchiveAllocators(storage, settings.partitionCount());
    workers =
        new WorkerLocal<>(pool, () -> new InferenceWorker(context, allocators, storage.bulkPool()));
    partitions =
        Stream.generate(() -> new KeyPartition(settings, storage.indexPool()))
            .limit(settings.partitionCount())
            .toList();
    int shardCount =
        settings.orderScope().includes(OrderScope.PROCESS) ? ProcessOrder.SHARD_COUNT : 0;
    processShards =
        IntStream.range(0, shardCount)
            .mapToObj(shard -> new ProcessOrder(shard, storage.summaryPool()))
            .toList();
    endRanges = new BlockEndRanges(history);
    lostWriteDetector = new LostWriteDetector(context, endRanges);
  }

  /**
   * Analyzes the blocks that the history has gained or retimed since the last call, and returns
   * false if there are none.
   */
  public boolean consumeBlocks() {
    int blockCount = history.getBlockCount();
    boolean hasNewBlocks = updateRetimedBlocks() || decodedBlockCount < blockCount;
    graph.growTo(history.getBlockBase(blockCount), 0);
    if (settings.orderScope() == OrderScope.REALTIME) {
      timeline.growTo(history.getBlockBase(blockCount));
    }
    List<GroupedBlock> decoded = List.of();
    while (decodedBlockCount < blockCount || !decoded.isEmpty()) {
      List<WorkerPool.Task> tasks = new ArrayList<>();
      List<GraphPage> settledPages = buildScheduler.selectSettledPages(getAnalyzedCount());
      List<GraphPage> laggingPages = buildScheduler.selectLaggingPages(getAnalyzedCount());
      addBuildTasks(buildScheduler.selectSweepPages(getAnalyzedCount()), tasks);
      List<GroupedBlock> next = addDecodeTasks(blockCount, tasks);
      addBuildTasks(settledPages, tasks);
      addBuildTasks(laggingPages, tasks);
      addAnalysisTasks(decoded, tasks);
      pool.runTasks(tasks, worker -> workers.get(worker).flushEdges());
      decoded.forEach(block -> summaries.add(Objects.requireNonNull(block.summary)));
      spareBlocks.addAll(decoded);
      limitHeap();

      blockBytes =
          (long)
              next.stream()
                  .mapToLong(GroupedBlock::estimateBytes)
                  .average()
                  .orElse((double) blockBytes);
      decoded = next;
    }
    return hasNewBlocks;
  }

  /** Draws the conclusions that need the whole history. No block may follow. */
  public void finishHistory() {
    if (settings.permitsDirtyReads()) {
      markSweptWriters();
    }
    spareBlocks.clear();
    for (List<KeyPartition> group : listPartitionGroups()) {
      offloadLateEdges();
      finishers.addAll(pool.mapInputs(group, this::finishPartition));
    }
    List<KeyFinisher.AuxiliaryVertex> vertices =
        finishers.stream()
            .flatMap(finisher -> finisher.getAuxiliaryVertices().stream())
            .sorted(Comparator.comparingLong(KeyFinisher.AuxiliaryVertex::key))
            .toList();
    graph.growTo(getAnalyzedCount(), vertices.size());
    for (int index = 0; index < vertices.size(); index++) {
      vertices.get(index).addEdges(getAnalyzedCount() + index, workers.get(0).edges);
    }
  }

  /**
   * Completes the ww edges among the transactions that committed even if reads are dirty. It visits
   * every key of a finished history twice.
   */
  public void linkCommittedWriters() {
    markSweptWriters();
    visitAllKeys(
        (worker, state) ->
            new CommittedWriteOrder(state, graph.getSweptRanks()).addEdges(worker.edges));
  }

  private RankSet getCommittedRanks() {
    return settings.permitsDirtyReads() ? graph.getSweptRanks() : graph.getObservedRanks();
  }

  private void markSweptWriters() {
    if (markedCount < getAnalyzedCount()
        && hasSweepBegun()
        && graph.getObservedRanks().countRanks() > 0) {
      visitAllKeys(
          (_, state) -> CommittedWriteOrder.markSweptWriters(state, graph.getSweptRanks()));
      markedCount = getAnalyzedCount();
    }
  }

  private void visitAllKeys(BiConsumer<InferenceWorker, KeyState> visitor) {
    for (List<KeyPartition> group : listPartitionGroups()) {
      offloadLateEdges();
      pool.runTasks(
          group.stream()
              .<WorkerPool.Task>map(
                  partition ->
                      index -> {
                        InferenceWorker worker = workers.get(index);
                        partition.visitAllKeys(
                            worker.archive, state -> visitor.accept(worker, state));
                      })
              .toList());
    }
  }

  private List<List<KeyPartition>> listPartitionGroups() {
    int groupSize = Math.max(MIN_FINISH_GROUP_SIZE, 2 * pool.getWorkerCount());
    return partitions.stream().gather(Gatherers.windowFixed(groupSize)).toList();
  }

  /** Makes everything that was inferred visible in the graph and the timeline. */
  public void publishGraph() {
    workers.listValues().forEach(worker -> worker.edges.flush());
    pool.runTasks(new EdgeRetractor(context).createTasks(workers));
    buildPages(graph.listChangedPages(0, graph.getPageCount()));
    timeline.publish(workers.get(0).timePageBuilder);
    heapLimiter.enforceLimit();
  }

  public BlockEndRanges getEndRanges() {
    return endRanges;
  }

  /** Returns the lowest rank in the final sweep, which must have begun. */
  public long getFirstSweepRank() {
    return context.firstSweepRank().get();
  }

  public boolean hasSweepBegun() {
    return context.firstSweepRank().get() < getAnalyzedCount();
  }

  /** Lists whole partitions from {@code cursor} on, until it has {@code pageSize} keys. */
  public KeyPage listIncompleteKeys(int cursor, int pageSize) {
    if (settings.permitsDirtyReads() && cursor == 0) {
      markSweptWriters();
    }
    Map<Long, Integer> keys = new TreeMap<>();
    int from = hasSweepBegun() ? cursor : partitions.size();
    while (from < partitions.size() && keys.size() < pageSize) {
      int to = Math.min(partitions.size(), from + pool.getWorkerCount());
      pool.mapInputs(
              partitions.subList(from, to),
              (worker, partition) ->
                  partition.listIncompleteKeys(getCommittedRanks(), workers.get(worker).archive))
          .forEach(
              entries -> entries.forEach(entry -> keys.put(entry.key(), entry.expectedLength())));
      from = to;
    }
    for (RecordedTransaction open : history.listOpenInvocations()) {
      for (long key : listKeysMissingAppendsOf(open)) {
        int partition = BlockGrouper.findPartition(key, partitions.size());
        if (partition >= cursor && partition < from) {
          keys.computeIfAbsent(
              key, _ -> loadKey(0, key).computeExpectedLength(getCommittedRanks()));
          keys.merge(key, 1, Integer::sum);
        }
      }
    }
    return new KeyPage(
        keys.entrySet().stream()
            .map(entry -> new KeyPage.Entry(entry.getKey(), entry.getValue()))
            .toList(),
        from < partitions.size() ? from : null);
  }

  /**
   * A dead worker's open invocation is in no block yet. It committed if a read returned an append.
   */
  private List<Long> listKeysMissingAppendsOf(RecordedTransaction invocation) {
    boolean observed = false;
    List<Long> keys = new ArrayList<>();
    for (MicroOperation operation : invocation.microOperations()) {
      if (operation instanceof MicroOperation.Append(long key, long value)) {
        KeyView view = loadKey(0, key);
        observed |=
            settings.permitsDirtyReads()
                ? !view.isMissingFromSweep(value)
                : view.findReader(value).isPresent();
        if (view.isMissingFromSweep(value)) {
          keys.add(key);
        }
      }
    }
    return observed ? keys : List.of();
  }

  public FindingSampler getFindings() {
    return context.findings();
  }

  public LostWriteDetector getLostWriteDetector() {
    return lostWriteDetector;
  }

  /** Returns what is known about {@code key}. Workers may call this in phases of other stages. */
  public KeyView loadKey(int workerIndex, long key) {
    KeyPartition partition = partitions.get(BlockGrouper.findPartition(key, partitions.size()));
    return new KeyView(
        partition.loadKey(key, workers.get(workerIndex).archive), graph.getSweptRanks());
  }

  /** Returns buffers that other stages may overwrite until inference continues. */
  public List<TransactionBlock> listDecodeBuffers() {
    return workers.listValues().stream().map(worker -> worker.block).toList();
  }

  /** Returns the statistics of a finished and published history. */
  public CheckStatistics computeStatistics() {
    long okCount = sumOver(summaries, BlockSummary::okCount);
    long indeterminateCount = sumOver(summaries, BlockSummary::indeterminateCount);
    return new CheckStatistics(
        getAnalyzedCount(),
        okCount,
        getAnalyzedCount() - okCount - indeterminateCount,
        indeterminateCount,
        graph.getObservedRanks().countRanks(),
        sumOver(summaries, BlockSummary::sweepCount),
        sumOver(partitions, KeyPartition::getKeyCount),
        sumOver(workers.listValues(), worker -> worker.recorder.getReadCount())
            + sumOver(partitions, KeyPartition::getArchivedReadCount),
        sumOver(workers.listValues(), worker -> worker.recorder.getCommittedAppendCount())
            + sumOver(finishers, KeyFinisher::getUnreadIndeterminateCount),
        sumOver(finishers, KeyFinisher::getUnreadAppendCount),
        graph.sumOverPages(Adjacency::dependencyCount),
        graph.sumOverPages(Adjacency::staleReadCount));
  }

  private static <T> long sumOver(List<T> items, ToLongFunction<T> counter) {
    return items.stream().mapToLong(counter).sum();
  }

  private long getAnalyzedCount() {
    return history.getBlockBase(summaries.size());
  }

  private boolean updateRetimedBlocks() {
    List<WorkerPool.Task> tasks =
        history.takeRetimedBlocks().stream()
            .filter(blockIndex -> blockIndex < decodedBlockCount)
            .<WorkerPool.Task>map(
                blockIndex -> worker -> retimeBlock(blockIndex, workers.get(worker)))
            .toList();
    pool.runTasks(tasks);
    return !tasks.isEmpty();
  }

  private void retimeBlock(int blockIndex, InferenceWorker worker) {
    long baseRank = history.getBlockBase(blockIndex);
    history.readTimes(blockIndex, worker.block);
    endRanges.storeRange(blockIndex, worker.block);
    if (settings.orderScope() == OrderScope.REALTIME) {
      timeline.replaceBlock(worker.block, baseRank, worker.timePageBuilder);
    }
  }

  private List<GroupedBlock> addDecodeTasks(int blockCount, List<WorkerPool.Task> tasks) {
    int batchSize =
        Math.clamp(
            settings.getBatchBudgetBytes() / blockBytes,
            1,
            Math.max(MIN_BATCH_SIZE, pool.getWorkerCount()));
    List<GroupedBlock> batch = new ArrayList<>();
    while (batch.size() < batchSize && decodedBlockCount < blockCount) {
      int blockIndex = decodedBlockCount++;
      GroupedBlock target = spareBlocks.isEmpty() ? new GroupedBlock() : spareBlocks.removeLast();
      batch.add(target);
      tasks.add(worker -> decodeBlock(blockIndex, target, workers.get(worker)));
    }
    while (batch.size() + spareBlocks.size() > batchSize) {
      spareBlocks.removeFirst();
    }
    return batch;
  }

  private void decodeBlock(int blockIndex, GroupedBlock target, InferenceWorker worker) {
    long baseRank = history.getBlockBase(blockIndex);
    if (settings.orderScope() == OrderScope.NONE) {
      history.readOperations(blockIndex, worker.block);
    } else {
      history.readBlock(blockIndex, worker.block);
    }
    worker.grouper.groupBlock(worker.block, baseRank, target);
    target.summary = BlockSummary.scanBlock(worker.block, baseRank, context);
    if (settings.orderScope().includes(OrderScope.PROCESS)) {
      ProcessOrder.linkWithinBlock(worker.block, target, worker.lastRowsByProcess, worker.edges);
    }
    if (settings.orderScope() == OrderScope.REALTIME) {
      endRanges.storeRange(blockIndex, worker.block);
      timeline.addBlock(worker.block, baseRank, worker.timePageBuilder);
    }
  }

  private void addAnalysisTasks(List<GroupedBlock> batch, List<WorkerPool.Task> tasks) {
    if (batch.isEmpty()) {
      return;
    }
    for (ProcessOrder shard : processShards) {
      tasks.add(
          worker ->
              batch.forEach(block -> shard.linkToEarlierBlocks(block, workers.get(worker).edges)));
    }
    for (int index = 0; index < partitions.size(); index++) {
      int partition = index;
      tasks.add(worker -> analyzePartition(partition, batch, workers.get(worker)));
    }
  }

  private void analyzePartition(int partition, List<GroupedBlock> batch, InferenceWorker worker) {
    for (GroupedBlock block : batch) {
      partitions
          .get(partition)
          .analyzeGroups(
              block,
              block.partitionOffsets[partition],
              block.partitionOffsets[partition + 1],
              worker);
    }
  }

  /** Shrinks what has outgrown its budget in the last phase. */
  private void limitHeap() {
    if (hasSweepBegun()) {
      graph.releaseSpareLists();
    }
    if (context.retractions().estimateEdgeCount() > settings.getMaxRetractedEdgeCount()) {
      pool.runTasks(new EdgeRetractor(context).createTasks(workers));
    }
    offloadLateEdges();
    heapLimiter.enforceLimit();
  }

  private void offloadLateEdges() {
    pool.runTasks(
        buildScheduler.selectPagesWithLateEdges(history.getBlockBase(decodedBlockCount)).stream()
            .<WorkerPool.Task>map(
                page -> worker -> workers.get(worker).pageBuilder.offloadChanges(page))
            .toList());
  }

  private KeyFinisher finishPartition(int workerIndex, KeyPartition partition) {
    InferenceWorker worker = workers.get(workerIndex);
    KeyFinisher finisher = new KeyFinisher(context, worker, lostWriteDetector);
    partition.finishKeys(finisher, worker.archive);
    return finisher;
  }

  private void buildPages(List<GraphPage> pages) {
    List<GraphPage> _ =
        pool.mapInputs(
            pages,
            page -> page.getAdjacency().requestColumns(graph.getReadAhead()),
            (worker, page) -> {
              workers.get(worker).pageBuilder.buildPage(page);
              return page;
            });
  }

  private void addBuildTasks(List<GraphPage> pages, List<WorkerPool.Task> tasks) {
    pages.forEach(page -> tasks.add(worker -> workers.get(worker).pageBuilder.buildPage(page)));
  }
}
