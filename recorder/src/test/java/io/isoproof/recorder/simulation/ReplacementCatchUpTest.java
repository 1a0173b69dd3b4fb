package io.isoproof.recorder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.recorder.RecorderStatus.State;
import io.isoproof.recorder.control.ControlSession;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A peer fails while recorder 0 of three is being replaced. The only batch was acknowledged by
 * recorders 0 and 2 while recorder 1 was cut off.
 */
final class ReplacementCatchUpTest {
  private static final int CONTROL_STREAM = -1;

  /** Long enough for every retry that can succeed. */
  private static final long SETTLE_MILLIS = 20_000;

  private final Scheduler scheduler = new Scheduler(0);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, 3);
  private final RecorderMachines machines =
      new RecorderMachines(scheduler, network, PlantedDefect.NONE);
  private final List<SimulatedRecorder> recorders = machines.current;
  private int replacementId;

  @BeforeEach
  void recordBatchAndStartReplacement() {
    SimulatedProcess client = network.addProcess(_ -> {});
    ControlSession session =
        new ControlSession(network.getRecorderEndpoints(client), client.createEnvironment());
    client.start(session);
    network.heal();
    CompletableFuture<?> acquisition = session.acquireEpoch();
    runWithOnly(0, 1, 2, client.id);
    assertThat(acquisition).isCompleted();
    recorders.get(0).copyDisk();
    recorders.get(2).copyDisk();
    CompletableFuture<?> append = session.append(BatchEncoder.encodeControlRecord("{}"));
    runWithOnly(0, 2, client.id);
    assertThat(append).isCompleted();

    replacementId = machines.replaceRecorder(0, network.getLatestPlacement()).getProcessId();
  }

  @Test
  void copiesFromTheIntactPeerAfterTheOtherLosesItsDisk() {
    deliverSummariesWithoutBatch();
    recorders.get(1).restartWithEmptyDisk();
    runWithOnly(1, replacementId);
    runWithOnly(1, 2, replacementId);

    assertThatAllRecordersServeTheBatch();
  }

  @Test
  void reportsNoLostMajorityWhileItStillCopies() {
    deliverSummariesWithoutBatch();
    recorders.get(1).restartWithEmptyDisk();
    deliverSummariesWithoutBatch();

    assertThat(recorders.get(0).getState()).isEqualTo(State.CATCHING_UP);
  }

  @Test
  void doesNotVoteIfTheOnlyPeerWithTheBatchLosesItsDisk() {
    deliverSummariesWithoutBatch();
    recorders.get(2).restartWithEmptyDisk();
    runWithOnly(1, 2, replacementId);

    assertThat(List.of(recorders.get(0), recorders.get(2)))
        .extracting(SimulatedRecorder::getState)
        .containsOnly(State.MAJORITY_LOST);
  }

  @Test
  void onlyPeerWithTheBatchDoesNotVoteWithoutItAfterARollback() {
    deliverSummariesWithoutBatch();
    recorders.get(2).restartWithOldDisk();
    runWithOnly(1, 2, replacementId);

    assertThat(recorders.get(2))
        .matches(peer -> !peer.isActive() || peer.getLength(CONTROL_STREAM) == 1);
  }

  @Test
  void usesTheReplacedDiskIfAPeerLosesItsOwnBeforeItAnswers() {
    recorders.get(1).restartWithEmptyDisk();
    runWithOnly(0, 1, 2, replacementId);

    assertThatAllRecordersServeTheBatch();
  }

  @Test
  void ignoresAReplacedDiskThatMayBeOldAfterAReboot() {
    machines.all.getFirst().restartWithOldDisk();
    recorders.get(2).restartWithEmptyDisk();
    runWithOnly(1, 2, replacementId);
    runWithOnly(0, 1, 2, replacementId);

    assertThat(recorders.get(0).getState()).isEqualTo(State.MAJORITY_LOST);
  }

  @Test
  void ignoresTheReplacedDiskOnceAnEarlierIncarnationOfTheReplacementMayHaveVoted() {
    runWithOnly(1, 2, replacementId);
    assertThatAllRecordersServeTheBatch();
    recorders.get(0).restartWithEmptyDisk();
    recorders.get(1).restartWithEmptyDisk();
    runWithOnly(0, 1, 2, replacementId);

    assertThat(recorders.subList(0, 2))
        .extracting(SimulatedRecorder::getState)
        .containsOnly(State.MAJORITY_LOST);
  }

  private void deliverSummariesWithoutBatch() {
    runWithOnly(1, replacementId);
    // Recorder 2 learns the new incarnation first, so that its first summary is a vote.
    network.connectOnly(Set.of(2, replacementId));
    network.cutLink(2, replacementId);
    scheduler.runFor(SETTLE_MILLIS);
    runUntilPeersHaveAnswered(2, replacementId);
    runWithOnly();
    assertThat(recorders.get(0).getLength(CONTROL_STREAM)).isZero();
  }

  private void runUntilPeersHaveAnswered(Integer... connectedProcesses) {
    network.connectOnly(Set.of(connectedProcesses));
    for (int millis = 0;
        millis < SETTLE_MILLIS && recorders.get(0).getState() == State.WAITING_FOR_PEERS;
        millis++) {
      scheduler.runFor(1);
    }
  }

  private void runWithOnly(Integer... connectedProcesses) {
    network.connectOnly(Set.of(connectedProcesses));
    scheduler.runFor(SETTLE_MILLIS);
  }

  private void assertThatAllRecordersServeTheBatch() {
    assertThat(recorders)
        .allMatch(recorder -> recorder.isActive() && recorder.getLength(CONTROL_STREAM) == 1);
  }
}
