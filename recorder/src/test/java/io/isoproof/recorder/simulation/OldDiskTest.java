package io.isoproof.recorder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.Gap;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.run.RunHistory;
import io.isoproof.history.storage.Membership;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.recorder.RecorderStatus.State;
import io.isoproof.recorder.control.ControlSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Recorders 0 and 2 of three acknowledged a batch while recorder 1 was cut off. Its writer has
 * released it, and recorder 2 restarts with a disk from before the batch.
 */
final class OldDiskTest {
  private static final int CONTROL_STREAM = -1;
  private static final int WRITER_ID = 3;

  /** Long enough for every retry that can succeed. */
  private static final long SETTLE_MILLIS = 20_000;

  private final Scheduler scheduler = new Scheduler(0);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, 3);
  private final RecorderMachines machines =
      new RecorderMachines(scheduler, network, PlantedDefect.NONE);
  private final List<SimulatedRecorder> recorders = machines.current;
  private ControlSession session;
  @TempDir Path directory;

  @BeforeEach
  void recordBatchAndRollBackDisk() {
    SimulatedProcess writer = network.addProcess(_ -> {});
    session = new ControlSession(network.getRecorderEndpoints(writer), writer.createEnvironment());
    writer.start(session);
    network.heal();
    CompletableFuture<?> acquisition = session.acquireEpoch();
    runWithOnly(0, 1, 2, WRITER_ID);
    assertThat(acquisition).isCompleted();
    recorders.forEach(SimulatedRecorder::copyDisk);
    CompletableFuture<?> append = session.append(BatchEncoder.encodeControlRecord("{}"));
    runWithOnly(0, 2, WRITER_ID);
    assertThat(append).isCompleted();
    recorders.get(2).restartWithOldDisk();
  }

  @Test
  void oldDiskIsNotReportedAsCompleteUntilTheOnlyCopyReturns() throws IOException {
    runWithOnly(1, 2, WRITER_ID);
    assertThat(recorders.get(2).reportsCompleteDisk()).isFalse();
    assertThat(readRequiredLengths(recorders.get(2))).isEqualTo(Map.of(CONTROL_STREAM, 1L));
    assertThat(readRequiredLengths(recorders.get(1))).isEmpty();
    assertThat(findGaps(1, 2)).extracting(Gap::location).containsExactly("all streams");
    assertThat(findGaps(0, 2)).isEmpty();

    runWithOnly(0, 1, 2, WRITER_ID);
    assertThat(recorders)
        .allMatch(recorder -> recorder.isActive() && recorder.getLength(CONTROL_STREAM) == 1)
        .allMatch(SimulatedRecorder::reportsCompleteDisk)
        .allMatch(recorder -> readRequiredLengths(recorder).isEmpty());
    assertThat(findGaps(1, 2)).isEmpty();
  }

  @Test
  void oldDiskStaysExposedAfterAnotherRestartWithoutTheWriter() throws IOException {
    runWithOnly(1, 2, WRITER_ID);
    recorders.get(1).crash(true);
    recorders.get(2).crash(true);
    runWithOnly(1, 2);

    assertThat(recorders.get(2).reportsCompleteDisk()).isFalse();
    assertThat(findGaps(1, 2)).extracting(Gap::location).containsExactly("all streams");
  }

  @Test
  void onlyTheDiskWithAllAcknowledgedBatchesIsVerifiedWithoutPeersOrWriters() {
    recorders.get(0).crash(false);
    runWithOnly();

    assertThat(recorders.get(0).reportsVerifiedDisk()).isTrue();
    assertThat(recorders.get(2).reportsVerifiedDisk()).isFalse();
  }

  @Test
  void rollbackWithoutARebootIsDetectedAfterTheWriterHasGone() throws IOException {
    recorders.get(0).restartWithOldDiskWithoutReboot();
    runWithOnly();
    recorders.get(0).crash(false);
    runWithOnly();

    assertThat(recorders.get(0).reportsVerifiedDisk()).isFalse();
    assertThat(recorders.get(0).reportsCompleteDisk()).isFalse();
    assertThat(findGaps(0, 1)).extracting(Gap::location).containsExactly("all streams");
  }

  @Test
  void diskIsNotVerifiedAfterAReboot() {
    recorders.get(0).crash(true);
    recorders.get(0).watermark.deleteValue();
    runWithOnly();

    assertThat(recorders.get(0).reportsVerifiedDisk()).isFalse();
  }

  @Test
  void trailingRecorderThatRestartsAloneIsIntactWithACopyOfTheRequiredBatch() throws IOException {
    recorders.get(1).crash(true);
    runWithOnly(1, WRITER_ID);
    assertThat(recorders.get(1).reportsCompleteDisk()).isFalse();

    assertThat(findGaps(0, 1)).isEmpty();
    assertThat(findGaps(1, 2)).extracting(Gap::location).containsExactly("all streams");
  }

  @Test
  void trailingRecorderThatRestartedAloneDetectsTheLossOfItsDataFiles() {
    runWithOnly(0, 1, 2, WRITER_ID);
    CompletableFuture<?> append = session.append(BatchEncoder.encodeControlRecord("{}"));
    runWithOnly(0, 2, WRITER_ID);
    assertThat(append).isCompleted();
    SimulatedRecorder recorder = recorders.get(1);
    recorder.crash(true);
    runWithOnly(1, WRITER_ID);
    assertThat(recorder.getLength(CONTROL_STREAM)).isOne();
    assertThat(recorder.reportsCompleteDisk()).isFalse();

    SimulatedDisk disk = recorder.getDisk().createCopy();
    disk.listFiles().stream()
        .filter(
            name -> name.endsWith(RunLayout.LOG_SUFFIX) || name.endsWith(RunLayout.SEGMENT_SUFFIX))
        .forEach(disk::deleteFile);
    recorder.replaceDisk(disk.createCopy());
    runWithOnly(1);

    assertThat(recorder.reportsCompleteDisk()).isFalse();
    assertThat(hasMembershipFile(recorder)).isFalse();
  }

  @Test
  void lossOfTheOnlyCopyIsReportedAfterTheWriterHasGone() {
    runWithOnly(1, WRITER_ID);
    int replacementId = machines.replaceRecorder(0, network.getLatestPlacement()).getProcessId();
    runWithOnly(1, 2, replacementId);
    assertThatLossIsReported();

    recorders.forEach(recorder -> recorder.crash(true));
    runWithOnly(1, 2, replacementId);
    assertThatLossIsReported();
  }

  @Test
  void activeRecordersReportTheLossWhenTheWriterReturns() {
    recorders.get(0).restartWithOldDisk();
    runWithOnly(0, 1, 2);
    assertThat(recorders).allMatch(SimulatedRecorder::isActive);

    runWithOnly(0, 1, 2, WRITER_ID);
    assertThatLossIsReported();
  }

  private void assertThatLossIsReported() {
    assertThat(recorders).extracting(SimulatedRecorder::getState).containsOnly(State.MAJORITY_LOST);
    assertThat(recorders).noneMatch(OldDiskTest::hasMembershipFile);
  }

  /** A reader reports a gap unless a majority of the directories has a membership file. */
  private static boolean hasMembershipFile(SimulatedRecorder recorder) {
    return recorder.getDisk().listFiles().contains(RunLayout.MEMBERSHIP_FILE);
  }

  private static Map<Integer, Long> readRequiredLengths(SimulatedRecorder recorder) {
    return Membership.fromBytes(
            recorder.getDisk().readFile(RunLayout.MEMBERSHIP_FILE).orElseThrow())
        .requiredCounts();
  }

  /** Returns the gaps of a run that has only the directories of {@code recorderIndexes}. */
  private List<Gap> findGaps(int... recorderIndexes) throws IOException {
    Path runDirectory = Files.createTempDirectory(directory, "run");
    for (int index : recorderIndexes) {
      Path copy = runDirectory.resolve(RunLayout.RECORDERS_DIRECTORY).resolve("r" + index);
      Files.createDirectories(copy);
      SimulatedDisk disk = recorders.get(index).getDisk();
      for (String name : disk.listFiles()) {
        Files.write(copy.resolve(name), disk.readFile(name).orElseThrow());
      }
    }
    return RunHistory.findGaps(runDirectory);
  }

  private void runWithOnly(Integer... connectedProcesses) {
    network.connectOnly(Set.of(connectedProcesses));
    scheduler.runFor(SETTLE_MILLIS);
  }
}
