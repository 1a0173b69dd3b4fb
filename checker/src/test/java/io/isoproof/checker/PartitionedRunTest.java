package io.isoproof.checker;

import static io.isoproof.checker.Histories.ALL_MODELS;
import static io.isoproof.checker.Histories.MINIMAL_TUNING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.history.ClockEvidence;
import io.isoproof.history.ClockSample;
import io.isoproof.history.run.StreamedHistory;
import io.isoproof.proof.ClockWitness;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.Proof;
import io.isoproof.proof.verify.HistoryVerifier;
import io.isoproof.proof.verify.ProofVerifier;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Stale reads during a partition of the worker processes and the recorders, which later heals. */
class PartitionedRunTest {
  private StreamedHistory history;
  private PartitionedRun run;

  @BeforeEach
  void createRun(@TempDir Path directory) {
    history = new StreamedHistory(directory);
    run = new PartitionedRun(history);
  }

  @AfterEach
  void closeHistory() {
    history.close();
  }

  @ParameterizedTest
  @CsvSource({"012, 0, 12", "012, 1, 02", "01234, 01, 234", "01234, 34, 012"})
  void provesAStaleReadOnTheMajoritySide(String all, String minority, String majority) {
    run.sampleClocks(2_000, all, all);
    run.sampleClocks(3_000, minority, majority);
    run.recordStaleRead(1, minority, majority);
    run.sampleClocks(3_000, minority, majority);
    run.sampleClocks(5_000, all, all);
    run.finishRun();

    confirmFirstProof(Checker.check(history, ALL_MODELS));
  }

  @ParameterizedTest
  @CsvSource({"012, 0, 12", "012, 1, 02", "01234, 01, 234", "01234, 34, 012", "012, '', 12"})
  void provesAStaleReadOfTheProcessThatReplacesAnIsolatedOne(
      String all, String minority, String majority) {
    run.sampleClocks(2_000, all);
    run.sampleClocks(2_000, minority);
    run.sampleClocks(10_000, minority, majority);
    run.recordStaleRead(1, minority, majority);
    run.sampleClocks(10_000, minority, majority);
    run.sampleClocks(1_000, all, all);
    run.sampleClocks(5_000, "", all);
    run.finishRun();

    confirmFirstProof(Checker.check(history, ALL_MODELS));
  }

  @ParameterizedTest
  @CsvSource({"12", "02", "01"})
  void provesAStaleReadOfAProcessThatNeverReachesOneRecorder(String reachable) {
    String[] recordersByStream = new String[10];
    Arrays.fill(recordersByStream, "012");
    recordersByStream[9] = reachable;
    run.sampleClocks(5_000, recordersByStream);
    // Stream 0 records handovers to the recorder that stream 9 cannot reach.
    recordersByStream[0] = "012".replaceAll("[" + reachable + "]", "");
    run.sampleClocks(200, recordersByStream);
    recordersByStream[0] = "012";
    run.recordStaleRead(9, recordersByStream);
    run.sampleClocks(3_000, recordersByStream);
    run.finishRun();

    confirmFirstProof(Checker.check(history, ALL_MODELS));
  }

  @Test
  void processThatStallsThroughoutThePartitionDoesNotMoveTheTimeline() {
    run.sampleClocks(2_000, "012", "012", "012");
    run.sampleClocks(3_000, "2", "01", "");
    run.recordStaleRead(1, "2", "01", "");
    run.sampleClocks(3_000, "2", "01", "");
    run.sampleClocks(5_000, "012", "012", "210");
    run.finishRun();

    confirmFirstProof(Checker.check(history, ALL_MODELS));
  }

  @Test
  void liveCheckKeepsAProofWhoseOrderTheFinalTimelineLacks() throws InterruptedException {
    CheckResult result = followRunWhoseTimelineChangesSides();

    confirmFirstProof(result);
    assertThat(result.modelVerdicts())
        .containsEntry(ConsistencyModel.STRICT_SERIALIZABLE, Verdict.INVALID)
        .containsEntry(ConsistencyModel.SERIALIZABLE, Verdict.VALID);
  }

  @Test
  void historyDoesNotConfirmAChainWithAnAlteredSample() throws InterruptedException {
    Proof proof = confirmFirstProof(followRunWhoseTimelineChangesSides());
    ClockWitness witness = proof.clockWitnesses().getFirst();
    List<ClockSample> samples =
        new ArrayList<>(((ClockEvidence.MessageChain) witness.evidence()).samples());
    ClockSample last = samples.removeLast();
    samples.add(
        new ClockSample(
            last.stream(),
            last.recorder(),
            last.incarnation(),
            last.sendStamp(),
            last.reading() + 1,
            last.receiveStamp()));
    Proof altered =
        new Proof(
            proof.type(),
            proof.claim(),
            proof.transactions(),
            proof.commitWitnesses(),
            List.of(
                new ClockWitness(
                    witness.from(), witness.to(), new ClockEvidence.MessageChain(samples))));

    ProofVerifier.verifyProof(altered);
    assertThatThrownBy(() -> new HistoryVerifier(history).confirmProof(altered))
        .hasMessageContaining("does not order");
  }

