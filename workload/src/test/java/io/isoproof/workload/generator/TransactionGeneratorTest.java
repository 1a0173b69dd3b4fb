package io.isoproof.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.MicroOperation;
import io.isoproof.workload.KeyDistribution;
import io.isoproof.workload.WorkloadOptions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class TransactionGeneratorTest {
  @ParameterizedTest
  @EnumSource
  void appendsAreUniqueAndAverageTheConfiguredCountPerKey(KeyDistribution distribution) {
    WorkloadOptions options =
        new WorkloadOptions(
            1, 4, 0.5, 20, distribution, distribution.getDefaultSkew(), 32, 2, 1_000);
    KeySpace keySpace = new KeySpace(options, 8);
    List<TransactionGenerator> generators =
        IntStream.of(0, 1, 32, 33, 1_024, 70_000)
            .mapToObj(stream -> new TransactionGenerator(options, keySpace, stream))
            .toList();
    SplittableRandom random = new SplittableRandom(1);
    Set<MicroOperation> appends = new HashSet<>();

    for (long total = 20; total < 100_000; total++) {
      long outdatedTotal = total - random.nextInt(20);
      for (MicroOperation operation :
          generators
              .get(random.nextInt(generators.size()))
              .generateOperations(random, outdatedTotal)) {
        if (operation instanceof MicroOperation.Append) {
          assertThat(appends.add(operation)).as("%s is new", operation).isTrue();
        }
      }
    }

    long keyCount = appends.stream().mapToLong(MicroOperation::key).distinct().count();
    assertThat((double) appends.size() / keyCount).isBetween(31.0, 33.0);
  }

  /** With many workers, a key gets more than {@code appendsPerKey} appends. */
  @ParameterizedTest
  @CsvSource({"10000, 2", "32, 64"})
  void readsOfACorrectDatabaseFitIntoABatch(int appendsPerKey, int workerCount) {
    WorkloadOptions options =
        new WorkloadOptions(
            1_000, 1_000, 0.5, 1, KeyDistribution.ZIPF, 0.8, appendsPerKey, 2, 1_000);
    var generator = new TransactionGenerator(options, new KeySpace(options, workerCount), 0);
    SplittableRandom random = new SplittableRandom(1);
    Map<Long, Integer> lengthByKey = new HashMap<>();
    for (long total = 0; total < 200; total++) {
      int elementCount = 0;
      for (MicroOperation operation : generator.generateOperations(random, total)) {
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
  void hottestKeyLivesForOneInvocationOfEveryWorker() {
    KeySpace keySpace = new KeySpace(WorkloadOptions.createStandard(1), 5_000);

    assertThat(keySpace.getRetirementTotal(0, 0)).isEqualTo(5_000);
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

  @Test
  void keysOfAClusterAreItsOwnAndLastForItsPartOfTheInvocations() {
    WorkloadOptions options = WorkloadOptions.createStandard(8);
    KeySpace keySpace = new KeySpace(options, 800, 7, 100);
    long key = keySpace.getKey(5, 3);
    assertThat(KeySpace.computeClusterIndex(key)).isEqualTo(7);
    assertThat(keySpace.findSlot(key)).isEqualTo(5);
    assertThat(keySpace.findGeneration(key)).isEqualTo(3);
    assertThat(
            (double) keySpace.countKeys(100_000_000)
                / new KeySpace(options, 8).countKeys(1_000_000))
        .isBetween(0.99, 1.01);
  }
}
