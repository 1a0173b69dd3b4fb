package io.isoproof.workload.generator;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.generator.Rotation.Turn;
import io.isoproof.workload.shape.Shape;
import io.isoproof.workload.shape.TransactionMix;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RotationTest {
  private static final WorkloadOptions OPTIONS =
      new WorkloadOptions(Shape.listBuiltInShapes(32), 2, 1_000);

  @Test
  void processThatStartsLateHasTheSameTurnAsTheOthers() {
    List<Turn> turns = listTurns(1, 100);

    for (Turn turn : turns) {
      assertThat(new Rotation(OPTIONS, 1).findTurn(turn.endMillis() - 1)).isEqualTo(turn);
    }
    assertThat(listTurns(2, 100)).isNotEqualTo(turns);
  }

  @Test
  void everyRoundHasEachShapeForAFewSeconds() {
    List<Turn> turns = listTurns(1, 480);

    assertThat(turns.stream().map(turn -> turn.shape().name()).gather(Gatherers.windowFixed(6)))
        .allSatisfy(
            round ->
                assertThat(round)
                    .containsExactlyInAnyOrder(
                        "standard", "standard", "hot", "observer", "index", "random"));
    assertThat(turns.stream().map(Turn::endMillis).gather(Gatherers.windowSliding(2)))
        .allSatisfy(ends -> assertThat(ends.getLast() - ends.getFirst()).isBetween(1_000L, 3_000L));
  }

  /** 12 s is the mean length of a round. */
  @ParameterizedTest
  @ValueSource(longs = {2_000, 5_000, 10_000, 12_000, 24_000})
  void periodicFaultsHitEveryShapeByItsWeight(long intervalMillis) {
    Rotation rotation = new Rotation(OPTIONS, 1);

    Map<Shape, Long> countsByShape =
        LongStream.range(0, 2_400)
            .mapToObj(index -> rotation.findTurn(index * intervalMillis).shape())
            .collect(groupingBy(shape -> shape, counting()));

    assertThat(countsByShape)
        .hasSize(5)
        .allSatisfy((shape, count) -> assertThat(count / shape.weight()).isBetween(340L, 460L));
  }

  @Test
  void randomShapeVariesOverOrdersOfMagnitude() {
    List<TransactionMix> mixes =
        listTurns(1, 4_000).stream()
            .filter(turn -> turn.shape().name().equals("random"))
            .map(Turn::mix)
            .toList();
    KeyLayout layout = new KeyLayout(OPTIONS, 32);

    assertThat(mixes).extracting(TransactionMix::keySpaceIndex).containsOnly(4, 5, 6);
    assertThat(mixes).allMatch(mix -> 1 - mix.readFraction() >= OPTIONS.computeMinAppendFraction());
    assertThat(computeSpread(mixes, TransactionMix::maxOperationCount)).isGreaterThan(30);
    assertThat(computeSpread(mixes, TransactionMix::liveKeyCount)).isGreaterThan(50);
    assertThat(computeSpread(mixes, mix -> mix.readFraction() / (1 - mix.readFraction())))
        .isGreaterThan(90);
    assertThat(
            computeSpread(
                mixes,
                mix ->
                    mix.computeAppendsPerTransaction()
                        * layout.getKeySpace(mix.keySpaceIndex()).getMaxInvocationsPerKey()))
        .isGreaterThan(100);
  }

  private static double computeSpread(
      List<TransactionMix> mixes, ToDoubleFunction<TransactionMix> property) {
    DoubleSummaryStatistics statistics = mixes.stream().mapToDouble(property).summaryStatistics();
    return statistics.getMax() / statistics.getMin();
  }

  private static List<Turn> listTurns(long seed, int turnCount) {
    Rotation rotation = new Rotation(OPTIONS, seed);
    return Stream.iterate(rotation.findTurn(0), turn -> rotation.findTurn(turn.endMillis()))
        .limit(turnCount)
        .toList();
  }
}
