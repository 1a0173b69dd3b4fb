package io.isoproof.recorder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.recorder.TestBatches;
import io.isoproof.recorder.control.ControlSession;
import io.isoproof.recorder.protocol.RecorderPlacement;
import io.isoproof.recorder.protocol.SealedLengths;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Forces the orderings in which replicated logs are known to lose data. Three recorders; batch 0 of
 * the first control stream is acknowledged by recorders 0 and 1 while recorder 2 is cut off.
 */
final class RecoveryOrderingTest {
  private static final byte[] PAYLOAD = BatchEncoder.encodeControlRecord("{}");

  /** Long enough for every retry that can succeed. */
  private static final long SETTLE_MILLIS = 10_000;

  private final Scheduler scheduler = new Scheduler(0);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, 3);
  private final RecorderMachines machines =
      new RecorderMachines(scheduler, network, PlantedDefect.NONE);
  private final List<SimulatedRecorder> recorders = machines.current;

  /** Process 3. */
  private final ControlSession first = startSession();

  /** Process 4. */
  private final ControlSession second = startSession();

  @BeforeEach
  void recordOneBatchOnTwoRecorders() {
    network.heal();
    CompletableFuture<?> acquisition = first.acquireEpoch();
    runWithOnly(0, 1, 2, 3);
    assertThat(acquisition).isCompleted();
    CompletableFuture<?> append = first.append(PAYLOAD);
    runWithOnly(0, 1, 3);
    assertThat(append).isCompleted();
  }

  @Test
  void emptyRecorderDoesNotVoteThatABatchIsAbsent() {
    recorders.get(0).restartWithEmptyDisk();
    CompletableFuture<ControlSession.Acquisition> takeover = second.acquireEpoch();
    runWithOnly(0, 2, 4);
    assertThat(takeover).isNotDone();

    runWithOnly(0, 1, 2);
    runWithOnly(0, 2, 4);
    assertThat(takeover.resultNow().batches()).containsExactly(new Batch(-1, 0, PAYLOAD));
  }

  @Test
  void recorderWithAnOldDiskRelearnsTheFence() {
    recorders.get(0).copyDisk();
    CompletableFuture<?> takeover = second.acquireEpoch();
    runWithOnly(0, 1, 4);
    assertThat(takeover).isCompleted();

    recorders.get(0).restartWithOldDisk();
    CompletableFuture<?> append = first.append(PAYLOAD);
    runWithOnly(0, 2, 3);
    assertThat(append).isNotDone();

    runWithOnly(0, 1, 2, 3);
    assertThat(append).isCompletedExceptionally();
  }

  @Test
  void takeoverFencesEveryRecorderThatItReads() {
    CompletableFuture<?> takeover = second.acquireEpoch();
    runWithOnly(1, 2, 4);
    assertThat(takeover).isCompleted();

    CompletableFuture<?> append = first.append(PAYLOAD);
    runWithOnly(0, 1, 3);
    assertThat(append).isCompletedExceptionally();
  }

  @Test
  void sealCopiesABatchThatOnlyOneReachableRecorderHas() {
    CompletableFuture<SealedLengths> seal = first.sealRun();
    runWithOnly(1, 2, 3);

    assertThat(seal.resultNow().lengths().toMap()).isEqualTo(Map.of(-1, 1L));
    assertThat(TestBatches.readAllBatches(recorders.get(2).getDisk())).hasSize(1);
  }

  @Test
  void recordersThatRestartTogetherWaitForAllPeers() {
    recorders.forEach(recorder -> recorder.crash(true));
    recorders.get(0).restartWithEmptyDisk();
    runWithOnly(0, 2);
    assertThat(recorders).noneMatch(SimulatedRecorder::isActive);

    runWithOnly(0, 1, 2);
    assertThat(recorders).allMatch(recorder -> recorder.isActive() && recorder.getLength(-1) == 1);
  }

  @Test
  void majorityOfEmptyDisksIsNotMistakenForANewRun() {
    recorders.get(0).restartWithEmptyDisk();
    recorders.get(1).restartWithEmptyDisk();
    CompletableFuture<?> takeover = second.acquireEpoch();
    runWithOnly(0, 1, 2, 4);
    recorders.forEach(recorder -> recorder.crash(true));
    runWithOnly(0, 1, 2, 4);

    assertThat(takeover).isNotDone();
    assertThat(recorders).noneMatch(SimulatedRecorder::isActive);
  }

  @Test
  void replacedRecorderThatNeverStoppedCompletesNoMajority() {
    SimulatedRecorder old = recorders.get(0);
    SimulatedRecorder replacement = machines.replaceRecorder(0, network.getLatestPlacement());
    runWithOnly(1, 2, replacement.getProcessId());
    assertThat(List.of(old, replacement)).allMatch(SimulatedRecorder::isActive);

    CompletableFuture<?> append = first.append(PAYLOAD);
    runWithOnly(0, 3);
    runWithOnly(1, 3);
    assertThat(append).isNotDone();

    runWithOnly(0, 1, 3, replacement.getProcessId());
    assertThat(append).isCompleted();
    assertThat(old.isActive()).isFalse();
  }

  @Test
  void replacementLetsWaitingRecordersRecover() {
    recorders.get(0).stopPermanently();
    recorders.forEach(recorder -> recorder.crash(true));
    runWithOnly(1, 2);
    assertThat(recorders).noneMatch(SimulatedRecorder::isActive);

    int replacementId = machines.replaceRecorder(0, network.getLatestPlacement()).getProcessId();
    runWithOnly(1, 2, replacementId);
    assertThat(recorders).allMatch(recorder -> recorder.isActive() && recorder.getLength(-1) == 1);

    CompletableFuture<ControlSession.Acquisition> takeover = second.acquireEpoch();
    runWithOnly(2, 4, replacementId);
    assertThat(takeover.resultNow().batches()).containsExactly(new Batch(-1, 0, PAYLOAD));
  }

  @Test
  void majorityOfReplacementsDoesNotVoteEvenWithOldDirectories() {
    RecorderPlacement known = network.getLatestPlacement();
    for (int index = 0; index < 2; index++) {
      SimulatedDisk oldDisk = recorders.get(index).getDisk().createCopy();
      machines.replaceRecorder(index, known).replaceDisk(oldDisk);
    }
    CompletableFuture<?> takeover = second.acquireEpoch();
    runWithOnly(2, 4, recorders.get(0).getProcessId(), recorders.get(1).getProcessId());

    assertThat(takeover).isNotDone();
    assertThat(recorders.subList(0, 2)).noneMatch(SimulatedRecorder::isActive);
  }

  private ControlSession startSession() {
    SimulatedProcess process = network.addProcess(_ -> {});
    ControlSession session =
        new ControlSession(network.getRecorderEndpoints(process), process.createEnvironment());
    process.start(session);
    return session;
  }

  private void runWithOnly(Integer... connectedProcesses) {
    network.connectOnly(Set.of(connectedProcesses));
    scheduler.runFor(SETTLE_MILLIS);
  }
}
