package io.isoproof.recorder.simulation;

import io.isoproof.recorder.protocol.RecorderLocation;
import io.isoproof.recorder.protocol.RecorderPlacement;
import java.util.ArrayList;
import java.util.List;

/** The machines of the recorders: the current one of each index, and those that were replaced. */
final class RecorderMachines {
  final List<SimulatedRecorder> current = new ArrayList<>();
  final List<SimulatedRecorder> all = new ArrayList<>();
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final PlantedDefect defect;

  RecorderMachines(Scheduler scheduler, SimulatedNetwork network, PlantedDefect defect) {
    this.scheduler = scheduler;
    this.network = network;
    this.defect = defect;
    RecorderPlacement placement = network.getLatestPlacement();
    for (int index = 0; index < placement.locations().size(); index++) {
      current.add(addMachine(index, placement));
    }
  }

  /**
   * Starts recorder {@code index} on a new machine, as a coordinator does that knows the placement
   * {@code known}. If that is stale, the current machine may keep precedence.
   */
  SimulatedRecorder replaceRecorder(int index, RecorderPlacement known) {
    RecorderLocation location =
        new RecorderLocation(network.getNextAddress(), known.getLocation(index).epoch() + 1, "");
    RecorderPlacement placement = known.mergeLocation(index, location);
    SimulatedRecorder replacement = addMachine(index, placement);
    network.addPlacement(placement);
    if (network.getLatestPlacement().getLocation(index).equals(location)) {
      current.set(index, replacement);
    }
    return replacement;
  }

  /**
   * Returns whether {@code recorder} may lack something that any machine of its index voted for.
   */
  boolean hasLostData(SimulatedRecorder recorder) {
    return recorder.hasLostData() || all.stream().anyMatch(other -> other.canSupersede(recorder));
  }

  /** Cuts {@code recorder} off from its peers, but not from clients, until the network heals. */
  void isolateFromPeers(SimulatedRecorder recorder) {
    all.forEach(other -> network.cutBothWays(recorder.getProcessId(), other.getProcessId()));
  }

  private SimulatedRecorder addMachine(int index, RecorderPlacement placement) {
    all.add(new SimulatedRecorder(index, placement, scheduler, network, defect));
    return all.getLast();
  }
}
