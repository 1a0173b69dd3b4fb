package io.isoproof.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.isoproof.api.MicroOperation;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.shape.FixedShape;
import io.isoproof.workload.shape.KeyDistribution;
import io.isoproof.workload.shape.RandomShape;
import io.isoproof.workload.shape.Shape;
import io.isoproof.workload.shape.TransactionMix;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionGeneratorTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @EnumSource
  void appendsAreUniqueAndAverageTheConfiguredCountPerKey(KeyDistribution distribution) {
    Shape shape =
        FixedShape.createCustom(1, 4, 0.5, 20, distribution, distribution.getDefaultSkew(), 32);

    assertThat(measureAppendsPerKey(shape, shape.drawMix(random, 0), 8)).isBetween(31.0, 33.0);
  }

  @Test
  void groupsAndBucketsKeepTheConfiguredCountPerKey() {
    for (FixedShape shape : List.of(FixedShape.HOT, FixedShape.OBSERVER)) {
      assertThat(measureAppendsPerKey(shape, shape.drawMix(random, 0), 100))
          .isCloseTo(shape.appendsPerKey(), withinPercentage(4));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 50, 256})
  void listLengthOfTheRandomShapeDoesNotDependOnItsContention(int liveKeyCount) {
    TransactionMix mix = new TransactionMix(0, 1, 3, 0.5, liveKeyCount);

    assertThat(measureAppendsPerKey(new RandomShape(), mix, 64)).isBetween(7.5, 8.5);
  }

  /** Also asserts that no append is repeated. */
  private double measureAppendsPerKey(Shape shape, TransactionMix mix, int workerCount) {
    KeyLayout layout = new KeyLayout(WorkloadOptions.of(shape), workerCount);
    List<TransactionGenerator> generators =
        IntStream.of(0, 1, 32, 33, 1_024, 70_000)
            .mapToObj(stream -> new TransactionGenerator(layout, stream))
            .toList();
    Set<MicroOperation> appends = new HashSet<>();
    for (long total = 20; total < 100_000; total++) {
      InvocationCounts outdatedCounts = InvocationCounts.of(total - random.nextInt(20));
      for (MicroOperation operation :
          generators
              .get(random.nextInt(generators.size()))
              .generateOperations(random, mix, random.nextInt(workerCount), outdatedCounts)) {
        if (operation instanceof MicroOperation.Append) {
          assertThat(appends.add(operation)).as("%s is new", operation).isTrue();
        }
      }
    }
    return (double) appends.size() / appends.stream().map(MicroOperation::key).distinct().count();
  }

  @ParameterizedTest
  @CsvSource({"32, 1", "400, 1", "10000, 1", "10000, 100"})
  void aboutThirtyTwoWorkersShareTheSameFewKeysAtAnyScale(int workerCount, int clusterCount) {
    int clusterWorkerCount = workerCount / clusterCount;
    var options = new WorkloadOptions(Shape.listBuiltInShapes(clusterWorkerCount), 2, 1_000);
    KeyLayout layout = new KeyLayout(options, workerCount, clusterCount - 1, clusterCount);
    Map<TransactionMix, Integer> keyCountsByMix =
        Map.of(
            FixedShape.HOT.drawMix(random, 1),
            4,
            FixedShape.OBSERVER.drawMix(random, 2),
            16,
            new TransactionMix(4, 1, 8, 0.5, 6),
            6);

    keyCountsByMix.forEach(
        (mix, keyCount) -> {
          Map<Set<Long>, Integer> workerCountsByKeys = new HashMap<>();
          // Each process has a generator of its own.
          var generators =
              List.of(new TransactionGenerator(layout, 0), new TransactionGenerator(layout, 1));
          for (int worker = 0; worker < clusterWorkerCount; worker++) {
            Set<Long> keys = new HashSet<>();
            for (int count = 0; count < 50; count++) {
              generators
                  .get(worker % 2)
                  .generateOperations(random, mix, worker, InvocationCounts.of(123_456_789))
                  .forEach(operation -> keys.add(operation.key()));
            }
            workerCountsByKeys.merge(keys, 1, Integer::sum);
          }
          assertThat(workerCountsByKeys.keySet()).allMatch(keys -> keys.size() == keyCount);
          assertThat(workerCountsByKeys.keySet().stream().flatMap(Set::stream))
              .doesNotHaveDuplicates();
          assertThat(workerCountsByKeys.values()).allMatch(count -> count >= 30 && count <= 34);
        });
  }

  @Test
  void observerAppendsOnceOrReadsOneContiguousBucket() {
    var generator =
        new TransactionGenerator(new KeyLayout(WorkloadOptions.of(FixedShape.OBSERVER), 64), 0);
    TransactionMix mix = FixedShape.OBSERVER.drawMix(random, 0);
    List<Integer> sizes = new ArrayList<>();

    for (int total = 0; total < 10_000; total++) {
      List<MicroOperation> operations =
          generator.generateOperations(random, mix, total % 64, InvocationCounts.of(total));
      sizes.add(operations.size());
      long firstKey = operations.getFirst().key();
      if (operations.size() == 1) {
        assertThat(operations).hasOnlyElementsOfType(MicroOperation.Append.class);
      } else {
        assertThat(firstKey % 16).isZero();
        assertThat(operations)
            .hasOnlyElementsOfType(MicroOperation.Read.class)
            .extracting(MicroOperation::key)
            .isEqualTo(LongStream.range(firstKey, firstKey + 16).boxed().toList());
      }
    }

    assertThat(sizes).containsOnly(1, 16);
  }

  /** With many workers, a key gets more than {@code appendsPerKey} appends. */
  @ParameterizedTest
  @CsvSource({"10000, 2", "32, 64"})
  void readsOfACorrectDatabaseFitIntoABatch(int appendsPerKey, int workerCount) {
    Shape shape =
        FixedShape.createCustom(1_000, 1_000, 0.5, 1, KeyDistribution.ZIPF, 0.8, appendsPerKey);
    var generator =
        new TransactionGenerator(new KeyLayout(WorkloadOptions.of(shape), workerCount), 0);
    TransactionMix mix = shape.drawMix(random, 0);
    Map<Long, Integer> lengthByKey = new HashMap<>();
    for (long total = 0; total < 200; total++) {
      int elementCount = 0;
      for (MicroOperation operation :
          generator.generateOperations(random, mix, 0, InvocationCounts.of(total))) {
        if (operation instanceof MicroOperation.Append) {
          lengthByKey.merge(operation.key(), 1, Integer::sum);
        } else {
          elementCount += lengthByKey.getOrDefault(operation.key(), 0);
        }
      }
      assertThat(elementCount).isLessThanOrEqualTo(TransactionGenerator.MAX_TOTAL_ELEMENT_COUNT);
    }
  }

  @Test
  void numbersDifferForEveryStreamAndCounter() {
    long distinctCount =
        IntStream.range(0, 3_000 * 100)
            .mapToLong(index -> UniqueNumbers.encodeNumber(index / 100, index % 100))
            .distinct()
            .count();

    assertThat(distinctCount).isEqualTo(3_000 * 100);
  }
}
