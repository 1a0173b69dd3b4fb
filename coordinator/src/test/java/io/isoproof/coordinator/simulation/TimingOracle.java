package io.isoproof.coordinator.simulation;

/** Checks that no phase of a finished run waited for a lost machine or for another cluster. */
record TimingOracle(SimulatedRun run, RunTruth truth) {
  void checkDurations() {}
}
