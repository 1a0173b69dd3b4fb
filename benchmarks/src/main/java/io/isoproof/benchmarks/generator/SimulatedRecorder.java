package io.isoproof.benchmarks.generator;

import io.isoproof.api.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.PendingTasks;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Timing;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.batch.ClockSampler;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.Request;
import io.isoproof.history.segment.SegmentEncoder;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.history.storage.Seal;
import io.isoproof.recorder.storage.StoreOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the events of all streams into batches, and those into segments, as workers and a recorder
 * do. The simulation thread owns it.
 */
final class SimulatedRecorder {
  private static final int MAX_PENDING_SEGMENT_COUNT = 4;
  private static final ThreadLocal<SegmentEncoder> SEGMENT_ENCODERS =
      ThreadLocal.withInitial(() -> new SegmentEncoder(Segments.DEFAULT_COMPRESSION_LEVEL));

  private final Path copyDirectory;
  private final ProcessIds processIds;
  private final SimulatedClocks clocks;
  private final List<BatchEncoder> encoders;
  private final Map<Integer, Long> batchCounts = new TreeMap<>();
  private final PendingTasks pendingTasks = new PendingTasks();
  private final Request request = new Request();
  private List<Batch> batches = new ArrayList<>();
  private long weight;
  private long segmentCount;
  private long sampledMicros;

  SimulatedRecorder(RunOptions options, Path runDirectory) throws IOException {
    copyDirectory =
        Files.createDirectories(runDirectory.resolve(RunLayout.RECORDERS_DIRECTORY).resolve("r1"));
    processIds = options.getProcessIds();
    clocks = new SimulatedClocks(options.seed(), processIds);
    encoders = Stream.generate(BatchEncoder::new).limit(processIds.streamCount()).toList();
  }

  /** Returns the request that the next invocation or completion has. Its reads have no results. */
  Request prepareRequest(List<MicroOperation> operations, SweepKind sweepKind) {
    request.reset(sweepKind);
    for (MicroOperation operation : operations) {
      switch (operation) {
        case MicroOperation.Append append -> request.addAppend(append.key(), append.value());
        case MicroOperation.Read read -> request.addRead(read.key());
      }
    }
    return request;
  }

  /** Returns the invocation's number in the stream of {@code process}. */
  long addInvocation(long process) {
    return getEncoder(process).addInvocation(request);
  }

  void addCompletion(
      long process,
      long invocation,
      Outcome outcome,
      long startMicros,
      long endMicros,
      @Nullable String node) {
    Timing timing =
        Timing.ofEpochMicros(
            processIds.getStream(process),
            clocks.readProcessStamp(process, startMicros),
            clocks.readProcessStamp(process, endMicros));
    getEncoder(process)
        .addCompletion(
            new Completion(invocation, outcome, process, timing, node, null, null), request);
  }

  void addCancellation(long process, long invocation) {
    getEncoder(process).addCancellation(invocation);
  }

  /** Sends a batch of each stream for each sampling interval that has ended, if there is one. */
  boolean sendDueBatches(long nowMicros) {
    long previousMicros = sampledMicros;
    while (sampledMicros + ClockSampler.SAMPLE_INTERVAL_MICROS <= nowMicros) {
      clocks
          .listSamples(sampledMicros, sampledMicros + ClockSampler.SAMPLE_INTERVAL_MICROS)
          .forEach(sample -> encoders.get(sample.stream()).addClockSample(sample));
      sampledMicros += ClockSampler.SAMPLE_INTERVAL_MICROS;
      for (int stream = 0; stream < encoders.size(); stream++) {
        sendBatch(stream);
      }
    }
    return sampledMicros > previousMicros;
  }

  /** Writes the batches so far as a segment, in the background. */
  void finishSegment() {
    List<Batch> finished = batches;
    Path file = copyDirectory.resolve(RunLayout.getSegmentName(segmentCount++));
    batches = new ArrayList<>();
    weight = 0;
    pendingTasks.awaitTasks(MAX_PENDING_SEGMENT_COUNT);
    pendingTasks.addTask(
        CompletableFuture.runAsync(
            () -> writeFile(file, SEGMENT_ENCODERS.get().encodeSegment(finished))));
  }

  void sealHistory() {
    finishSegment();
    pendingTasks.awaitTasks(0);
    writeFile(copyDirectory.resolve(RunLayout.SEAL_FILE), new Seal(1, batchCounts).toBytes());
  }

  private void sendBatch(int stream) {
    if (weight >= StoreOptions.DEFAULT_LOG_BYTES) {
      finishSegment();
    }
    long sequence = batchCounts.merge(stream, 1L, Long::sum) - 1;
    batches.add(new Batch(stream, sequence, encoders.get(stream).finishBatch()));
    weight += batches.getLast().getWeight();
  }

  private BatchEncoder getEncoder(long process) {
    return encoders.get(processIds.getStream(process));
  }

  private static void writeFile(Path file, byte[] contents) {
    try {
      Files.write(file, contents);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
