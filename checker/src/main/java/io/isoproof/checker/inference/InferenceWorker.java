package io.isoproof.checker.inference;

import io.isoproof.checker.count.DirectCounter;
import io.isoproof.checker.graph.DistantEdgeBuffer;
import io.isoproof.checker.graph.EdgeBuffer;
import io.isoproof.checker.graph.PageBuilder;
import io.isoproof.checker.graph.TimePageBuilder;
import io.isoproof.checker.inference.archive.ArchiveAllocators;
import io.isoproof.checker.inference.archive.KeyArchive;
import io.isoproof.checker.inference.finishing.KeyFinisher;
import io.isoproof.checker.inference.finishing.LostWriteDetector;
import io.isoproof.checker.inference.grouping.BlockGrouper;
import io.isoproof.checker.inference.grouping.KeyOrderedGroups;
import io.isoproof.checker.inference.key.DivergentReads;
import io.isoproof.checker.inference.rules.DependencyResolver;
import io.isoproof.checker.inference.rules.ElementRecorder;
import io.isoproof.checker.inference.rules.GroupAnalyzer;
import io.isoproof.checker.inference.rules.InferenceContext;
import io.isoproof.checker.inference.rules.RegularKeyAnalyzer;
import io.isoproof.checker.storage.BumpAllocator;
import io.isoproof.checker.storage.MemoryPool;
import io.isoproof.checker.storage.PackedColumnWriter;
import io.isoproof.checker.storage.Prefetcher;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** The buffers and stages that one worker thread owns. */
final class InferenceWorker {
  final TransactionBlock block = new TransactionBlock();
  final Long2IntOpenHashMap lastRowsByProcess = new Long2IntOpenHashMap(4, 0.25f);
  final Prefetcher prefetcher = new Prefetcher();
  final KeyOrderedGroups groups = new KeyOrderedGroups();
  final DirectCounter counter;
  final PackedColumnWriter columnWriter;
  final BlockGrouper grouper;
  final EdgeBuffer edges;
  final DistantEdgeBuffer sweepEdges;
  final ElementRecorder recorder;
  final DependencyResolver resolver;
  final GroupAnalyzer analyzer;
  final RegularKeyAnalyzer regularAnalyzer;
  final KeyArchive archive;
  final KeyFinisher finisher;
  final PageBuilder pageBuilder;
  final TimePageBuilder timePageBuilder;

  InferenceWorker(
      InferenceContext context,
      ArchiveAllocators allocators,
      MemoryPool bulkPool,
      LostWriteDetector lostWriteDetector,
      DirectCounter counter) {
    this.counter = counter;
    grouper = new BlockGrouper(context.settings().partitionCount());
    columnWriter = new PackedColumnWriter(new BumpAllocator(bulkPool));
    pageBuilder =
        new PageBuilder(context.graph(), columnWriter, context.settings().minDistantEdgeCount());
    timePageBuilder = new TimePageBuilder(columnWriter);
    edges =
        new EdgeBuffer(
            context.graph(),
            () -> pageBuilder.limitQueuedChanges(context.settings().getMaxQueuedEdgeCount()));
    resolver =
        new DependencyResolver(edges, context.findings(), counter, context.graph().getSweepKinds());
    recorder =
        new ElementRecorder(
            context, counter, resolver, new DivergentReads(bulkPool, context.graph()));
    analyzer = new GroupAnalyzer(context.findings(), counter, recorder, resolver);
    regularAnalyzer = new RegularKeyAnalyzer(context.graph(), edges, recorder);
    sweepEdges =
        new DistantEdgeBuffer(
            context.graph(), edges, pageBuilder, context.settings().minDistantEdgeCount());
    archive = new KeyArchive(context, edges, sweepEdges, allocators);
    finisher = new KeyFinisher(context, counter, resolver, edges, lostWriteDetector);
  }

  void flushEdges() {
    sweepEdges.flush();
    edges.flush();
  }
}
