package io.isoproof.history.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import io.isoproof.history.ClockSample;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.Outcome;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Timing;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.Request;
import io.isoproof.history.codec.ByteWriter;
import io.isoproof.history.simulation.SimulatedRun;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SegmentsTest {
  private final BatchEncoder encoder = new BatchEncoder();
  private final Request request = new Request();

  @Test
  void anyRangeOfARunDecodesToTheSameBytes() {
    List<Batch> batches = SimulatedRun.createShortRun(1).getBatches();
    SplittableRandom random = new SplittableRandom(1);
    assertRoundTrip(batches);
    assertRoundTrip(List.of());
    for (int attempt = 0; attempt < 50; attempt++) {
      int from = random.nextInt(batches.size());
      assertRoundTrip(batches.subList(from, random.nextInt(from, batches.size()) + 1));
    }
  }

  @Test
  void extremeValuesRoundTrip() {
    long[] extremes = {Long.MIN_VALUE, -1, 0, 1, Long.MAX_VALUE};
    for (long first : extremes) {
      for (long second : extremes) {
        request.reset(SweepKind.NONE);
        request.addAppend(first, second);
        request.addRead(second);
        request.setResult(1, new long[] {first, second}, 0, 2);
        Timing timing = new Timing(0, first, second, second, first);
        long invocation = encoder.addInvocation(request);
        encoder.addCompletion(
            new Completion(invocation, Outcome.OK, first, timing, "", "\n", "€"), request);
        encoder.addClockSample(new ClockSample(0, (int) first, second, first, second, first));
      }
    }

    assertRoundTrip(
        List.of(new Batch(Integer.MIN_VALUE, Batch.MAX_SEQUENCE, encoder.finishBatch())));
  }

  @Test
  void aCompletionThatDiffersFromItsInvocationRoundTrips() {
    request.addAppend(1, 1);
    long invocation = encoder.addInvocation(request);
    request.addAppend(1, 2);
    addCompletion(invocation);

    assertRoundTrip(List.of(new Batch(0, 0, encoder.finishBatch())));
  }

  @Test
  void repeatedLongReadsAreStoredOnceAndPaddedToTheExpansionLimit() {
    request.addRead(1);
    request.setResult(0, new long[10_000], 0, 10_000);
    IntStream.range(0, 1_000).forEach(_ -> addCompletion(encoder.addInvocation(request)));
    Batch batch = new Batch(0, 0, encoder.finishBatch());

    assertThat(batch.payload().length / Segments.encode(List.of(batch)).length)
        .isBetween(1_000, 1_024);
    assertRoundTrip(List.of(batch));
  }

  @Test
  void sweepReadsWeighWhatTheyOccupyInADecodedBlock() {
    request.reset(SweepKind.PINNED);
    request.addRead(1);
    request.setResult(0, new long[1_000], 0, 1_000);
    addCompletion(encoder.addInvocation(request));
    Batch batch = new Batch(0, 0, encoder.finishBatch());

    assertThat(batch.getWeight()).isGreaterThan(8_000);
    assertThat(batch.getInvocationCount()).isEqualTo(1);
  }

  @Test
  void refusesAStreamWithAHole() {
    byte[] payload = encoder.finishBatch();
    List<Batch> batches = List.of(new Batch(3, 0, payload), new Batch(3, 2, payload));

    assertThatThrownBy(() -> Segments.encode(batches))
        .isInstanceOf(HistoryFormatException.class)
        .hasMessageContaining("expected batch 1");
  }

  @Test
  void refusesASmallFileThatClaimsALargePayload() {
    SegmentSummary summary =
        new SegmentSummary(1 << 24, 1 << 27, List.of(), LongList.of(), null, List.of(), List.of());
    ByteWriter header = new ByteWriter();
    header.writeByte(1);
    summary.writeTo(header);

    assertThatThrownBy(() -> Segments.decode(BinaryFormatFuzzTest.wrapSummary(header)))
        .isInstanceOf(HistoryFormatException.class)
        .hasMessageStartingWith("payload byte count is 134217728, but the limit is");
  }

  @Test
  void refusesAnOversizedFileWithoutReadingIt() {
    SegmentBytes unreadable =
        (_, _, _) -> {
          throw new AssertionError("the file was read");
        };

    assertThatThrownBy(() -> new Segment(unreadable, Segment.MAX_FILE_BYTES + 1L))
        .isInstanceOf(HistoryFormatException.class)
        .hasMessageContaining("segment length");
  }

  @Test
  void refusesAnOversizedBatch() {
    assertThatThrownBy(new Batch(0, 0, new byte[Batch.MAX_PAYLOAD_BYTES + 1])::validate)
        .isInstanceOf(HistoryFormatException.class)
        .hasMessageContaining("payload length");
  }

  @Test
  void namesAnUnknownVersion() {
    ByteWriter header = new ByteWriter();
    header.writeByte(2);

    assertThatThrownBy(() -> Segments.decode(BinaryFormatFuzzTest.wrapSummary(header)))
        .hasMessage("segment format version is 2, but this build reads version 1");
  }

  private void addCompletion(long invocation) {
    encoder.addCompletion(
        new Completion(invocation, Outcome.OK, 0, Timing.of(0, 1), null, null, null), request);
  }

  private static void assertRoundTrip(List<Batch> batches) {
    assertIterableEquals(batches, Segments.decode(Segments.encode(batches)));
  }
}
