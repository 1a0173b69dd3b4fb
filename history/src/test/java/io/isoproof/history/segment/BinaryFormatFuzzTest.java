package io.isoproof.history.segment;

import static io.isoproof.history.codec.ByteReader.checkBound;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.isoproof.history.Gap;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.codec.ByteWriter;
import io.isoproof.history.codec.Checksums;
import io.isoproof.history.simulation.RunFiles;
import io.isoproof.history.simulation.SimulatedRun;
import io.isoproof.history.storage.ImportMetadata;
import io.isoproof.history.storage.LogFormat;
import io.isoproof.history.storage.Seal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Any input either parses or throws {@link HistoryFormatException}. The targets compute valid
 * checksums for the fuzzer's bytes, so that mutations reach the parsers behind the checksums.
 */
class BinaryFormatFuzzTest {
  private static final List<Batch> BATCHES = SimulatedRun.createShortRun(1).getBatches();
  private static final Path VERSION_1_LOG =
      Path.of("src/test/resources/version-1/recorders/recorder-0/0000000001.log");

  static Stream<byte[]> getBatchSeeds() throws IOException {
    List<Batch> version1Batches = LogFormat.scanLog(Files.readAllBytes(VERSION_1_LOG)).batches();
    return addMutations(
        Stream.concat(getSeedRanges(), Stream.of(version1Batches.stream().limit(25).toList()))
            .flatMap(List::stream)
            .map(
                batch -> Arrays.copyOf(batch.payload(), batch.payload().length - Checksums.BYTES)));
  }

  static Stream<byte[]> getLogSeeds() {
    return addMutations(getSeedRanges().map(RunFiles::encodeLog));
  }

  static Stream<byte[]> getSegmentSeeds() {
    return addMutations(
        getSeedRanges()
            .flatMap(range -> Stream.of(Segments.encode(range, 0), Segments.encode(range, 1))));
  }

  static Stream<byte[]> getSealSeeds() {
    ImportMetadata metadata =
        new ImportMetadata(true, true, List.of(new Gap("line", 1, 2, "text")), 5, List.of(":x"));
    byte[] seal = new Seal(3, Map.of(-1, 2L, 0, 900L), metadata).toBytes();
    return addMutations(Stream.of(Arrays.copyOf(seal, seal.length - Checksums.BYTES)));
  }

  @MethodSource("getBatchSeeds")
  @FuzzTest(maxDuration = "3m")
  void aBatchIsRefusedOrSurvivesCompaction(byte[] input) {
    Batch batch = new Batch(0, 0, appendChecksum(input));
    try {
      batch.validate();
    } catch (HistoryFormatException _) {
      return;
    }
    List<Batch> decoded = Segments.decode(Segments.encode(List.of(batch)));
    assertThat(decoded.getFirst().getInvocationCount()).isEqualTo(batch.getInvocationCount());
    assertThat(decoded.getFirst().readControlRecords()).isEqualTo(batch.readControlRecords());
    assertThat(Segments.decode(Segments.encode(decoded))).isEqualTo(decoded);
  }

  @MethodSource("getLogSeeds")
  @FuzzTest(maxDuration = "3m")
  void theValidPrefixOfALogEncodesToTheSameBytes(byte[] input) {
    LogFormat.Scan scan = LogFormat.scanLog(input);

    assertThat(RunFiles.encodeLog(scan.batches().subList(0, scan.validBatchCount())))
        .isEqualTo(Arrays.copyOf(input, scan.validLength()));
  }

  @MethodSource("getSegmentSeeds")
  @FuzzTest(maxDuration = "3m")
  void aSegmentIsRefusedOrHoldsTheBatchesThatItsSummaryLists(byte[] input) {
    byte[] contents = input.clone();
    List<Batch> batches;
    try {
      repairChecksums(contents);
      batches = Segments.decode(contents);
    } catch (HistoryFormatException _) {
      return;
    }
    assertThat(Segments.readRanges(contents).stream().mapToLong(r -> r.to() - r.from()).sum())
        .isEqualTo(batches.size());
  }

  @MethodSource("getSealSeeds")
  @FuzzTest(maxDuration = "3m")
  void aSealIsRefusedOrRoundTrips(byte[] input) {
    Seal seal;
    try {
      seal = Seal.fromBytes(appendChecksum(input));
    } catch (HistoryFormatException _) {
      return;
    }
    assertThat(Seal.fromBytes(seal.toBytes())).isEqualTo(seal);
  }

  /** Returns a segment file that consists of {@code header} as its summary. */
  static byte[] wrapSummary(ByteWriter header) {
    byte[] summary = header.toChecksummedArray();
    byte[] contents = new byte[8 + summary.length];
    ByteBuffer.wrap(contents).put("ISEG".getBytes(UTF_8)).putInt(summary.length).put(summary);
    return contents;
  }

  /** Returns short ranges with transactions, a handover, cancellations and a control record. */
  private static Stream<List<Batch>> getSeedRanges() {
    Predicate<Segment> hasHandover = segment -> !segment.getSummary().handovers().isEmpty();
    Predicate<Segment> hasCancellation =
        segment ->
            segment.readPairing().getClosedInvocations(0).size() > segment.getSummary().rowCount();
    return IntStream.of(0, findBatch(hasHandover), findBatch(hasCancellation))
        .mapToObj(index -> BATCHES.subList(index, index + 25));
  }

  private static int findBatch(Predicate<Segment> predicate) {
    return IntStream.range(0, BATCHES.size())
        .filter(
            index -> predicate.test(Segment.ofArray(Segments.encode(List.of(BATCHES.get(index))))))
        .findFirst()
        .orElseThrow();
  }

  /** Adds copies with one byte changed, so that a run without the fuzzer reaches error paths. */
  private static Stream<byte[]> addMutations(Stream<byte[]> seedStream) {
    List<byte[]> seeds = seedStream.toList();
    SplittableRandom random = new SplittableRandom(1);
    Stream<byte[]> mutations =
        Stream.generate(
            () -> {
              byte[] mutation = seeds.get(random.nextInt(seeds.size())).clone();
              mutation[random.nextInt(mutation.length)] = (byte) random.nextInt();
              return mutation;
            });
    return Stream.concat(seeds.stream(), mutations.limit(100));
  }

  private static byte[] appendChecksum(byte[] input) {
    ByteWriter writer = new ByteWriter();
    writer.writeBytes(input);
    return writer.toChecksummedArray();
  }

  private static void repairChecksums(byte[] contents) {
    checkBound("prefix length", 8, contents.length);
    int offset = repairChecksum(contents, 8, ByteBuffer.wrap(contents).getInt(4));
    for (int length : Segment.ofArray(contents).getSectionLengths().values()) {
      offset = repairChecksum(contents, offset, length);
    }
  }

  private static int repairChecksum(byte[] contents, int offset, int length) {
    int checkedLength =
        (int)
            checkBound(
                "length",
                (long) length - Checksums.BYTES,
                contents.length - offset - Checksums.BYTES);
    ByteBuffer.wrap(contents)
        .putInt(offset + checkedLength, Checksums.computeChecksum(contents, offset, checkedLength));
    return offset + length;
  }
}
