package io.isoproof.checker.inference;

import io.isoproof.checker.count.AnomalyHistograms;
import io.isoproof.checker.count.DirectCounter;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.GraphPage;
import io.isoproof.checker.graph.PageBuilder;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.inference.archive.ArchiveAllocators;
import io.isoproof.checker.inference.finding.FindingSampler;
import io.isoproof.checker.inference.finishing.BlockEndRanges;
import io.isoproof.checker.inference.finishing.CommittedWriteOrder;
import io.isoproof.checker.inference.finishing.KeyFinisher;
import io.isoproof.checker.inference.finishing.LostWriteDetector;
import io.isoproof.checker.inference.grouping.BlockSummary;
import io.isoproof.checker.inference.grouping.GroupedBlock;
import io.isoproof.checker.inference.key.Append;
import io.isoproof.checker.inference.key.KeySpaceClocks;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.checker.inference.retraction.EdgeRetractor;
import io.isoproof.checker.inference.retraction.RetractionQueue;
import io.isoproof.checker.inference.rules.InferenceContext;
import io.isoproof.checker.inference.rules.InferenceSettings;
import io.isoproof.checker.inference.rules.ProcessOrder;
import io.isoproof.checker.parallel.WorkerLocal;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.checker.storage.HeapLimiter;
import io.isoproof.checker.storage.Storage;
import io.isoproof.history.HistorySource;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.SupplementaryTimeline;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.history.digest.ReleasedDigests;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.OrderScope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Streams a history's blocks into the dependency graph. Each phase decodes one batch of blocks,
 * analyzes the batch before it by key partition, and builds the pages that lag far enough behind.
 * The pipeline's thread owns an instance.
 */
public final class Inference {
  private static final int AUXILIARY_VERTICES_PER_TASK = 1024;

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
  private final KeyPartitions keys;
  private final DigestResolver digestResolver;
  private final SweepPlanner sweepPlanner;
  private final List<ProcessOrder> processShards;
  private final List<BlockSummary> summaries = new ArrayList<>();
  private final BlockEndRanges endRanges;
  private final LostWriteDetector lostWriteDetector;
  private final FindingSampler conflicts;
  private final Deque<GroupedBlock> spareBlocks = new ArrayDeque<>();
  private int decodedBlockCount;
  private KeySpaceClocks clocks = KeySpaceClocks.START;

  /** The number of transactions that {@link #markSweptWriters} has covered. */
  private long markedCount;

  private long blockBytes = 6 << 20;

  public Inference(
      HistorySource history,
      InferenceSettings settings,
      DependencyGraph graph,
      Timeline timeline,
      WorkerPool pool,
      Storage storage,
      Supplier<DirectCounter> counterFactory) {
    this.history = history;
    this.settings = settings;
    this.graph = graph;
    this.timeline = timeline;
    this.pool = pool;
    heapLimiter = new HeapLimiter(settings.heapBudgetBytes() + settings.activeKeyBytes() * 3 / 2);
    context =
        new InferenceContext(
            history,
            settings,
            graph,
            new FindingSampler(graph.getClusters()),
            new RetractionQueue(),
            new AtomicLong(Long.MAX_VALUE));
    conflicts = new FindingSampler(graph.getClusters());
    buildScheduler = new BuildScheduler(context);
    endRanges = new BlockEndRanges(history);
    lostWriteDetector = new LostWriteDetector(context, endRanges);
    ArchiveAllocators allocators = new ArchiveAllocators(storage, settings.partitionCount());
    workers =
        new WorkerLocal<>(
            pool,
            () ->
                new InferenceWorker(
                    context,
                    allocators,
                    storage.bulkPool(),
                    lostWriteDetector,
                    counterFactory.get()));
    partitions =
        IntStream.range(0, settings.partitionCount())
            .mapToObj(partition -> new KeyPartition(partition, context, storage))
            .toList();
    keys = new KeyPartitions(partitions, pool, workers);
    digestResolver = new DigestResolver(context, keys);
    sweepPlanner = new SweepPlanner(context, keys);
    int shardCount =
        settings.orderScope().includes(OrderScope.PROCESS)
            ? Math.min(ProcessOrder.MAX_SHARD_COUNT, pool.getWorkerCount())
            : 0;
    processShards =
        IntStream.range(0, shardCount)
            .mapToObj(shard -> new ProcessOrder(shard, shardCount, storage))
            .toList();
  }

