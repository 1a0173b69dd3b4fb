package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.protocol.Role;
import io.isoproof.api.FaultType;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.config.HealthSection;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** One seed's simulation: a run with harness failures, a heal if it needs one, and the next run. */
final class RandomSchedule implements AutoCloseable {
  /**
   * What a seed draws. The seed of a regression test keeps the dimensions that it was found with.
   */
  enum Dimensions {
    BASIC,

    /** Also a {@link ScheduleVariation}. */
    VARIED,

    /** Also rotating shapes, wrappers, hidden exit codes and killed monitors. */
    ALL,

    /** Also a reader beside each node. */
    WITH_READERS,

    /** Also faults that impair a node, and random faults that overlap. */
    WITH_IMPAIRMENTS,

    /** Also slow links in place of random partitions. */
    WITH_SLOW_LINKS
  }

  static final String SKIP_LIMIT_LABEL = "a skip after the time limit";

  final Simulator simulator;

  /** What happened, in terms that are counted over many schedules. */
  final List<String> labels = new ArrayList<>();

  private final long seed;
  private final boolean hasAllDimensions;
  private final boolean usesReaders;
  private final boolean impairsNodes;
  private final FaultType linkFaultType;
  private final int faultConcurrency;
  private final int clusterCount;
  private final ScheduleVariation variation;
  private final SimulatedFleet fleet;

  RandomSchedule(long seed) {
    this(seed, Dimensions.WITH_SLOW_LINKS);
  }

  RandomSchedule(long seed, Dimensions dimensions) {
    this.seed = seed;
    hasAllDimensions = dimensions.compareTo(Dimensions.ALL) >= 0;
    usesReaders = dimensions.compareTo(Dimensions.WITH_READERS) >= 0 && seed % 4 == 1;
    impairsNodes = dimensions.compareTo(Dimensions.WITH_IMPAIRMENTS) >= 0 && seed % 5 == 2;
    linkFaultType =
        dimensions.compareTo(Dimensions.WITH_SLOW_LINKS) >= 0 && seed % 11 == 4
            ? (seed % 2 == 0 ? FaultTypes.DELAY : FaultTypes.BANDWIDTH)
            : FaultTypes.PARTITION;
    faultConcurrency =
        dimensions.compareTo(Dimensions.WITH_IMPAIRMENTS) >= 0 && seed % 7 == 3 ? 2 : 1;
    simulator = new Simulator(seed);
    variation =
        dimensions != Dimensions.BASIC
            ? ScheduleVariation.drawVariation(simulator.variationRandom)
            : ScheduleVariation.NONE;
    clusterCount = simulator.drawElement(List.of(1, 1, 1, 2, 2, 3));
    SimulatedFleet.Layout layout =
        simulator.drawBoolean(0.4)
            ? SimulatedFleet.Layout.DEDICATED
            : simulator.drawElement(List.of(SimulatedFleet.Layout.values()));
    fleet =
        new SimulatedFleet(
            simulator, layout, layout != SimulatedFleet.Layout.LOCAL && simulator.drawBoolean(0.5));
    if (layout == SimulatedFleet.Layout.DEDICATED && simulator.drawBoolean(0.6)) {
      fleet.addMachines(
          "extra-node-",
          variation.nodeCount() * clusterCount - SimulatedDatabase.NODE_COUNT,
          Role.NODE);
    }
    if (layout == SimulatedFleet.Layout.DEDICATED && simulator.drawBoolean(0.5)) {
      fleet.addMachines("spare-", 1, Role.RECORDER, Role.CHECKER);
    }
    if (simulator.drawBoolean(0.3)) {
      int maxMillis = simulator.drawElement(List.of(10_000, 3_600_000));
      fleet.machines.forEach(
          machine -> machine.wallClockOffsetMillis = simulator.drawInteger(-maxMillis, maxMillis));
    }
  }

  /** Throws {@link AssertionError} if an invariant is violated. */
  void runSchedule() {
    runSchedule(this::scheduleFailures);
  }

