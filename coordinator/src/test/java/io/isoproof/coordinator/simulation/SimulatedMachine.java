package io.isoproof.coordinator.simulation;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.protocol.RunEnd;
import io.isoproof.run.log.RunLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/** A machine with its processes and its disk. Like systemd, it keeps its agent running. */
final class SimulatedMachine {
  private static final long WALL_CLOCK_ORIGIN_MILLIS = 1_800_000_000_000L;

  /** A scenario's failure inside the agent. */
  interface AgentHook {
    void runHook() throws IOException;
  }

  final Simulator simulator;
  final SimulatedFleet fleet;
  final String name;

  /** Empty for a machine without an agent. */
  final List<Role> roles;

  /** The agent's directory. */
  final Map<String, SimulatedRunHost> runHostsById = new LinkedHashMap<>();

  /** The ends of runs in the agent's directory. */
  List<RunEnd> runEnds = List.of();

  int wallClockOffsetMillis;

  /** How much longer its agent's reports take than other messages. */
  int reportDelayMillis;

  /** How long the route to the nodes takes to open for its first search for primaries. */
  int firstPacketDelayMillis;

  boolean hung;
  boolean isolated;
  boolean workersCutOff;
  boolean checkerCutOff;
  boolean checkerHasGaps;
  boolean lowSpace;
  boolean diskFull;
  boolean undoFails;

  /** Whether it fails to start workers and checkers. */
  boolean refusesWork;

  /** Whether an outside manager reaps its nodes, so that they have no exit codes. */
  boolean hidesExitCodes;

  /** Whether the main process of a node that starts now does not own the node's port. */
  boolean startsWrappers;

  /** Whether a foreign process listens on the port of its node. */
  boolean nodePortInUse;

  /** The extra time that each reply of the agent takes to arrive, as after a slow node command. */
  ToIntFunction<AgentRequest<?>> replyDelayMillis = _ -> 0;

  /** How long each of its new worker processes uses CPU time before it does any work. */
  int workerStartupMillis;

  /** How long its checker takes from the seal to its results. */
  int finalCheckMillis;

  /** The run log in the last results that its checker wrote, or null. */
  RunLog resultLog;

  /** Runs before its agent handles a request to stop a node. */
  AgentHook beforeStopRequest = () -> {};

  /** Runs after its agent has stopped a node, and before that records the result. */
  Runnable beforeStopResult = () -> {};

  /** Runs after each of its agent's side effects on a node, and around each undo log entry. */
  Runnable aroundAgentEffect = () -> {};

  /** The one machine to which it has no route, or null. */
  SimulatedMachine unreachableMachine;

  /** It has routes only to machines with the same index. */
  int partitionIndex;

  private final List<SimulatedProcess> processes = new ArrayList<>();
  private SimulatedAgent agent;
  private boolean powered = true;
  private int powerLossCount;
  private long lastPid;
  private long firstPacketMillis = Long.MAX_VALUE;

  SimulatedMachine(SimulatedFleet fleet, String name, List<Role> roles) {
    this.fleet = fleet;
    this.name = name;
    this.roles = roles;
    simulator = fleet.simulator;
    wallClockOffsetMillis = simulator.drawInteger(-50, 50);
  }

  /** Returns the new process's ID. */
  long addProcess(SimulatedProcess process) {
    processes.add(process);
    return ++lastPid;
  }

  List<SimulatedProcess> listProcesses() {
    return processes.stream().filter(SimulatedProcess::isAlive).toList();
  }

  /** Returns the monotonic clock of the machine's agent and worker processes. */
  long getClockMillis() {
    return fleet.simulator.getNowMillis() + name.hashCode();
  }

  SimulatedAgent getAgent() {
    return agent;
  }

  long getWallTimeMillis() {
    return WALL_CLOCK_ORIGIN_MILLIS + simulator.getNowMillis() + wallClockOffsetMillis;
  }

  boolean isPowered() {
    return powered;
  }

  boolean hasRoute(SimulatedMachine other) {
    return equals(other)
        || (isOnline()
            && other.isOnline()
            && partitionIndex == other.partitionIndex
            && !other.equals(unreachableMachine)
            && !equals(other.unreachableMachine));
  }

  /** Starts to open the route to the nodes, and returns the rest of its delay. */
  long openRoute() {
    firstPacketMillis = Math.min(firstPacketMillis, simulator.getNowMillis());
    return Math.max(0, firstPacketMillis + firstPacketDelayMillis - simulator.getNowMillis());
  }

  boolean isOnline() {
    return powered && !hung && !isolated;
  }

  void processTick() {
    if (!powered || hung) {
      return;
    }
    processes.removeIf(process -> !process.isAlive());
    if (!roles.isEmpty() && (agent == null || !agent.isAlive())) {
      processes.stream()
          .filter(process -> process.usesPipes() && process.isRunning())
          .forEach(process -> process.exitProcess(0));
      agent = new SimulatedAgent(this);
    }
    // A tick may add processes.
    for (int index = 0; index < processes.size(); index++) {
      processes.get(index).runTick();
    }
  }

  void setRefusal(boolean refuses) {
    refusesWork = refuses;
    listProcesses().stream()
        .filter(process -> refuses && process.usesPipes())
        .forEach(SimulatedProcess::killProcess);
  }

  int getPowerLossCount() {
    return powerLossCount;
  }

  void cutPower() {
    powered = false;
    powerLossCount++;
    for (SimulatedProcess process : listProcesses()) {
      process.lostPower = true;
      process.killProcess();
    }
    runHostsById.values().forEach(SimulatedRunHost::discardRules);
  }

  void eraseDisk() {
    runHostsById.clear();
    runEnds = List.of();
  }

  void restorePower() {
    powered = true;
  }

  @Override
  public String toString() {
    return name;
  }
}
