package io.isoproof.coordinator.simulation;

import java.time.Duration;

/** One incarnation of a process. */
abstract class SimulatedProcess {
  static final int KILLED_EXIT_CODE = 137;

  final Simulator simulator;
  final SimulatedMachine machine;
  final String name;
  final long pid;

  /** Whether its agent has suspended it. */
  boolean suspended;

  /** Whether it makes no progress, for a reason that no agent knows of. */
  boolean hung;

  /** Whether it answers nothing, although its timers use CPU time. */
  boolean blocked;

  /** Whether it exchanges no packets with any other process. */
  boolean isolated;

  /** Whether a power loss ended it. */
  boolean lostPower;

  private final long readyMillis;
  private Integer exitCode;

  /** An idle process uses 1. */
  int cpuMillisPerTick = 1;

  private long cpuMillis;

  SimulatedProcess(SimulatedMachine machine, String name) {
    this.machine = machine;
    this.name = name;
    simulator = machine.simulator;
    readyMillis = simulator.getNowMillis() + simulator.drawInteger(100, 900);
    pid = machine.addProcess(this);
  }

  /** Does the periodic work of a running process. */
  abstract void processTick();

  /** Receives a line on the standard input. */
  void receiveMessage(Object message) {
    throw new AssertionError(name + " has no input, but got " + message);
  }

  /** Returns whether the process exits when its standard input ends. */
  boolean usesPipes() {
    return false;
  }

  /** Asks it to stop, and returns whether it exited within {@code timeout} or had to be killed. */
  boolean stopProcess(Duration timeout) {
    boolean responds = isRunning();
    exitProcess(responds ? 0 : KILLED_EXIT_CODE);
    return responds;
  }

  final void runTick() {
    if (isRunning()) {
      cpuMillis += cpuMillisPerTick;
      processTick();
    }
  }

  final boolean isAlive() {
    return exitCode == null;
  }

  final boolean isRunning() {
    return exitCode == null
        && !suspended
        && !hung
        && !machine.hung
        && simulator.getNowMillis() >= readyMillis;
  }

  /** Returns whether packets pass between the two, even if a process is dead. */
  final boolean hasRoute(SimulatedProcess other) {
    return !isolated && !other.isolated && machine.hasRoute(other.machine);
  }

  /** Returns whether {@code other}, which may be null, answers this process. */
  boolean canReach(SimulatedProcess other) {
    return other != null && other.isRunning() && !other.blocked && hasRoute(other);
  }

  final int getExitCode() {
    return exitCode;
  }

  final long getCpuMillis() {
    return cpuMillis;
  }

  final void exitProcess(int code) {
    if (exitCode == null) {
      exitCode = code;
      isolated = false;
    }
  }

  final void killProcess() {
    exitProcess(KILLED_EXIT_CODE);
  }

  @Override
  public String toString() {
    return name + " on " + machine.name;
  }
}
