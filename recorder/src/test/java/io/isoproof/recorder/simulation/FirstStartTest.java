package io.isoproof.recorder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.recorder.control.ControlSession;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A successor claims an epoch before the three recorders have completed their first start. */
final class FirstStartTest {
  private static final long SETTLE_MILLIS = 10_000;

  /** A coordinator takes a reported epoch as a sign that the missing disk may hold records. */
  @Test
  void claimIsNotReportedAsAnEpochBeforeTheFirstStartHasEnded() {
    Scheduler scheduler = new Scheduler(0);
    SimulatedNetwork network = new SimulatedNetwork(scheduler, 3);
    RecorderMachines machines = new RecorderMachines(scheduler, network, PlantedDefect.NONE);
    SimulatedProcess client = network.addProcess(_ -> {});
    ControlSession session =
        new ControlSession(network.getRecorderEndpoints(client), client.createEnvironment());
    client.start(session);
    network.heal();
    machines.current.get(2).stopPermanently();
    network.connectOnly(Set.of(0, 1, client.id));
    CompletableFuture<ControlSession.Acquisition> acquisition = session.acquireEpoch();
    scheduler.runFor(SETTLE_MILLIS);
    assertThat(machines.current.subList(0, 2))
        .extracting(SimulatedRecorder::getReportedEpoch)
        .containsOnly(0);

    machines.replaceRecorder(2, network.getLatestPlacement());
    network.heal();
    scheduler.runFor(SETTLE_MILLIS);
    assertThat(machines.current)
        .extracting(SimulatedRecorder::getReportedEpoch)
        .containsOnly(acquisition.resultNow().epoch());
  }
}
