package io.isoproof.checker;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.isoproof.history.ClockSample;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Timing;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.Request;
import io.isoproof.history.digest.DigestRecord;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.history.run.HistoryChunk;
import io.isoproof.history.run.StreamedHistory;
import io.isoproof.history.segment.StreamRange;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** The batches of serial transactions on several streams, with clock samples that order them. */
final class BatchRecording {
  private static final long TICK_MICROS = 1 << 14;

  private final List<Batch> batches = new ArrayList<>();
  private final Map<Integer, BatchEncoder> encoders = new HashMap<>();
  private final Map<Integer, Long> lengths = new HashMap<>();
  private long nowMicros = TICK_MICROS;

  /** Returns the batches of all streams, in the order in which they were written. */
  List<Batch> getBatches() {
    return batches;
  }

  /**
   * Records an invocation in one batch, and its completion in the next unless it has no outcome.
   */
  void addTransaction(
      int stream, SweepKind kind, Outcome outcome, List<MicroOperation> operations) {
    long invocation = addInvocation(stream, kind, operations);
    if (outcome != null) {
      addCompletion(stream, invocation, outcome, createRequest(kind, operations, outcome));
    }
  }

  void addDigest(int stream, Map<Integer, Long> batchCounts, ListDigest digest) {
    long invocation = addInvocation(stream, SweepKind.PINNED, List.of());
    getEncoder(stream)
        .addControlRecord(
            new DigestRecord(stream + ":" + invocation, batchCounts, digest).encodeJson());
    addCompletion(
        stream, invocation, Outcome.OK, createRequest(SweepKind.PINNED, List.of(), Outcome.OK));
  }

  /** Returns the finished history, in which the streams interleave as {@code random} chooses. */
  StreamedHistory openHistory(Path scratchDirectory, Random random) {
    List<List<Batch>> streams =
        new ArrayList<>(
            batches.stream().collect(groupingBy(Batch::stream, TreeMap::new, toList())).values());
    List<Batch> interleaved = new ArrayList<>();
    while (!streams.isEmpty()) {
      List<Batch> stream = streams.get(random.nextInt(streams.size()));
      for (int count = random.nextInt(1, 30); count > 0 && !stream.isEmpty(); count--) {
        interleaved.add(stream.removeFirst());
      }
      streams.removeIf(List::isEmpty);
    }
    StreamedHistory history = new StreamedHistory(scratchDirectory);
    addBatches(history, interleaved, random);
    history.finishHistory(countBatches(batches));
    return history;
  }

  static Map<Integer, Long> countBatches(List<Batch> batches) {
    return batches.stream().collect(groupingBy(Batch::stream, counting()));
  }

  /** Adds and publishes {@code added} as blocks of random sizes. */
  static void addBatches(StreamedHistory history, List<Batch> added, Random random) {
    for (int from = 0, to; from < added.size(); from = to) {
      to = Math.min(added.size(), from + random.nextInt(1, 16));
      Map<Integer, StreamRange> ranges = new TreeMap<>();
      for (Batch batch : added.subList(from, to)) {
        ranges.merge(
            batch.stream(),
            new StreamRange(batch.stream(), batch.sequence(), batch.sequence() + 1),
            (first, next) -> new StreamRange(first.stream(), first.from(), next.to()));
      }
      history.addChunks(
          List.of(
              new HistoryChunk(
                  List.copyOf(ranges.values()),
                  List.copyOf(added.subList(from, to)),
                  new byte[0])));
    }
    history.publishUnsettledBlocks();
  }

  private long addInvocation(int stream, SweepKind kind, List<MicroOperation> operations) {
    long invocation = getEncoder(stream).addInvocation(createRequest(kind, operations, null));
    finishBatch(stream);
    return invocation;
  }

  private void addCompletion(int stream, long invocation, Outcome outcome, Request request) {
    Timing timing = Timing.ofEpochMicros(stream, advanceClock(), advanceClock());
    // No transaction follows an indeterminate one in its process.
    long process = outcome == Outcome.INDETERMINATE ? nowMicros : stream;
    getEncoder(stream)
        .addCompletion(
            new Completion(invocation, outcome, process, timing, "n1", null, null), request);
    finishBatch(stream);
  }

  private void finishBatch(int stream) {
    BatchEncoder encoder = getEncoder(stream);
    encoder.addClockSample(
        new ClockSample(stream, 0, 1, advanceClock(), advanceClock(), advanceClock()));
    batches.add(new Batch(stream, lengths.merge(stream, 1L, Long::sum) - 1, encoder.finishBatch()));
  }

  private long advanceClock() {
    nowMicros += TICK_MICROS;
    return nowMicros;
  }

  private BatchEncoder getEncoder(int stream) {
    return encoders.computeIfAbsent(stream, _ -> new BatchEncoder());
  }

  private static Request createRequest(
      SweepKind kind, List<MicroOperation> operations, Outcome outcome) {
    List<MicroOperation> recorded =
        operations.stream()
            .map(
                operation ->
                    operation instanceof MicroOperation.Read && outcome != Outcome.OK
                        ? new MicroOperation.Read(operation.key(), null)
                        : operation)
            .toList();
    Request request = new Request();
    request.copyTransaction(
        new RecordedTransaction(
            "", 0, Outcome.OK, kind, recorded, Timing.of(0, 0), null, null, null));
    return request;
  }
}
