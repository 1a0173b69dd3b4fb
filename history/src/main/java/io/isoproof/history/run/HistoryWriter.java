package io.isoproof.history.run;

import io.isoproof.history.ClockSample;
import io.isoproof.history.ControlRecord;
import io.isoproof.history.Gap;
import io.isoproof.history.PendingTasks;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.segment.SegmentEncoder;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.storage.ImportMetadata;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.history.storage.Seal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes transactions as a sealed run directory with one copy. Segments are encoded in the
 * background. One thread owns an instance. I/O errors are {@link UncheckedIOException}s.
 */
public final class HistoryWriter implements AutoCloseable {

  /** A segment ends when the sum of its batches' {@link #estimateBatchBytes} exceeds this. */
  private static final int MAX_SEGMENT_WEIGHT = 8 << 20;

  /** Only the executor's threads use these, and they end with the writer. */
  private static final ThreadLocal<SegmentEncoder> ENCODERS =
      ThreadLocal.withInitial(() -> new SegmentEncoder(Segments.DEFAULT_COMPRESSION_LEVEL));

  private final Path copyDirectory;
  private final int threadCount;
  private final ExecutorService executor;
  private final PendingTasks pendingTasks = new PendingTasks();
  private final StreamBuilders streams = new StreamBuilders();
  private final List<Gap> gaps = new ArrayList<>();
  private List<Batch> bufferedBatches = new ArrayList<>();
  private long bufferedWeight;
  private long nextFileNumber;
  private boolean sharedClock = true;
  private boolean hasMissingIndexes;
  private long firstNameCode;
  private List<String> names = List.of();

  /** Creates {@code runDirectory}, which must not hold a history already. */
  public HistoryWriter(Path runDirectory, int threadCount) {
    try {
      Path recorders = Files.createDirectories(runDirectory).resolve(RunLayout.RECORDERS_DIRECTORY);
      copyDirectory = Files.createDirectory(Files.createDirectory(recorders).resolve("imported"));
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot create a new history in " + runDirectory, exception);
    }
    this.threadCount = threadCount;
    executor = Executors.newFixedThreadPool(threadCount);
  }

  /** Adds one transaction. The stamps of all transactions added this way are on one clock. */
  public void append(RecordedTransaction transaction) {
    bufferBatch(streams.encodeTransactions(List.of(transaction)));
  }

  /**
   * Adds transactions as {@link #append(RecordedTransaction)} does, on a background thread.
   *
   * @param batchSize the number of transactions that share a batch, whose size limit they must fit
   * @param transactions supplies exactly {@code transactionCount} transactions
   */
  public void appendAll(
      int transactionCount, int batchSize, Supplier<Stream<RecordedTransaction>> transactions) {
    flushBuffer();
    int batchCount = Math.ceilDiv(transactionCount, batchSize);
    StreamBuilders reserved = streams.reserveBatches(batchCount, transactionCount);
    submitSegments(
        batchCount,
        () ->
            transactions
                .get()
                .gather(Gatherers.windowFixed(batchSize))
                .map(reserved::encodeTransactions),
        List.of());
  }

  /** Adds a copy of {@code block}, whose times become stamps of one shared clock. */
  public void append(TransactionBlock block) {
    appendRows(copyBlock(block), new int[block.getRowCount()], List.of());
  }

  /**
   * Adds a copy of {@code block} as a recorded run would hold it. Real-time order in the whole
   * history then comes from clock samples only.
   *
   * @param rowStreams each row's stream, on whose clock its earliest start and latest end are
   * @param samples the samples to store with the block, with each stream's in order of arrival
   */
  public void append(TransactionBlock block, int[] rowStreams, List<ClockSample> samples) {
    appendWithoutCopy(
        copyBlock(block), Arrays.copyOf(rowStreams, block.getRowCount()), List.copyOf(samples));
  }

  /**
   * As {@link #append(TransactionBlock, int[], List)}, but the caller must not modify the arguments
   * afterwards, and {@code rowStreams} must have exactly one entry for each row.
   */
  public void appendWithoutCopy(
      TransactionBlock block, int[] rowStreams, List<ClockSample> samples) {
    sharedClock = false;
    appendRows(block, rowStreams, samples);
  }

