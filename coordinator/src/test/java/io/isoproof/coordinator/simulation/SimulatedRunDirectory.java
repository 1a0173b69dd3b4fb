package io.isoproof.coordinator.simulation;

import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.state.RunManifest;

/** The files of one coordinator or standby. */
final class SimulatedRunDirectory {
  final SimulatedMachine machine;
  RunManifest manifest;

  /** That of the latest status, or null. */
  RunOutcome outcome;

  boolean stopRequested;
  boolean finishRequested;
  boolean hasStartedWorkload;

  SimulatedRunDirectory(SimulatedMachine machine, RunManifest manifest) {
    this.machine = machine;
    this.manifest = manifest;
  }
}
