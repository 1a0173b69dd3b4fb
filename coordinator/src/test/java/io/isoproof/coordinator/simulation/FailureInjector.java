package io.isoproof.coordinator.simulation;

import io.isoproof.agent.protocol.Role;
import io.isoproof.run.log.RunPhase;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Makes parts of the harness fail during one run, and repairs them. */
final class FailureInjector {
  /** The duration of a failure that lasts until {@link #repairAll}. */
  static final int PERMANENT = -1;

  /** No timeout of the harness is reached in a failure up to this long. */
  static final int MAX_SHORT_MILLIS = 4_000;

  /** What fails. */
  enum Victim {
    COORDINATOR,
    STANDBY,
    AGENT,
    MACHINE,
    RECORDER,
    WORKER,
    CHECKER,
    NODE,

    /** Every coordinator with its supervisor, and in a local run the agent too. */
    HARNESS;

    /** A node that exits without a fault is not here, because that is a {@link DatabaseDefect}. */
    List<FailureKind> listKinds() {
      return switch (this) {
        case MACHINE -> List.of(FailureKind.values());
        case NODE -> List.of(FailureKind.HANG, FailureKind.PARTITION);
        case HARNESS -> List.of(FailureKind.CRASH);
        default -> List.copyOf(EnumSet.range(FailureKind.CRASH, FailureKind.PARTITION));
      };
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
    FAILING_UNDO,

    /** The machine's workers and checkers die, and it can start no others. */
    REFUSAL,

    /** The machine and that of the first coordinator cannot reach each other. */
    BROKEN_ROUTE
  }

  /** A failure that has happened. */
  record InjectedFailure(
      Victim victim,
      FailureKind kind,
      RunPhase phase,
      long startMillis,
      SimulatedMachine machine,
      int durationMillis) {
    boolean isLong() {
      boolean restartsAtOnce = kind == FailureKind.CRASH && victim != Victim.MACHINE;
      return !restartsAtOnce && (durationMillis == PERMANENT || durationMillis > MAX_SHORT_MILLIS);
    }

    /** Returns whether its machine answers no other. */
    boolean silencesMachine() {
      return victim == Victim.MACHINE && kind.compareTo(FailureKind.EMPTY_DISK) <= 0;
    }

    boolean cutsPower() {
      return victim == Victim.MACHINE
          && (kind == FailureKind.CRASH || kind == FailureKind.EMPTY_DISK);
    }

    /** Returns whether {@code other} cannot run a worker process that records. */
    boolean stopsWorkers(SimulatedMachine other) {
      return hidesAgent(other)
          || (machine.equals(other)
              && (kind == FailureKind.REFUSAL
                  || (victim == Victim.WORKER && kind == FailureKind.PARTITION)));
    }

    /** Returns whether the agent of {@code other} cannot report. */
    boolean hidesAgent(SimulatedMachine other) {
      List<SimulatedMachine> coordinators = machine.fleet.coordinatorMachines;
      if (kind == FailureKind.BROKEN_ROUTE && coordinators.contains(machine)) {
        return coordinators.contains(other);
      }
      return machine.equals(other)
          && (silencesMachine()
              || victim == Victim.AGENT
              || kind == FailureKind.BROKEN_ROUTE
              || (victim == Victim.HARNESS && machine.fleet.layout == SimulatedFleet.Layout.LOCAL));
    }
  }

  final List<InjectedFailure> failures = new ArrayList<>();

  /** The incarnations whose monitor has been killed. */
  final List<SimulatedNode> unmonitoredNodes = new ArrayList<>();

  private final Simulator simulator;
  private final SimulatedRun run;
  private final List<Runnable> pendingRepairs = new ArrayList<>();
  private long repairMillis = Long.MAX_VALUE;

  FailureInjector(SimulatedRun run) {
    this.run = run;
    simulator = run.simulator;
  }

  /** Returns when {@code failure} was repaired. */
  long getEndMillis(InjectedFailure failure) {
    if (failure.kind() == FailureKind.CRASH && failure.victim() != Victim.MACHINE) {
      return failure.startMillis();
    }
    return failure.durationMillis() == PERMANENT
        ? repairMillis
        : Math.min(repairMillis, failure.startMillis() + failure.durationMillis());
  }

