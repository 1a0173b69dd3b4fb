package io.isoproof.coordinator.simulation;

/** The process of {@code isoproof run} or {@code heal}: replaces a dead or silent coordinator. */
final class SimulatedSupervisor extends SimulatedProcess {
  private static final long SILENCE_TIMEOUT_MILLIS = 45_000;

  private final SimulatedRun run;
  private final SimulatedRunDirectory directory;
  private SimulatedCoordinator coordinator;

  SimulatedSupervisor(SimulatedRun run, SimulatedRunDirectory directory) {
    super(directory.machine, "supervisor");
    this.run = run;
    this.directory = directory;
    directory.outcome = null;
    coordinator = new SimulatedCoordinator(run, directory);
  }

  @Override
  void processTick() {
    if (simulator.getNowMillis() - coordinator.getLastOutputMillis() > SILENCE_TIMEOUT_MILLIS) {
      coordinator.killProcess();
    }
    if (coordinator.isAlive()) {
      return;
    }
    if (directory.outcome == null) {
      coordinator = new SimulatedCoordinator(run, directory);
    } else {
      exitProcess(directory.outcome.kind().getExitCode());
    }
  }
}
