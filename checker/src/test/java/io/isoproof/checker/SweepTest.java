package io.isoproof.checker;

import static io.isoproof.checker.Histories.ALL_MODELS;
import static io.isoproof.checker.Histories.MINIMAL_TUNING;
import static io.isoproof.checker.Histories.findAnomalies;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.inference.KeyPage;
import io.isoproof.history.Gap;
import io.isoproof.history.HistorySource;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Timing;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SweepTest {
  @Test
  void stalePinnedReadIsNoAnomalyUnderAnyModel() {
    assertThat(
            checkHistory(
                    "@0-1 ax1 ay1", "p1 @2-3 sweep-pinned rx1 ry", "p1 @4-5 sweep-pinned rx ry1")
                .verdict())
        .isEqualTo(Verdict.VALID);
  }

  @Test
  void repeatingOldReadsAsPinnedReadsAddsNoAnomaly() {
    for (long seed = 0; seed < 200; seed++) {
      List<RecordedTransaction> workload =
          FaultyDatabase.generateHistory(seed, 60).stream()
              .filter(transaction -> !transaction.sweep())
              .toList();
      List<RecordedTransaction> swept = new ArrayList<>(workload);
      for (RecordedTransaction reader : workload.reversed()) {
        if (reader.outcome() == Outcome.OK
            && reader.microOperations().stream().allMatch(MicroOperation.Read.class::isInstance)) {
          long time = 1_000_000L + 2L * swept.size();
          swept.add(
              new RecordedTransaction(
                  "s" + time,
                  0,
                  Outcome.OK,
                  SweepKind.PINNED,
                  reader.microOperations(),
                  Timing.of(time, time + 1),
                  null,
                  null,
                  null));
        }
      }
      Tuning tuning = RandomlyTunedChecker.createTuning(seed);

      CheckResult expected =
          Histories.checkWithTuning(
              new InMemoryHistory(workload, 3, List.of()), ALL_MODELS, tuning);
      CheckResult actual =
          Histories.checkWithTuning(new InMemoryHistory(swept, 3, List.of()), ALL_MODELS, tuning);

      assertThat(listViolatedModels(actual))
          .as("seed %d", seed)
          .isEqualTo(listViolatedModels(expected));
    }
  }

  @Test
  void staleRoutedReadIsAnAnomaly() {
    assertThat(findAnomalies("@0-1 ax1", "@2-3 sweep-routed rx", "@4-5 sweep-routed rx1"))
        .containsExactly(AnomalyType.G_SINGLE_ITEM_REALTIME);
  }

  @Test
  void pinnedReadsRevealACycle() {
    assertThat(findAnomalies("ax1 ay1", "ax2 ay2")).doesNotContain(AnomalyType.G0);
    assertThat(findAnomalies("ax1 ay1", "ax2 ay2", "sweep-pinned rx12", "sweep-pinned ry21"))
        .contains(AnomalyType.G0);
  }

  @Test
  void missingAppendWithoutConfirmationIsUnknown() {
    CheckResult result = checkHistory("@0-1 ax1", "@2-3 sweep-pinned rx");

    assertThat(result.verdict()).isEqualTo(Verdict.UNKNOWN);
    assertThat(result.proofs()).isEmpty();
    assertThat(result.reason()).contains("lost or delayed");
  }

  @Test
  void proofOfLostWriteQuotesOnlyTheWriterAndTheConfirmation() {
    CheckResult result =
        checkHistory("@0-1 ax1", "@0-1 ay1", "@2-3 sweep-pinned rx ry", "@4-5 sweep ax2 rx2");

    assertThat(result.proofs().get(AnomalyType.LOST_WRITE))
        .flatExtracting(Proof::transactions)
        .extracting(ProofTransaction::id)
        .containsExactly("t0", "t3");
  }

  @Test
  void confirmationThatReadsTheElementShowsLag() {
    assertThat(checkHistory("@0-1 ax1", "@2-3 sweep-pinned rx", "@4-5 sweep ax2 rx12").verdict())
        .isEqualTo(Verdict.VALID);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "@0-9 ax1; @4-5 sweep ax2 rx2",
        "@0-1 info ax1 ay1; @2-9 ry1; @4-5 sweep ax2 rx2; @2-9 sweep-pinned ry1",
        "@0-1 info ax1 ay1; @2-9 sweep-pinned rx ry1",
        "@0-1 sweep-pinned rx; @2-3 ax1; @4-5 sweep-pinned rx"
      })
  void missingAppendThatMayPrecedeASweepReadIsUnknown(String history) {
    CheckResult result = checkHistory(history.split("; "));

    assertThat(result.modelVerdicts().values()).containsOnly(Verdict.UNKNOWN);
    assertThat(result.reason()).contains("appended 1 to key 120");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "@0-1 sweep rx; @2-3 ax1; @4-5 sweep rx",
        "@0-1 info ax1 ay1; @0-1 sweep rx; @2-3 sweep-pinned ry1; @4-5 sweep rx",
        "@0-1 info ax1; @0-9 rx1; @0-1 rx1; @4-5 sweep rx"
      })
  void anyWitnessBeforeAnyConclusiveReadProvesALoss(String history) {
    assertThat(findAnomalies(history.split("; "))).contains(AnomalyType.LOST_WRITE);
  }

  @Test
  void timeoutThatIsFirstReadAfterTheSweepIsNotMissing() {
    assertThat(checkHistory("@0-1 info ax1", "@2-3 sweep rx", "@4-5 rx1").verdict())
        .isEqualTo(Verdict.VALID);
  }

  @Test
  void dirtyReadOfAMissingAppendLeavesReadUncommittedValid() {
    assertThat(checkHistory("@0-1 info ax1", "@0-1 rx1", "@2-3 sweep-pinned rx").modelVerdicts())
        .containsEntry(ConsistencyModel.READ_UNCOMMITTED, Verdict.VALID)
        .containsEntry(ConsistencyModel.READ_COMMITTED, Verdict.UNKNOWN);
  }

  @Test
  void writtenKeyThatTheSweepSkippedIsUnknown() {
    CheckResult result =
        checkHistory("@0-1 ax1", "@0-1 ay1", "rz", "rz", "rz", "rz", "@2-3 sweep ry1");

    assertThat(result.verdict()).isEqualTo(Verdict.UNKNOWN);
    assertThat(result.reason()).contains("did not read every written key");
  }

  @Test
  void sweepNeedNotReadAKeyWithoutAnEarlierCommit() {
    assertThat(
            checkHistory("@0-1 fail aw1", "@0-1 info ax1", "@2-3 sweep ry", "@4-5 az1").verdict())
        .isEqualTo(Verdict.VALID);
  }

  @Test
  void listsKeysThatOneNodeLacksOrThatNoNodeWasAskedFor() {
    HistorySource history =
        Histories.parseHistory(
            "ax1 ay1 az1", "ax2", "sweep-pinned rx12 ry1", "sweep-pinned rx1 ry1");
    try (LiveCheck check = new LiveCheck(history, ALL_MODELS, MINIMAL_TUNING)) {
      assertThat(check.listIncompleteKeys(Map.of(0, 0L), 10).orElseThrow().get(0).entries())
          .containsExactly(new KeyPage.Entry('x', 2), new KeyPage.Entry('z', 1));
    }
  }

  @Test
  void nodeThatLacksOnlyAnUncommittedElementOfAnotherLacksNoAppend() {
    assertThat(listIncompleteKeysOfNodes("ax1", "sweep-pinned rx19", "sweep-pinned rx1")).isEmpty();
    assertThat(
            listIncompleteKeysOfNodes("ax1", "fail ax9", "sweep-pinned rx19", "sweep-pinned rx1"))
        .isEmpty();
  }

  @Test
  void uncommittedElementDoesNotReplaceAMissingAppend() {
    assertThat(listIncompleteKeysOfNodes("ax1", "ax2", "sweep-pinned rx19", "sweep-pinned rx12"))
        .containsExactly((long) 'x');
    assertThat(
            listIncompleteKeysOfNodes("ax1", "info ax9", "sweep-pinned rx19", "sweep-pinned rx1"))
        .containsExactly((long) 'x');
  }

  /** Runs each of the transactions on a node of its own. */
  private static List<Long> listIncompleteKeysOfNodes(String... lines) {
    List<RecordedTransaction> transactions =
        Histories.parseTransactions(lines).stream()
            .map(
                parsed ->
                    new RecordedTransaction(
                        parsed.id(),
                        parsed.process(),
                        parsed.outcome(),
                        parsed.sweepKind(),
                        parsed.microOperations(),
                        parsed.timing(),
                        "node-" + parsed.id(),
                        null,
                        null))
            .toList();
    try (LiveCheck check =
        new LiveCheck(
            new InMemoryHistory(transactions),
            CheckOptions.forModels(ConsistencyModel.SNAPSHOT_ISOLATION),
            MINIMAL_TUNING)) {
      return check.listIncompleteKeys(Map.of(0, 0L), 10).orElseThrow().get(0).listKeys();
    }
  }

  @Test
  void listsNoKeysFromAHistoryWithGaps() {
    HistorySource history =
        new InMemoryHistory(
            Histories.parseTransactions("ax1", "sweep-pinned rx"),
            1,
            List.of(new Gap("process 1", 2, 2, "The completion on line 2 has no invocation.")));
    try (LiveCheck check = new LiveCheck(history, ALL_MODELS)) {
      assertThat(check.listIncompleteKeys(Map.of(0, 0L), 10)).isEmpty();
    }
  }

  /** Omits the models with dirty reads, under which only a sweep read shows a commit. */
  private static List<ConsistencyModel> listViolatedModels(CheckResult result) {
    return Stream.of(ConsistencyModel.values())
        .filter(
            model ->
                model.forbids(AnomalyType.G1A)
                    && result.modelVerdicts().get(model) == Verdict.INVALID)
        .toList();
  }

  /** Returns the result, whose verdict must be the same if every key is archived. */
  private static CheckResult checkHistory(String... lines) {
    CheckResult result = Checker.check(Histories.parseHistory(lines), ALL_MODELS);
    HistorySource split = new InMemoryHistory(Histories.parseTransactions(lines), 1, List.of());
    assertThat(Histories.checkWithTuning(split, ALL_MODELS, MINIMAL_TUNING).reason())
        .isEqualTo(result.reason());
    return result;
  }
}
