package io.isoproof.history.segment;

import static io.isoproof.history.codec.ByteReader.checkBound;

import io.isoproof.history.ClockSample;
import io.isoproof.history.ControlRecord;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.batch.Handover;
import io.isoproof.history.batch.Request;
import io.isoproof.history.codec.ColumnReader;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** Converts a segment back into the batches that it was made from. Used once, by one thread. */
final class SegmentDecoder {
  private final Segment segment;
  private final SegmentRows rows;
  private final Pairing pairing;
  private final List<StreamState> streams = new ArrayList<>();
  private final BatchEncoder encoder = new BatchEncoder();
  private final Request request = new Request();
  private int nextRow;

  private static final class StreamState {
    final Long2IntOpenHashMap rowsByInvocation = new Long2IntOpenHashMap();
    final StreamRange range;
    final Iterator<ClockSample> samples;
    long nextSequence;
    long nextInvocation;

    StreamState(StreamRange range, List<ClockSample> samples) {
      this.range = range;
      this.samples = samples.iterator();
      nextSequence = range.from();
    }
  }

  SegmentDecoder(Segment segment) {
    this.segment = segment;
    rows = new SegmentRows(segment);
    pairing = segment.readPairing();
    ClockSamples samples = segment.readClockSamples();
    for (StreamRange range : segment.getSummary().ranges()) {
      streams.add(new StreamState(range, samples.getSamples(streams.size())));
    }
    int[] rowStreams = rows.getDecoder().getRowStreams();
    for (int row = 0; row < rows.getRowCount(); row++) {
      streams.get(rowStreams[row]).rowsByInvocation.putIfAbsent(rows.getInvocation(row), row);
    }
    for (int streamIndex = 0; streamIndex < streams.size(); streamIndex++) {
      for (long invocation : pairing.getOpenInvocations(streamIndex)) {
        streams.get(streamIndex).rowsByInvocation.remove(invocation);
      }
    }
  }

  List<Batch> decodeBatches() {
    RowDecoder layout = rows.getDecoder();
    int batchCount = layout.getBatchCount();
    ColumnReader columns = segment.readSection(Section.BATCHES);
    long[] skippedInvocationCounts = columns.readColumn(batchCount);
    long[] invocationCounts = columns.readColumn(batchCount);
    long[] sampleCounts = columns.readColumn(batchCount);
    long[] handoverCounts = columns.readColumn(batchCount);
    long[] controlRecordCounts = columns.readColumn(batchCount);
    long[] cancellationCounts = columns.readColumn(batchCount);
    Iterator<Long> cancellations =
        Arrays.stream(columns.readColumn(columns.readCount("cancellation count"))).iterator();
    Iterator<Handover> handovers = segment.getSummary().handovers().iterator();
    Iterator<String> controlRecords =
        segment.readControlRecords().stream().map(ControlRecord::json).iterator();

    List<Batch> batches = new ArrayList<>();
    for (int batch = 0; batch < batchCount; batch++) {
      StreamState stream = streams.get(layout.getBatchStream(batch));
      stream.nextInvocation +=
          checkBound(
              "skipped invocation count",
              skippedInvocationCounts[batch],
              2 * Batch.MAX_SEQUENCE - stream.nextInvocation);
      addInvocations(layout.getBatchStream(batch), invocationCounts[batch]);
      addCompletions(layout.getBatchRowCount(batch));
      transferEvents(cancellations, cancellationCounts[batch], encoder::addCancellation);
      transferEvents(stream.samples, sampleCounts[batch], encoder::addClockSample);
      transferEvents(handovers, handoverCounts[batch], encoder::addHandover);
      transferEvents(controlRecords, controlRecordCounts[batch], encoder::addControlRecord);
      batches.add(new Batch(stream.range.stream(), stream.nextSequence++, encoder.finishBatch()));
    }
    for (StreamState stream : streams) {
      if (stream.nextSequence != stream.range.to()) {
        throw new HistoryFormatException(stream.range + " ends at batch " + stream.nextSequence);
      }
    }
    return batches;
  }

  private void addInvocations(int streamIndex, long count) {
    StreamState stream = streams.get(streamIndex);
    encoder.setNextInvocation(stream.nextInvocation);
    for (long index = 0; index < count; index++) {
      long invocation = stream.nextInvocation++;
      int row = stream.rowsByInvocation.getOrDefault(invocation, -1);
      if (row >= 0) {
        rows.readRequest(row, request);
      } else {
        pairing.readRequest(streamIndex, invocation, request);
      }
      encoder.addInvocation(request);
    }
  }

  private void addCompletions(int count) {
    for (int index = 0; index < count; index++) {
      rows.readRequest(nextRow, request);
      encoder.addCompletion(rows.getCompletion(nextRow++), request);
    }
  }

  private static <T> void transferEvents(Iterator<T> source, long count, Consumer<T> target) {
    for (long index = 0; index < count; index++) {
      if (!source.hasNext()) {
        throw new HistoryFormatException(
            "a batch has " + count + " events, but " + index + " remain");
      }
      target.accept(source.next());
    }
  }
}