  public void appendControlRecord(String json) {
    bufferBatch(streams.encodeControlRecord(ControlRecord.FIRST_STREAM, json));
  }

  /** Records a gap of the original history, which readers report as their own. */
  public void addGap(Gap gap) {
    gaps.add(gap);
  }

  /** Sets what readers return from {@code hasMissingIndexes}. */
  public void setMissingIndexes(boolean hasMissingIndexes) {
    this.hasMissingIndexes = hasMissingIndexes;
  }

  /** Makes readers display the key or element {@code firstCode + i} as {@code names[i]}. */
  public void setDisplayNames(long firstCode, List<String> names) {
    firstNameCode = firstCode;
    this.names = List.copyOf(names);
  }

  /** Waits until everything is written, and then writes the seal. */
  public void seal() {
    flushBuffer();
    pendingTasks.awaitTasks(0);
    Seal seal =
        new Seal(
            1,
            streams.getBatchCounts(),
            new ImportMetadata(sharedClock, hasMissingIndexes, gaps, firstNameCode, names));
    writeFile(RunLayout.SEAL_FILE, seal.toBytes());
  }

  /** Stops the background threads. Without {@link #seal}, the directory reads as having a gap. */
  @Override
  public void close() {
    executor.close();
  }

  /** One transaction does not pack, so its payload counts in place of its unpacked size. */
  private static long estimateBatchBytes(Batch batch) {
    return Math.max(batch.payload().length, batch.getWeight() - batch.payload().length);
  }

  private static TransactionBlock copyBlock(TransactionBlock source) {
    TransactionBlock copy = new TransactionBlock();
    copy.copyFrom(source);
    return copy;
  }

  private void appendRows(TransactionBlock block, int[] rowStreams, List<ClockSample> samples) {
    flushBuffer();
    StreamBuilders reserved = streams.reserveTransactions(rowStreams);
    List<Batch> sampleBatches = streams.encodeSamples(samples);
    submitSegments(
        rowStreams.length,
        () ->
            IntStream.range(0, rowStreams.length)
                .mapToObj(row -> reserved.encodeRow(rowStreams[row], block, row)),
        sampleBatches);
  }

  /** Reserves a file number for each batch, because any batch can end a segment. */
  private void submitSegments(
      int batchCount, Supplier<Stream<Batch>> rowBatches, List<Batch> sampleBatches) {
    long firstFileNumber = nextFileNumber;
    nextFileNumber += batchCount + 1;
    submitTask(
        () -> {
          Iterator<Batch> rows = rowBatches.get().iterator();
          List<Batch> batches = new ArrayList<>();
          long weight = 0;
          for (int index = 0; index < batchCount; index++) {
            batches.add(rows.next());
            weight += estimateBatchBytes(batches.getLast());
            if (weight > MAX_SEGMENT_WEIGHT) {
              writeSegment(firstFileNumber + index, batches);
              batches.clear();
              weight = 0;
            }
          }
          batches.addAll(sampleBatches);
          writeSegment(firstFileNumber + batchCount, batches);
        });
  }

  private void bufferBatch(Batch batch) {
    bufferedBatches.add(batch);
    bufferedWeight += estimateBatchBytes(batch);
    if (bufferedWeight > MAX_SEGMENT_WEIGHT) {
      flushBuffer();
    }
  }

  private void flushBuffer() {
    if (!bufferedBatches.isEmpty()) {
      List<Batch> batches = bufferedBatches;
      long fileNumber = nextFileNumber++;
      bufferedBatches = new ArrayList<>();
      bufferedWeight = 0;
      submitTask(() -> writeSegment(fileNumber, batches));
    }
  }

  private void submitTask(Runnable task) {
    pendingTasks.awaitTasks(threadCount);
    pendingTasks.addTask(CompletableFuture.runAsync(task, executor));
  }

  private void writeSegment(long fileNumber, List<Batch> batches) {
    if (!batches.isEmpty()) {
      writeFile(RunLayout.getSegmentName(fileNumber), ENCODERS.get().encodeSegment(batches));
    }
  }

  private void writeFile(String name, byte[] contents) {
    Path path = copyDirectory.resolve(name);
    try {
      Files.write(path, contents, StandardOpenOption.CREATE_NEW);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot write " + path, exception);
    }
  }
}
