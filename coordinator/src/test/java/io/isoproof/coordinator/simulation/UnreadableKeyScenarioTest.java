package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.ClusterSwept.NodeResult;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.workload.generator.KeyLayout;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sweeps of a cluster whose nodes fail the reads of single keys, in the simulator. */
class UnreadableKeyScenarioTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);

  private int pageKeyCount = SimulatedWorker.MAX_KEY_COUNT;
  private int durationSeconds = 30;
  private int queryMillis;

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  private ClusterSwept runSweep(
      DatabaseDefect defect,
      int recentKeyCount,
      BiPredicate<Integer, Long> failsRead,
      Kind expectedKind) {
    SimulatedRun run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(1, durationSeconds, 1, ScheduleOptions.NONE, 1),
            List.of(defect));
    run.recentKeyCount = recentKeyCount;
    run.pageKeyCount = pageKeyCount;
    run.queryMillis = queryMillis;
    run.database.defectDelayMillis =
        1_000L * (durationSeconds - 15); // The first keys have retired by then.
    run.database.failsRead = failsRead;
    run.awaitEnd();
    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(expectedKind);
    return run.readLog().listSweeps().getLast();
  }

  /** The silent node has reads in the task of each worker process, so both machines fail on it. */
  @Test
  void silentNodeDoesNotKeepAnotherMachineFromTryingAnUnreadableKey() {
    SimulatedRun run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(
                1, 30, 2, ScheduleOptions.NONE, 1, SimulatedRun.TestOptions.DEFAULT, 5),
            DatabaseDefect.NODE_HANGS);
    run.recentKeyCount = 2;
    run.database.failsRead = (nodeIndex, key) -> nodeIndex == 1 && key == SimulatedRun.getKey(0);

    run.awaitEnd();

    assertThat(run.readLog().listSweeps().getLast().nodes().get(1).status())
        .as(simulator::formatTrace)
        .isEqualTo(ClusterSwept.Status.FAILED);
  }

  @ParameterizedTest
  @CsvSource({
    "LOST_WRITE, 2, INVALID",
    "LOST_WRITE, 1000, INVALID",
    "NONE, 2, UNKNOWN",
    "NONE, 1000, UNKNOWN"
  })
  void keyThatNoNodeReadsIsReportedAndHidesNoLoss(
      DatabaseDefect defect, int recentKeyCount, Kind expectedKind) {
    ClusterSwept result =
        runSweep(defect, recentKeyCount, (_, key) -> key == SimulatedRun.getKey(0), expectedKind);

    assertThat(result.failure()).contains("has no node that answers");
    assertThat(result.nodes())
        .allSatisfy(
            node -> assertThat(node.detail()).contains("such as key " + SimulatedRun.getKey(0)))
        .allSatisfy(node -> assertThat(node.readKeyCount()).isPositive());
  }

  @ParameterizedTest
  @CsvSource({"LOST_WRITE, INVALID", "NONE, UNKNOWN"})
  void unreadableMarkerHidesNoLoss(DatabaseDefect defect, Kind expectedKind) {
    runSweep(defect, 2, (_, key) -> KeyLayout.isMarkerKey(key), expectedKind);
  }

  @ParameterizedTest
  @CsvSource({"LOST_WRITE, INVALID", "NONE, UNKNOWN"})
  void pagesThatNoNodeReadsHideNoLossOnALaterPage(DatabaseDefect defect, Kind expectedKind) {
    pageKeyCount = 3;

    assertThat(
            runSweep(defect, 1_000, (_, key) -> SimulatedRun.findKeyIndex(key) < 9, expectedKind)
                .failure())
        .contains("has no node that answers");
  }

  private void expectLossAfterManyUnreadableKeys() {
    durationSeconds = 240;
    queryMillis = 1_000;
    runSweep(
        DatabaseDefect.LOST_WRITE,
        1_000,
        (_, key) -> SimulatedRun.findKeyIndex(key) < 100,
        Kind.INVALID);
  }

  @Test
  void manyUnreadableKeysOnOnePageHideNoLoss() {
    expectLossAfterManyUnreadableKeys();
  }

  @Test
  void unreadablePagesThatOutlastTheRecoveryTimeoutHideNoLoss() {
    pageKeyCount = 1;
    expectLossAfterManyUnreadableKeys();
  }

  @Test
  void transientFailureOfARereadHidesNoLossAfterEveryNodeHasTimedOut() {
    AtomicInteger failureCount = new AtomicInteger();
    runSweep(
        DatabaseDefect.LOST_WRITE,
        1_000,
        (_, key) ->
            key == SimulatedRun.getKey(0)
                || (hasListedKeys() && failureCount.incrementAndGet() <= 30),
        Kind.INVALID);
  }

  @Test
  void rereadsEndIfTheDatabaseStopsAnsweringForKeysThatItHasServed() {
    pageKeyCount = 1;

    ClusterSwept result =
        runSweep(DatabaseDefect.HIDES_LAST_APPENDS, 1_000, (_, _) -> hasListedKeys(), Kind.UNKNOWN);

    assertThat(result.failure()).contains("has no node that answers");
    assertThat(result.durationMillis()).isLessThan(190_000);
  }

  private boolean hasListedKeys() {
    return fleet.runsById.values().stream()
        .anyMatch(run -> !run.history.clustersByQueryId.isEmpty());
  }

  @Test
  void keysOfARangeThatIsReadAgainAreCountedOnce() {
    ClusterSwept result =
        runSweep(
            DatabaseDefect.NONE,
            2,
            (index, key) -> index == 2 && key == SimulatedRun.getKey(0),
            Kind.UNHEALTHY);

    assertThat(result.nodes().getLast().readKeyCount()).isBetween(1L, result.keyCount() - 1);
  }

  @Test
  void lossIsProvenIfEachNodeFailsAnotherKey() {
    runSweep(
        DatabaseDefect.LOST_WRITE,
        1_000,
        (index, key) -> key == SimulatedRun.getKey(index),
        Kind.INVALID);
  }

  @Test
  void nodeThatAloneFailsAKeyIsUnhealthy() {
    ClusterSwept result =
        runSweep(
            DatabaseDefect.NONE,
            1_000,
            (index, key) -> index == 2 && key == SimulatedRun.getKey(0),
            Kind.UNHEALTHY);

    assertThat(result.nodes())
        .extracting(NodeResult::status)
        .containsExactly(Status.PASSED, Status.PASSED, Status.FAILED);
  }
}
