package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.generator.Rotation;
import io.isoproof.workload.shape.Shape;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A fleet run of the built-in shapes, in the simulator. */
class RotationScenarioTest {
  /** Exceeds the simulated delay of a request, which shifts a worker's clock of the workload. */
  private static final long TOLERANCE_MILLIS = 300;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, true);
  private final SimulatedRun run =
      new SimulatedRun(
          fleet,
          SimulatedRun.replaceShapes(
              SimulatedRun.createConfiguration(1, 90, 2, ScheduleOptions.NONE),
              Shape.listBuiltInShapes(1)),
          DatabaseDefect.NONE);
  private final WorkloadOptions options = run.configuration.workload().options();
  private final Set<String> observedStreamIds = new HashSet<>();
  private final Set<String> observedShapeNames = new HashSet<>();

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void workersKeepTheSameTurnAfterARestartATakeoverAndAMove() {
    FailureInjector injector = new FailureInjector(run);
    fleet.getMachine("coordinator-2").wallClockOffsetMillis = 5_000;
    run.recentKeyCount = 12;
    run.scheduleInPhase(RunPhase.RUNNING, 0, () -> observeShapes(0));
    run.scheduleInPhase(RunPhase.RUNNING, 3_000, () -> getWorker().killProcess());
    run.scheduleInPhase(
        RunPhase.RUNNING,
        12_000,
        () ->
            injector.injectMachineFailure(
                fleet.getMachine("coordinator-1"), FailureKind.CRASH, FailureInjector.PERMANENT));
    run.scheduleInPhase(
        RunPhase.RUNNING,
        55_000,
        () ->
            injector.injectMachineFailure(
                getWorker().machine, FailureKind.CRASH, FailureInjector.PERMANENT));

    run.awaitEnd();

    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(Kind.VALID);
    assertThat(run.readLog().getCoordinatorStarts()).hasSize(2);
    assertThat(observedStreamIds).hasSize(4);
    assertThat(observedShapeNames).containsOnly("standard", "hot", "observer", "index", "random");
    assertThat(run.database.reads.listUnreadKeys()).isEmpty();
  }

  private SimulatedWorker getWorker() {
    return fleet.listProcesses(SimulatedWorker.class).getFirst();
  }

  /** Compares each transaction from {@code firstRank} on with the turn at the true time. */
  private void observeShapes(int firstRank) {
    long elapsedMillis = simulator.getNowMillis() - run.getStartMillis(RunPhase.RUNNING);
    int endRank = run.history.transactions.size();
    for (RecordedTransaction transaction : run.history.transactions.subList(firstRank, endRank)) {
      Optional<String> name = options.findShapeName(transaction.microOperations().getFirst().key());
      if (transaction.sweepKind() == SweepKind.NONE && name.isPresent()) {
        assertThat(name.get())
            .isIn(
                findShapeName(elapsedMillis - TOLERANCE_MILLIS),
                findShapeName(elapsedMillis + TOLERANCE_MILLIS));
        observedShapeNames.add(name.get());
        observedStreamIds.add(transaction.id().split(":", -1)[0]);
      }
    }
    if (elapsedMillis < 89_000) {
      simulator.scheduleAction(50, () -> observeShapes(endRank));
    }
  }

  private String findShapeName(long workloadMillis) {
    return new Rotation(options, run.configuration.seed()).findTurn(workloadMillis).shape().name();
  }
}
