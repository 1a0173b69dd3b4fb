package io.isoproof.history.run;

import io.isoproof.history.ClockSample;
import io.isoproof.history.Gap;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.storage.ImportMetadata;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.history.storage.Seal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Writes transactions as a sealed run directory with one copy. Each transaction becomes one batch,
 * and segments are encoded in the background. One thread owns an instance. I/O errors are {@link
 * UncheckedIOException}s.
 */
public final class HistoryWriter implements AutoCloseable {
  private static final int CONTROL_STREAM = -1;

  /** A segment ends when the sum of its batches' {@link Batch#getWeight} exceeds this. */
  private static final int MAX_SEGMENT_WEIGHT = 8 << 20;

  private final Path copyDirectory;
  private final int threadCount;
  private final ExecutorService executor;
  private final Deque<CompletableFuture<Void>> pendingTasks = new ArrayDeque<>();
  private final StreamBuilders streams = new StreamBuilders();
  private final List<Gap> gaps = new ArrayList<>();
  private List<Batch> bufferedBatches = new ArrayList<>();
  private long bufferedWeight;
  private long nextFileNumber;
  private boolean sharedClock = true;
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
    bufferBatch(streams.encodeTransaction(transaction));
  }

  /** Adds a copy of {@code block}, whose times become stamps of one shared clock. */
  public void append(TransactionBlock block) {
    appendRows(block, new int[block.getRowCount()], List.of());
  }

  /**
   * Adds a copy of {@code block} as a recorded run would hold it. Real-time order in the whole
   * history then comes from clock samples only.
   *
   * @param rowStreams each row's stream, on whose clock its earliest start and latest end are
   * @param samples the samples to store with the block, with each stream's in order of arrival
   */
  public void append(TransactionBlock block, int[] rowStreams, List<ClockSample> samples) {
    sharedClock = false;
    appendRows(block, Arrays.copyOf(rowStreams, block.getRowCount()), List.copyOf(samples));
  }

  public void appendControlRecord(String json) {
    bufferBatch(streams.encodeControlRecord(CONTROL_STREAM, json));
  }

  /** Records a gap of the original history, which readers report as their own. */
  public void addGap(Gap gap) {
    gaps.add(gap);
  }

  /** Makes readers display the key or element {@code firstCode + i} as {@code names[i]}. */
  public void setDisplayNames(long firstCode, List<String> names) {
    firstNameCode = firstCode;
    this.names = List.copyOf(names);
  }

  /** Waits until everything is written, and then writes the seal. */
  public void seal() {
    flushBuffer();
    awaitTasks(0);
    Seal seal =
        new Seal(
            1,
            streams.getBatchCounts(),
            new ImportMetadata(sharedClock, gaps, firstNameCode, names));
    writeFile(RunLayout.SEAL_FILE, seal.toBytes());
  }

  /** Stops the background threads. Without {@link #seal}, the directory reads as having a gap. */
  @Override
  public void close() {
    executor.close();
  }

  private void appendRows(TransactionBlock source, int[] rowStreams, List<ClockSample> samples) {
    flushBuffer();
    TransactionBlock block = new TransactionBlock();
    block.copyFrom(source);
    StreamBuilders reserved = streams.reserveTransactions(rowStreams);
    List<Batch> sampleBatches = streams.encodeSamples(samples);
    long firstFileNumber = nextFileNumber;
    nextFileNumber += rowStreams.length + 1;
    submitTask(
        () -> {
          List<Batch> batches = new ArrayList<>();
          long weight = 0;
          for (int row = 0; row < rowStreams.length; row++) {
            batches.add(reserved.encodeRow(rowStreams[row], block, row));
            weight += batches.getLast().getWeight();
            if (weight > MAX_SEGMENT_WEIGHT) {
              writeSegment(firstFileNumber + row, batches);
              batches.clear();
              weight = 0;
            }
          }
          batches.addAll(sampleBatches);
          writeSegment(firstFileNumber + rowStreams.length, batches);
        });
  }

  private void bufferBatch(Batch batch) {
    bufferedBatches.add(batch);
    bufferedWeight += batch.getWeight();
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
    awaitTasks(threadCount);
    pendingTasks.addLast(CompletableFuture.runAsync(task, executor));
  }

  private void awaitTasks(int maxPendingCount) {
    try {
      while (pendingTasks.size() > maxPendingCount) {
        pendingTasks.getFirst().join();
        pendingTasks.removeFirst();
      }
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }

  private void writeSegment(long fileNumber, List<Batch> batches) {
    if (!batches.isEmpty()) {
      writeFile(RunLayout.getSegmentName(fileNumber), Segments.encode(batches));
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