  /**
   * Analyzes the blocks that the history has gained or retimed since the last call, and returns
   * false if there are none.
   */
  public boolean consumeBlocks() {
    int blockCount = history.getBlockCount();
    boolean hasNewBlocks = updateRetimedBlocks() || decodedBlockCount < blockCount;
    graph.growTo(history.getBlockBase(blockCount), 0);
    graph.getClusters().growTo(history, blockCount);
    if (settings.orderScope() == OrderScope.REALTIME) {
      timeline.growTo(history.getBlockBase(blockCount));
    }
    List<GroupedBlock> decoded = List.of();
    while (decodedBlockCount < blockCount || !decoded.isEmpty()) {
      List<WorkerPool.Task> tasks = new ArrayList<>();
      List<GraphPage> settledPages = buildScheduler.selectSettledPages(getAnalyzedCount());
      boolean expectsLateEdges = buildScheduler.expectsLateEdges();
      List<GraphPage> laggingPages = buildScheduler.selectLaggingPages(getAnalyzedCount());
      addPageTasks(
          buildScheduler.selectSweepPages(getAnalyzedCount()), PageBuilder::buildPage, tasks);
      List<GroupedBlock> next = addDecodeTasks(blockCount, tasks);
      addPageTasks(settledPages, PageBuilder::buildPage, tasks);
      addPageTasks(
          laggingPages,
          expectsLateEdges ? PageBuilder::deferChanges : PageBuilder::buildPage,
          tasks);
      // A live check mostly has one block, whose partitions are too small to repay a wake-up.
      int maxWorkerCount = history.isComplete() ? Integer.MAX_VALUE : tasks.size() + decoded.size();
      addAnalysisTasks(decoded, tasks);
      pool.runTasks(tasks, maxWorkerCount, worker -> workers.get(worker).flushEdges());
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
    if (hasNewBlocks && hasSweepBegun() && !history.isComplete()) {
      digestResolver.decodeNewDigests();
    }
    return hasNewBlocks;
  }

  /**
   * Draws the conclusions that need the whole history. No block may follow.
   *
   * @return why a stored history's {@link ReleasedDigests} rule out the verdict valid
   */
  public Optional<String> finishHistory() {
    if (settings.permitsDirtyReads()) {
      markSweptWriters();
    }
    spareBlocks.clear();
    boolean hasReleasedDigests =
        hasSweepBegun() && !ReleasedDigests.selectRecords(history).isEmpty();
    Optional<String> mismatch =
        hasReleasedDigests
            ? ReleasedDigests.explainMismatch(history, keys.sumUnsweptReads().getSumsByRange())
            : Optional.empty();
    UnfinishedKeys unfinished =
        UnfinishedKeys.selectKeys(context, keys, digestResolver.resolveDigests(), _ -> true);
    keys.visitPartitions(
        (worker, partition) ->
            partition.finishKeys(unfinished, worker.finisher, worker.archive, hasReleasedDigests));
    addAuxiliaryVertices();
    return mismatch;
  }

  /**
   * Completes the ww edges among the transactions that committed even if reads are dirty. A regular
   * key of a finished history has them already.
   */
  public void linkCommittedWriters() {
    markSweptWriters();
    keys.visitIrregularKeys(
        (worker, state) -> {
          CommittedWriteOrder order = new CommittedWriteOrder(state, graph);
          Optional<CommittedWriteOrder.Conflict> conflict = order.findConflict();
          order.addEdges(worker.edges, conflict.isEmpty());
          conflict.ifPresent(
              found ->
                  conflicts.addFinding(
                      AnomalyType.INCOMPATIBLE_ORDER, state, found.first().reader(), 0, 0));
        });
  }

  /**
   * Returns the keys for which {@link #linkCommittedWriters} got a result from {@link
   * KeyView#findConflict}.
   */
  public FindingSampler getConflicts() {
    return conflicts;
  }

  private void markSweptWriters() {
    if (markedCount < getAnalyzedCount()
        && hasSweepBegun()
        && graph.getObservedRanks().countRanks() > 0) {
      keys.visitIrregularKeys(
          (_, state) -> CommittedWriteOrder.markSweptWriters(state, graph.getSweptRanks()));
      markedCount = getAnalyzedCount();
    }
  }

  /** Numbers the vertices by key, so that the graph does not depend on the threads. */
  private void addAuxiliaryVertices() {
    long[] auxiliaryKeys =
        workers.listValues().stream()
            .flatMapToLong(worker -> worker.finisher.getAuxiliaryKeys().longStream())
            .sorted()
            .toArray();
    long firstVertex = getAnalyzedCount();
    long verticesPerKey = KeyFinisher.AUXILIARY_VERTICES_PER_KEY;
    graph.growTo(firstVertex, verticesPerKey * auxiliaryKeys.length);
    List<WorkerPool.Task> tasks = new ArrayList<>();
    for (int start = 0; start < auxiliaryKeys.length; start += AUXILIARY_VERTICES_PER_TASK) {
      int from = start;
      tasks.add(
          worker -> {
            for (int index = from;
                index < Math.min(auxiliaryKeys.length, from + AUXILIARY_VERTICES_PER_TASK);
                index++) {
              workers
                  .get(worker)
                  .finisher
                  .linkAuxiliaryVertex(
                      keys.loadState(worker, auxiliaryKeys[index]),
                      firstVertex + verticesPerKey * index);
            }
          });
    }
    pool.runTasks(tasks);
  }

  /** Makes everything that was inferred visible in the graph and the timeline. */
  public void publishGraph() {
    workers.listValues().forEach(worker -> worker.edges.flush());
    retractEdges();
    buildPages(graph.listChangedPages(0, graph.getPageCount()));
    timeline.publish(workers.get(0).timePageBuilder);
    heapLimiter.enforceLimit();
  }

  /** Makes the times visible, and leaves the pages that {@link BuildScheduler} has not built. */
  public void publishBuiltPages() {
    timeline.publish(workers.get(0).timePageBuilder);
  }

  /**
   * Loads the times of {@code supplements}, for a finished and published history, and returns the
   * result of {@code action} for their union with the main timeline. It then frees those times.
   */
  public <T> T applyToTimelines(
      List<SupplementaryTimeline> supplements, Function<TimelineUnion, T> action) {
    List<Timeline> loaded = supplements.stream().map(this::loadTimeline).toList();
    T result = action.apply(new TimelineUnion(timeline, loaded));
    loaded.forEach(each -> each.releasePages(workers.get(0).timePageBuilder));
    return result;
  }

  private Timeline loadTimeline(SupplementaryTimeline supplement) {
    Timeline loaded = new Timeline(graph);
    loaded.growTo(getAnalyzedCount());
    pool.runTasks(
        supplement.getBlockIndexes().stream()
            .<WorkerPool.Task>mapToObj(
                blockIndex ->
                    workerIndex -> {
                      InferenceWorker worker = workers.get(workerIndex);
                      supplement.readTimes(blockIndex, worker.block);
                      loaded.addSparseBlock(
                          worker.block, history.getBlockBase(blockIndex), worker.timePageBuilder);
                    })
            .toList());
    loaded.publish(workers.get(0).timePageBuilder);
    return loaded;
  }

  /** Returns the lowest rank in the final sweep, which must have begun. */
  public long getFirstSweepRank() {
    return context.firstSweepRank().get();
  }

  public boolean hasSweepBegun() {
    return context.firstSweepRank().get() < getAnalyzedCount();
  }

  /**
   * Call this when the workload has ended. It archives the last keys, so that no later step visits
   * them, and reads those of dead workers' open invocations into the page cache. From now on, the
   * heap gains little, and a full collection would delay the verdict by a second.
   */
  public void prepareForEnd() {
    heapLimiter.removeLimit();
    keys.visitPartitions((worker, partition) -> partition.archiveCompleteKeys(worker.archive));
    streamOpenKeys().forEach(key -> keys.loadState(0, key));
  }

  private LongStream streamOpenKeys() {
    return history.listOpenInvocations().stream()
        .flatMap(invocation -> invocation.microOperations().stream())
        .mapToLong(MicroOperation::key)
        .distinct();
  }

  /**
   * See {@link SweepPlanner#computeDigests}. The keys of open invocations are left out too: no
   * block has their appends, so one of them would make its whole range differ.
   */
  public List<ListDigest> computeDigests(LongStream recentKeys) {
    return sweepPlanner.computeDigests(LongStream.concat(recentKeys, streamOpenKeys()));
  }

  /** See {@link SweepPlanner#listIncompleteKeys}. */
  public Map<Integer, KeyPage> listIncompleteKeys(
      Map<Integer, Long> firstKeyByCluster, int pageSize) {
    if (settings.permitsDirtyReads()) {
      markSweptWriters();
    }
    return sweepPlanner.listIncompleteKeys(
        firstKeyByCluster, pageSize, digestResolver.resolveDigests());
  }

  /**
   * Passes to {@code visitor} each ordered key of a finished history with several unread appends,
   * and the ascending ranks of their committed writers. Any worker calls it.
   */
  public void visitUnreadWriters(BiConsumer<Long, long[]> visitor) {
    keys.visitPartitions(
        (worker, partition) ->
            partition.visitAllKeys(
                worker.archive,
                state -> {
                  if (state.ordered && state.elements.size() - state.length > 1) {
                    visitor.accept(state.key, listUnreadWriters(state));
                  }
                }));
  }

  private long[] listUnreadWriters(KeyState state) {
    return IntStream.range(state.length, state.elements.size())
        .mapToLong(state.elements::getAppend)
        .filter(append -> Append.hasCommitted(append, graph.getObservedRanks()))
        .map(Append::getRank)
        .sorted()
        .distinct()
        .toArray();
  }

  /** See {@link DigestCoverage#streamReaders}. */
  public LongStream streamDigestReaders(long key) {
    return digestResolver.resolveDigests().streamReaders(key);
  }

  public FindingSampler getFindings() {
    return context.findings();
  }

  /** Returns each thread's counts of the anomalies that are not cycles. */
  public List<AnomalyHistograms> listDirectCounts() {
    return workers.listValues().stream().map(worker -> worker.counter.getHistograms()).toList();
  }

  public LostWriteDetector getLostWriteDetector() {
    return lostWriteDetector;
  }

  /** Returns what is known about {@code key}. Workers may call this in phases of other stages. */
  public KeyView loadKey(int workerIndex, long key) {
    return new KeyView(keys.loadState(workerIndex, key), graph);
  }

  /** Returns buffers that other stages may overwrite until inference continues. */
  public List<TransactionBlock> listDecodeBuffers() {
    return workers.listValues().stream().map(worker -> worker.block).toList();
  }

  /** Returns the totals of a finished history. */
  public InferenceTotals computeTotals() {
    return new InferenceTotals(
        getAnalyzedCount(),
        sumOver(summaries, BlockSummary::okCount),
        sumOver(summaries, BlockSummary::indeterminateCount),
        sumOver(summaries, BlockSummary::sweepCount),
        sumOver(partitions, KeyPartition::getKeyCount),
        sumOver(
            workers.listValues(),
            worker -> worker.recorder.getReadCount() + worker.archive.getReadCount()),
        sumOver(
            workers.listValues(),
            worker ->
                worker.recorder.getCommittedAppendCount()
                    + worker.finisher.getUnreadIndeterminateCount()
                    + worker.archive.getUnreadIndeterminateCount()),
        sumOver(
            workers.listValues(),
            worker ->
                worker.finisher.getUnreadAppendCount() + worker.archive.getUnreadAppendCount()));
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
    if (settings.orderScope() == OrderScope.REALTIME) {
      history.readTimes(blockIndex, worker.block);
      endRanges.storeRange(blockIndex, worker.block);
      timeline.replaceBlock(worker.block, history.getBlockBase(blockIndex), worker.timePageBuilder);
    } else {
      endRanges.removeRange(blockIndex);
    }
  }

  private List<GroupedBlock> addDecodeTasks(int blockCount, List<WorkerPool.Task> tasks) {
    int batchSize =
        Math.clamp(settings.getBatchBudgetBytes() / blockBytes, 1, settings.maxBatchSize());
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
    graph.getClusters().addBlock(blockIndex, worker.block, worker.columnWriter);
    worker.grouper.groupBlock(worker.block, baseRank, target);
    target.summary =
        BlockSummary.scanBlock(worker.block, baseRank, graph, context.firstSweepRank());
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
    for (GroupedBlock block : batch) {
      clocks = clocks.addBlock(block.endRank - block.baseRank, block.operationCountsByClock);
      block.clocks = clocks;
    }
    for (ProcessOrder shard : processShards) {
      tasks.add(
          worker ->
              batch.forEach(block -> shard.linkToEarlierBlocks(block, workers.get(worker).edges)));
    }
    for (KeyPartition partition : partitions) {
      tasks.add(worker -> partition.analyzeBatch(batch, workers.get(worker)));
    }
  }

  /** Shrinks what has outgrown its budget in the last phase. */
  private void limitHeap() {
    if (hasSweepBegun()) {
      graph.releaseSpareChunks();
    }
    if (context.retractions().estimateEdgeCount() > settings.getMaxRetractedEdgeCount()) {
      retractEdges();
    }
    offloadLateEdges();
    heapLimiter.enforceLimit();
  }

  private void retractEdges() {
    pool.runTasks(
        new EdgeRetractor(history, graph, context.retractions())
            .createTasks(worker -> workers.get(worker).block));
  }

  private void offloadLateEdges() {
    pool.runTasks(
        buildScheduler.selectPagesWithLateEdges(history.getBlockBase(decodedBlockCount)).stream()
            .<WorkerPool.Task>map(
                page -> worker -> workers.get(worker).pageBuilder.offloadChanges(page))
            .toList());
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

  private void addPageTasks(
      List<GraphPage> pages,
      BiConsumer<PageBuilder, GraphPage> action,
      List<WorkerPool.Task> tasks) {
    pages.forEach(
        page -> tasks.add(worker -> action.accept(workers.get(worker).pageBuilder, page)));
  }
}
