package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.history.SweepKind;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.ClusterSwept.NodeResult;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.HealthCheck;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;

/**
 * The end of a fleet run of 30 s, in the simulator. Defects are in the last cluster's last node.
 */
abstract class SweepScenario {
  static final int PERMANENT = FailureInjector.PERMANENT;

  final Simulator simulator = new Simulator(1);
  final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);
  SimulatedRun run;
  FailureInjector injector;

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  /** Starts one cluster for each of {@code defects}, with one worker process each. */
  void startRun(DatabaseDefect... defects) {
    startRun(ScheduleOptions.NONE, defects);
  }

  void startRun(ScheduleOptions faults, DatabaseDefect... defects) {
    fleet.addMachines("shared-", 3 * (defects.length - 1), Role.NODE);
    run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(1, 30, defects.length, faults, defects.length),
            List.of(defects));
    injector = new FailureInjector(run);
  }

  ClusterSwept awaitOutcome(Kind expectedKind) {
    run.awaitEnd();
    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(expectedKind);
    return run.readLog().listSweeps().getLast();
  }

  void assertStatuses(ClusterSwept result, Status... expectedStatuses) {
    assertThat(result.nodes())
        .as(simulator::formatTrace)
        .extracting(NodeResult::status)
        .containsExactly(expectedStatuses);
  }

  HealthCheck.Status getConvergenceStatus() {
    return run.checkStoredHistory().run().health().stream()
        .filter(check -> check.name().equals("convergence"))
        .findFirst()
        .orElseThrow()
        .status();
  }

  void failNodeMachine(String nodeName, FailureKind kind, int durationMillis) {
    run.readLog().findRunStart().orElseThrow().placement().nodes().stream()
        .filter(node -> node.name().equals(nodeName))
        .forEach(
            node ->
                injector.injectMachineFailure(
                    fleet.getMachine(node.agent()), kind, durationMillis));
  }

  void crashCoordinator() {
    injector.injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0);
  }

  void runWhen(BooleanSupplier condition, Runnable action) {
    if (condition.getAsBoolean()) {
      action.run();
    } else {
      simulator.scheduleAction(10, () -> runWhen(condition, action));
    }
  }

  void runWhenLagIsLogged(Runnable action) {
    run.scheduleInPhase(
        RunPhase.SWEEPING,
        0,
        () ->
            runWhen(
                () ->
                    run.readLog().listSweeps().getLast().nodes().stream()
                        .anyMatch(node -> node.status() == Status.LAGGING),
                action));
  }

  long countConfirmations() {
    return run.history.transactions.stream()
        .filter(transaction -> transaction.sweepKind() == SweepKind.CONCLUSIVE)
        .count();
  }

  long measureMillisToEnd(ClusterSwept result) {
    return result.timeMillis() - getPhaseStartMillis(RunPhase.HEALING);
  }

  long getPhaseStartMillis(RunPhase phase) {
    return run.readLog().getPhases().stream()
        .filter(start -> start.phase() == phase)
        .findFirst()
        .orElseThrow()
        .timeMillis();
  }
}
