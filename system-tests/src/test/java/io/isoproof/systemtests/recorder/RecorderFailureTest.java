package io.isoproof.systemtests.recorder;

import static io.isoproof.systemtests.IsoproofProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.agent.os.JvmRole;
import io.isoproof.benchmarks.recording.LoadOptions;
import io.isoproof.benchmarks.recording.RecorderProcesses;
import io.isoproof.benchmarks.recording.RecordingLoad;
import io.isoproof.benchmarks.recording.WorkerDigests;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.history.ControlRecord;
import io.isoproof.history.run.RunHistory;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.recorder.ControlClient;
import io.isoproof.recorder.RecorderConfiguration;
import io.isoproof.recorder.RecorderStatus;
import io.isoproof.recorder.RecorderStatus.State;
import io.isoproof.recorder.RecordingException.Reason;
import io.isoproof.recorder.network.NetworkControlClient;
import io.isoproof.recorder.storage.SharedMemoryWatermark;
import io.isoproof.systemtests.ExtendedTest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Recorder processes fail under load, and the sealed history must equal the clients' own record.
 * {@code -Disoproof.recorder.outageSeconds} sets how long a majority stays down.
 */
final class RecorderFailureTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Duration OUTAGE =
      Duration.ofSeconds(Long.getLong("isoproof.recorder.outageSeconds", 2));
  private static final LoadOptions FULL_LOAD = new LoadOptions(8, 50_000);

  /** Enough to fill a log, so that each phase of a test has a segment. */
  private static final long PHASE_TRANSACTION_COUNT = 100_000;

  @TempDir Path directory;
  private RecorderProcesses recorders;
  private ControlClient control;
  private RecordingLoad load;

  @AfterEach
  void stopRun() {
    load.close();
    control.close();
    recorders.close();
  }

  @ExtendedTest
  @Test
  void keepsEveryOperationWhenTwoRecordersLoseDataAndThenTwoOthersAreDestroyed() throws Exception {
    startRun(5);
    Path oldDisk = directory.resolve("old-disk");
    signalRecorder(1, "STOP");
    runProgram("cp", "-r", recorders.getDirectory(1), oldDisk);
    signalRecorder(1, "CONT");
    awaitPhase();

    destroyRecorders(0, 1);
    awaitPhase();
    Files.move(oldDisk, recorders.getDirectory(1));
    recorders.startRecorder(0);
    recorders.startRecorder(1);
    awaitStatuses(status -> status.state() == State.ACTIVE && status.missingBatchCount() == 0);
    destroyRecorders(2, 3);
    awaitPhase();
    System.out.println("Recording while minorities failed: " + load.takeStatistics());
    WorkerDigests.Total expected = finishRun();

    destroyRecorders(4);
    assertCopyEquals(0, expected);
    assertCopyEquals(1, expected);
  }

  @Test
  void workersWaitWhileAMajorityIsDownAndThenLoseNothing() throws Exception {
    startRun(3);
    recorders.killRecorder(0);
    recorders.killRecorder(1);
    assertNoMajority(control.appendRecord("{}", OUTAGE));

    recorders.startRecorder(0);
    recorders.startRecorder(1);
    awaitPhase();
    WorkerDigests.Total expected = finishRun();

    awaitStatuses(RecorderStatus::sealed);
    assertCopyEquals(0, expected);
  }

  @ExtendedTest
  @Test
  void hungRecorderBlocksNeitherRecoveryNorTakeoverNorSeal() throws Exception {
    startRun(5);
    control.appendRecord("[1]", TIMEOUT).get();
    signalRecorder(0, "STOP");
    destroyRecorders(4);
    recorders.startRecorder(4);
    awaitStatuses(status -> status.index() == 0 || status.state() == State.ACTIVE);
    destroyRecorders(1);
    control.close();
    control = new NetworkControlClient(recorders.getGroup());

    assertThat(control.acquireEpoch(TIMEOUT).get().records()).containsExactly("[1]");
    assertCopyEquals(4, finishRun());
  }

  @Test
  void corruptSegmentIsFoundAndRepairedFromPeers() throws Exception {
    startRun(3);
    Path segment = recorders.getDirectory(0).resolve(RunLayout.getSegmentName(1));
    waitUntil("the first log is compacted", () -> Files.exists(segment));
    try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(512), channel.size() / 2);
    }

    waitUntil("the segment is quarantined", () -> Files.exists(Path.of(segment + ".damaged")));
    WorkerDigests.Total expected = finishRun();

    awaitStatuses(RecorderStatus::sealed);
    assertCopyEquals(0, expected);
  }

  @Test
  void majorityOfEmptyDisksCannotSealAndLeavesAGap() throws Exception {
    startRun(3);
    destroyRecorders(0, 1);
    recorders.startRecorder(0);
    recorders.startRecorder(1);

    awaitStatuses(status -> status.index() == 2 || status.state() == State.MAJORITY_LOST);
    assertNoMajority(control.sealRun(Duration.ofSeconds(1)));
    recorders.close();
    try (RunHistory history = RunHistory.open(directory)) {
      assertThat(history.getGaps()).isNotEmpty();
    }
  }

  @Test
  void oldDisksThatTheWritersExposeLeaveAGap() throws Exception {
    startRun(3);
    for (int index = 0; index < 3; index++) {
      signalRecorder(index, "STOP");
      runProgram("cp", "-r", recorders.getDirectory(index), directory.resolve("old-" + index));
      signalRecorder(index, "CONT");
    }
    awaitPhase();
    destroyRecorders(0, 1, 2);
    for (int index = 0; index < 3; index++) {
      Files.move(directory.resolve("old-" + index), recorders.getDirectory(index));
      // As after a reboot, so that only the writers can expose the disk.
      Files.delete(SharedMemoryWatermark.resolvePath("benchmark", recorders.getDirectory(index)));
      recorders.startRecorder(index);
    }

    awaitStatuses(status -> status.state() == State.MAJORITY_LOST);
    recorders.close();
    try (RunHistory history = RunHistory.open(directory)) {
      assertThat(history.getGaps()).isNotEmpty();
    }
  }

  @Test
  void fullDisksSignalLowSpaceAndStillTakeControlRecordsAndTheSeal() throws Exception {
    long maxBytes = 12 << 20;
    startRecorders(3, maxBytes);

    awaitStatuses(RecorderStatus::lowSpace);
    waitUntil("workers wait", () -> load.takeStatistics().longestStallMicros() > 1_000_000);
    control.appendRecord("\"healed\"", TIMEOUT).get();
    long completionCount = load.getCompletionCount();
    control.sealRun(TIMEOUT).get();

    recorders.close();
    try (RunHistory history = RunHistory.open(directory)) {
      assertThat(history.getGaps()).isEmpty();
      assertThat(history.getTransactionCount()).isGreaterThanOrEqualTo(completionCount);
      assertThat(history.getControlRecords())
          .extracting(ControlRecord::json)
          .containsExactly("\"healed\"");
    }
  }

  private void startRun(int recorderCount) throws Exception {
    startRecorders(recorderCount, RecorderConfiguration.UNLIMITED_BYTES);
    awaitPhase();
    load.takeStatistics();
  }

  private void startRecorders(int recorderCount, long maxBytes) throws Exception {
    recorders =
        new RecorderProcesses(directory, recorderCount, maxBytes, JvmRole.RECORDER.listOptions());
    control = new NetworkControlClient(recorders.getGroup());
    load = new RecordingLoad(recorders.getGroup(), FULL_LOAD);
    awaitStatuses(status -> status.state() == State.ACTIVE && status.batchCount() > 0);
    control.acquireEpoch(TIMEOUT).get();
  }

  private WorkerDigests.Total finishRun() throws Exception {
    WorkerDigests.Total expected = load.finish(TIMEOUT);
    control.sealRun(TIMEOUT).get();
    return expected;
  }

  private void awaitPhase() throws Exception {
    long targetCount = load.getCompletionCount() + PHASE_TRANSACTION_COUNT;
    waitUntil("more transactions are recorded", () -> load.getCompletionCount() >= targetCount);
  }

  private void awaitStatuses(Predicate<RecorderStatus> condition) throws Exception {
    waitUntil(
        "all recorders have the expected status",
        () -> control.getStatuses(Duration.ofMillis(500)).get().stream().allMatch(condition));
  }

  private void destroyRecorders(int... indexes) throws IOException {
    IntStream.of(indexes).forEach(recorders::killRecorder);
    for (int index : indexes) {
      DurableFiles.deleteRecursively(recorders.getDirectory(index));
    }
  }

  private void signalRecorder(int index, String signal) throws Exception {
    runProgram("bash", "-c", "kill -" + signal + " " + recorders.getProcess(index).pid());
  }

  private static void runProgram(Object... command) throws Exception {
    Process process = new ProcessBuilder(Stream.of(command).map(String::valueOf).toList()).start();
    assertThat(process.waitFor()).isZero();
  }

  /** Reads one recorder's directory alone, so that no other copy can fill in for it. */
  private void assertCopyEquals(int index, WorkerDigests.Total expected) throws IOException {
    recorders.killRecorder(index);
    Path run = directory.resolve("only-" + index);
    Files.move(
        recorders.getDirectory(index),
        Files.createDirectories(run.resolve(RunLayout.RECORDERS_DIRECTORY)).resolve("r"));
    try (RunHistory history = RunHistory.open(run)) {
      assertThat(history.getGaps()).isEmpty();
      assertThat(WorkerDigests.digestHistory(history)).isEqualTo(expected);
    }
  }

  private static void assertNoMajority(Future<?> operation) {
    assertThatThrownBy(operation::get)
        .cause()
        .hasFieldOrPropertyWithValue("reason", Reason.NO_MAJORITY);
  }
}
