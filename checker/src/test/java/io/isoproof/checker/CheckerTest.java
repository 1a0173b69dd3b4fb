package io.isoproof.checker;

import static io.isoproof.checker.Histories.parseHistory;
import static io.isoproof.checker.Histories.parseTransactions;
import static io.isoproof.proof.ConsistencyModel.CONSISTENT_VIEW;
import static io.isoproof.proof.ConsistencyModel.READ_COMMITTED;
import static io.isoproof.proof.ConsistencyModel.REPEATABLE_READ;
import static io.isoproof.proof.ConsistencyModel.SERIALIZABLE;
import static io.isoproof.proof.ConsistencyModel.SNAPSHOT_ISOLATION;
import static io.isoproof.proof.ConsistencyModel.STRONG_SNAPSHOT_ISOLATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.history.Gap;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.HistorySource;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.proof.AnomalyType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckerTest {
  private static final CheckOptions OPTIONS = CheckOptions.forModels(SNAPSHOT_ISOLATION);

  @Test
  void writeSkewIsValidUnderSnapshotIsolationAndRulesOutOtherModels() {
    CheckResult result =
        Checker.check(parseHistory("rx ay1", "ry ax1"), OPTIONS.withAllModels(true));

    assertThat(result.verdict()).isEqualTo(Verdict.VALID);
    assertThat(result.proofs()).isEmpty();
    assertThat(result.permittedProofs()).containsOnlyKeys(AnomalyType.G2_ITEM);
    assertThat(result.violatedModels().not()).containsExactly(REPEATABLE_READ);
    assertThat(result.modelVerdicts())
        .containsEntry(STRONG_SNAPSHOT_ISOLATION, Verdict.VALID)
        .containsEntry(SERIALIZABLE, Verdict.INVALID);
  }

  @Test
  void lostWriteInvalidatesEveryVerdictButViolatesOnlyModelsWithRealTime() {
    CheckResult result = Checker.check(parseHistory("@0-1 ax1", "@2-3 sweep rx"), OPTIONS);

    assertThat(result.verdict()).isEqualTo(Verdict.INVALID);
    assertThat(result.modelVerdicts())
        .containsExactly(Map.entry(SNAPSHOT_ISOLATION, Verdict.INVALID));
    assertThat(result.violatedModels().not()).containsExactly(STRONG_SNAPSHOT_ISOLATION);
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 4_900_000, 5_000_000, 65_000_000, Timing.UNKNOWN})
  void missingAppendWithoutProvenOrderGivesUnknownAtAnyWallTime(long wallMicros) {
    Timing sweep = new Timing(0, 50, 60, 5_000_000, 10);

    assertThat(
            List.of(
                checkMissingAppend(new Timing(0, 1, Timing.NO_END, wallMicros, 10), sweep),
                checkMissingAppend(new Timing(0, 1, 70, wallMicros, 10), sweep),
                checkMissingAppend(
                    new Timing(0, 1, 2, wallMicros, 10),
                    new Timing(0, Timing.NO_START, 60, 100, 10))))
        .allMatch(result -> result.verdict() == Verdict.UNKNOWN)
        .allMatch(result -> result.reason().contains("writer appended 7 to key 1"));
    assertThat(checkMissingAppend(new Timing(0, 61, 70, wallMicros, 10), sweep).verdict())
        .isEqualTo(Verdict.VALID);
  }

  private static CheckResult checkMissingAppend(Timing writer, Timing sweep) {
    return Checker.check(
        new InMemoryHistory(
            List.of(
                RecordedTransaction.of(
                    "writer", 0, Outcome.OK, List.of(new MicroOperation.Append(1, 7)), writer),
                new RecordedTransaction(
                    "reader",
                    1,
                    Outcome.OK,
                    true,
                    List.of(new MicroOperation.Read(1, List.of())),
                    sweep,
                    null,
                    null,
                    null))),
        OPTIONS);
  }

  @Test
  void resultListsTheExtraTypesEvenIfAModelForbidsThem() {
    CheckOptions options =
        CheckOptions.forModels(READ_COMMITTED)
            .withExtraAnomalyTypes(Set.of(AnomalyType.G1A, AnomalyType.G0_REALTIME));

    assertThat(Checker.check(parseHistory("ax1", "rx1"), options).extraTypes())
        .containsExactlyInAnyOrder(
            AnomalyType.G0,
            AnomalyType.G0_PROCESS,
            AnomalyType.G0_REALTIME,
            AnomalyType.G1A,
            AnomalyType.INCOMPATIBLE_ORDER);
  }

  @Test
  void extraAnomalyTypeInvalidatesHistoryThatModelPermits() {
    CheckOptions options =
        CheckOptions.forModels(READ_COMMITTED)
            .withExtraAnomalyTypes(Set.of(AnomalyType.G_SINGLE_ITEM));
    HistorySource readSkew = parseHistory("ax1 ay1", "rx1 az1", "rz1 aw1", "rw1 ry");

    assertThat(Histories.checkWithTuning(readSkew, options, Histories.MINIMAL_TUNING).verdict())
        .isEqualTo(Verdict.INVALID);
    assertThat(Checker.check(parseHistory("ax1", "ay1", "rx1 ry", "rx ry1"), options).verdict())
        .isEqualTo(Verdict.VALID);
  }

  @Test
  void consistentViewForbidsReadSkewAndPermitsALongFork() {
    CheckOptions options = CheckOptions.forModels(CONSISTENT_VIEW);

    assertThat(Checker.check(parseHistory("ax1 ay1", "rx1 ry"), options).modelVerdicts())
        .containsEntry(CONSISTENT_VIEW, Verdict.INVALID);
    assertThat(Checker.check(parseHistory("ax1", "ay1", "rx1 ry", "rx ry1"), options).verdict())
        .isEqualTo(Verdict.VALID);
  }

  @Test
  void namesAGapAsAPossibleCauseOfADuplicateAppend() {
    Gap gap = new Gap("process 1", 2, 2, "The completion on line 2 has no invocation.");
    InMemoryHistory history = new InMemoryHistory(parseTransactions("ax1", "ax1"), 2, List.of(gap));

    assertThatThrownBy(() -> Checker.check(history, OPTIONS))
        .hasMessageContaining("twice")
        .hasMessageEndingWith(gap.description());
  }

  @Test
  void gapGivesUnknownAndOnlyAnomaliesThatItCannotRefute() {
    List<Gap> gaps = List.of(new Gap("stream 1", 3, 4, "Batches 3 to 4 of stream 1 are missing."));
    List<RecordedTransaction> transactions =
        parseTransactions("@0-1 ax1", "@2-3 sweep rx", "ry9", "fail az1", "rz1");

    CheckResult result = Checker.check(new InMemoryHistory(transactions, 2, gaps), OPTIONS);

    assertThat(result.verdict()).isEqualTo(Verdict.UNKNOWN);
    assertThat(result.gaps()).isEqualTo(gaps);
    assertThat(result.proofs()).containsOnlyKeys(AnomalyType.G1A);
  }

  @Test
  void historyWithoutCommitIsUnknown() {
    assertThat(Checker.check(parseHistory(), Histories.ALL_MODELS).verdict())
        .isEqualTo(Verdict.UNKNOWN);
    assertThat(Checker.check(parseHistory("fail ax1", "info ax2"), OPTIONS).verdict())
        .isEqualTo(Verdict.UNKNOWN);
  }

  @Test
  void elementAppendedTwiceIsInputError() {
    assertThatThrownBy(() -> Checker.check(parseHistory("fail ax7", "ax7"), OPTIONS))
        .isInstanceOf(HistoryFormatException.class)
        .hasMessageContaining("element 7")
        .hasMessageContaining("t0 and t1");
  }

  @Test
  void unusableScratchDirectoryIsNamed(@TempDir Path directory) throws IOException {
    Path file = Files.createFile(directory.resolve("file"));
    CheckOptions options = OPTIONS.withMemoryLimitBytes(1).withScratchDirectory(file);

    assertThatThrownBy(() -> Checker.check(parseHistory("ax1", "rx1"), options))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("cannot write a scratch file in " + file);
  }

  @Test
  void statisticsCountCommittedOperations() {
    HistorySource history =
        parseHistory("ax1", "info ax2 ay1", "info az1", "fail ax3 rx", "rx1", "az2", "sweep rx12");

    CheckStatistics statistics = Checker.check(history, OPTIONS).statistics();

    assertThat(statistics).isEqualTo(new CheckStatistics(7, 4, 1, 2, 1, 1, 3, 2, 4, 2, 4, 1));
    assertThat(statistics.getContention()).isEqualTo(0.5);
  }

  @Test
  void liveCheckReportsAnomalyOnceAndBeforeHistoryEnds() {
    GrowingHistory history =
        new GrowingHistory(
            new InMemoryHistory(parseTransactions("ax1 ry1", "ay1 rx1", "rz", "rz"), 1, List.of()));
    List<Integer> blockCounts = new ArrayList<>();

    Histories.checkWithTuning(
        history,
        OPTIONS.withAnomalyListener(_ -> blockCounts.add(history.getBlockCount())),
        Histories.MINIMAL_TUNING);

    assertThat(blockCounts).containsExactly(2);
  }

  @Test
  void liveCheckEndsWhenInterrupted() {
    GrowingHistory history =
        new GrowingHistory(new InMemoryHistory(parseTransactions("rx", "rx"), 1, List.of()));
    Thread.currentThread().interrupt();

    assertThatThrownBy(() -> Checker.follow(history, OPTIONS))
        .isInstanceOf(InterruptedException.class);
  }
}
