package io.isoproof.history.run;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;
import io.isoproof.history.segment.RowDecoder;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.SegmentBytes;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.segment.StreamRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Keeps how segments interleave their streams, which differs between copies and determines the
 * order of the rows. It takes one or two bytes for each batch. Thread-safe.
 */
final class BatchOrders implements AutoCloseable {
  private final SpillFile spillFile;

  BatchOrders(Path scratchDirectory) {
    spillFile = new SpillFile(scratchDirectory);
  }

  /**
   * Saves the order of the segment that {@code decoder} has just decoded, and returns a function
   * that gives that order to another segment with the same ranges. The function throws {@link
   * UncheckedIOException} if the order could not be stored or read.
   */
  UnaryOperator<Segment> saveOrder(RowDecoder decoder) {
    ByteWriter writer = new ByteWriter();
    for (int batch = 0; batch < decoder.getBatchCount(); batch++) {
      writer.writeUnsigned(decoder.getBatchStream(batch));
    }
    int length = writer.getSize();
    try {
      SegmentBytes order = spillFile.storeBytes(writer.toByteArray());
      return other -> reorderBatches(other, order, length);
    } catch (UncheckedIOException exception) {
      // A full disk must not end a check whose segments stay readable.
      return _ -> {
        throw exception;
      };
    }
  }

  @Override
  public void close() {
    spillFile.close();
  }

  private Segment reorderBatches(Segment segment, SegmentBytes order, int length) {
    byte[] streamIndexes = new byte[length];
    try {
      order.readBytes(0, streamIndexes, length);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    List<StreamRange> ranges = segment.getSummary().ranges();
    Map<Integer, ArrayDeque<Batch>> batchesByStream =
        Segments.decode(segment).stream()
            .collect(
                Collectors.groupingBy(Batch::stream, Collectors.toCollection(ArrayDeque::new)));
    List<Batch> batches = new ArrayList<>();
    ByteReader reader = new ByteReader(streamIndexes, 0, length);
    while (reader.getRemaining() > 0) {
      int stream = ranges.get(reader.readBoundedInt("stream index", ranges.size() - 1)).stream();
      batches.add(Objects.requireNonNull(batchesByStream.get(stream)).remove());
    }
    return spillFile.storeSegment(Segments.encode(batches));
  }
}
