package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Stops of n3 that use their whole stop timeout. */
class SlowStopScenarioTest {
  private static final int STOP_MILLIS = 20_000;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);
  private final SimulatedMachine machine = fleet.getMachine("node-3");
  private long healedMillis;

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  private SimulatedRun awaitValidRun(ScheduledFault... faults) {
    var schedule = new ScheduleOptions(List.of(), Duration.ZERO, Duration.ZERO, List.of(faults));
    var run =
        new SimulatedRun(
            fleet, SimulatedRun.createConfiguration(1, 60, 2, schedule), DatabaseDefect.NONE);
    run.awaitEnd();
    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(RunOutcome.Kind.VALID);
    return run;
  }

  @Test
  void finalStopMayUseItsTimeoutBeforeTheAgentTimeoutBegins() {
    machine.replyDelayMillis =
        request ->
            request instanceof AgentRequest.StopProcess stop && stop.name().equals("n3")
                ? STOP_MILLIS + 15_000
                : 0;

    assertThat(awaitValidRun().readLog().getNodeTimeline().listUnobserved()).isEmpty();
  }

  @Test
  void restartMayUseItsTimeoutBeforeTheHealTimeoutBegins() {
    machine.replyDelayMillis =
        request -> {
          if (request instanceof AgentRequest.ApplyFault) {
            // The start takes 70 s of the 80 s that timeouts.heal and timeouts.recovery allow.
            healedMillis = simulator.getNowMillis() + STOP_MILLIS + 70_000;
            return STOP_MILLIS;
          }
          return request instanceof AgentRequest.HealFault
              ? (int) Math.max(0, healedMillis - simulator.getNowMillis())
              : 0;
        };
    var restart =
        new FaultSpecification(FaultTypes.RESTART, TargetRole.DATABASE, TargetSelector.NAMED)
            .withTargets(TargetSelector.NAMED, List.of("n3"));

    SimulatedRun run = awaitValidRun(new ScheduledFault(5_000, 1_000, restart));

    assertThat(run.readLog().getFaults()).singleElement().matches(FaultRecord::effective);
    assertThat(simulator.formatTrace()).contains("fault 1 healed").doesNotContain("stuck");
  }
}
