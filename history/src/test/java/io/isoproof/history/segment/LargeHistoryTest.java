package io.isoproof.history.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.BlockBounds;
import io.isoproof.history.Outcome;
import io.isoproof.history.Timing;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.Request;
import io.isoproof.history.run.RunHistory;
import io.isoproof.history.simulation.RunFiles;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.history.storage.Seal;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeHistoryTest {
  private static final int SEGMENT_COUNT = Integer.getInteger("isoproof.history.segments", 8_200);
  private static final int ROW_COUNT = (int) ((1L << 32) / (SEGMENT_COUNT - 2));

  @TempDir Path directory;

  @Test
  void ranksPassTwoToThe32() throws IOException {
    writeRun();

    try (RunHistory history = RunHistory.open(directory)) {
      long lastRank = history.getTransactionCount() - 1;
      assertThat(lastRank + 1).isEqualTo((long) SEGMENT_COUNT * ROW_COUNT).isGreaterThan(1L << 32);
      assertThat(history.findBlockIndex(lastRank)).isEqualTo(SEGMENT_COUNT - 1);
      assertThat(history.getTransaction(lastRank).timing().endStamp()).isEqualTo(ROW_COUNT);
      assertThat(history.getGaps()).isEmpty();
    }
  }

  /** Writes the sections of one segment many times, each time as the next batch of one stream. */
  private void writeRun() throws IOException {
    Map<Section, byte[]> sections = encodeSections();
    Path copy = RunFiles.createCopy(directory, 0);
    for (long sequence = 0; sequence < SEGMENT_COUNT; sequence++) {
      List<StreamRange> ranges = List.of(new StreamRange(0, sequence, sequence + 1));
      SegmentSummary summary =
          new SegmentSummary(
              ROW_COUNT, 4 * ROW_COUNT, ranges, LongList.of(0), null, List.of(), List.of());
      Files.write(
          copy.resolve(RunLayout.getSegmentName(sequence)),
          Segment.assembleFile(
              summary,
              new long[1],
              new BlockBounds.Builder().buildBounds(LongList.of()),
              sections));
    }
    Seal seal = new Seal(1, Map.of(0, (long) SEGMENT_COUNT));
    Files.write(copy.resolve(RunLayout.SEAL_FILE), seal.toBytes());
  }

  private static Map<Section, byte[]> encodeSections() {
    BatchEncoder encoder = new BatchEncoder();
    Request request = new Request();
    for (long row = 0; row < ROW_COUNT; row++) {
      Timing timing = Timing.ofEpochMicros(0, row, row + 1);
      encoder.addCompletion(
          new Completion(encoder.addInvocation(request), Outcome.OK, 0, timing, null, null, null),
          request);
    }
    byte[] contents = Segments.encode(List.of(new Batch(0, 0, encoder.finishBatch())));
    Map<String, Integer> lengths = Segment.ofArray(contents).getSectionLengths();
    Map<Section, byte[]> sections = new EnumMap<>(Section.class);
    int end = contents.length;
    for (Section section : List.of(Section.values()).reversed()) {
      int start = end - lengths.get(section.name());
      sections.put(section, Arrays.copyOfRange(contents, start, end));
      end = start;
    }
    return sections;
  }
}
