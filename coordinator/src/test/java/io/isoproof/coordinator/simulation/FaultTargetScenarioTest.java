package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.config.HealthSection;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The targets that depend on the cluster's state, in a simulated run of 120 s. */
class FaultTargetScenarioTest {
  private static final int DURATION_SECONDS = 120;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  private SimulatedRun startRun(ScheduleOptions schedule, int nodeCount) {
    var options = new SimulatedRun.TestOptions(false, true, false, HealthSection.DEFAULT, null);
    return new SimulatedRun(
        fleet,
        SimulatedRun.createConfiguration(1, DURATION_SECONDS, 2, schedule, 1, options, nodeCount),
        DatabaseDefect.NONE);
  }

  private void awaitValidRun(SimulatedRun run) {
    run.awaitEnd();
    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(RunOutcome.Kind.VALID);
  }

  @Test
  void secondariesAreTheOtherNodesThanThePrimary() {
    List<ScheduledFault> faults = new ArrayList<>();
    for (TargetSelector selector : List.of(TargetSelector.PRIMARIES, TargetSelector.SECONDARIES)) {
      faults.add(
          new ScheduledFault(
              10_000,
              2_000,
              new FaultSpecification(FaultTypes.CLOCK_OFFSET, TargetRole.DATABASE, selector)));
    }
    SimulatedRun run =
        startRun(new ScheduleOptions(List.of(), Duration.ZERO, Duration.ZERO, faults), 3);
    awaitValidRun(run);

    List<FaultRecord> records = run.readLog().getFaults();
    assertThat(records.getLast().specification().selector()).isEqualTo(TargetSelector.SECONDARIES);
    assertThat(records)
        .flatMap(fault -> fault.specification().targets())
        .containsExactlyInAnyOrder("n1", "n2", "n3");
  }

  @ParameterizedTest
  @CsvSource({"3, 2", "5, 2", "5, 3"})
  void randomFaultsOverlapWhileAMajorityKeepsRunning(int nodeCount, int concurrency) {
    ScheduleOptions defaults = ScheduleOptions.DEFAULT;
    SimulatedRun run =
        startRun(
            new ScheduleOptions(
                defaults.randomFaults(),
                defaults.interval(),
                defaults.duration(),
                List.of(),
                false,
                concurrency),
            nodeCount);
    List<Long> runningCounts = new ArrayList<>();
    List<Long> faultCounts = new ArrayList<>();
    for (long millis = 0; millis < 1_000 * DURATION_SECONDS; millis += 250) {
      run.scheduleInPhase(
          RunPhase.RUNNING,
          millis,
          () -> {
            runningCounts.add(
                IntStream.range(0, nodeCount)
                    .filter(index -> run.databases.getFirst().getNode(index).isRunning())
                    .count());
            faultCounts.add(run.listEffectiveFaultIds().stream().distinct().count());
          });
    }
    awaitValidRun(run);

    assertThat(runningCounts).allMatch(count -> count > nodeCount / 2);
    assertThat(faultCounts)
        .contains(0L, (long) concurrency)
        .allMatch(count -> count <= concurrency);
  }
}
