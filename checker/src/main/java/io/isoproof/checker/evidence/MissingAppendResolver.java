package io.isoproof.checker.evidence;

import io.isoproof.checker.inference.Inference;
import io.isoproof.checker.inference.KeyView;
import io.isoproof.checker.inference.finding.Finding;
import io.isoproof.checker.inference.finishing.LostWriteDetector;
import io.isoproof.checker.inference.finishing.LostWriteDetector.MissingAppend;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.history.SweepKind;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/**
 * Classifies all of {@link LostWriteDetector#listDeferredAppends} together, so that their number
 * does not multiply the cost of decoding a block. A witness of a commit is the writer itself if it
 * is ok, and otherwise an ok transaction that read one of its appends. The pipeline's thread uses
 * an instance once.
 */
final class MissingAppendResolver {
  private final TransactionCache history;
  private final Inference inference;
  private final WorkerPool pool;
  private final KeyCache keys;
  private final List<MissingAppend> appends;
  private final Long2ObjectMap<Witnesses> witnessesByWriter = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<KeyReads> readsByKey = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<List<KeyReads>> readsByDigestRank = new Long2ObjectOpenHashMap<>();

  /** {@code witness} is the rank of a witness that ended before the reader of {@code finding}. */
  record ProvenLoss(Finding finding, long witness) {}

  /** {@code certain} has the witnesses that are no dirty reads under any model. */
  private record Witnesses(TimeBounds all, TimeBounds certain) {
    TimeBounds selectBounds(boolean permitsDirtyReads) {
      return permitsDirtyReads ? certain : all;
    }
  }

  /** A key's readers in the sweep, and the elements whose readers are witnesses. */
  private record KeyReads(
      TimeBounds sweep, TimeBounds conclusive, Long2ObjectMap<Witnesses> witnessesByElement) {}

  MissingAppendResolver(
      TransactionCache history,
      Inference inference,
      WorkerPool pool,
      KeyCache keys,
      IntPredicate clusterFilter) {
    this.history = history;
    this.inference = inference;
    this.pool = pool;
    this.keys = keys;
    appends = inference.getLostWriteDetector().listDeferredAppends(clusterFilter);
  }

  /**
   * Returns up to {@code count} lost writes, preferring those that hold where reads may be dirty,
   * and passes the unproven losses to the detector.
   */
  List<ProvenLoss> resolveAppends(boolean mayForbidDirtyReads, int count) {
    if (appends.isEmpty()) {
      return List.of();
    }
    BitSet blockIndexes = loadWriters();
    blockIndexes.set(
        history.findBlockIndex(inference.getFirstSweepRank()), history.getBlockCount());
    scanBlocks(blockIndexes);
    List<ProvenLoss> losses = selectLosses(mayForbidDirtyReads, count);
    if (losses.isEmpty() && mayForbidDirtyReads) {
      // Ranks only approximate time, so a later block can have the earliest witness.
      blockIndexes.flip(blockIndexes.nextSetBit(0), history.getBlockCount());
      scanBlocks(blockIndexes);
      losses = selectLosses(mayForbidDirtyReads, count);
    }
    for (MissingAppend append : appends) {
      long sweepEnd =
          Math.max(append.readerEnd(), getKeyReads(append.finding().key()).sweep().getMaxEnd());
      Witnesses witnesses = getWitnesses(append.finding().other());
      if (!witnesses.all().startsAfter(sweepEnd)) {
        inference
            .getLostWriteDetector()
            .addUnprovenLoss(
                append, /* mayBeRolledBack= */ witnesses.certain().startsAfter(sweepEnd));
      }
    }
    return losses;
  }

  /** Fills the maps, and returns the blocks that have the first witness of each append. */
  private BitSet loadWriters() {
    for (MissingAppend append : appends) {
      addKey(append.finding().key());
      witnessesByWriter.computeIfAbsent(
          append.finding().other(), _ -> new Witnesses(new TimeBounds(), new TimeBounds()));
    }
    for (long key : readsByKey.keySet()) {
      for (long rank : inference.streamDigestReaders(key).toArray()) {
        readsByDigestRank.computeIfAbsent(rank, _ -> new ArrayList<>()).add(getKeyReads(key));
      }
    }
    List<List<Long>> writersByBlock =
        List.copyOf(
            witnessesByWriter
                .keySet()
                .longStream()
                .boxed()
                .collect(Collectors.groupingBy(history::findBlockIndex))
                .values());
    history.borrowDecodeBuffers();
    BitSet blockIndexes = new BitSet();
    pool.mapInputs(writersByBlock, this::loadFirstWitnesses)
        .forEach(
            ranks ->
                ranks.longStream().mapToInt(history::findBlockIndex).forEach(blockIndexes::set));
    return blockIndexes;
  }

