package io.isoproof.history.segment;

import io.isoproof.history.ClockSample;
import io.isoproof.history.ControlRecord;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchDecoder;
import io.isoproof.history.batch.BatchVisitor;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.Handover;
import io.isoproof.history.batch.Request;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ColumnWriter;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Distributes the events of a list of batches to the section encoders. Used once, by one thread.
 */
final class SegmentEncoder implements BatchVisitor {
  private final List<Batch> batches;
  private final List<StreamRange> ranges;
  private final RowEncoder rows;
  private final WallTimes wallTimes = new WallTimes();
  private final DetailEncoder details;
  private final ClockEncoder clocks;
  private final PairingEncoder pairing;
  private final List<Handover> handovers = new ArrayList<>();
  private final List<ControlRecord> controlRecords = new ArrayList<>();

  // The batches section. All but nextInvocations are indexed by batch.
  private final long[] nextInvocations;
  private final long[] skippedInvocationCounts;
  private final long[] invocationCounts;
  private final long[] sampleCounts;
  private final long[] handoverCounts;
  private final long[] controlRecordCounts;
  private final long[] cancellationCounts;
  private final LongArrayList cancellations = new LongArrayList();

  private int batchIndex;
  private int streamIndex;

  SegmentEncoder(List<Batch> batches) {
    this.batches = List.copyOf(batches);
    ranges = computeRanges(batches);
    rows = new RowEncoder(ranges);
    details = new DetailEncoder(ranges.size());
    clocks = new ClockEncoder(ranges.size());
    pairing = new PairingEncoder(ranges.size());
    nextInvocations = new long[ranges.size()];
    skippedInvocationCounts = new long[batches.size()];
    invocationCounts = new long[batches.size()];
    sampleCounts = new long[batches.size()];
    handoverCounts = new long[batches.size()];
    controlRecordCounts = new long[batches.size()];
    cancellationCounts = new long[batches.size()];
  }

  byte[] encodeSegment(int compressionLevel) {
    long payloadBytes = batches.stream().mapToLong(batch -> batch.payload().length).sum();
    ByteReader.checkBound("payload byte count", payloadBytes, Segments.MAX_PAYLOAD_BYTES);
    visitBatches();
    Map<Section, byte[]> sections = new EnumMap<>(Section.class);
    for (Section section : Section.values()) {
      ColumnWriter columns = new ColumnWriter(compressionLevel);
      writeSection(section, columns);
      sections.put(section, columns.toChecksummedArray());
    }
    SegmentSummary summary =
        new SegmentSummary(
            rows.getRowCount(),
            (int) payloadBytes,
            ranges,
            pairing.computeBalances(),
            clocks.findFirstSample(),
            clocks.getLastSamples(),
            handovers);
    return Segment.assembleFile(summary, findInvocationEnds(summary), sections);
  }

  private long[] findInvocationEnds(SegmentSummary summary) {
    long[] ends = new long[ranges.size()];
    for (Batch batch : batches) {
      int index = summary.findStreamIndex(batch.stream());
      ends[index] = Math.max(ends[index], batch.getInvocationEnd());
    }
    return ends;
  }

  @Override
  public void visitInvocation(long invocation, Request request, int requestStart, int requestEnd) {
    pairing.addInvocation(streamIndex, invocation, sliceRequest(requestStart, requestEnd));
    skippedInvocationCounts[batchIndex] += invocation - nextInvocations[streamIndex];
    nextInvocations[streamIndex] = invocation + 1;
    invocationCounts[batchIndex]++;
  }

  @Override
  public void visitCompletion(
      Completion completion, Request request, int requestStart, int requestEnd) {
    pairing.addCompletion(
        streamIndex, completion.invocation(), sliceRequest(requestStart, requestEnd));
    rows.addRow(completion, request);
    wallTimes.addRow(completion.timing());
    details.addRow(streamIndex, completion);
  }

  @Override
  public void visitCancellation(long invocation) {
    pairing.addCancellation(streamIndex, invocation);
    cancellations.add(invocation);
    cancellationCounts[batchIndex]++;
  }

  @Override
  public void visitClockSample(ClockSample sample) {
    clocks.addSample(streamIndex, sample);
    sampleCounts[batchIndex]++;
  }

  @Override
  public void visitHandover(Handover handover) {
    handovers.add(handover);
    handoverCounts[batchIndex]++;
  }

  @Override
  public void visitControlRecord(String json) {
    Batch batch = batches.get(batchIndex);
    controlRecords.add(new ControlRecord(batch.stream(), batch.sequence(), json));
    controlRecordCounts[batchIndex]++;
  }

  private void visitBatches() {
    Int2IntOpenHashMap streamIndexes = new Int2IntOpenHashMap();
    ranges.forEach(range -> streamIndexes.put(range.stream(), streamIndexes.size()));
    BatchDecoder decoder = new BatchDecoder();
    for (batchIndex = 0; batchIndex < batches.size(); batchIndex++) {
      Batch batch = batches.get(batchIndex);
      streamIndex = streamIndexes.get(batch.stream());
      decoder.decodeBatch(batch, this);
      rows.finishBatch(streamIndex);
    }
  }

  private PairingEncoder.EncodedRequest sliceRequest(int start, int end) {
    return new PairingEncoder.EncodedRequest(batches.get(batchIndex).payload(), start, end);
  }

  private void writeSection(Section section, ColumnWriter columns) {
    switch (section) {
      case ROWS -> rows.writeSection(columns);
      case WALL_TIMES -> wallTimes.writeSection(columns);
      case DETAILS -> details.writeSection(columns);
      case BATCHES -> writeBatchSection(columns);
      case CLOCKS -> clocks.writeSection(columns);
      case PAIRING -> pairing.writeSection(columns);
      case CONTROL -> ControlSection.writeRecords(columns, controlRecords);
    }
  }

  private void writeBatchSection(ColumnWriter columns) {
    columns.writeColumn(skippedInvocationCounts, batches.size());
    columns.writeColumn(invocationCounts, batches.size());
    columns.writeColumn(sampleCounts, batches.size());
    columns.writeColumn(handoverCounts, batches.size());
    columns.writeColumn(controlRecordCounts, batches.size());
    columns.writeColumn(cancellationCounts, batches.size());
    columns.writeCount(cancellations.size());
    columns.writeColumn(cancellations);
  }

  private static List<StreamRange> computeRanges(List<Batch> batches) {
    Int2ObjectOpenHashMap<StreamRange> ranges = new Int2ObjectOpenHashMap<>();
    for (Batch batch : batches) {
      StreamRange range = ranges.get(batch.stream());
      if (range != null && range.to() != batch.sequence()) {
        throw new HistoryFormatException(batch + " is out of order: expected batch " + range.to());
      }
      long from = range == null ? batch.sequence() : range.from();
      ranges.put(batch.stream(), new StreamRange(batch.stream(), from, batch.sequence() + 1));
    }
    return ranges.values().stream().sorted(Comparator.comparingInt(StreamRange::stream)).toList();
  }
}