  @Test
  void provesAStaleReadOnTheMinoritySide() {
    run.sampleClocks(2_000, "012", "012");
    run.sampleClocks(500, "0", "12");
    run.recordStaleRead(0, "0", "12");
    run.sampleClocks(5_000, "0", "12");
    run.sampleClocks(5_000, "012", "012");
    run.finishRun();

    confirmFirstProof(Checker.check(history, ALL_MODELS));
  }

  @Test
  void provesAStaleReadOfAProcessThatReplacesAStalledOneLateInThePartition() {
    run.sampleClocks(2_000, "012");
    run.sampleClocks(17_000, "2");
    run.sampleClocks(500, "2", "01");
    run.recordStaleRead(1, 1_000, "2", "01");
    run.sampleClocks(500, "2", "01");
    run.sampleClocks(1_000, "012", "012");
    run.sampleClocks(5_000, "", "012");
    run.finishRun();

    confirmFirstProof(Checker.check(history, ALL_MODELS));
  }

  @Test
  void provesAStaleReadOfAProcessThatReachesOnlyRecordersWithSlowDisks() {
    run.setSyncDuration(1, 300);
    run.setSyncDuration(2, 300);
    run.sampleClocks(20_000, "012", "12");
    run.recordStaleRead(1, 3_000, "012", "12");
    run.sampleClocks(5_000, "012", "12");
    run.finishRun();

    confirmFirstProof(Checker.check(history, ALL_MODELS));
  }

  @Test
  void provesAStaleReadOfEachPairOfProcessesThatShareOneRecorder(@TempDir Path directory) {
    String[] partitioned = {"01", "12", "02"};
    for (int writer = 0; writer < partitioned.length; writer++) {
      history.close();
      createRun(directory);
      run.sampleClocks(2_000, "012", "012", "012");
      run.sampleClocks(1_000, partitioned);
      long key = run.recordAppend(writer);
      for (int length = 0; length < 2; length++) {
        run.sampleClocks(50, partitioned);
        run.recordRead((writer + 1) % partitioned.length, key, length);
      }
      run.sampleClocks(5_000, partitioned);
      run.finishRun();

      confirmFirstProof(Checker.check(history, ALL_MODELS));
    }
  }

  @Test
  void uncertaintyCoversTheTimeInWhichTwoProcessesShareNoRecorder() {
    run.sampleClocks(2_000, "012", "012");
    run.sampleClocks(500, "0", "12");
    long key = run.recordAppend(0);
    for (int length = 0; length < 2; length++) {
      run.sampleClocks(2_000, "0", "12");
      run.recordRead(1, key, length);
    }
    run.sampleClocks(500, "0", "12");
    run.sampleClocks(5_000, "012", "012");
    run.finishRun();

    assertThat(Checker.check(history, ALL_MODELS).verdict()).isEqualTo(Verdict.VALID);
    assertThat(history.getMaxTimeUncertaintyMicros()).isBetween(4_500_000L, 4_600_000L);
  }

  /** Each real-time edge has samples of one recorder, and no message orders the two sides. */
  @Test
  void provesACycleWithARealtimeEdgeOnEachSide() {
    run.sampleClocks(2_000, "012", "012");
    run.sampleClocks(500, "0", "12");
    long firstKey = run.recordAppend(0);
    long secondKey = run.recordAppend(1);
    for (int length = 0; length < 2; length++) {
      run.sampleClocks(1_000, "0", "12");
      run.recordRead(0, secondKey, length);
      run.recordRead(1, firstKey, length);
    }
    run.sampleClocks(3_000, "0", "12");
    run.sampleClocks(5_000, "012", "012");
    run.finishRun();

    confirmFirstProof(Checker.check(history, ALL_MODELS));
  }

  /** Each side misses an append of the next side. Without the last such read, there is no cycle. */
  @ParameterizedTest
  @CsvSource({"2, 2", "2, 1", "3, 3", "3, 2", "5, 5", "5, 4"})
  void cycleThroughAllSidesNeedsAStaleReadOnEach(int sideCount, int staleReadCount)
      throws InterruptedException {
    String[] partitioned =
        IntStream.range(0, sideCount).mapToObj(Integer::toString).toArray(String[]::new);
    String[] connected = new String[sideCount];
    Arrays.fill(connected, String.join("", partitioned));
    try (LiveCheck check = new LiveCheck(history, ALL_MODELS, MINIMAL_TUNING)) {
      run.sampleClocks(2_000, connected);
      run.sampleClocks(500, partitioned);
      long[] keys = IntStream.range(0, sideCount).mapToLong(run::recordAppend).toArray();
      run.sampleClocks(100, partitioned);
      for (int side = 0; side < sideCount; side++) {
        run.recordRead(side, keys[(side + 1) % sideCount], side < staleReadCount ? 0 : 1);
        run.deliverBatch(side);
        var _ = check.analyzeNewBlocks();
      }
      run.sampleClocks(3_000, partitioned);
      run.sampleClocks(2_000, connected);
      run.finishRun();

      for (CheckResult result : List.of(check.awaitResult(), Checker.check(history, ALL_MODELS))) {
        if (staleReadCount == sideCount) {
          assertThat(confirmFirstProof(result).clockWitnesses()).hasSize(sideCount);
        } else {
          assertThat(result.verdict()).isEqualTo(Verdict.VALID);
        }
      }
    }
  }

