package io.isoproof.history.run;

import static io.isoproof.history.codec.ByteReader.checkBound;

import io.isoproof.history.ClockSample;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.segment.RowDecoder;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.SegmentSummary;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.time.Timeline;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One planned segment, which is rebuilt from other copies if it proves corrupt. Thread-safe. */
final class StoredBlock {
  private final Segment original;
  private final BiFunction<Segment, HistoryFormatException, Segment> repair;
  private final Function<RowDecoder, UnaryOperator<Segment>> saveOrder;
  private @Nullable Segment repaired;

  /** The segment whose row order readers have seen. A rebuilt segment has another order. */
  private volatile @Nullable Segment rowSource;

  /** Gives a rebuilt segment the row order of {@code original}, once readers have seen that. */
  private UnaryOperator<Segment> restoreOrder = UnaryOperator.identity();

  /** Three neighboring blocks need the same samples at about the same time. */
  private final List<WeakReference<BlockSamples>> recentSamples = new ArrayList<>(1);

  /** Creates a block. {@code saveOrder} has the contract of {@link BatchOrders#saveOrder}. */
  StoredBlock(
      Segment original,
      BiFunction<Segment, HistoryFormatException, Segment> repair,
      Function<RowDecoder, UnaryOperator<Segment>> saveOrder) {
    this.saveOrder = saveOrder;
    this.original = original;
    this.repair = repair;
  }

  SegmentSummary getSummary() {
    return original.getSummary();
  }

  /** Applies a reader whose result does not depend on the order of rows. */
  <T> T readSection(Function<Segment, T> reader) {
    try {
      return reader.apply(original);
    } catch (HistoryFormatException damage) {
      return reader.apply(getRepairedSegment(damage));
    }
  }

  void verifyChecksums() {
    readSection(
        segment -> {
          Segments.verify(segment);
          return segment;
        });
  }

  synchronized BlockSamples readSamples(Timeline timeline) {
    recentSamples.removeIf(reference -> reference.refersTo(null));
    for (WeakReference<BlockSamples> reference : recentSamples.reversed()) {
      BlockSamples samples = reference.get();
      if (samples != null && samples.timeline().hasSameSpans(timeline)) {
        return samples;
      }
    }
    BlockSamples samples = readSection(segment -> BlockSamples.readFrom(segment, timeline));
    recentSamples.add(new WeakReference<>(samples));
    return samples;
  }

  boolean containsSample(ClockSample sample) {
    SegmentSummary summary = getSummary();
    if (summary.handovers().stream().anyMatch(handover -> handover.from().equals(sample))) {
      return true;
    }
    int streamIndex = summary.findStreamIndex(sample.stream());
    return streamIndex >= 0
        && summary.lastSamples().stream()
            .anyMatch(last -> last.hasSameClock(sample) && last.reading() >= sample.reading())
        && readSection(Segment::readClockSamples).getSamples(streamIndex).contains(sample);
  }

  /**
   * Applies a reader that decodes the rows with {@code decoder}, always in the same row order. It
   * may find fewer rows than planned.
   */
  <T> T readRows(RowDecoder decoder, Function<Segment, T> reader) {
    Segment source = rowSource;
    if (source == null) {
      return readSection(
          segment -> {
            T result = reader.apply(segment);
            selectRowSource(segment, decoder);
            return result;
          });
    }
    try {
      return reader.apply(source);
    } catch (HistoryFormatException damage) {
      return reader.apply(replaceRowSource(source, damage));
    }
  }

  private synchronized void selectRowSource(Segment segment, RowDecoder decoder) {
    if (rowSource == null) {
      if (segment.equals(original)) {
        restoreOrder = saveOrder.apply(decoder);
      }
      rowSource = segment;
    }
  }

  /** Returns the rows of {@code damaged} from other copies, unless those lack some. */
  private synchronized Segment replaceRowSource(Segment damaged, HistoryFormatException damage) {
    if (!damaged.equals(original)
        || getRepairedSegment(damage).getSummary().rowCount() < getSummary().rowCount()) {
      throw new UncheckedIOException(
          new IOException("a segment file changed after it was read; run the check again", damage));
    }
    if (original.equals(rowSource)) {
      rowSource = restoreOrder.apply(getRepairedSegment(damage));
    }
    return Objects.requireNonNull(rowSource);
  }

  private synchronized Segment getRepairedSegment(HistoryFormatException damage) {
    if (repaired == null) {
      Segment segment = repair.apply(original, damage);
      checkBound(
          "the row count in other copies",
          segment.getSummary().rowCount(),
          getSummary().rowCount());
      repaired = segment;
    }
    return repaired;
  }
}
