package io.isoproof.history.segment;

import io.isoproof.history.ClockSample;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.ClockSampleCodec;
import io.isoproof.history.batch.Handover;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a reader needs to order a segment, rank its rows and find its clocks, without reading its
 * sections.
 *
 * @param rowCount the number of completions
 * @param payloadBytes a bound on every other count: at least the sum of the payloads' lengths and
 *     unpacked sizes
 * @param ranges the batches held, ordered by stream. A stream's position here is its stream index
 * @param pairingBalances by stream index, the sum of {@link Pairing#hashInvocation} over the
 *     invocations minus that over the completions and cancellations
 * @param firstSample the first sample of the lowest stream that has one
 * @param lastSamples the sample with the highest reading of each recorder clock
 * @param handovers all handovers, in batch order
 */
public record SegmentSummary(
    int rowCount,
    int payloadBytes,
    List<StreamRange> ranges,
    LongList pairingBalances,
    @Nullable ClockSample firstSample,
    List<ClockSample> lastSamples,
    List<Handover> handovers) {

  /** Returns the stream index of {@code stream}, or a negative number if it has no batch here. */
  public int findStreamIndex(int stream) {
    return Collections.binarySearch(
        ranges, new StreamRange(stream, 0, 0), Comparator.comparingInt(StreamRange::stream));
  }

  void writeTo(ByteWriter writer) {
    writer.writeUnsigned(payloadBytes);
    writer.writeUnsigned(rowCount);
    writer.writeUnsigned(ranges.size());
    for (int index = 0; index < ranges.size(); index++) {
      StreamRange range = ranges.get(index);
      writer.writeSigned(range.stream());
      writer.writeUnsigned(range.from());
      writer.writeUnsigned(range.to() - range.from() - 1);
      writer.writeUnsigned(pairingBalances.getLong(index));
    }
    writeSamples(writer, firstSample == null ? List.of() : List.of(firstSample));
    writeSamples(writer, lastSamples);
    writer.writeUnsigned(handovers.size());
    for (Handover handover : handovers) {
      writer.writeSigned(handover.from().stream());
      ClockSampleCodec.writeHandover(writer, handover);
    }
  }

  static SegmentSummary readFrom(ByteReader reader) {
    int payloadBytes = reader.readBoundedInt("payload byte count", Segments.MAX_PAYLOAD_BYTES);
    int rowCount = reader.readBoundedInt("row count", payloadBytes / 4);
    List<StreamRange> ranges = new ArrayList<>();
    LongList pairingBalances = new LongArrayList();
    for (int remaining = reader.readCount("stream count"); remaining > 0; remaining--) {
      int stream = reader.readSignedInt();
      if (!ranges.isEmpty() && stream <= ranges.getLast().stream()) {
        throw new HistoryFormatException("stream " + stream + " is out of order in the summary");
      }
      long from = reader.readBoundedLong("batch sequence", Batch.MAX_SEQUENCE);
      long to = from + reader.readBoundedInt("batch count", payloadBytes) + 1;
      ranges.add(new StreamRange(stream, from, to));
      pairingBalances.add(reader.readUnsigned());
    }
    ClockSample firstSample = readSamples(reader).stream().findFirst().orElse(null);
    List<ClockSample> lastSamples = readSamples(reader);
    List<Handover> handovers = new ArrayList<>();
    for (int remaining = reader.readCount("handover count"); remaining > 0; remaining--) {
      handovers.add(ClockSampleCodec.readHandover(reader, reader.readSignedInt()));
    }
    return new SegmentSummary(
        rowCount, payloadBytes, ranges, pairingBalances, firstSample, lastSamples, handovers);
  }

  private static void writeSamples(ByteWriter writer, List<ClockSample> samples) {
    writer.writeUnsigned(samples.size());
    for (ClockSample sample : samples) {
      writer.writeSigned(sample.stream());
      ClockSampleCodec.writeSample(writer, sample);
    }
  }

  private static List<ClockSample> readSamples(ByteReader reader) {
    List<ClockSample> samples = new ArrayList<>();
    for (int remaining = reader.readCount("sample count"); remaining > 0; remaining--) {
      samples.add(ClockSampleCodec.readSample(reader, reader.readSignedInt()));
    }
    return samples;
  }
}
