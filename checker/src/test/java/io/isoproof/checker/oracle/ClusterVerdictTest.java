package io.isoproof.checker.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.AnomalyCount;
import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Checker;
import io.isoproof.checker.CountUnit;
import io.isoproof.checker.Histories;
import io.isoproof.checker.RandomlyTunedChecker;
import io.isoproof.checker.Verdict;
import io.isoproof.history.Gap;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.MicroOperation.Append;
import io.isoproof.history.MicroOperation.Read;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.Proof;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Interleaves histories as the clusters of one, and checks the verdict of each. */
class ClusterVerdictTest {
  private static final long HISTORY_COUNT = Long.getLong("oracle.histories", 500);
  private static final List<ConsistencyModel> MODELS =
      ConsistencyModel.listReportedModels(List.of());
  private static final CheckOptions SERIALIZABLE =
      CheckOptions.forModels(ConsistencyModel.SERIALIZABLE).withThreadCount(2);

  @Test
  void clusterHasTheVerdictOfItsOwnHistory() {
    Set<Set<Verdict>> seenVerdicts = ConcurrentHashMap.newKeySet();
    LongStream.range(0, HISTORY_COUNT)
        .parallel()
        .forEach(seed -> seenVerdicts.add(Set.copyOf(assertRandomClusters(seed).values())));

    assertThat(seenVerdicts).contains(Set.of(Verdict.values()));
  }

  private static Map<Integer, Verdict> assertRandomClusters(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<List<RecordedTransaction>> clusters =
        random
            .longs()
            .mapToObj(RandomHistory::generateHistory)
            .filter(history -> history.stream().anyMatch(RecordedTransaction::sweep))
            .limit(random.nextInt(2, 6))
            .toList();
    CheckOptions options =
        CheckOptions.forModels(MODELS.get(random.nextInt(MODELS.size())))
            .withAllModels(random.nextBoolean())
            .withThreadCount(1);
    List<RecordedTransaction> history = interleaveClusters(clusters, random);

    CheckResult result =
        RandomlyTunedChecker.checkHistory(
            new InMemoryHistory(history, 1 << random.nextInt(6), List.of()), options, seed);

    for (int index = 0; index < clusters.size(); index++) {
      Verdict expected = Checker.check(new InMemoryHistory(clusters.get(index)), options).verdict();
      assertThat(result.clusterVerdicts())
          .as("seed %d, %s%n%s", seed, options.models(), Shrinker.formatHistory(history))
          .containsEntry(index, expected);
      assertThat(listProofClusters(result).contains(index))
          .as("seed %d: whether cluster %d has a proof", seed, index)
          .isEqualTo(expected == Verdict.INVALID);
    }
    return result.clusterVerdicts();
  }

