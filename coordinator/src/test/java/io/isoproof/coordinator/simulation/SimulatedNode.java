package io.isoproof.coordinator.simulation;

import io.isoproof.run.log.RunPhase;
import java.time.Duration;

/** One incarnation of a database node. Even its readiness check needs a quorum. */
final class SimulatedNode extends SimulatedProcess {
  private static final int PANIC_EXIT_CODE = 2;
  private static final int TERMINATED_EXIT_CODE = 143;

  final SimulatedDatabase database;
  final int index;

  /** Whether it never serves. */
  boolean broken;

  /** When another process killed its monitor while it ran, or -1. */
  long monitorKillMillis = -1;

  /** Whether its main process does not own its port. */
  final boolean isWrapped;

  /** What it has printed. */
  String output = "";

  /** The version with which it was started, or null for the test file's. */
  String upgradedVersion;

  private long checkedMillis = Long.MAX_VALUE;
  private final SimulatedRun run;
  private final long recoveredMillis;
  private final RestartExit restartExit;

  SimulatedNode(
      SimulatedMachine machine,
      String name,
      SimulatedRun run,
      SimulatedDatabase database,
      int recoveryMillis) {
    super(machine, name);
    this.run = run;
    this.database = database;
    index = parseIndex(name);
    isWrapped = machine.startsWrappers;
    recoveredMillis = simulator.getNowMillis() + recoveryMillis;
    boolean isFirstRestart =
        index == database.defectiveNodeIndex
            && database.getNode(index) != null
            && run.getPhase() == RunPhase.RUNNING
            && !database.hasNodeExited;
    restartExit = isFirstRestart ? run.restartExit : RestartExit.NONE;
  }

  static int parseIndex(String nodeName) {
    return Integer.parseInt(nodeName.substring(nodeName.indexOf('n') + 1)) - 1;
  }

  @Override
  void processTick() {
    if (broken) {
      database.brokenMillis = simulator.getNowMillis();
    }
    if ((broken && database.defect == DatabaseDefect.EXITS_AFTER_RESTART)
        || (failsInRecovery() && simulator.getNowMillis() >= recoveredMillis)) {
      exitWithoutRequest(
          run.restartExit == RestartExit.DECLARED_IN_RECOVERY
              ? SimulatedDatabase.NORMAL_EXIT_CODE
              : 1);
    }
    database.copyLog(this);
  }

  void exitWithoutRequest(int exitCode) {
    simulator.addTrace("%s exits with code %d".formatted(name, exitCode));
    database.hasNodeExited = true;
    if (monitorKillMillis < 0) {
      database.unrequestedExits.add(
          new SimulatedDatabase.Exit(
              simulator.getNowMillis(), machine.hidesExitCodes ? -1 : exitCode, isKnownReady()));
    }
    exitProcess(exitCode);
  }

  private boolean failsInRecovery() {
    return database.defect == DatabaseDefect.NONE
        && (restartExit == RestartExit.DECLARED_IN_RECOVERY
            || restartExit == RestartExit.UNDECLARED_IN_RECOVERY);
  }

  /** Notes that a transaction of the workload has committed through this node. */
  void observeCommit() {
    if (restartExit == RestartExit.AT_FIRST_COMMIT && hasDefect(DatabaseDefect.NODE_EXIT)) {
      database.markDefect();
      database.defectDelayMillis = simulator.getNowMillis() - run.getStartMillis(RunPhase.RUNNING);
      exitWithoutRequest(PANIC_EXIT_CODE);
    }
  }

  @Override
  boolean stopProcess(Duration timeout) {
    if (isRunning() && hasDefect(DatabaseDefect.LOGS_ERROR_IN_SHUTDOWN)) {
      database.markDefect();
    }
    if (isRunning() && hasDefect(DatabaseDefect.PANICS_IN_SHUTDOWN)) {
      database.markDefect();
      database.hasNodeExited = true;
      exitProcess(PANIC_EXIT_CODE);
      return true;
    }
    if (isRunning() && hasDefect(DatabaseDefect.HANGS_IN_SHUTDOWN)) {
      database.markDefect();
      killProcess();
      return false;
    }
    // An injected hang of a node ends long before the timeout.
    exitProcess(simulator.drawBoolean(0.5) ? 0 : TERMINATED_EXIT_CODE);
    return true;
  }

  boolean hasDefect(DatabaseDefect defect) {
    return database.defect == defect && index == database.defectiveNodeIndex;
  }

  void markChecked() {
    checkedMillis = Math.min(checkedMillis, simulator.getNowMillis());
  }

  boolean hasPassedCheck() {
    return checkedMillis != Long.MAX_VALUE;
  }

  /** Returns whether a readiness check has succeeded, and its agent has had time to learn that. */
  boolean isKnownReady() {
    long sinceMillis = simulator.getNowMillis() - 2_500;
    return checkedMillis <= sinceMillis
        && run.observer
                .getSamples(machine)
                .agentAway()
                .measureLongestMillis(checkedMillis, simulator.getNowMillis(), false)
            >= 2_500;
  }

  boolean isServing() {
    return isRunning()
        && !broken
        && !database.membership.isRemoved(index)
        && !failsInRecovery()
        && simulator.getNowMillis() >= recoveredMillis;
  }

  /** Returns whether this node replicates with {@code peer}, which may be null or this node. */
  boolean isLinked(SimulatedNode peer) {
    return canReach(peer)
        && isServing()
        && peer.isServing()
        && (equals(peer) || !run.getHost(machine).cutsLink(name, peer.name));
  }
}
