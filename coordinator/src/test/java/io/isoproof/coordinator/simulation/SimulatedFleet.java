package io.isoproof.coordinator.simulation;

import io.isoproof.agent.protocol.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The machines of one simulation, and the runs that use them in turn. */
final class SimulatedFleet implements AutoCloseable {
  static final int TICK_MILLIS = 200;

  /** How roles are spread over machines. */
  enum Layout {
    /** A local run. */
    LOCAL,
    /** Four machines with every role. The first two also have the coordinator and the standby. */
    SHARED,
    /** Three recorder machines, three node machines, two worker machines and two coordinators. */
    DEDICATED
  }

  final Simulator simulator;
  final Layout layout;
  final List<SimulatedMachine> machines = new ArrayList<>();
  final List<SimulatedMachine> coordinatorMachines;
  final Map<String, SimulatedRun> runsById = new LinkedHashMap<>();
  final List<SimulatedConnection> connections = new ArrayList<>();

  /** The coordinator that has opened its port on each machine. It may have died since. */
  final Map<SimulatedMachine, SimulatedCoordinator> listenersByMachine = new HashMap<>();

  SimulatedFleet(Simulator simulator, Layout layout, boolean hasStandby) {
    this.simulator = simulator;
    this.layout = layout;
    switch (layout) {
      case LOCAL, SHARED ->
          addMachines(
              "machine-",
              layout == Layout.LOCAL ? 1 : 4,
              Role.RECORDER,
              Role.CHECKER,
              Role.NODE,
              Role.WORKER);
      case DEDICATED -> {
        addMachines("coordinator-", hasStandby ? 2 : 1);
        addMachines("recorder-", 3, Role.RECORDER, Role.CHECKER);
        addMachines("node-", 3, Role.NODE);
        addMachines("worker-", 2, Role.WORKER);
      }
    }
    coordinatorMachines = List.copyOf(machines.subList(0, hasStandby ? 2 : 1));
    processTick();
  }

  void addMachines(String prefix, int count, Role... roles) {
    for (int number = 1; number <= count; number++) {
      machines.add(new SimulatedMachine(this, prefix + number, List.of(roles)));
    }
  }

  private void processTick() {
    connections.removeIf(SimulatedConnection::pollClosure);
    machines.forEach(SimulatedMachine::processTick);
    simulator.scheduleAction(TICK_MILLIS, this::processTick);
  }

  @Override
  public void close() {
    machines.forEach(SimulatedMachine::cutPower);
    simulator.close();
  }

  SimulatedMachine getMachine(String name) {
    return machines.stream().filter(machine -> machine.name.equals(name)).findFirst().orElseThrow();
  }

  <T extends SimulatedProcess> List<T> listProcesses(Class<T> type) {
    return machines.stream()
        .flatMap(machine -> machine.listProcesses().stream())
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }
}
