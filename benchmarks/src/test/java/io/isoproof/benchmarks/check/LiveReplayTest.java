package io.isoproof.benchmarks.check;

import static io.isoproof.benchmarks.check.GeneratedHistories.listProofs;
import static io.isoproof.benchmarks.check.GeneratedHistories.parseTrial;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.benchmarks.generator.HistoryGenerator;
import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Checker;
import io.isoproof.checker.LiveCheck;
import io.isoproof.history.digest.DigestRead;
import io.isoproof.history.digest.ExpectedDigests;
import io.isoproof.history.run.HistoryChunk;
import io.isoproof.history.run.RunHistory;
import io.isoproof.history.run.StreamedHistory;
import io.isoproof.history.segment.Segments;
import io.isoproof.proof.AnomalyType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LiveReplayTest {
  @ParameterizedTest
  @EnumSource(names = {"EVERY_ANOMALY", "TIMEOUTS", "BROKEN_DATABASE"})
  void liveResultEqualsColdResult(
      Scenario scenario, @TempDir Path run, @TempDir Path replayDirectory)
      throws IOException, InterruptedException {
    ExpectedAnswer expected = parseTrial(scenario, "").getExpectedAnswer();
    CheckOptions options =
        CheckOptions.forModels(expected.model()).withAllModels(true).withThreadCount(2);
    HistoryGenerator.generateRun(expected.options(), run);

    try (StreamedHistory history = new StreamedHistory(replayDirectory);
        LiveCheck check = new LiveCheck(history, options)) {
      RunReplay replay =
          new RunReplay(
              run,
              replayDirectory,
              file ->
                  history.addChunks(
                      List.of(
                          new HistoryChunk(
                              Segments.readRanges(file), List.of(), Files.readAllBytes(file)))));
      replay.replayWorkload(Duration.ZERO);
      history.publishUnsettledBlocks();
      replay.digestSweep(
          new ExpectedDigests(
              replay.getBatchCounts(), check.computeDigests(LongStream.empty()).orElseThrow()),
          /* nodeCount= */ 3);
      replay.replaySweep(Duration.ZERO);
      history.publishUnsettledBlocks();
      assertThat(check.computeInterimResult().proofs()).doesNotContainKey(AnomalyType.LOST_WRITE);
      // The keys of planted anomalies are negative.
      List<Long> incompleteKeys =
          check
              .listIncompleteKeys(Map.of(0, Long.MIN_VALUE), Integer.MAX_VALUE)
              .orElseThrow()
              .get(0)
              .listKeys();
      history.finishHistory(replay.getBatchCounts());

      CheckResult result = check.awaitResult();

      try (RunHistory coldHistory = RunHistory.open(replayDirectory)) {
        assertThat(DigestRead.hasDigests(coldHistory)).isTrue();
        assertThat(result).isEqualTo(Checker.check(coldHistory, options));
      }
      assertThat(expected.findMismatches(listProofs(result))).isEmpty();
      assertThat(!incompleteKeys.isEmpty())
          .isEqualTo(result.proofs().containsKey(AnomalyType.LOST_WRITE));
    }
  }
}
