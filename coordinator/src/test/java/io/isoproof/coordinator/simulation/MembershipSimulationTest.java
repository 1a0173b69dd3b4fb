package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.protocol.Role;
import io.isoproof.api.FaultType;
import io.isoproof.api.support.WipeFault;
import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.coordinator.simulation.SimulatedMembership.RemoveMemberFault;
import io.isoproof.coordinator.simulation.SimulatedMembership.Step;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.config.HealthSection;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.HealthCheck;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The life cycle of faults that remove nodes. {@link SimulatedMembership} has the invariants. */
class MembershipSimulationTest {
  private static final int SCHEDULE_COUNT = Integer.getInteger("isoproof.runScheduleCount", 60);
  private static final long FIRST_SEED = Long.getLong("isoproof.firstRunSeed", 0);
  private static final FaultType WIPE = new WipeFault();
  private static final FaultType REMOVE_MEMBER = new RemoveMemberFault();

  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, true);
  private SimulatedRun run;

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  private static FaultType selectType(String kind) {
    return kind.equals(WIPE.getName()) ? WIPE : REMOVE_MEMBER;
  }

  private static ScheduledFault createFault(
      int startSecond, int endSecond, FaultType type, String node) {
    return new ScheduledFault(
        1_000L * startSecond,
        1_000L * (endSecond - startSecond),
        new FaultSpecification(type, TargetRole.DATABASE, TargetSelector.NAMED)
            .withTargets(TargetSelector.NAMED, List.of(node)));
  }

  private void startRun(DatabaseDefect defect, HealthSection health, ScheduledFault... faults) {
    run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(
                1,
                60,
                2,
                new ScheduleOptions(List.of(), Duration.ZERO, Duration.ZERO, List.of(faults)),
                1,
                new SimulatedRun.TestOptions(true, true, false, health, null)),
            defect);
    run.customFaultTypes.addAll(List.of(WIPE, REMOVE_MEMBER));
  }

  private void startRun(ScheduledFault... faults) {
    startRun(DatabaseDefect.NONE, HealthSection.DEFAULT, faults);
  }

  private List<FaultRecord> awaitFaults(RunOutcome.Kind... expectedKinds) {
    run.awaitEnd();
    assertThat(run.findOutcome().orElseThrow().kind())
        .as(simulator::formatTrace)
        .isIn((Object[]) expectedKinds);
    return run.readLog().getFaults();
  }

  @ParameterizedTest
  @ValueSource(strings = {"wipe", "remove-member"})
  void nodeCountsAsDownUntilItsOwnCopyShowsALaterAppend(String kind) {
    FaultType type = selectType(kind);
    startRun(
        createFault(10, 12, type, "n3"),
        createFault(20, 22, type, "n1"),
        createFault(40, 42, type, "n3"));
    run.database.lagMillis = 15_000;

    List<FaultRecord> faults = awaitFaults(RunOutcome.Kind.VALID);

    assertThat(faults).map(FaultRecord::effective).containsExactly(true, false, true);
    assertThat(faults.getFirst().healedAtMillis() - faults.getFirst().appliedAtMillis())
        .isGreaterThanOrEqualTo(17_000);
    assertThat(faults.get(1).detail()).contains("would be no minority");
  }

  @Test
  void crashThatOutlastsAWipeDoesNotEndTheWaitForTheRejoin() {
    startRun(createFault(10, 12, WIPE, "n3"), createFault(11, 20, FaultTypes.CRASH, "n3"));

    assertThat(awaitFaults(RunOutcome.Kind.VALID)).allMatch(FaultRecord::effective);
    assertThat(run.database.membership.listAbsentNodes()).isEmpty();
  }

  @Test
  void dataIsKeptWhileAnotherVoterLags() {
    startRun(createFault(10, 12, WIPE, "n1"));
    run.database.lagMillis = 1_000;

    assertThat(awaitFaults(RunOutcome.Kind.UNKNOWN).getFirst().detail())
        .endsWith("its data was kept, because n3 lacks an append from after the stop");
    assertThat(run.database.membership.erasureCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "wipe, HANGS_AFTER_RESTART",
    "wipe, STALLED_REPLICA",
    "remove-member, STALLED_REPLICA"
  })
  void nodeThatNeverRejoinsFailsConvergence(String kind, DatabaseDefect defect) {
    startRun(defect, HealthSection.DEFAULT, createFault(10, 12, selectType(kind), "n3"));

    assertThat(awaitFaults(RunOutcome.Kind.UNHEALTHY).getFirst().listUnjoinedNodes())
        .containsExactly("n3");
    assertThat(run.checkStoredHistory().run().health())
        .filteredOn(HealthCheck::hasFailed)
        .map(check -> check.name() + " " + check.node())
        .containsExactly("convergence n3");
  }

  @Test
  void nodeThatNeverRejoinsIsAStuckFaultWithoutTheCheck() {
    startRun(
        DatabaseDefect.STALLED_REPLICA,
        new HealthSection(true, false, null, List.of()),
        createFault(10, 12, WIPE, "n3"));

    assertThat(awaitFaults(RunOutcome.Kind.STUCK_FAULT).getFirst().detail())
        .contains("n3 has not rejoined");
  }

  @Test
  void removalThatCannotBeUndoneIsStuckButBlocksNoLaterRun() {
    startRun(createFault(10, 58, REMOVE_MEMBER, "n1"));
    run.scheduleInPhase(RunPhase.RUNNING, 55_000, run.database::hangDefectiveNode);

    FaultRecord fault =
        awaitFaults(RunOutcome.Kind.UNKNOWN, RunOutcome.Kind.STUCK_FAULT).getFirst();

    assertThat(fault.state()).isEqualTo(FaultState.STUCK);
    assertThat(fault.undoCommand()).isNotNull();
    startRun();
    awaitFaults(RunOutcome.Kind.VALID);
  }

  @ParameterizedTest
  @EnumSource
  void memberIsBackWhicheverStepTheAgentDiesIn(Step step) {
    interruptStep(
        step,
        machine -> {
          machine.getAgent().killProcess();
          throw new Simulator.ProcessKilled();
        });
  }

  @ParameterizedTest
  @EnumSource
  void memberIsBackWhicheverStepTheCoordinatorDiesIn(Step step) {
    interruptStep(
        step,
        _ -> new FailureInjector(run).injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0));
  }

  private void interruptStep(Step step, Consumer<SimulatedMachine> failure) {
    startRun(
        createFault(5, 7, WIPE, "n1"),
        createFault(20, 22, REMOVE_MEMBER, "n2"),
        createFault(35, 37, WIPE, "n3"),
        createFault(45, 47, REMOVE_MEMBER, "n1"));
    AtomicBoolean hasFailed = new AtomicBoolean();
    run.database.membership.stepListener =
        (reachedStep, machine) -> {
          if (reachedStep == step && !hasFailed.getAndSet(true)) {
            failure.accept(machine);
          }
        };

    assertThat(awaitFaults(RunOutcome.Kind.VALID))
        .allMatch(fault -> fault.state() == FaultState.HEALED);
    assertThat(hasFailed).isTrue();
    assertThat(run.database.membership.listAbsentNodes()).isEmpty();
  }

  @Test
  void noScheduleBlamesACorrectDatabaseOrLeavesANodeOutUnreported() {
    Map<String, Long> countsByOutcome =
        LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULE_COUNT)
            .parallel()
            .mapToObj(MembershipSimulationTest::runSchedule)
            .collect(Collectors.groupingBy(label -> label, TreeMap::new, Collectors.counting()));

    System.out.println(countsByOutcome);
    assertThat(countsByOutcome.keySet()).noneMatch(label -> label.startsWith("seed"));
  }

  @Test
  void nodeThatHasNeverBeenReadyIsNotRemoved() {
    assertThat(runSchedule(5_000_963)).doesNotStartWith("seed");
  }

  @ParameterizedTest
  @ValueSource(longs = {6_000_124, 6_000_333})
  void nodeThatIsLostBeforeItHasRejoinedIsAwaitedWhenItReturns(long seed) {
    assertThat(runSchedule(seed)).startsWith("VALID");
  }

  /** Returns the outcome, or the seed and its violation. */
  private static String runSchedule(long seed) {
    Simulator simulator = new Simulator(seed);
    SimulatedFleet.Layout layout = simulator.drawElement(List.of(SimulatedFleet.Layout.values()));
    try (SimulatedFleet fleet =
        new SimulatedFleet(
            simulator,
            layout,
            layout != SimulatedFleet.Layout.LOCAL && simulator.drawBoolean(0.5))) {
      SimulatedRun run = startRandomRun(fleet, seed);
      FailureInjector injector = new FailureInjector(run);
      scheduleFailures(run, injector);
      run.awaitEnd();
      injector.repairAll();
      run.awaitEnd();
      run.healRun();
      run.observer.stopSampling();
      return checkOutcome(run, injector);
    } catch (AssertionError e) {
      if (SCHEDULE_COUNT == 1) {
        System.out.println(simulator.formatTrace());
      }
      return "seed %d: %s%n".formatted(seed, e.getMessage());
    }
  }

  private static SimulatedRun startRandomRun(SimulatedFleet fleet, long seed) {
    Simulator simulator = fleet.simulator;
    int nodeCount = simulator.drawElement(List.of(3, 3, 5));
    if (fleet.layout == SimulatedFleet.Layout.DEDICATED) {
      fleet.addMachines("extra-node-", nodeCount - SimulatedDatabase.NODE_COUNT, Role.NODE);
    }
    List<FaultSpecification> faults =
        Stream.of(
                WIPE,
                REMOVE_MEMBER,
                simulator.drawElement(
                    List.of(FaultTypes.CRASH, FaultTypes.PAUSE, FaultTypes.PARTITION)))
            .map(type -> new FaultSpecification(type, TargetRole.DATABASE, TargetSelector.ANY))
            .toList();
    SimulatedRun run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(
                seed,
                30,
                2,
                new ScheduleOptions(
                    faults,
                    Duration.ofSeconds(2),
                    Duration.ofMillis(1_500),
                    List.of(),
                    false,
                    simulator.drawInteger(1, 2)),
                1,
                SimulatedRun.TestOptions.DEFAULT,
                nodeCount),
            DatabaseDefect.NONE);
    run.customFaultTypes.addAll(List.of(WIPE, REMOVE_MEMBER));
    run.database.recoveryMillis = simulator.drawElement(List.of(0, 0, 1_000, 6_000));
    run.database.lagMillis = simulator.drawElement(List.of(0, 0, 0, 4_000));
    return run;
  }

  private static void scheduleFailures(SimulatedRun run, FailureInjector injector) {
    Simulator simulator = run.simulator;
    switch (simulator.drawInteger(0, 5)) {
      case 0 -> injector.scheduleMachineLoss(Role.NODE);
      case 1 -> injector.scheduleReboot();
      case 2 ->
          run.scheduleInPhase(RunPhase.RUNNING, simulator.drawInteger(0, 30_000), run::requestStop);
      default -> {
        for (int count = simulator.drawInteger(0, 3); count > 0; count--) {
          injector.scheduleRandomFailure();
        }
      }
    }
  }

  private static String checkOutcome(SimulatedRun run, FailureInjector injector) {
    assertThat(run.outcomes)
        .as("a correct database is never blamed")
        .map(RunOutcome::kind)
        .doesNotContain(RunOutcome.Kind.INVALID, RunOutcome.Kind.UNHEALTHY);
    RunOutcome.Kind kind = run.findOutcome().map(RunOutcome::kind).orElse(RunOutcome.Kind.UNKNOWN);
    if (injector.failures.isEmpty()) {
      assertThat(run.readLog().getStuckFaults()).as("stuck faults without a failure").isEmpty();
      assertThat(run.database.membership.listAbsentNodes()).as("absent nodes").isEmpty();
    }
    if (kind == RunOutcome.Kind.VALID || kind == RunOutcome.Kind.STUCK_FAULT) {
      assertThat(run.database.membership.listAbsentNodes())
          .as("each node is back, or is reported as lost or stuck")
          .allMatch(
              node ->
                  run.readLog().getExemptNodes().isLost(node)
                      || run.readLog().getStuckFaults().stream()
                          .anyMatch(fault -> fault.listStuckNodes().contains(node)));
    }
    return kind + (run.database.membership.erasureCount > 0 ? " after a wipe" : "");
  }
}