  void scheduleRandomFailure() {
    Victim victim =
        simulator.drawBoolean(0.3)
            ? Victim.MACHINE
            : simulator.drawElement(List.of(Victim.values()));
    FailureKind kind = simulator.drawElement(victim.listKinds());
    // A correct node that is away for longer than the timeouts counts as broken.
    int durationMillis =
        victim == Victim.NODE ? simulator.drawInteger(200, MAX_SHORT_MILLIS) : drawDuration();
    scheduleAtRandom(() -> injectFailure(victim, kind, durationMillis));
  }

  private int drawDuration() {
    return simulator.drawElement(
        List.of(
            simulator.drawInteger(200, MAX_SHORT_MILLIS),
            simulator.drawInteger(MAX_SHORT_MILLIS, 60_000),
            PERMANENT));
  }

  /** Schedules the permanent loss of a machine that {@code role}, if not null, may run on. */
  void scheduleMachineLoss(Role role) {
    SimulatedMachine machine = drawMachine(role);
    FailureKind kind =
        simulator.drawElement(List.of(FailureKind.CRASH, FailureKind.HANG, FailureKind.PARTITION));
    scheduleAtRandom(() -> injectMachineFailure(machine, kind, PERMANENT));
  }

  /** Schedules a reboot of a machine that nodes may run on. */
  void scheduleReboot() {
    SimulatedMachine machine = drawMachine(Role.NODE);
    int durationMillis = simulator.drawInteger(200, 8_000);
    scheduleAtRandom(() -> injectMachineFailure(machine, FailureKind.CRASH, durationMillis));
  }

  /** Schedules {@link #killMonitor} for any node, in the workload or soon after it. */
  void scheduleMonitorKill(RandomGenerator random) {
    SimulatedDatabase database = run.databases.get(random.nextInt(run.databases.size()));
    int nodeIndex = random.nextInt(database.nodeCount);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        random.nextLong(run.configuration.duration().toMillis() + 4_000),
        () -> killMonitor(database.getNode(nodeIndex)));
  }

  /** Kills the monitor of {@code node}, which keeps running until its agent kills it. */
  void killMonitor(SimulatedNode node) {
    if (node != null && node.isAlive()) {
      startFailure(
          Victim.NODE,
          FailureKind.CRASH,
          node.machine,
          0,
          on -> {
            if (on) {
              node.monitorKillMillis = simulator.getNowMillis();
              unmonitoredNodes.add(node);
            }
          });
    }
  }

