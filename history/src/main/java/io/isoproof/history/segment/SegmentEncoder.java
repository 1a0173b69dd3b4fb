package io.isoproof.history.segment;

import io.isoproof.history.ControlRecord;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchColumns;
import io.isoproof.history.batch.BatchDecoder;
import io.isoproof.history.batch.Handover;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ColumnWriter;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Encodes lists of batches as segments, in buffers that it reuses. One thread owns an instance at a
 * time.
 */
public final class SegmentEncoder {
  private final BatchDecoder decoder = new BatchDecoder();
  private final ColumnWriter columns;
  private final RowEncoder rows = new RowEncoder();
  private final WallTimes wallTimes = new WallTimes();
  private final DetailEncoder details = new DetailEncoder();
  private final PairingEncoder pairing = new PairingEncoder();
  private final List<Handover> handovers = new ArrayList<>();
  private final List<ControlRecord> controlRecords = new ArrayList<>();
  private ClockEncoder clocks = new ClockEncoder(0);

  // The batches section.
  private final LongArrayList skippedInvocationCounts = new LongArrayList();
  private final LongArrayList invocationCounts = new LongArrayList();
  private final LongArrayList sampleCounts = new LongArrayList();
  private final LongArrayList handoverCounts = new LongArrayList();
  private final LongArrayList controlRecordCounts = new LongArrayList();
  private final LongArrayList cancellationCounts = new LongArrayList();
  private final List<LongArrayList> batchColumns =
      List.of(
          skippedInvocationCounts,
          invocationCounts,
          sampleCounts,
          handoverCounts,
          controlRecordCounts,
          cancellationCounts);
  private final LongArrayList cancellations = new LongArrayList();

  /** By stream index, the number that follows its last invocation so far. */
  private long[] invocationEnds = new long[0];

  private long payloadBytes;

  /** Creates an encoder for a zstd level, or without compression for level 0. */
  public SegmentEncoder(int compressionLevel) {
    columns = new ColumnWriter(compressionLevel);
  }

  /** As {@link Segments#encode(List)}. */
  public byte[] encodeSegment(List<Batch> batches) {
    List<StreamRange> ranges = computeRanges(batches);
    Int2IntOpenHashMap streamIndexes = new Int2IntOpenHashMap();
    ranges.forEach(range -> streamIndexes.put(range.stream(), streamIndexes.size()));
    startSegment(ranges.size());
    batches.forEach(batch -> addBatch(streamIndexes.get(batch.stream()), batch));
    pairing.finishPairing();
    Map<Section, byte[]> sections = new EnumMap<>(Section.class);
    for (Section section : Section.values()) {
      columns.clear();
      writeSection(section);
      sections.put(section, columns.toChecksummedArray());
      setPayloadBytes(Math.max(payloadBytes, columns.getMaxCount()));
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
    return Segment.assembleFile(summary, invocationEnds, rows.buildBounds(), sections);
  }

  private void startSegment(int streamCount) {
    rows.startSegment(streamCount);
    wallTimes.startSegment();
    details.startSegment(streamCount);
    pairing.startSegment(streamCount);
    clocks = new ClockEncoder(streamCount);
    handovers.clear();
    controlRecords.clear();
    batchColumns.forEach(LongArrayList::clear);
    cancellations.clear();
    invocationEnds = new long[streamCount];
    payloadBytes = 0;
  }

  private void addBatch(int streamIndex, Batch batch) {
    BatchColumns events = decoder.decodeColumns(batch);
    setPayloadBytes(payloadBytes + batch.payload().length + events.getUnpackedSize());
    pairing.addBatch(streamIndex, events);
    rows.addBatch(streamIndex, events.completions);
    wallTimes.addBatch(events.completions);
    details.addBatch(streamIndex, events.completions);
    events.clockSamples.forEach(sample -> clocks.addSample(streamIndex, sample));
    handovers.addAll(events.handovers);
    events.controlRecords.forEach(
        json -> controlRecords.add(new ControlRecord(batch.stream(), batch.sequence(), json)));
    addEventCounts(streamIndex, events);
  }

  private void addEventCounts(int streamIndex, BatchColumns events) {
    int invocationCount = events.invocations.getRequestCount();
    long skippedCount =
        invocationCount == 0 ? 0 : events.getFirstInvocation() - invocationEnds[streamIndex];
    invocationEnds[streamIndex] += skippedCount + invocationCount;
    skippedInvocationCounts.add(skippedCount);
    invocationCounts.add(invocationCount);
    sampleCounts.add(events.clockSamples.size());
    handoverCounts.add(events.handovers.size());
    controlRecordCounts.add(events.controlRecords.size());
    cancellationCounts.add(events.cancellations.size());
    cancellations.addAll(events.cancellations);
  }

  private void setPayloadBytes(long byteCount) {
    payloadBytes =
        ByteReader.checkBound("payload byte count", byteCount, Segments.MAX_PAYLOAD_BYTES);
  }

  private void writeSection(Section section) {
    switch (section) {
      case ROWS -> rows.writeSection(columns);
      case WALL_TIMES -> wallTimes.writeSection(columns);
      case DETAILS -> details.writeSection(columns);
      case BATCHES -> writeBatchSection();
      case CLOCKS -> clocks.writeSection(columns);
      case PAIRING -> pairing.writeSection(columns);
      case CONTROL -> ControlSection.writeRecords(columns, controlRecords);
    }
  }

  private void writeBatchSection() {
    batchColumns.forEach(columns::writeColumn);
    columns.writeCount(cancellations.size());
    columns.writeColumn(cancellations);
  }

  private static List<StreamRange> computeRanges(List<Batch> batches) {
    Int2LongOpenHashMap firsts = new Int2LongOpenHashMap();
    Int2LongOpenHashMap ends = new Int2LongOpenHashMap();
    for (Batch batch : batches) {
      long expected = ends.getOrDefault(batch.stream(), batch.sequence());
      if (batch.sequence() != expected) {
        throw new HistoryFormatException(batch + " is out of order: expected batch " + expected);
      }
      firsts.putIfAbsent(batch.stream(), batch.sequence());
      ends.put(batch.stream(), batch.sequence() + 1);
    }
    return firsts
        .keySet()
        .intStream()
        .sorted()
        .mapToObj(stream -> new StreamRange(stream, firsts.get(stream), ends.get(stream)))
        .toList();
  }
}
