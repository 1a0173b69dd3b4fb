package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.FaultKind;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** One seed's simulation: a run with harness failures, a heal if it needs one, and the next run. */
final class RandomSchedule implements AutoCloseable {
  final Simulator simulator;

  /** What happened, in terms that are counted over many schedules. */
  final List<String> labels = new ArrayList<>();

  private final long seed;
  private final int clusterCount;
  private final SimulatedFleet fleet;

  RandomSchedule(long seed) {
    this(seed, 1);
  }

  RandomSchedule(long seed, int clusterCount) {
    this.clusterCount = clusterCount;
    this.seed = seed;
    simulator = new Simulator(seed);
    SimulatedFleet.Layout layout = simulator.drawElement(List.of(SimulatedFleet.Layout.values()));
    fleet =
        new SimulatedFleet(
            simulator, layout, layout != SimulatedFleet.Layout.LOCAL && simulator.drawBoolean(0.5));
  }

  /** Throws {@link AssertionError} if an invariant is violated. */
  void runSchedule() {
    DatabaseDefect defect =
        simulator.drawBoolean(0.5)
            ? DatabaseDefect.NONE
            : simulator.drawElement(
                List.of(
                    DatabaseDefect.ANOMALY,
                    DatabaseDefect.LOST_WRITE,
                    DatabaseDefect.COMMITS_ONLY_AT_FIRST,
                    DatabaseDefect.HANGS_AFTER_RESTART,
                    DatabaseDefect.EXITS_AFTER_RESTART,
                    DatabaseDefect.NODE_EXIT,
                    DatabaseDefect.STALLED_REPLICA));
    TestConfiguration configuration =
        SimulatedRun.createConfiguration(
            seed,
            simulator.drawInteger(16, 24),
            clusterCount * simulator.drawInteger(1, 3),
            drawFaults(defect),
            clusterCount);
    simulator.addTrace(
        "%s fleet, database defect %s, duration %s"
            .formatted(fleet.layout, defect, configuration.duration()));
    SimulatedRun run = new SimulatedRun(fleet, configuration, defect);
    FailureInjector injector = new FailureInjector(run);
    for (int count = simulator.drawElement(List.of(0, 1, 1, 1, 1, 1, 2, 2, 3, 5));
        count > 0;
        count--) {
      injector.scheduleRandomFailure();
    }
    if (simulator.drawBoolean(0.05)) {
      run.scheduleInPhase(RunPhase.RUNNING, simulator.drawInteger(0, 16_000), run::requestStop);
    }
    run.awaitEnd();
    injector.repairAll();
    run.awaitEnd();
    simulator.sleepMillis(simulator.drawInteger(0, 3_000));
    boolean healed = run.healRun();
    new OutcomeOracle(run, injector.failures, healed).checkOutcomes();
    injector.failures.forEach(
        failure -> labels.add(formatLabel(failure.victim(), failure.kind(), failure.phase())));
    labels.add(
        "outcome "
            + run.findOutcome().map(outcome -> outcome.kind().name()).orElse("NOT_STARTED")
            + (healed ? " after heal" : ""));
    checkNextRun(run);
  }

  static String formatLabel(
      FailureInjector.Victim victim, FailureInjector.FailureKind kind, RunPhase phase) {
    return victim + " " + kind + " while " + phase;
  }

  private ScheduleOptions drawFaults(DatabaseDefect defect) {
    List<ScheduledFault> fixedFaults = new ArrayList<>();
    if (defect.expectedKind == RunOutcome.Kind.STUCK_FAULT) {
      fixedFaults.add(
          drawTimes(
              new FaultSpecification(FaultKind.CRASH, TargetRole.DATABASE, TargetSelector.ONE)
                  .withTargets(
                      TargetSelector.NAMED, List.of(SimulatedDatabase.DEFECTIVE_NODE_NAME))));
    }
    if (simulator.drawBoolean(0.4)) {
      TargetRole role = simulator.drawElement(List.of(TargetRole.values()));
      FaultKind kind =
          simulator.drawElement(
              Stream.of(FaultKind.CRASH, FaultKind.PAUSE, FaultKind.PARTITION)
                  .filter(role::supportsKind)
                  .toList());
      fixedFaults.add(
          drawTimes(
              new FaultSpecification(
                  kind,
                  role,
                  role == TargetRole.DATABASE ? TargetSelector.MAJORITY : TargetSelector.ONE)));
    }
    return new ScheduleOptions(
        simulator.drawBoolean(0.8) ? ScheduleOptions.DEFAULT.randomFaults() : List.of(),
        Duration.ofSeconds(3),
        Duration.ofMillis(1_500),
        fixedFaults);
  }

  private ScheduledFault drawTimes(FaultSpecification specification) {
    return new ScheduledFault(
        simulator.drawInteger(2_000, 15_000), simulator.drawInteger(500, 4_000), specification);
  }

  private void checkNextRun(SimulatedRun previous) {
    simulator.addTrace("the next run starts");
    SimulatedRun next =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(seed, 3, 1, ScheduleOptions.NONE),
            DatabaseDefect.NONE);
    next.awaitEnd();
    assertThat(next.findOutcome().map(RunOutcome::kind))
        .as("the next run's outcome")
        .contains(RunOutcome.Kind.VALID);
    assertThat(previous.listEffectiveFaultIds())
        .as("the faults that outlast the next run")
        .isEmpty();
    assertThat(previous.streamHosts().anyMatch(SimulatedRunHost::hasLiveProcess))
        .as("a process outlasts the next run")
        .isFalse();
  }

  @Override
  public void close() {
    fleet.close();
  }
}