  private LongList loadFirstWitnesses(int workerIndex, List<Long> writers) {
    LongFunction<KeyView> keyLoader = keys.createLoader(workerIndex);
    LongList ranks = new LongArrayList();
    for (LoadedTransaction writer : history.loadWithoutCaching(new LongArrayList(writers))) {
      if (writer.isOk()) {
        ranks.add(writer.getRank());
        continue;
      }
      for (long key : writer.getKeys()) {
        for (long element : writer.getAppends(key)) {
          keyLoader.apply(key).findReader(element).ifPresent(ranks::add);
          addElement(key, element, getWitnesses(writer.getRank()));
        }
      }
    }
    return ranks;
  }

  private synchronized void addElement(long key, long element, Witnesses witnesses) {
    addKey(key);
    getKeyReads(key).witnessesByElement().put(element, witnesses);
  }

  private void addKey(long key) {
    readsByKey.computeIfAbsent(
        key,
        _ -> new KeyReads(new TimeBounds(), new TimeBounds(), new Long2ObjectOpenHashMap<>(1)));
  }

  private void scanBlocks(BitSet blockIndexes) {
    TransactionBlock[] buffers = new TransactionBlock[pool.getWorkerCount()];
    pool.runTasks(
        blockIndexes.stream()
            .<WorkerPool.Task>mapToObj(
                index ->
                    worker -> {
                      buffers[worker] =
                          Objects.requireNonNullElseGet(buffers[worker], TransactionBlock::new);
                      scanBlock(index, buffers[worker]);
                    })
            .toList());
  }

  private void scanBlock(int blockIndex, TransactionBlock block) {
    history.readBlock(blockIndex, block);
    for (int row = 0; row < block.getRowCount(); row++) {
      if (block.getOutcomes()[row] == TransactionBlock.OK) {
        scanTransaction(block, row, history.getBlockBase(blockIndex) + row);
      }
    }
  }

  private void scanTransaction(TransactionBlock block, int row, long rank) {
    long start = block.getEarliestStarts()[row];
    long end = block.getLatestEnds()[row];
    SweepKind kind = block.getSweepKind(row);
    Witnesses ownWitnesses = witnessesByWriter.get(rank);
    if (ownWitnesses != null) {
      ownWitnesses.all().addTransaction(rank, start, end);
      ownWitnesses.certain().addTransaction(rank, start, end);
    }
    for (KeyReads reads : readsByDigestRank.getOrDefault(rank, List.of())) {
      reads.sweep().addTransaction(rank, start, end);
    }
    int[] offsets = block.getOperationOffsets();
    for (int operation = offsets[row]; operation < offsets[row + 1]; operation++) {
      KeyReads reads = readsByKey.get(block.getKeys()[block.getKeyIndexes()[operation]]);
      if (reads == null
          || block.getKinds()[operation] != TransactionBlock.READ
          || block.hasMissingRow(operation)) {
        continue;
      }
      if (kind != SweepKind.NONE) {
        reads.sweep().addTransaction(rank, start, end);
      }
      if (kind == SweepKind.CONCLUSIVE) {
        reads.conclusive().addTransaction(rank, start, end);
      }
      long range = block.getArguments()[operation];
      for (int index = 0; index < TransactionBlock.getReadLength(range); index++) {
        Witnesses witnesses =
            reads
                .witnessesByElement()
                .get(block.getElements()[TransactionBlock.getReadOffset(range) + index]);
        if (witnesses != null) {
          witnesses.all().addTransaction(rank, start, end);
          if (kind != SweepKind.NONE) {
            witnesses.certain().addTransaction(rank, start, end);
          }
        }
      }
    }
  }

  private List<ProvenLoss> selectLosses(boolean mayForbidDirtyReads, int count) {
    List<ProvenLoss> certain = listLosses(/* permitsDirtyReads= */ true, count);
    return certain.isEmpty() && mayForbidDirtyReads
        ? listLosses(/* permitsDirtyReads= */ false, count)
        : certain;
  }

  private List<ProvenLoss> listLosses(boolean permitsDirtyReads, int count) {
    return appends.stream()
        .map(MissingAppend::finding)
        .<ProvenLoss>mapMulti(
            (finding, consumer) -> {
              TimeBounds witnesses = getWitnesses(finding.other()).selectBounds(permitsDirtyReads);
              TimeBounds readers = getKeyReads(finding.key()).conclusive();
              if (witnesses.hasPredecessorOfAny(readers)) {
                consumer.accept(
                    new ProvenLoss(
                        finding.withReader(readers.getMaxStartRank()), witnesses.getMinEndRank()));
              }
            })
        .limit(count)
        .toList();
  }

  private Witnesses getWitnesses(long writer) {
    return Objects.requireNonNull(witnessesByWriter.get(writer));
  }

  private KeyReads getKeyReads(long key) {
    return Objects.requireNonNull(readsByKey.get(key));
  }
}
