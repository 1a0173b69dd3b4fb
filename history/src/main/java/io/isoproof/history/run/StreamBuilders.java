package io.isoproof.history.run;

import io.isoproof.history.ClockSample;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.Request;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Numbers and encodes the batches of a {@link HistoryWriter}. One thread owns an instance. */
final class StreamBuilders {
  private final Int2LongOpenHashMap batchCounts = new Int2LongOpenHashMap();
  private final Int2LongOpenHashMap invocationCounts = new Int2LongOpenHashMap();
  private final BatchEncoder encoder = new BatchEncoder();
  private final Request request = new Request();

  Map<Integer, Long> getBatchCounts() {
    return batchCounts;
  }

  /** Skips one transaction on each of {@code streams}; returns an instance that encodes those. */
  StreamBuilders reserveTransactions(int[] streams) {
    StreamBuilders reserved = copyCounts();
    for (int stream : streams) {
      batchCounts.addTo(stream, 1);
      invocationCounts.addTo(stream, 1);
    }
    return reserved;
  }

  /** As {@link #reserveTransactions}, for calls of {@link #encodeTransactions}. */
  StreamBuilders reserveBatches(int batchCount, int transactionCount) {
    StreamBuilders reserved = copyCounts();
    if (batchCount > 0) {
      batchCounts.addTo(0, batchCount);
      invocationCounts.addTo(0, transactionCount);
    }
    return reserved;
  }

  private StreamBuilders copyCounts() {
    StreamBuilders copy = new StreamBuilders();
    copy.batchCounts.putAll(batchCounts);
    copy.invocationCounts.putAll(invocationCounts);
    return copy;
  }

  /** Returns one batch of stream 0. */
  Batch encodeTransactions(List<RecordedTransaction> transactions) {
    encoder.setNextInvocation(invocationCounts.addTo(0, transactions.size()));
    for (RecordedTransaction transaction : transactions) {
      request.copyTransaction(transaction);
      encoder.addCompletion(
          new Completion(
              encoder.addInvocation(request),
              transaction.outcome(),
              transaction.process(),
              transaction.timing(),
              transaction.node(),
              transaction.error(),
              transaction.databaseTransactionId()),
          request);
    }
    return finishBatch(0);
  }

  Batch encodeRow(int stream, TransactionBlock block, int row) {
    request.copyRow(block, row);
    Timing timing =
        new Timing(
            stream,
            block.getEarliestStarts()[row],
            block.getLatestEnds()[row],
            block.getWallStartMicros()[row],
            block.getLatencyMicros()[row]);
    Outcome outcome = Outcome.fromCode(block.getOutcomes()[row]);
    long process = block.getProcesses()[row];
    encoder.addCompletion(
        new Completion(addInvocation(stream), outcome, process, timing, null, null, null), request);
    return finishBatch(stream);
  }

  /** Returns one batch for each stream that has samples. */
  List<Batch> encodeSamples(List<ClockSample> samples) {
    List<Batch> batches = new ArrayList<>();
    samples.stream()
        .collect(Collectors.groupingBy(ClockSample::stream))
        .forEach(
            (stream, streamSamples) -> {
              streamSamples.forEach(encoder::addClockSample);
              batches.add(finishBatch(stream));
            });
    return batches;
  }

  Batch encodeControlRecord(int stream, String json) {
    encoder.addControlRecord(json);
    return finishBatch(stream);
  }

  private long addInvocation(int stream) {
    encoder.setNextInvocation(invocationCounts.addTo(stream, 1));
    return encoder.addInvocation(request);
  }

  private Batch finishBatch(int stream) {
    return new Batch(stream, batchCounts.addTo(stream, 1), encoder.finishBatch());
  }
}
