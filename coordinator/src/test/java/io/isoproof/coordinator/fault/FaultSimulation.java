package io.isoproof.coordinator.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One seeded schedule of faults, crashes, takeovers and recorder outages. */
final class FaultSimulation {
  private static final int STEP_COUNT = 55;

  /** Exceeds every message delay, lease and heal timeout together. */
  private static final long QUIESCENCE_MILLIS = 40_000;

  private final SimulatedClock clock;
  private final PlantedDefect defect;
  private final SimulatedControlStreams controlStreams;
  private final Map<String, SimulatedAgent> agents = new TreeMap<>();
  private final List<SimulatedCoordinator> coordinators = new ArrayList<>();

  FaultSimulation(long seed, PlantedDefect defect) {
    this.defect = defect;
    clock = new SimulatedClock(seed);
    controlStreams = new SimulatedControlStreams(clock, defect);
    for (int index = 0; index < 3; index++) {
      agents.put("agent" + index, new SimulatedAgent(clock, controlStreams, defect));
    }
    startCoordinator();
    for (int step = 0; step < STEP_COUNT; step++) {
      runRandomStep();
      clock.advanceTime(clock.drawInteger(clock.drawInteger(2) == 0 ? 100 : 1_500));
    }
  }

  private void startCoordinator() {
    coordinators.add(new SimulatedCoordinator(clock, controlStreams, agents, defect));
    if (coordinators.size() > 2) {
      coordinators.removeFirst().crashCoordinator();
    }
  }

  private void runRandomStep() {
    SimulatedAgent agent = agents.get("agent" + clock.drawInteger(agents.size()));
    switch (clock.drawInteger(22)) {
      case 0 -> startCoordinator();
      case 1 -> {
        coordinators.getLast().crashCoordinator();
        startCoordinator();
      }
      case 2 -> controlStreams.startOutage(clock.drawInteger(3_000));
      case 3, 4 -> agent.crashAgent();
      case 5 -> {
        if (clock.drawFailure(0.1)) {
          agent.disableAgent();
        }
      }
      case 6, 7, 8 -> coordinators.getFirst().startRandomFault();
      case 9, 10 -> coordinators.getFirst().planRandomFault();
      case 11, 12, 13, 14 -> coordinators.getLast().planRandomFault();
      default -> coordinators.getLast().startRandomFault();
    }
  }

  /** Ends the run while failures go on, and checks the sealed log against the machines. */
  List<FaultRecord> finishRun() {
    FaultLog faultLog = coordinators.getLast().getFaultLog();
    faultLog.healAllFaults();
    long deadlineMillis =
        clock.getNowMillis() + SimulatedCoordinator.HEAL_TIMEOUT.toMillis() + 1_000;
    while (!faultLog.isSettled(_ -> false)) {
      assertThat(clock.getNowMillis())
          .as("time until every fault is healed or stuck")
          .isLessThan(deadlineMillis);
      clock.advanceTime(200);
    }
    List<FaultRecord> faults = controlStreams.readLog().getFaults();
    for (long millis = 0; millis < QUIESCENCE_MILLIS; millis += 2_000) {
      agents.forEach((name, agent) -> verifyAgent(name, agent, faults));
      clock.advanceTime(2_000);
    }
    return faults;
  }

  private static void verifyAgent(String name, SimulatedAgent agent, List<FaultRecord> faults) {
    for (long faultId : agent.getAppliedFaults()) {
      FaultRecord logged =
          faults.stream()
              .filter(fault -> fault.id() == faultId && fault.agents().contains(name))
              .findAny()
              .orElseThrow(
                  () -> new AssertionError("the log lacks fault " + faultId + " on " + name));
      if (agent.getPresentFaults().contains(faultId)) {
        assertThat(logged.state())
            .as("state of fault %d, which is present on %s", faultId, name)
            .isEqualTo(FaultState.STUCK);
        assertThat(logged.undoCommand()).isNotBlank();
      }
    }
  }

  /** Requests a heal while no control record can be written. */
  void healWithoutRecorders() {
    clock.disableFailures();
    controlStreams.startOutage(Integer.MAX_VALUE);
    coordinators.getLast().getFaultLog().healAllFaults();
    clock.advanceTime(QUIESCENCE_MILLIS);
    assertThat(coordinators.getLast().getFaultLog().listOpenFaults())
        .allMatch(
            fault ->
                fault.state() == FaultState.STUCK
                    && fault.agents().stream().anyMatch(name -> agents.get(name).isDisabled()));
    verifyRunningAgentsHealed();
  }

  /** Crashes every coordinator, so that only leases heal. */
  void abandonRun() {
    clock.disableFailures();
    coordinators.forEach(SimulatedCoordinator::crashCoordinator);
    clock.advanceTime(QUIESCENCE_MILLIS);
    verifyRunningAgentsHealed();
  }

  private void verifyRunningAgentsHealed() {
    assertThat(agents.values())
        .allMatch(agent -> agent.isDisabled() || agent.getPresentFaults().isEmpty());
  }
}