  /** The append has no end on the timeline, but the evidence of the first read orders it too. */
  @Test
  void provesAStaleReadOfAnAppendLongBeforeTheNextSampleOnTheTimeline() {
    run.sampleClocks(2_000, "012", "012");
    run.sampleClocks(500, "0", "12");
    long key = run.recordAppend(0);
    for (int step = 0; step < 150; step++) {
      run.sampleClocks(1_000, "0", "12");
      run.deliverBatch(0);
      run.deliverBatch(1);
    }
    run.recordRead(0, key, 1);
    run.sampleClocks(1_000, "012", "012");
    run.recordRead(1, key, 0);
    run.sampleClocks(1_000, "012", "012");
    run.finishRun();

    confirmFirstProof(Checker.check(history, ALL_MODELS));
  }

  @Test
  void runWithoutAPartitionNeedsNoSupplementaryTimeline() {
    run.sampleClocks(0, "012", "012");
    run.recordAppend(0);
    run.sampleClocks(2_000, "012", "012");
    run.recordAppend(1);
    run.finishRun();

    assertThat(history.listSupplementaryTimelines()).isEmpty();
    assertThat(history.getMaxTimeUncertaintyMicros()).isZero();
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void decidesARunWithRandomPartitions(int seed) throws InterruptedException {
    Random random = new Random(seed);
    boolean hasStaleRead = seed % 4 != 0;
    int stalePhase = random.nextInt(6);
    List<String> choices = List.of("012", "01", "02", "12", "0", "1", "2");
    String[] reachable = {"012", "012", "012", "012"};
    try (LiveCheck check = new LiveCheck(history, ALL_MODELS, MINIMAL_TUNING)) {
      run.sampleClocks(1_000, reachable);
      for (int phase = 0; phase < 6; phase++) {
        Arrays.setAll(reachable, _ -> choices.get(random.nextInt(choices.size())));
        for (int step = 0; step < 8; step++) {
          recordRandomStep(random, reachable, hasStaleRead && phase == stalePhase && step == 1);
          var _ = check.analyzeNewBlocks();
        }
      }
      run.finishRun();

      for (CheckResult result : List.of(check.awaitResult(), Checker.check(history, ALL_MODELS))) {
        if (hasStaleRead) {
          confirmFirstProof(result);
        } else {
          assertThat(result.verdict()).isEqualTo(Verdict.VALID);
        }
      }
    }
  }

  private static IntStream streamSeeds() {
    return IntStream.range(0, 16);
  }

  /**
   * Records an append and two reads by a stream that shares a recorder with the writer. Streams
   * that reach one recorder mostly deliver their batches later.
   */
  private void recordRandomStep(Random random, String[] reachable, boolean isStale) {
    int writer = random.nextInt(reachable.length);
    int[] readers =
        IntStream.range(0, reachable.length)
            .filter(stream -> reachable[stream].matches(".*[" + reachable[writer] + "].*"))
            .toArray();
    int reader = readers[random.nextInt(readers.length)];
    long key = run.recordAppend(writer);
    run.sampleClocks(50, reachable);
    run.recordRead(reader, key, isStale ? 0 : 1);
    run.sampleClocks(400, reachable);
    run.recordRead(random.nextInt(reachable.length), key, 1);
    for (int stream = 0; stream < reachable.length; stream++) {
      if (reachable[stream].length() > 1 || random.nextInt(8) == 0) {
        run.deliverBatch(stream);
      }
    }
  }

  /** Three isolated streams, whose batches arrive last, have more weight than stream 0. */
  private CheckResult followRunWhoseTimelineChangesSides() throws InterruptedException {
    String[] connected = {"012", "012", "012", "012"};
    String[] partitioned = {"01", "2", "2", "2"};
    List<Proof> announced = new ArrayList<>();
    try (LiveCheck check =
        new LiveCheck(history, ALL_MODELS.withAnomalyListener(announced::add), MINIMAL_TUNING)) {
      run.sampleClocks(2_000, connected);
      for (int step = 0; step < 10; step++) {
        run.sampleClocks(500, partitioned);
        run.recordStaleRead(0, partitioned);
        run.sampleClocks(500, partitioned);
        run.deliverBatch(0);
        var _ = check.analyzeNewBlocks();
      }
      assertThat(announced).isNotEmpty();
      run.sampleClocks(5_000, connected);
      run.finishRun();
      assertThat(history.findClockEvidence(0, 1)).isEmpty();
      return check.awaitResult();
    }
  }

  private Proof confirmFirstProof(CheckResult result) {
    assertThat(result.verdict()).isEqualTo(Verdict.INVALID);
    Proof proof = result.proofs().values().iterator().next().getFirst();
    ProofVerifier.verifyProof(proof);
    new HistoryVerifier(history).confirmProof(proof);
    return proof;
  }
}
