package io.isoproof.recorder.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.segment.StreamRange;
import io.isoproof.recorder.protocol.StreamCounts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BatchLocatorTest {
  private static final int STREAM_COUNT = 9;
  private static final int FILE_COUNT = 5 * BatchLocator.GROUP_SIZE + 1;

  private final SplittableRandom random = new SplittableRandom(1);
  private final BatchLocator locator = new BatchLocator();
  private final List<List<StreamRange>> files = new ArrayList<>();
  private final long[] lengths = new long[STREAM_COUNT];

  @Test
  void agreesWithAScanOfFilesThatHaveHolesAndRepairs() {
    for (int fileIndex = 0; fileIndex < FILE_COUNT; fileIndex++) {
      files.add(createFile(random.nextInt(20) == 0));
      assertThat(locator.addFile(toRanges(files.getLast()))).isEqualTo(fileIndex);
      for (int query = 0; query < 10; query++) {
        Map<Integer, Long> sequences = createQuery();
        assertThat(locator.findFirstFile(StreamCounts.copyOf(sequences)))
            .as("%s", sequences)
            .isEqualTo(scanFiles(sequences));
      }
    }

    assertThat(IntStream.range(0, FILE_COUNT).mapToObj(locator::getRanges))
        .containsExactlyElementsOf(files.stream().map(BatchLocatorTest::toRanges).toList());
  }

  /** A repair holds earlier batches. Any other file continues its streams, some after a hole. */
  private List<StreamRange> createFile(boolean isRepair) {
    List<StreamRange> ranges = new ArrayList<>();
    for (int index = 0; index < STREAM_COUNT; index++) {
      if (random.nextInt(3) == 0) {
        long from =
            isRepair ? random.nextLong(lengths[index] + 1) : lengths[index] + random.nextInt(2);
        ranges.add(new StreamRange(getStream(index), from, from + random.nextInt(1, 6)));
        lengths[index] = Math.max(lengths[index], ranges.getLast().to());
      }
    }
    return ranges;
  }

  private Map<Integer, Long> createQuery() {
    Map<Integer, Long> sequences = new HashMap<>();
    random
        .ints(random.nextInt(4), 0, STREAM_COUNT)
        .forEach(index -> sequences.put(getStream(index), random.nextLong(lengths[index] + 2)));
    return sequences;
  }

  private OptionalInt scanFiles(Map<Integer, Long> sequences) {
    return IntStream.range(0, files.size())
        .filter(
            index ->
                files.get(index).stream()
                    .anyMatch(range -> range.contains(sequences.getOrDefault(range.stream(), -1L))))
        .findFirst();
  }

  private static int getStream(int index) {
    return 3 * index - 4;
  }

  private static StreamRanges toRanges(List<StreamRange> file) {
    StreamRanges.Builder builder = new StreamRanges.Builder();
    file.forEach(range -> builder.addRange(range.stream(), range.from(), range.to()));
    return builder.build();
  }
}
