package io.isoproof.workload.generator;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.IndexTable;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.shape.Shape;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyLayoutTest {
  /** The first two rows are a cell of a large fleet, and the others a night. */
  @ParameterizedTest
  @CsvSource({
    "false, 1000, 10, 18000000, 1000",
    "true, 1000, 10, 18000000, 500",
    "false, 400, 1, 100000000, 1600",
    "true, 400, 1, 100000000, 1600"
  })
  void rangesAreDense(
      boolean rotates, int workerCount, int clusterCount, long total, int minMeanKeyCount) {
    int clusterWorkerCount = workerCount / clusterCount;
    WorkloadOptions options =
        rotates
            ? new WorkloadOptions(Shape.listBuiltInShapes(clusterWorkerCount), 2, 1_000)
            : WorkloadOptions.createStandard(clusterWorkerCount);
    KeyLayout layout = new KeyLayout(options, workerCount, 0, clusterCount);
    InvocationCounts counts =
        rotates
            ? new InvocationCounts(
                0,
                List.of(
                    total / 5, total / 5, total / 5, total / 5, total / 15, total / 15, total / 15))
            : InvocationCounts.of(total);

    double meanKeyCount =
        layout.listRetiredRanges(counts).stream()
            .mapToInt(range -> layout.listRetiredKeys(range, counts).size())
            .average()
            .orElseThrow();

    assertThat(meanKeyCount).isGreaterThan(minMeanKeyCount);
  }

  @Test
  void rangesAreListedInTheOrderOfTheirRetirement() {
    long total = 100_000_000;
    KeyLayout layout = new KeyLayout(WorkloadOptions.createStandard(400), 400);
    KeySpace keySpace = layout.getKeySpace(0);
    List<Integer> ranges = layout.listRetiredRanges(InvocationCounts.of(total));

    for (int index = 0; index < ranges.size(); index++) {
      LongList keys = layout.listRetiredKeys(ranges.get(index), InvocationCounts.of(total));
      double expectedTotal = (double) total * index / ranges.size();
      assertThat(
              keys.longStream()
                  .map(
                      key ->
                          keySpace.getRetirementTotal(
                              keySpace.findSlot(key), keySpace.findGeneration(key)))
                  .allMatch(actual -> Math.abs(actual - expectedTotal) < total / 12.0))
          .as("range %d of %d", index, ranges.size())
          .isTrue();
    }
  }

  @Test
  void lanesShareTheLoad() {
    KeySpace keySpace = new KeyLayout(WorkloadOptions.createStandard(400), 400).getKeySpace(0);
    SplittableRandom random = new SplittableRandom(1);

    Map<Long, Long> countsByLane =
        IntStream.range(0, 10_000)
            .mapToObj(_ -> keySpace.getKey(keySpace.chooseSlot(random), 1))
            .collect(groupingBy(key -> key / KeyRanges.KEYS_PER_LANE, counting()));

    assertThat(countsByLane.values()).hasSize(10).allMatch(count -> count < 1_250);
  }

  @Test
  void keysOfThousandsOfClustersAreExactAsDoubles() {
    var options = new WorkloadOptions(Shape.listBuiltInShapes(8), 2, 1_000);
    InvocationCounts counts = InvocationCounts.of(100_000_000_000L);

    LongStream keys = new KeyLayout(options, 64_000, 7_999, 8_000).streamLiveKeys(counts, counts);

    assertThat(keys)
        .isNotEmpty()
        .allMatch(key -> key < 1L << 53 && !KeyLayout.isMarkerKey(key))
        .allMatch(key -> KeyRanges.findCluster(key) == 7_999);
  }

  @Test
  void hottestKeyLivesForOneInvocationOfEveryWorker() {
    KeySpace keySpace = new KeyLayout(WorkloadOptions.createStandard(1), 5_000).getKeySpace(0);

    assertThat(keySpace.getRetirementTotal(0, 0)).isEqualTo(5_000);
  }

  @Test
  void keysOfAClusterLastForItsPartOfTheInvocations() {
    WorkloadOptions options = WorkloadOptions.createStandard(8);

    assertThat(
            (double) new KeyLayout(options, 800, 7, 100).countKeys(InvocationCounts.of(100_000_000))
                / new KeyLayout(options, 8).countKeys(InvocationCounts.of(1_000_000)))
        .isBetween(0.99, 1.01);
  }

  @Test
  void indexTableHasExactlyTheKeysOfTheIndexShape() {
    var options = new WorkloadOptions(Shape.listBuiltInShapes(400), 2, 1_000);
    KeyLayout layout = new KeyLayout(options, 800, 1, 2);
    InvocationCounts counts =
        new InvocationCounts(0, Collections.nCopies(layout.countKeySpaces(), 1_000_000_000L));

    assertThat(layout.streamLiveKeys(counts, counts))
        .anyMatch(IndexTable::containsKey)
        .allMatch(
            key ->
                IndexTable.containsKey(key)
                    == options.findShapeName(key).orElseThrow().equals("index"));
    assertThat(IndexTable.containsKey(KeyLayout.computeMarkerKey(1, "run"))).isFalse();
  }

  @Test
  void keyNamesItsShape() {
    var options = new WorkloadOptions(Shape.listBuiltInShapes(8), 2, 1_000);
    KeyLayout layout = new KeyLayout(options, 16, 1, 2);

    assertThat(IntStream.range(0, layout.countKeySpaces()))
        .map(index -> options.findShapeName(layout.getKeySpace(index).getKey(0, 9)).orElseThrow())
        .containsExactly("standard", "hot", "observer", "index", "random", "random", "random");
    assertThat(options.findShapeName(KeyLayout.computeMarkerKey(1, "run"))).isEmpty();
    assertThat(options.findShapeName(7)).isEmpty();
  }
}
