package io.isoproof.run.outcome;

import io.isoproof.checker.CheckResult;
import io.isoproof.history.Timing;
import io.isoproof.proof.ProofTransaction;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.schedule.FaultKind;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The first interruption after which a correct database may lack data. Later transactions can show
 * that nothing was lost, but prove no anomaly.
 *
 * @param timeMillisByCluster by the index of each cluster at risk, the coordinator's wall clock
 *     before the interrupted nodes started again
 */
record DataLossRisk(int clusterCount, Map<Integer, Long> timeMillisByCluster, String reason) {
  /** Allows for the difference between the wall clocks of the coordinator and of a worker. */
  private static final Duration WALL_CLOCK_TOLERANCE = Duration.ofSeconds(5);

  /**
   * A test that plans to crash some number of nodes claims that the database survives that many.
   */
  static Optional<DataLossRisk> findRisk(TestConfiguration configuration, RunLog log) {
    List<ScheduledFault> schedule = configuration.generateSchedule();
    TestConfiguration.DatabaseSection database = configuration.database();
    List<String> nodeNames = configuration.listProcessNames(TargetRole.DATABASE);
    Set<String> stoppedNodes = new HashSet<>();
    Map<Integer, Long> timeMillisByCluster = new HashMap<>();
    String firstReason = null;
    for (ControlRecord.DatabaseInterrupted interruption : log.getInterruptions()) {
      stoppedNodes.addAll(interruption.stoppedNodes());
      IntStream.range(0, database.countClusters())
          .filter(
              index ->
                  interruption.dataExposed()
                      || database.selectClusterPart(nodeNames, index).stream()
                              .filter(stoppedNodes::contains)
                              .count()
                          > countToleratedNodes(schedule, index))
          .forEach(index -> timeMillisByCluster.putIfAbsent(index, interruption.timeMillis()));
      if (firstReason == null && !timeMillisByCluster.isEmpty()) {
        firstReason = interruption.reason();
      }
    }
    return Optional.ofNullable(firstReason)
        .map(reason -> new DataLossRisk(database.countClusters(), timeMillisByCluster, reason));
  }

  private static int countToleratedNodes(List<ScheduledFault> schedule, int clusterIndex) {
    return schedule.stream()
        .map(ScheduledFault::specification)
        .filter(fault -> fault.kind() == FaultKind.CRASH && fault.role() == TargetRole.DATABASE)
        .filter(fault -> fault.cluster() == 0 || fault.cluster() == clusterIndex + 1)
        .mapToInt(fault -> Math.max(1, fault.targets().size()))
        .max()
        .orElse(0);
  }

  /** Returns {@code result} without the proofs that need a later transaction. */
  CheckResult discardLaterProofs(CheckResult result) {
    return result.filterProofs(
        proof -> proof.transactions().stream().noneMatch(this::isLater), formatDoubt());
  }

  String formatDoubt() {
    return "The database's data changed after an unplanned interruption (%s), which is no proof of a defect."
        .formatted(reason);
  }

  private boolean isLater(ProofTransaction transaction) {
    Long timeMillis =
        timeMillisByCluster.get(
            clusterCount == 1 ? 0 : ProofClusters.computeClusterIndex(transaction));
    if (timeMillis == null) {
      return false;
    }
    Timing timing = transaction.timing();
    return transaction.sweep()
        || TimeUnit.MICROSECONDS.toMillis(timing.wallStartMicros() + timing.latencyMicros())
            >= timeMillis - WALL_CLOCK_TOLERANCE.toMillis();
  }
}
