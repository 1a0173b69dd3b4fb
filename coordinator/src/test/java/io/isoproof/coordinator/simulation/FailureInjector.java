package io.isoproof.coordinator.simulation;

import io.isoproof.run.log.RunPhase;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;

/** Makes parts of the harness fail during one run, and repairs them. */
final class FailureInjector {
  /** The duration of a failure that lasts until {@link #repairAll}. */
  static final int PERMANENT = -1;

  /** What fails. */
  enum Victim {
    COORDINATOR,
    STANDBY,
    AGENT,
    MACHINE,
    RECORDER,
    WORKER,
    CHECKER,
    NODE;

    /** A node that exits without a fault is not here, because that is a {@link DatabaseDefect}. */
    List<FailureKind> listKinds() {
      return List.copyOf(
          EnumSet.range(
              this == NODE ? FailureKind.HANG : FailureKind.CRASH,
              this == MACHINE ? FailureKind.FAILING_UNDO : FailureKind.PARTITION));
    }
  }

  /** How it fails. Those from {@link #EMPTY_DISK} on apply only to a machine. */
  enum FailureKind {
    CRASH,
    HANG,
    /** Cuts a worker's machine from the recorders, and any other victim from everything. */
    PARTITION,
    /** A crash after which the machine returns without its agent's directory. */
    EMPTY_DISK,
    /** Every machine has little free space. */
    LOW_SPACE,
    /** Every machine has no free space. */
    FULL_DISK,
    /** The agent can neither resume a process nor remove a firewall rule. */
    FAILING_UNDO
  }

  /** A failure that has happened. */
  record InjectedFailure(
      Victim victim,
      FailureKind kind,
      RunPhase phase,
      long startMillis,
      SimulatedMachine machine,
      int durationMillis) {}

  /** A correct node that is away for longer than the timeouts counts as broken. */
  private static final int MAX_NODE_FAILURE_MILLIS = 4_000;

  final List<InjectedFailure> failures = new ArrayList<>();
  private final Simulator simulator;
  private final SimulatedRun run;
  private final List<Runnable> pendingRepairs = new ArrayList<>();
  private boolean repaired;

  FailureInjector(SimulatedRun run) {
    this.run = run;
    simulator = run.simulator;
  }

  void scheduleRandomFailure() {
    RunPhase phase =
        simulator.drawBoolean(0.2)
            ? RunPhase.RUNNING
            : simulator.drawElement(List.of(RunPhase.values()));
    int phaseMillis =
        switch (phase) {
          case STARTING -> 5_000;
          case RUNNING -> (int) run.configuration.duration().toMillis();
          case HEALING, SWEEPING -> 2_000;
          case SEALING -> 100;
          case CHECKING, FINISHED -> 600;
        };
    Victim victim =
        simulator.drawBoolean(0.25)
            ? Victim.MACHINE
            : simulator.drawElement(List.of(Victim.values()));
    FailureKind kind = simulator.drawElement(victim.listKinds());
    int durationMillis =
        victim == Victim.NODE
            ? simulator.drawInteger(200, MAX_NODE_FAILURE_MILLIS)
            : simulator.drawElement(
                List.of(
                    simulator.drawInteger(200, 4_000),
                    simulator.drawInteger(4_000, 60_000),
                    PERMANENT));
    run.scheduleInPhase(
        phase,
        simulator.drawInteger(0, phaseMillis),
        () -> injectFailure(victim, kind, durationMillis));
  }

  /** Makes a random one of the current {@code victim}s fail, if there is one. */
  void injectFailure(Victim victim, FailureKind kind, int durationMillis) {
    if (victim == Victim.MACHINE) {
      injectMachineFailure(simulator.drawElement(run.fleet.machines), kind, durationMillis);
      return;
    }
    List<? extends SimulatedProcess> candidates = listCandidates(victim);
    if (repaired
        || candidates.isEmpty()
        || (kind == FailureKind.PARTITION && run.fleet.layout == SimulatedFleet.Layout.LOCAL)) {
      return;
    }
    SimulatedProcess process = simulator.drawElement(candidates);
    Consumer<Boolean> toggle =
        switch (kind) {
          case CRASH -> _ -> process.killProcess();
          case HANG -> on -> process.hung = on;
          default ->
              victim == Victim.WORKER
                  ? on -> process.machine.workersCutOff = on
                  : on -> process.isolated = on;
        };
    startFailure(
        new InjectedFailure(
            victim,
            kind,
            run.getPhase(),
            simulator.getNowMillis(),
            process.machine,
            durationMillis),
        toggle);
  }

  private List<? extends SimulatedProcess> listCandidates(Victim victim) {
    return switch (victim) {
      case COORDINATOR, STANDBY ->
          run.fleet.listProcesses(SimulatedCoordinator.class).stream()
              .filter(process -> process.isActive() == (victim == Victim.COORDINATOR))
              .toList();
      case AGENT, MACHINE -> run.fleet.listProcesses(SimulatedAgent.class);
      case RECORDER -> run.fleet.listProcesses(SimulatedRecorders.RecorderProcess.class);
      case WORKER -> run.fleet.listProcesses(SimulatedWorker.class);
      case CHECKER -> run.fleet.listProcesses(SimulatedChecker.class);
      case NODE -> run.fleet.listProcesses(SimulatedNode.class);
    };
  }

  void injectMachineFailure(SimulatedMachine machine, FailureKind kind, int durationMillis) {
    // P1 holds only while at most a minority of the recorders has lost its data.
    if (repaired
        || (kind == FailureKind.EMPTY_DISK
            && (run.fleet.layout == SimulatedFleet.Layout.LOCAL
                || failures.stream().anyMatch(failure -> failure.kind() == kind)))) {
      return;
    }
    Consumer<Boolean> toggle =
        switch (kind) {
          case CRASH, EMPTY_DISK ->
              on -> {
                if (on) {
                  machine.cutPower();
                  machine.runHostsById.keySet().removeIf(_ -> kind == FailureKind.EMPTY_DISK);
                } else {
                  machine.restorePower();
                }
              };
          case HANG -> on -> machine.hung = on;
          case PARTITION -> on -> machine.isolated = on;
          case LOW_SPACE -> on -> run.fleet.machines.forEach(each -> each.lowSpace = on);
          case FULL_DISK -> on -> run.fleet.machines.forEach(each -> each.diskFull = on);
          case FAILING_UNDO -> on -> machine.undoFails = on;
        };
    startFailure(
        new InjectedFailure(
            Victim.MACHINE,
            kind,
            run.getPhase(),
            simulator.getNowMillis(),
            machine,
            durationMillis),
        toggle);
  }

  private void startFailure(InjectedFailure failure, Consumer<Boolean> toggle) {
    simulator.addTrace("injected " + failure);
    failures.add(failure);
    toggle.accept(true);
    Runnable repair =
        () -> {
          simulator.addTrace("repaired " + failure);
          toggle.accept(false);
        };
    pendingRepairs.add(repair);
    if (failure.durationMillis() != PERMANENT) {
      simulator.scheduleAction(
          failure.durationMillis(),
          () -> {
            if (pendingRepairs.remove(repair)) {
              repair.run();
            }
          });
    }
  }

  /** Ends every failure, and cancels those that have not begun. */
  void repairAll() {
    repaired = true;
    pendingRepairs.forEach(Runnable::run);
    pendingRepairs.clear();
  }
}
