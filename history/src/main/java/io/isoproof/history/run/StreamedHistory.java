package io.isoproof.history.run;

import io.isoproof.history.ControlRecord;
import io.isoproof.history.Gap;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.segment.StreamRange;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A history that arrives in chunks from the recorders of a running test. It keeps its own copy of
 * the blocks, so that proofs and reports need no recorder. One thread adds and finishes; any thread
 * reads.
 */
public final class StreamedHistory extends BlockHistory {
  private static final Gap UNSEALED_END =
      new Gap(
          "all streams",
          0,
          Gap.UNBOUNDED,
          "The run could not be sealed, so the end of any stream may be missing.");

  private final Int2LongOpenHashMap lengths = new Int2LongOpenHashMap();
  private final ControlRecords controlRecords = new ControlRecords();

  /** A chunk as it is stored. {@code segment} is empty if it has no batch of a worker. */
  @SuppressWarnings("ArrayRecordComponent")
  private record EncodedChunk(byte[] segment, List<ControlRecord> controlRecords) {}

  /** Creates an empty history, whose copy is an unlinked file in {@code scratchDirectory}. */
  public StreamedHistory(Path scratchDirectory) {
    super(scratchDirectory);
  }

  /**
   * Adds chunks that each continue their streams. Once the history is complete, only their control
   * records count: a coordinator that takes over adds some, and seals again.
   */
  public void addChunks(List<HistoryChunk> chunks) {
    chunks.forEach(chunk -> chunk.ranges().forEach(this::extendStream));
    List<StoredBlock> added = new ArrayList<>();
    for (EncodedChunk chunk : chunks.parallelStream().map(StreamedHistory::encodeChunk).toList()) {
      controlRecords.addRecords(chunk.controlRecords());
      if (chunk.segment().length > 0) {
        added.add(
            new StoredBlock(
                spillFile.storeSegment(chunk.segment()),
                StreamedHistory::rejectDamage,
                _ -> UnaryOperator.identity()));
      }
    }
    if (!added.isEmpty() && !isComplete()) {
      addGrowingBlocks(added);
    }
  }

  /** Returns whether the first {@code batchCounts} batches of each stream have been added. */
  public boolean coversBatches(Map<Integer, Long> batchCounts) {
    return StreamRanges.coversLengths(lengths, batchCounts);
  }

  /** Returns the number of batches that have been added, by worker stream. */
  public Map<Integer, Long> getWorkerBatchCounts() {
    Map<Integer, Long> batchCounts = new TreeMap<>(lengths);
    batchCounts.keySet().removeIf(stream -> stream < 0);
    return batchCounts;
  }

  /** Publishes the blocks that wait for clock samples. They get their times later. */
  public void publishUnsettledBlocks() {
    blocks.publishUnsettledBlocks();
  }

  /**
   * Completes the history. Each difference from the seal is a gap.
   *
   * @param sealedLengths null if the run has no seal
   */
  public void finishHistory(@Nullable Map<Integer, Long> sealedLengths) {
    if (sealedLengths == null) {
      gaps.addGap(UNSEALED_END);
    } else {
      Stream.concat(sealedLengths.keySet().stream(), lengths.keySet().intStream().boxed())
          .distinct()
          .forEach(stream -> compareLength(stream, sealedLengths.getOrDefault(stream, 0L)));
    }
    completeBlocks(false);
  }

  @Override
  public List<ControlRecord> getControlRecords() {
    return controlRecords.listRecords();
  }

  private void extendStream(StreamRange range) {
    long length = lengths.put(range.stream(), range.to());
    if (length != range.from()) {
      throw new IllegalArgumentException(range + " does not continue a stream of length " + length);
    }
  }

  private void compareLength(int stream, long sealedLength) {
    long length = lengths.get(stream);
    if (length != sealedLength) {
      gaps.addMissingRange(
          new StreamRange(stream, Math.min(length, sealedLength), Math.max(length, sealedLength)));
    }
  }

  private static EncodedChunk encodeChunk(HistoryChunk chunk) {
    if (chunk.isCompleteSegment()) {
      return new EncodedChunk(
          chunk.segment(), Segment.ofArray(chunk.segment()).readControlRecords());
    }
    List<Batch> workerBatches = new ArrayList<>();
    List<ControlRecord> records = new ArrayList<>();
    for (Batch batch : chunk.selectBatches()) {
      if (batch.stream() >= 0) {
        workerBatches.add(batch);
      } else {
        batch
            .readControlRecords()
            .forEach(
                json -> records.add(new ControlRecord(batch.stream(), batch.sequence(), json)));
      }
    }
    if (workerBatches.isEmpty()) {
      return new EncodedChunk(new byte[0], records);
    }
    byte[] segment = Segments.encode(workerBatches);
    records.addAll(Segment.ofArray(segment).readControlRecords());
    return new EncodedChunk(segment, records);
  }

  /** The recorders still have the batches, so damage to this copy must not become a gap. */
  private static Segment rejectDamage(Segment damaged, HistoryFormatException cause) {
    throw new UncheckedIOException(
        new IOException(
            "cannot read the scratch copy of the block with "
                + damaged.getSummary().ranges().getFirst(),
            cause));
  }
}
