package io.isoproof.checker;

import static io.isoproof.checker.Histories.ALL_MODELS;
import static io.isoproof.checker.Histories.MINIMAL_TUNING;
import static io.isoproof.checker.Histories.checkWithTuning;
import static io.isoproof.checker.Histories.parseTransactions;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.inference.KeyPage;
import io.isoproof.history.HistorySource;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation.Append;
import io.isoproof.history.MicroOperation.Read;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LiveCheckTest {
  private static HistorySource revealRowByRow(String... lines) {
    return new GrowingHistory(new InMemoryHistory(parseTransactions(lines), 1, List.of()));
  }

  @Test
  void wrongPredictionOfUnreadAppendsGivesNoAnomaly() {
    // In rank order, the append of 2 precedes that of 1, which ended earlier in real time.
    HistorySource history =
        revealRowByRow(
            "ax2 @5-6", "ax1 @1-2", "ry", "ry", "ry", "ry", "ry", "ry", "sweep rx12 @2000-2001");
    List<Proof> proofs = new ArrayList<>();

    CheckResult result =
        checkWithTuning(history, ALL_MODELS.withAnomalyListener(proofs::add), MINIMAL_TUNING);

    assertThat(proofs).isEmpty();
    assertThat(result.verdict()).isEqualTo(Verdict.VALID);
  }

  @Test
  void lateClockEvidenceRevealsAnAnomalyBeforeTheHistoryEnds() {
    HistorySource history =
        revealRowByRow(
            "ry", "ax1 @1-2", "rx @5-6", "rx1", "ry", "ry", "ry", "ry", "ry", "ry", "ry", "ry");
    List<AnomalyType> interimTypes = new ArrayList<>();
    CheckOptions options =
        ALL_MODELS.withAnomalyListener(
            proof -> {
              if (!history.isComplete()) {
                interimTypes.add(proof.type());
              }
            });

    checkWithTuning(history, options, MINIMAL_TUNING);

    assertThat(interimTypes).map(Object::toString).containsExactly("G-single-item-realtime");
  }

  @Test
  void keyThatOneSweepReadLacksStaysListedAndIsNotLost() throws InterruptedException {
    HistorySource history =
        revealRowByRow("ax1 @1-2", "sweep rx @5-6", "sweep rx @7-8", "sweep rx1 @9-10");
    List<Integer> keyCounts = new ArrayList<>();
    try (LiveCheck check = new LiveCheck(history, ALL_MODELS, MINIMAL_TUNING)) {
      while (!history.isComplete()) {
        history.refresh();
        keyCounts.add(listAllPages(check).size());
      }

      assertThat(keyCounts).containsExactly(0, 1, 1, 1);
      assertThat(check.awaitResult().proofs()).doesNotContainKey(AnomalyType.LOST_WRITE);
    }
  }

  @Test
  void openInvocationMakesKeysIncompleteOnlyIfAReadShowsItsCommit() {
    HistorySource history =
        revealRowByRow("rx1", "sweep rw1 rx ry rz", "info aw1 ax1 ay1", "info az1");
    history.refresh();
    history.refresh();

    try (LiveCheck check = new LiveCheck(history, ALL_MODELS, MINIMAL_TUNING)) {
      assertThat(listAllPages(check)).containsExactlyInAnyOrder((long) 'x', (long) 'y');
    }
  }

  @Test
  void digestLeavesOutTheKeysOfOpenInvocations() {
    HistorySource history = revealRowByRow("rw rx", "info ax1 ry");
    history.refresh();

    try (LiveCheck check = new LiveCheck(history, ALL_MODELS, MINIMAL_TUNING)) {
      assertThat(check.computeDigests(LongStream.empty()).orElseThrow().getFirst().excludedKeys())
          .containsExactly((long) 'x', (long) 'y');
    }
  }

  @Test
  void incompleteKeysMatchTheirDefinitionAndLeaveTheResultUnchanged() throws InterruptedException {
    int incompleteCount = 0;
    for (long seed = 0; seed < 300; seed++) {
      List<RecordedTransaction> transactions = FaultyDatabase.generateHistory(seed, 120);
      HistorySource history = new InMemoryHistory(transactions, 3, List.of());
      Tuning tuning = RandomlyTunedChecker.createTuning(seed);
      try (LiveCheck check = new LiveCheck(history, ALL_MODELS, tuning)) {
        List<Long> keys = listAllPages(check);
        assertThat(keys)
            .as("seed %d", seed)
            .containsExactlyInAnyOrderElementsOf(computeIncompleteKeys(transactions));
        assertThat(check.awaitResult()).isEqualTo(checkWithTuning(history, ALL_MODELS, tuning));
        incompleteCount += keys.size();
      }
    }
    assertThat(incompleteCount).isGreaterThan(100);
  }

  private static List<Long> listAllPages(LiveCheck check) {
    List<Long> keys = new ArrayList<>();
    for (Long firstKey = 0L; firstKey != null; ) {
      KeyPage page = check.listIncompleteKeys(Map.of(0, firstKey), 2).orElseThrow().get(0);
      keys.addAll(page.listKeys());
      firstKey = page.nextKey();
    }
    return keys;
  }

  private static Set<Long> computeIncompleteKeys(List<RecordedTransaction> transactions) {
    List<RecordedTransaction> ok =
        transactions.stream().filter(transaction -> transaction.outcome() == Outcome.OK).toList();
    List<RecordedTransaction> sweep = ok.stream().filter(RecordedTransaction::sweep).toList();
    Set<Append> observed = collectReadAppends(ok);
    Set<Append> swept = collectReadAppends(sweep);
    Map<Long, Integer> shortestLengths =
        listOperations(sweep, Read.class)
            .collect(
                Collectors.toMap(
                    Read::key, read -> requireNonNull(read.values()).size(), Math::min));
    List<RecordedTransaction> committed =
        transactions.stream()
            .filter(
                transaction ->
                    transaction.outcome() == Outcome.OK
                        || (transaction.outcome() == Outcome.INDETERMINATE
                            && transaction.microOperations().stream().anyMatch(observed::contains)))
            .toList();
    return Stream.concat(listOperations(committed, Append.class), swept.stream())
        .distinct()
        .collect(Collectors.groupingBy(Append::key, Collectors.counting()))
        .entrySet()
        .stream()
        .filter(
            entry ->
                !sweep.isEmpty()
                    && shortestLengths.getOrDefault(entry.getKey(), 0) < entry.getValue())
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private static Set<Append> collectReadAppends(List<RecordedTransaction> transactions) {
    return listOperations(transactions, Read.class)
        .flatMap(
            read ->
                requireNonNull(read.values()).stream().map(value -> new Append(read.key(), value)))
        .collect(Collectors.toSet());
  }

  private static <T> Stream<T> listOperations(
      List<RecordedTransaction> transactions, Class<T> type) {
    return transactions.stream()
        .flatMap(transaction -> transaction.microOperations().stream())
        .filter(type::isInstance)
        .map(type::cast);
  }
}
