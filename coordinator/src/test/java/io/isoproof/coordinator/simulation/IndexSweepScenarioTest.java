package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.ClusterSwept.NodeResult;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.workload.shape.IndexShape;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexSweepScenarioTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, true);
  private final SimulatedRun run =
      new SimulatedRun(
          fleet,
          SimulatedRun.replaceShapes(
              SimulatedRun.createConfiguration(1, 10, 2, ScheduleOptions.NONE),
              List.of(new IndexShape())),
          DatabaseDefect.NONE);

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @CsvSource({"50000, VALID, PASSED", "70000, UNHEALTHY, FAILED"})
  void indexHasTheRecoveryTimeoutToAgreeWithItsTable(
      int staleMillis, Kind expectedKind, Status expectedStatus) {
    AtomicLong firstReadMillis = new AtomicLong(Long.MAX_VALUE);
    run.database.hasStaleIndex =
        nodeIndex -> {
          long nowMillis = simulator.getNowMillis();
          return nodeIndex == 1
              && nowMillis - firstReadMillis.accumulateAndGet(nowMillis, Math::min) < staleMillis;
        };

    run.awaitEnd();

    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(expectedKind);
    ClusterSwept result =
        (ClusterSwept)
            run.recorders.getRecords().stream()
                .filter(ClusterSwept.class::isInstance)
                .toList()
                .getLast();
    assertThat(result.nodes())
        .map(NodeResult::status)
        .containsExactly(Status.PASSED, expectedStatus, Status.PASSED);
    assertThat(result.nodes().get(1).detail())
        .isEqualTo(expectedKind == Kind.VALID ? "lacks no append" : "has a stale index, after 60s");
  }
}
