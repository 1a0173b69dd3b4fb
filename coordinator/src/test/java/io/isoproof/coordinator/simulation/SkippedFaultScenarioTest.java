package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.RunPhase;
import io.isoproof.run.schedule.ScheduleOptions;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Simulated runs in which the coordinator's own readiness check fails just before a random fault.
 */
class SkippedFaultScenarioTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);
  private final SimulatedRun run =
      new SimulatedRun(
          fleet,
          SimulatedRun.createConfiguration(
              1,
              20,
              1,
              new ScheduleOptions(
                  ScheduleOptions.DEFAULT.randomFaults(),
                  Duration.ofSeconds(5),
                  Duration.ofSeconds(3),
                  List.of())),
          DatabaseDefect.NONE);

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void brokenRouteOfTheCoordinatorSkipsNoFault() {
    assertThat(
            listSkippedIds(
                node -> node.machine.unreachableMachine = fleet.getMachine("coordinator-1")))
        .as(simulator::formatTrace)
        .doesNotContain(1);
  }

  @Test
  void nodeThatIsNoLongerReadySkipsTheFault() {
    assertThat(listSkippedIds(node -> node.hung = true)).as(simulator::formatTrace).contains(1);
  }

  private List<Integer> listSkippedIds(Consumer<SimulatedNode> failure) {
    run.scheduleInPhase(
        RunPhase.RUNNING,
        run.configuration.generateSchedule().getFirst().startMillis() - 700,
        () -> failure.accept(run.database.getNode(2)));
    run.awaitEnd();
    return run.readLog().getSkippedFaults().stream().map(skip -> skip.faultId()).toList();
  }
}