  /** Without a sweep of each cluster, one's unread appends can leave the others unknown. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void decidedClusterHasTheVerdictOfItsOwnHistoryWithoutASweep(boolean allowsSweeps) {
    Set<Verdict> seenVerdicts = ConcurrentHashMap.newKeySet();
    LongStream.range(0, HISTORY_COUNT)
        .parallel()
        .forEach(seed -> seenVerdicts.addAll(assertDecidedClusters(seed, allowsSweeps).values()));

    assertThat(seenVerdicts).contains(Verdict.VALID, Verdict.INVALID);
  }

  private static Map<Integer, Verdict> assertDecidedClusters(long seed, boolean allowsSweeps) {
    SplittableRandom random = new SplittableRandom(seed);
    List<List<RecordedTransaction>> clusters =
        random
            .longs()
            .mapToObj(RandomHistory::generateHistory)
            .filter(
                history -> allowsSweeps || history.stream().noneMatch(RecordedTransaction::sweep))
            .limit(random.nextInt(2, 6))
            .toList();
    CheckOptions options =
        CheckOptions.forModels(MODELS.get(random.nextInt(MODELS.size()))).withThreadCount(1);
    List<RecordedTransaction> history = interleaveClusters(clusters, random);

    Map<Integer, Verdict> verdicts =
        RandomlyTunedChecker.checkHistory(
                new InMemoryHistory(history, 1 << random.nextInt(6), List.of()), options, seed)
            .clusterVerdicts();

    verdicts.forEach(
        (index, verdict) -> {
          Verdict expected =
              Checker.check(new InMemoryHistory(clusters.get(index)), options).verdict();
          assertThat(verdict)
              .as("seed %d, cluster %d, %s", seed, index, options.models())
              .isIn(expected, expected == Verdict.INVALID ? expected : Verdict.UNKNOWN);
        });
    return verdicts;
  }

  /** Short cycles fill every page, and the long one spans them all and exceeds every budget. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void longCycleIsFoundBesideAClusterFullOfShortOnes(boolean isClosed) {
    int length = 20_000;
    List<RecordedTransaction> chain = new ArrayList<>();
    List<RecordedTransaction> pairs = new ArrayList<>();
    for (long index = 0; index < length; index++) {
      List<Long> previous = index > 0 || isClosed ? List.of(1L) : List.of();
      chain.add(
          createTransaction(
              new Read(index > 0 ? index - 1 : isClosed ? length - 1 : length, previous),
              new Append(index, 1)));
      pairs.add(createTransaction(new Read(index ^ 1, List.of(1L)), new Append(index, 1)));
    }
    List<RecordedTransaction> clean = List.of(createTransaction(new Append(0, 1)));

    CheckResult result =
        Checker.check(
            new InMemoryHistory(
                interleaveClusters(List.of(pairs, chain, clean), new SplittableRandom(1))),
            SERIALIZABLE);

    assertThat(result.clusterVerdicts().values())
        .containsExactly(
            Verdict.INVALID, isClosed ? Verdict.INVALID : Verdict.VALID, Verdict.VALID);
    assertThat(listProofClusters(result)).isEqualTo(isClosed ? Set.of(0, 1) : Set.of(0));
    List<AnomalyCount> counts = result.anomalyCounts();
    assertThat(counts).hasSize(isClosed ? 2 : 1).allMatch(it -> it.type() == AnomalyType.G1C);
    assertThat(counts.getFirst())
        .extracting(AnomalyCount::unit, AnomalyCount::count, AnomalyCount::exact)
        .containsExactly(CountUnit.TWO_TRANSACTION_CYCLE, length / 2L, true);
    if (isClosed) {
      assertThat(counts.getLast())
          .extracting(AnomalyCount::clusterIndex, AnomalyCount::count, AnomalyCount::exact)
          .containsExactly(1, 1L, false);
    }
  }

  @Test
  void eachOfManyInvalidClustersHasAProof() {
    List<List<RecordedTransaction>> clusters =
        IntStream.range(0, 30)
            .mapToObj(
                index -> Histories.parseTransactions(index % 2 == 0 ? "fail ax1" : "ax1", "rx1"))
            .toList();

    CheckResult result =
        Checker.check(
            new InMemoryHistory(interleaveClusters(clusters, new SplittableRandom(1))),
            SERIALIZABLE);

    assertThat(listProofClusters(result)).hasSize(15).allMatch(index -> index % 2 == 0);
    assertThat(result.proofs().get(AnomalyType.G1A)).hasSize(15);
    assertThat(result.clusterVerdicts())
        .hasSize(30)
        .allSatisfy(
            (index, verdict) ->
                assertThat(verdict).isEqualTo(index % 2 == 0 ? Verdict.INVALID : Verdict.VALID));
  }

  @Test
  void gapLeavesEveryClusterUnknown() {
    List<RecordedTransaction> history =
        interleaveClusters(
            List.of(
                Histories.parseTransactions("fail ax1", "rx1"),
                Histories.parseTransactions("ax1", "rx1")),
            new SplittableRandom(1));
    Gap gap = new Gap("stream 0", 1, 2, "deleted range");

    CheckResult result = Checker.check(new InMemoryHistory(history, 2, List.of(gap)), SERIALIZABLE);

    assertThat(result.clusterVerdicts().values()).containsExactly(Verdict.UNKNOWN, Verdict.UNKNOWN);
    assertThat(result.anomalyCounts()).singleElement().matches(count -> !count.exact());
  }

  @Test
  void historyWithATransactionAcrossClustersIsOneCluster() {
    List<RecordedTransaction> broken = Histories.parseTransactions("fail ax1", "rx1");
    List<RecordedTransaction> history =
        new ArrayList<>(interleaveClusters(List.of(broken, broken), new SplittableRandom(1)));
    history.add(createTransaction(new Append(0, 1), new Append(KeyRanges.KEYS_PER_CLUSTER, 1)));

    for (long seed = 0; seed < 9; seed++) {
      CheckResult result =
          RandomlyTunedChecker.checkHistory(
              new InMemoryHistory(history, 1, List.of()), SERIALIZABLE, seed);

      assertThat(result.clusterVerdicts()).isEqualTo(Map.of(0, Verdict.INVALID));
      assertThat(result.anomalyCounts())
          .singleElement()
          .extracting(AnomalyCount::clusterIndex, AnomalyCount::count)
          .containsExactly(0, 2L);
    }
  }

  private static RecordedTransaction createTransaction(MicroOperation... operations) {
    return RecordedTransaction.of("t", 0, Outcome.OK, List.of(operations), Timing.of(0, 1));
  }

  private static Set<Integer> listProofClusters(CheckResult result) {
    return Set.copyOf(
        result.proofs().values().stream()
            .flatMap(List::stream)
            .map(Proof::transactions)
            .flatMap(List::stream)
            .map(each -> KeyRanges.findCluster(Long.parseLong(each.operations().getFirst().key())))
            .toList());
  }

  private static List<RecordedTransaction> interleaveClusters(
      List<List<RecordedTransaction>> clusters, SplittableRandom random) {
    List<Deque<RecordedTransaction>> queues = new ArrayList<>();
    for (List<RecordedTransaction> cluster : clusters) {
      int index = queues.size();
      queues.add(new ArrayDeque<>(cluster.stream().map(each -> moveTo(index, each)).toList()));
    }
    List<RecordedTransaction> history = new ArrayList<>();
    while (!queues.isEmpty()) {
      history.add(queues.get(random.nextInt(queues.size())).remove());
      queues.removeIf(Deque::isEmpty);
    }
    return history;
  }

  private static RecordedTransaction moveTo(int clusterIndex, RecordedTransaction transaction) {
    long offset = clusterIndex * KeyRanges.KEYS_PER_CLUSTER;
    return new RecordedTransaction(
        "c" + clusterIndex + transaction.id(),
        clusterIndex * 100L + transaction.process(),
        transaction.outcome(),
        transaction.sweepKind(),
        transaction.microOperations().stream()
            .<MicroOperation>map(
                operation ->
                    switch (operation) {
                      case Append append -> new Append(offset + append.key(), append.value());
                      case Read read ->
                          new Read(offset + read.key(), read.values(), read.queryKind());
                    })
            .toList(),
        transaction.timing(),
        null,
        null,
        null);
  }
}