  /** As {@link #runSchedule()}, with the failures of {@code failureScheduler}. */
  void runSchedule(BiConsumer<SimulatedRun, FailureInjector> failureScheduler) {
    double supervisionDraw = hasAllDimensions ? simulator.supervisionRandom.nextDouble() : 1;
    boolean hasWrappers = supervisionDraw < 0.01;
    for (SimulatedMachine machine : fleet.machines) {
      machine.startsWrappers = hasWrappers;
      machine.hidesExitCodes = !hasWrappers && supervisionDraw < 0.05;
    }
    SimulatedRun run =
        new RandomTest(simulator, fleet, clusterCount, variation, linkFaultType)
            .startRun(
                seed,
                /* rotatesShapes= */ hasAllDimensions && seed % 3 == 0,
                impairsNodes,
                faultConcurrency);
    run.usesReaders = usesReaders;
    FailureInjector injector = new FailureInjector(run);
    failureScheduler.accept(run, injector);
    if (hasAllDimensions && simulator.supervisionRandom.nextDouble() < 0.04) {
      injector.scheduleMonitorKill(simulator.supervisionRandom);
    }
    if (simulator.drawBoolean(0.04)) {
      run.scheduleInPhase(RunPhase.RUNNING, simulator.drawInteger(0, 16_000), run::requestStop);
    }
    run.awaitEnd();
    injector.repairAll();
    run.awaitEnd();
    simulator.sleepMillis(simulator.drawInteger(0, 3_000));
    if (run.needsHeal() && simulator.drawBoolean(0.3)) {
      replaceData(run);
    }
    boolean healed = run.healRun();
    run.observer.stopSampling();
    ReferenceModel truth = new ReferenceModel(run, injector, healed);
    boolean isExact = new OutcomeOracle(run, truth).checkOutcomes();
    if (new ExpectedCoverage(truth).listExcusedSkips().size()
        < truth.log.getSkippedFaults().size()) {
      labels.add(SKIP_LIMIT_LABEL);
    }
    injector.failures.forEach(
        failure -> labels.add(formatLabel(failure.victim(), failure.kind(), failure.phase())));
    labels.add(
        "outcome "
            + run.findOutcome().map(outcome -> outcome.kind().name()).orElse("NOT_STARTED")
            + (healed ? " after heal" : "")
            + (isExact ? ", the only one permitted" : ""));
    fleet.machines.forEach(machine -> machine.startsWrappers = false);
    if (!injector.failures.isEmpty() || simulator.drawBoolean(0.2)) {
      checkNextRun(run);
    }
  }

  private void scheduleFailures(SimulatedRun run, FailureInjector injector) {
    if (variation.isLong() && simulator.variationRandom.nextBoolean()) {
      injector.scheduleLongStuckFault();
    }
    if (run.databases.stream()
        .anyMatch(database -> database.defect == DatabaseDefect.LOSES_WRITES_IN_REBOOT)) {
      injector.scheduleReboot();
    }
    SimulatedDatabase database = simulator.drawElement(run.databases);
    if ((database.defect != DatabaseDefect.NONE || database.lagMillis > 0)
        && simulator.drawBoolean(0.25)) {
      injector.scheduleFailureNearDefect(database);

      return;
    }
    int draw = simulator.drawInteger(0, 99);
    if (draw < 15) {
      injector.scheduleMachineLoss(null);
    } else if (draw < 25) {
      for (int count = simulator.drawInteger(1, 3); count > 0; count--) {
        injector.scheduleMachineLoss(Role.NODE);
      }
    } else if (draw < 30) {
      injector.scheduleReboot();
    } else if (draw < 42) {
      injector.scheduleTakeoverInSweep();
    } else if (draw < 85) {
      for (int count = simulator.drawElement(List.of(1, 1, 1, 1, 1, 2, 2, 3, 5));
          count > 0;
          count--) {
        injector.scheduleRandomFailure();
      }
    } else if (draw < 90) {
      injector.scheduleFailuresDuringFault();
    }
  }

  /** Another user takes over one cluster of a run whose workers have ended. */
  private void replaceData(SimulatedRun run) {
    fleet.listProcesses(SimulatedWorker.class).forEach(SimulatedProcess::killProcess);
    simulator.drawElement(run.databases).replaceData();
  }

  static String formatLabel(
      FailureInjector.Victim victim, FailureInjector.FailureKind kind, RunPhase phase) {
    return victim + " " + kind + " while " + phase;
  }

  private void checkNextRun(SimulatedRun previous) {
    simulator.addTrace("the next run starts");
    SimulatedRun next =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(
                seed,
                3,
                1,
                ScheduleOptions.NONE,
                1,
                new SimulatedRun.TestOptions(false, true, false, HealthSection.DEFAULT, null)),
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
