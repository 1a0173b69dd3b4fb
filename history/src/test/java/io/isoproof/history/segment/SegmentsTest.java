package io.isoproof.history.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import com.sun.management.ThreadMXBean;
import io.isoproof.history.BlockBounds;
import io.isoproof.history.ClockSample;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.KeyIntervals;
import io.isoproof.history.Outcome;
import io.isoproof.history.QueryKind;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchDecoder;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.batch.BatchVisitor;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.Request;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;
import io.isoproof.history.simulation.SimulatedRun;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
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
  void boundsAreThoseOfTheDecodedRows() {
    List<Batch> batches = SimulatedRun.createShortRun(3).getBatches();
    Segment segment = Segment.ofArray(Segments.encode(batches.subList(0, batches.size() / 2)));
    TransactionBlock block = new TransactionBlock();
    new RowDecoder().decodeRows(segment, block);
    WallTimes.decodeWallTimes(segment, block);
    long[] wallStarts = Arrays.copyOf(block.getWallStartMicros(), block.getRowCount());

    BlockBounds bounds = segment.readBounds().orElseThrow();

    assertThat(bounds.minWallMicros()).isEqualTo(Arrays.stream(wallStarts).min().orElseThrow());
    assertThat(bounds.maxWallMicros()).isEqualTo(Arrays.stream(wallStarts).max().orElseThrow());
    assertThat(bounds.maxProcess())
        .isEqualTo(Arrays.stream(block.getProcesses(), 0, block.getRowCount()).max().orElseThrow());
    assertThat(Arrays.stream(block.getKeys(), 0, block.getKeyCount()))
        .isNotEmpty()
        .allMatch(key -> bounds.mayHaveKey(KeyIntervals.ofKeys(LongSet.of(key))));
    assertThat(bounds.mayHaveKey(KeyIntervals.ofKeys(LongSet.of(-5_000, 1L << 50)))).isFalse();
  }

  @Test
  void boundsOfSparseKeysStaySmallAndIncludeEachKey() {
    LongList keys = LongArrayList.toList(new SplittableRandom(4).longs(5_000));
    keys.addAll(LongList.of(Long.MIN_VALUE, Long.MAX_VALUE, -1));
    ByteWriter writer = new ByteWriter();
    BlockBoundsCodec.writeBounds(new BlockBounds.Builder().buildBounds(keys), writer);
    byte[] bytes = writer.toByteArray();

    BlockBounds bounds = BlockBoundsCodec.readBounds(new ByteReader(bytes, 0, bytes.length));

    assertThat(bytes).hasSizeLessThan(2_000);
    assertThat(keys.longStream())
        .allMatch(key -> bounds.mayHaveKey(KeyIntervals.ofKeys(LongSet.of(key))));
  }

  @Test
  void aReusedEncoderWritesWhatANewOneWritesEvenAfterAFailure() {
    List<Batch> batches = SimulatedRun.createShortRun(2).getBatches();
    SplittableRandom random = new SplittableRandom(2);
    SegmentEncoder reused = new SegmentEncoder(Segments.DEFAULT_COMPRESSION_LEVEL);
    for (int attempt = 0; attempt < 30; attempt++) {
      int from = random.nextInt(batches.size());
      List<Batch> range = batches.subList(from, random.nextInt(from, batches.size()) + 1);
      assertThat(reused.encodeSegment(range)).isEqualTo(Segments.encode(range));
      if (random.nextBoolean()) {
        List<Batch> malformed = new ArrayList<>(range);
        malformed.add(new Batch(Integer.MAX_VALUE, 0, new byte[8]));
        assertThatThrownBy(() -> reused.encodeSegment(malformed))
            .isInstanceOf(HistoryFormatException.class);
      }
    }
  }

  @Test
  void allocationIsLinearInTheBatchCountAndSmallOnceBuffersHaveGrown() {
    int batchCount = 2_000;
    int rowsPerBatch = 50;
    List<Batch> batches = new ArrayList<>();
    for (int sequence = 0; sequence < batchCount; sequence++) {
      for (int row = 0; row < rowsPerBatch; row++) {
        request.reset(SweepKind.NONE);
        request.addAppend(sequence, row);
        request.addRead(row);
        request.setResult(1, new long[] {1, 2, 3}, 0, 3);
        addCompletion(encoder.addInvocation(request));
      }
      batches.add(new Batch(0, sequence, encoder.finishBatch()));
    }
    SegmentEncoder reused = new SegmentEncoder(Segments.DEFAULT_COMPRESSION_LEVEL);
    long rowCount = (long) batchCount * rowsPerBatch;

    assertThat(measureAllocatedBytes(reused, batches) / rowCount).isLessThan(2_000);
    assertThat(measureAllocatedBytes(reused, batches) / rowCount).isLessThan(24);
  }

  @Test
  void aBatchDecodesToItsEvents() {
    request.addAppend(-3, Long.MAX_VALUE);
    IntStream.of(4, 5, 6).forEach(request::addRead);
    request.setResult(1, new long[] {Long.MIN_VALUE, 2}, 0, 2);
    request.setResult(3, new long[0], 0, 0);
    request.setQueryKind(3, QueryKind.SECONDARY_INDEX);
    List<Completion> completions =
        List.of(
            new Completion(9, Outcome.FAIL, -1, new Timing(0, 5, 4, 3, 2), "n1", "é", null),
            new Completion(2, Outcome.OK, 70, new Timing(0, -9, 8, 0, 0), null, "n1", ""));
    completions.forEach(completion -> encoder.addCompletion(completion, request));
    List<RecordedTransaction> decoded = new ArrayList<>();
    BatchVisitor collector =
        new BatchVisitor() {
          @Override
          public void visitCompletion(Completion completion, Request decodedRequest) {
            decoded.add(completion.toTransaction(decodedRequest));
          }
        };

    new BatchDecoder().decodeBatch(new Batch(0, 0, encoder.finishBatch()), collector);

    assertIterableEquals(
        completions.stream().map(completion -> completion.toTransaction(request)).toList(),
        decoded);
  }

  @Test
  void openInvocationsThatPackToAFewBitsRoundTrip() {
    IntStream.range(0, 100).forEach(_ -> request.addAppend(Long.MIN_VALUE, Long.MIN_VALUE));
    IntStream.range(0, 100).forEach(_ -> encoder.addInvocation(request));

    assertRoundTrip(List.of(new Batch(0, 0, encoder.finishBatch())));
  }

  @Test
  void completionsPairAcrossSkippedInvocationNumbers() {
    List<Batch> batches = new ArrayList<>();
    for (long invocation : new long[] {3, 5, 6}) {
      encoder.setNextInvocation(invocation);
      encoder.addInvocation(request);
      batches.add(new Batch(0, batches.size(), encoder.finishBatch()));
    }
    IntStream.of(1, 4, 5, 5).forEach(this::addCompletion);
    batches.add(new Batch(0, batches.size(), encoder.finishBatch()));

    Pairing pairing = Segment.ofArray(Segments.encode(batches)).readPairing();

    assertThat(pairing.getOpenInvocations(0)).containsExactly(3L, 6L);
    assertThat(pairing.getClosedInvocations(0).toLongArray()).containsExactly(1, 4, 5);
    assertRoundTrip(batches);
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
    List<Runnable> differentOperations =
        List.of(
            () -> {},
            () -> request.addAppend(1, 2),
            () -> request.addAppend(2, 1),
            () -> request.addRead(1),
            () -> {
              request.addAppend(1, 1);
              request.addAppend(1, 2);
            });
    for (Runnable addOperation : differentOperations) {
      request.reset(SweepKind.NONE);
      request.addAppend(1, 1);
      long invocation = encoder.addInvocation(request);
      request.reset(SweepKind.NONE);
      addOperation.run();
      addCompletion(invocation);
    }

    assertRoundTrip(List.of(new Batch(0, 0, encoder.finishBatch())));
  }

  @Test
  void repeatedLongReadsAreStoredOnceAndPaddedToTheExpansionLimit() {
    request.addRead(1);
    request.setResult(0, new long[10_000], 0, 10_000);
    IntStream.range(0, 1_000).forEach(_ -> addCompletion(encoder.addInvocation(request)));
    Batch batch = new Batch(0, 0, encoder.finishBatch());

    byte[] segment = Segments.encode(List.of(batch));

    assertThat(Segment.ofArray(segment).getSummary().payloadBytes() / segment.length)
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

  private static long measureAllocatedBytes(SegmentEncoder segmentEncoder, List<Batch> batches) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    segmentEncoder.encodeSegment(batches);
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private static void assertRoundTrip(List<Batch> batches) {
    assertIterableEquals(batches, Segments.decode(Segments.encode(batches)));
  }
}