  /** Schedules a failure of the last node's machine or agent, which may hide its defect. */
  void scheduleFailureNearDefect(SimulatedDatabase database) {
    FailureKind kind =
        simulator.drawElement(
            List.of(
                FailureKind.CRASH,
                FailureKind.HANG,
                FailureKind.PARTITION,
                FailureKind.BROKEN_ROUTE));
    boolean hitsAgent = kind != FailureKind.BROKEN_ROUTE && simulator.drawBoolean(0.3);
    int durationMillis = drawDuration();
    boolean hasTakeover = simulator.drawBoolean(0.3);
    Runnable action =
        () -> {
          if (hasTakeover) {
            simulator.scheduleAction(
                simulator.drawInteger(0, 3_000),
                () -> injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0));
          }
          SimulatedNode node = database.getNode(database.defectiveNodeIndex);
          if (node != null && hitsAgent) {
            injectProcessFailure(Victim.AGENT, node.machine.getAgent(), kind, durationMillis);
          } else if (node != null) {
            injectMachineFailure(node.machine, kind, durationMillis);
          }
        };
    if (simulator.drawBoolean(0.6)) {
      scheduleInSweep(action);
    } else {
      run.scheduleInPhase(
          RunPhase.RUNNING,
          Math.max(0, database.defectDelayMillis + simulator.drawInteger(-2_000, 7_000)),
          action);
    }
  }

  /** Schedules a permanent failure of each of two machines on which one fault is in effect. */
  void scheduleFailuresDuringFault() {
    int durationMillis = (int) run.configuration.duration().toMillis();
    run.scheduleInPhase(
        RunPhase.RUNNING,
        simulator.drawInteger(durationMillis / 2, durationMillis - 2_000),
        this::injectFailuresDuringFault);
  }

  private void injectFailuresDuringFault() {
    runDuringFault(
        2,
        machines -> {
          injectMachineFailure(machines.getFirst(), FailureKind.CRASH, PERMANENT);
          injectMachineFailure(
              machines.getLast(),
              simulator.drawElement(List.of(FailureKind.FAILING_UNDO, FailureKind.BROKEN_ROUTE)),
              PERMANENT);
        });
  }

  /** Passes the machines of the next fault that is in effect on at least {@code minCount}. */
  private void runDuringFault(int minCount, Consumer<List<SimulatedMachine>> action) {
    for (long faultId : run.listEffectiveFaultIds()) {
      List<SimulatedMachine> machines =
          run.fleet.machines.stream()
              .filter(machine -> run.getHost(machine) != null)
              .filter(machine -> run.getHost(machine).listEffectiveFaultIds().contains(faultId))
              .toList();
      if (machines.size() >= minCount) {
        action.accept(machines);
        return;
      }
    }
    if (run.getPhase() == RunPhase.RUNNING && run.isActive()) {
      simulator.scheduleAction(SimulatedFleet.TICK_MILLIS, () -> runDuringFault(minCount, action));
    }
  }

  /** Keeps the agent of a fault in the first 20 s from healing it for over two minutes. */
  void scheduleLongStuckFault() {
    run.scheduleInPhase(
        RunPhase.RUNNING, simulator.drawInteger(0, 20_000), this::injectLongStuckFault);
  }

  private void injectLongStuckFault() {
    int durationMillis = simulator.drawInteger(130_000, 170_000);
    runDuringFault(
        1,
        machines ->
            injectMachineFailure(
                machines.getLast(),
                simulator.drawElement(List.of(FailureKind.FAILING_UNDO, FailureKind.BROKEN_ROUTE)),
                durationMillis));
  }

  /** Schedules a takeover, or the death of the whole harness, at some step of the sweep. */
  void scheduleTakeoverInSweep() {
    Victim victim = simulator.drawBoolean(0.7) ? Victim.COORDINATOR : Victim.HARNESS;
    scheduleInSweep(() -> injectFailure(victim, FailureKind.CRASH, 0));
  }

  private SimulatedMachine drawMachine(Role role) {
    return simulator.drawElement(
        run.fleet.machines.stream()
            .filter(machine -> role == null || machine.roles.contains(role))
            .toList());
  }

  private void scheduleAtRandom(Runnable action) {
    if (simulator.drawBoolean(0.15)) {
      scheduleInSweep(action);
      return;
    }
    RunPhase phase =
        simulator.drawBoolean(0.3)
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
    run.scheduleInPhase(phase, simulator.drawInteger(0, phaseMillis), action);
  }

  /** The later steps exist only if appends are missing, and follow many similar ones. */
  private void scheduleInSweep(Runnable action) {
    Runnable delayed = () -> simulator.scheduleAction(simulator.drawInteger(0, 600), action);
    if (simulator.drawBoolean(0.25)) {
      run.history.scheduleAfterConfirmations(
          simulator.drawInteger(1, simulator.drawBoolean(0.5) ? 1 : 12), delayed);
    } else {
      int maxCount = simulator.drawElement(List.of(4, 12, 60)) * run.databases.size();
      run.history.scheduleAfterSweepTransactions(simulator.drawInteger(1, maxCount), delayed);
    }
  }

  /** Makes a random one of the current {@code victim}s fail, if there is one. */
  void injectFailure(Victim victim, FailureKind kind, int durationMillis) {
    if (victim == Victim.MACHINE) {
      injectMachineFailure(drawMachine(null), kind, durationMillis);
      return;
    }
    List<? extends SimulatedProcess> candidates = listCandidates(victim);
    if (!candidates.isEmpty()) {
      injectProcessFailure(victim, simulator.drawElement(candidates), kind, durationMillis);
    }
  }

  private void injectProcessFailure(
      Victim victim, SimulatedProcess process, FailureKind kind, int durationMillis) {
    if (kind == FailureKind.PARTITION && isLocal()) {
      return;
    }
    Consumer<Boolean> toggle =
        switch (kind) {
          case CRASH ->
              on -> {
                if (on && victim == Victim.HARNESS) {
                  killHarness();
                }
                process.killProcess();
              };
          case HANG -> on -> process.hung = on;
          default ->
              victim == Victim.WORKER
                  ? on -> process.machine.workersCutOff = on
                  : on -> process.isolated = on;
        };
    startFailure(victim, kind, process.machine, durationMillis, toggle);
  }

  private boolean isLocal() {
    return run.fleet.layout == SimulatedFleet.Layout.LOCAL;
  }

  private void killHarness() {
    killProcesses(SimulatedSupervisor.class);
    killProcesses(SimulatedCoordinator.class);
    if (isLocal()) {
      killProcesses(SimulatedAgent.class);
    }
  }

  private void killProcesses(Class<? extends SimulatedProcess> type) {
    run.fleet.listProcesses(type).forEach(SimulatedProcess::killProcess);
  }

  private List<? extends SimulatedProcess> listCandidates(Victim victim) {
    return switch (victim) {
      case COORDINATOR, STANDBY, HARNESS ->
          run.fleet.listProcesses(SimulatedCoordinator.class).stream()
              .filter(process -> process.isActive() == (victim != Victim.STANDBY))
              .toList();
      case AGENT, MACHINE -> run.fleet.listProcesses(SimulatedAgent.class);
      case RECORDER -> run.fleet.listProcesses(SimulatedRecorders.RecorderProcess.class);
      case WORKER -> run.fleet.listProcesses(SimulatedWorker.class);
      case CHECKER -> run.fleet.listProcesses(SimulatedChecker.class);
      case NODE -> run.fleet.listProcesses(SimulatedNode.class);
    };
  }

  /** Fails the machine {@code name} at {@code workloadMillis} after the workload's start. */
  void scheduleMachineFailure(
      long workloadMillis, String name, FailureKind kind, int durationMillis) {
    run.scheduleInPhase(
        RunPhase.RUNNING,
        workloadMillis,
        () -> injectMachineFailure(run.fleet.getMachine(name), kind, durationMillis));
  }

  void injectMachineFailure(SimulatedMachine machine, FailureKind kind, int durationMillis) {
    boolean isImpossible =
        switch (kind) {
          // P1 holds only while at most a minority of the recorders has lost its data.
          case EMPTY_DISK ->
              isLocal() || failures.stream().anyMatch(failure -> failure.kind() == kind);
          case BROKEN_ROUTE -> machine.equals(run.fleet.coordinatorMachines.getFirst());
          case REFUSAL -> isLocal();
          default -> false;
        };
    // The repair of one of two equal failures would end the other.
    if (isImpossible || failures.stream().anyMatch(other -> overlaps(other, machine, kind))) {
      return;
    }
    Consumer<Boolean> toggle =
        switch (kind) {
          case CRASH, EMPTY_DISK ->
              on -> {
                if (on) {
                  machine.cutPower();
                  if (kind == FailureKind.EMPTY_DISK) {
                    machine.eraseDisk();
                  }
                } else {
                  machine.restorePower();
                }
              };
          case HANG -> on -> machine.hung = on;
          case PARTITION -> on -> machine.isolated = on;
          case LOW_SPACE -> on -> run.fleet.machines.forEach(each -> each.lowSpace = on);
          case FULL_DISK -> on -> run.fleet.machines.forEach(each -> each.diskFull = on);
          case FAILING_UNDO -> on -> machine.undoFails = on;
          case REFUSAL -> machine::setRefusal;
          case BROKEN_ROUTE ->
              on ->
                  machine.unreachableMachine = on ? run.fleet.coordinatorMachines.getFirst() : null;
        };
    startFailure(Victim.MACHINE, kind, machine, durationMillis, toggle);
  }

  private boolean overlaps(InjectedFailure other, SimulatedMachine machine, FailureKind kind) {
    return other.victim() == Victim.MACHINE
        && other.machine().equals(machine)
        && getEndMillis(other) >= simulator.getNowMillis()
        && (other.kind() == kind
            || (other.cutsPower()
                && (kind == FailureKind.CRASH || kind == FailureKind.EMPTY_DISK)));
  }

  private void startFailure(
      Victim victim,
      FailureKind kind,
      SimulatedMachine machine,
      int durationMillis,
      Consumer<Boolean> toggle) {
    if (repairMillis != Long.MAX_VALUE) {
      return;
    }
    InjectedFailure failure =
        new InjectedFailure(
            victim, kind, run.getPhase(), simulator.getNowMillis(), machine, durationMillis);
    simulator.addTrace("injected " + failure);
    failures.add(failure);
    toggle.accept(true);
    Runnable repair =
        () -> {
          simulator.addTrace("repaired " + failure);
          toggle.accept(false);
        };
    pendingRepairs.add(repair);
    if (durationMillis != PERMANENT) {
      simulator.scheduleAction(
          durationMillis,
          () -> {
            if (pendingRepairs.remove(repair)) {
              repair.run();
            }
          });
    }
  }

  /** Ends every failure, and cancels those that have not begun. */
  void repairAll() {
    repairMillis = Math.min(repairMillis, simulator.getNowMillis());
    pendingRepairs.forEach(Runnable::run);
    pendingRepairs.clear();
  }
}
