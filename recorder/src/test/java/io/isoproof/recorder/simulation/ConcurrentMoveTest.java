package io.isoproof.recorder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.recorder.RecorderStatus.State;
import io.isoproof.recorder.control.ControlSession;
import io.isoproof.recorder.protocol.RecorderLocation;
import io.isoproof.recorder.protocol.RecorderPlacement;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A coordinator's move of recorder 0 reaches only recorder 1, and both are cut off. Another
 * coordinator then moves recorder 1, and the partition ends before that replacement has votes.
 */
final class ConcurrentMoveTest {
  /** Long enough for every retry that can succeed. */
  private static final long SETTLE_MILLIS = 20_000;

  private final Scheduler scheduler = new Scheduler(0);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, 3);
  private final RecorderMachines machines =
      new RecorderMachines(scheduler, network, PlantedDefect.NONE);
  private final List<SimulatedRecorder> recorders = machines.current;
  private SimulatedProcess second;

  @BeforeEach
  void moveTwoRecorders() {
    SimulatedProcess first = startCoordinator();
    second = startCoordinator();
    network.heal();
    scheduler.runFor(SETTLE_MILLIS);

    moveRecorder(first, 0, Set.of(first.id, 1));
    assertThat(List.of(machines.all.get(0), machines.all.get(2)))
        .allMatch(SimulatedRecorder::isActive);
    moveRecorder(second, 1, Set.of(second.id, 0, 2));

    network.connectOnly(Set.of(first.id, 0, 2));
    first.getPlacementTracker().announcePlacement(first.getPlacementTracker().getPlacement());
    scheduler.runFor(SETTLE_MILLIS);
  }

  private void healNetwork() {
    network.heal();
    second.getPlacementTracker().announcePlacement(second.getPlacementTracker().getPlacement());
    scheduler.runFor(SETTLE_MILLIS);
  }

  @Test
  void replacementsDoNotVoteWithoutTheReplacedDisks() {
    machines.all.subList(0, 2).forEach(SimulatedRecorder::stopPermanently);
    healNetwork();

    assertThat(recorders.subList(0, 2))
        .extracting(SimulatedRecorder::getState)
        .containsOnly(State.MAJORITY_LOST);
  }

  @Test
  void majoritySurvivesTheMovesOfTwoCoordinators() {
    healNetwork();

    assertThat(recorders).allMatch(SimulatedRecorder::isActive);
  }

  private SimulatedProcess startCoordinator() {
    SimulatedProcess process = network.addProcess(_ -> {});
    process.start(
        new ControlSession(network.getRecorderEndpoints(process), process.createEnvironment()));
    return process;
  }

  /** Proposes a move while only {@code connectedIds} have links, which excludes the new machine. */
  private void moveRecorder(SimulatedProcess coordinator, int index, Set<Integer> connectedIds) {
    RecorderPlacement known = coordinator.getPlacementTracker().getPlacement();
    RecorderLocation location = new RecorderLocation(network.getNextAddress(), 1, "");
    machines.replaceRecorder(index, known);
    network.connectOnly(connectedIds);
    coordinator.getPlacementTracker().proposeLocation(index, location);
    scheduler.runFor(SETTLE_MILLIS);
    assertThat(coordinator.getPlacementTracker().getPlacement().getLocation(index))
        .isEqualTo(location);
  }
}
