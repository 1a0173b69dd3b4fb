package io.isoproof.systemtests.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.os.JvmRole;
import io.isoproof.benchmarks.recording.LaunchOptions;
import io.isoproof.benchmarks.recording.RecorderProcesses;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.recorder.ClockFault;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.RelayPlan;
import io.isoproof.recorder.StampClock;
import io.isoproof.recorder.StreamWriter;
import io.isoproof.recorder.network.NetworkStreamWriter;
import io.isoproof.run.state.RunStatus;
import io.isoproof.systemtests.ExtendedTest;
import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.systemtests.TestRun;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Relays fail while writers depend on them. */
final class RelayFailureTest implements StreamWriter.Listener {
  /** Limits direct writing to a batch every 2.5 s, so a phase without a relay would take 125 s. */
  private static final int PROCESS_COUNT = 2_500;

  private static final int PHASE_BATCH_COUNT = 50;
  private static final Duration PHASE_TIMEOUT = Duration.ofSeconds(100);

  @TempDir Path directory;

  @Test
  void writerFindsRelaysOverTlsAndResendsThroughAnotherWhenItsRelayStops() throws Exception {
    LaunchOptions launch =
        new LaunchOptions(
            JvmRole.RECORDER.listOptions(), LaunchOptions.generateCredentials(directory), null);
    try (RecorderProcesses recorders = new RecorderProcesses(directory, 3, 1L << 30, launch);
        StreamWriter writer = openWriter(recorders.getGroup(), PROCESS_COUNT - 1)) {
      try (var _ = openWriter(recorders.getGroup(), 0)) {
        recordPhase(writer);
        writer.append(new BatchEncoder().finishBatch(), InvocationCounts.ZERO);
      }
      try (var _ = openWriter(recorders.getGroup(), 1)) {
        recordPhase(writer);
        writer.append(new BatchEncoder().finishBatch(), InvocationCounts.ZERO);
      }

      assertThat(writer.awaitAcknowledged(PHASE_TIMEOUT)).as("recorded without a relay").isTrue();
    }
  }

  /**
   * The staleness exceeds the clock-skew bound of 25 processes on a busy machine. A worker's
   * transactions are further apart than that, so few cycles have process order instead.
   */
  @Test
  @ExtendedTest
  void runLosesNothingAndProvesStaleReadsWhileRelaysCrashAndHang() throws Exception {
    String testFile =
        """
        duration: 5m
        database:
          plugin: reference
          nodes: 1
          options: {bug: stale-read, staleness-ms: 1000, bug-probability: 0.05}
        workload: {workers: 1000, processes: 25, live-keys: 500, rate: 500}
        faults:
          schedule:
            - {at: 5s, duration: 2s, kind: crash, role: worker, target: w1}
            - {at: 8s, duration: 2s, kind: pause, role: worker, target: w2}
        """;
    try (TestRun run = new TestRun(directory.resolve("run"), testFile)) {
      RunStatus healed =
          run.awaitStatus(
              "the faults are over",
              status ->
                  status.elapsedMillis() > 10_000
                      && status.faults().isEmpty()
                      && status.sample() != null);
      run.stopAfterTransactions(healed.sample().recordedTotal() + 5_000);
      assertThat(run.awaitExit(1).standardOutput()).contains("G-single-item-realtime");
      String export =
          IsoproofProcess.runCommand(
                  directory,
                  "export",
                  run.getDirectory(),
                  "--from=" + healed.elapsedMillis() + "ms")
              .standardOutput();
      Path history = Files.writeString(directory.resolve("after-faults.edn"), export);
      assertThat(IsoproofProcess.runCommand(directory, "check", history).standardOutput())
          .contains("G-single-item-realtime");
      run.verifyHistoryIsWhole();
    }
  }

  @Override
  public void onAcknowledged(long batchCount, InvocationCounts counts) {}

  @Override
  public void onFailed(RecordingException exception) {}

  /** The writers of the first 50 processes host a relay each. */
  private StreamWriter openWriter(RecorderGroup group, int processIndex) {
    RelayPlan plan = new RelayPlan(processIndex, PROCESS_COUNT, 0);
    return new NetworkStreamWriter(
        group, processIndex, plan, new StampClock(ClockFault.NONE), this);
  }

  private static void recordPhase(StreamWriter writer) throws InterruptedException {
    Instant deadline = Instant.now().plus(PHASE_TIMEOUT);
    for (int batch = 0; batch < PHASE_BATCH_COUNT; batch++) {
      writer.append(new BatchEncoder().finishBatch(), InvocationCounts.ZERO);
      assertThat(writer.awaitAcknowledged(Duration.between(Instant.now(), deadline))).isTrue();
    }
  }
}
