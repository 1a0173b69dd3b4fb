package io.isoproof.run.incident;

import static java.util.Objects.requireNonNullElse;

import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.NodeInterval;
import io.isoproof.run.log.NodeState;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.TargetRole;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fault that took effect in a cluster, or an unplanned stop of one of its nodes. Times are wall
 * times.
 *
 * @param faultId null for an unplanned stop, as is {@code faultKind}
 * @param nodes the nodes that it targets. Empty for a fault of the workers
 * @param endMillis {@link #NO_END} if it never ended
 */
record Disruption(
    @Nullable Integer faultId,
    @Nullable String faultKind,
    String description,
    List<String> nodes,
    long startMillis,
    long endMillis) {
  static final long NO_END = Long.MAX_VALUE / 2;

  /**
   * Omits the faults of recorders, checkers, coordinators and agents, which no node or client
   * observes.
   */
  static List<Disruption> listDisruptions(RunLog log, WorkloadPeriod period, int clusterIndex) {
    TestConfiguration configuration =
        log.findRunStart().map(start -> start.configuration()).orElse(null);
    if (configuration == null || clusterIndex >= configuration.database().countClusters()) {
      return List.of();
    }
    List<String> nodes =
        configuration
            .database()
            .selectClusterPart(configuration.listProcessNames(TargetRole.DATABASE), clusterIndex);
    List<String> workers =
        configuration
            .database()
            .selectClusterPart(configuration.listProcessNames(TargetRole.WORKER), clusterIndex);
    List<Disruption> disruptions = new ArrayList<>();
    for (FaultRecord fault : log.getFaults()) {
      FaultSpecification specification = fault.specification();
      boolean isOfNodes = specification.role() == TargetRole.DATABASE;
      if (fault.effective()
          && (isOfNodes
              ? specification.computeClusterIndex() == clusterIndex
              : specification.role() == TargetRole.WORKER
                  && specification.targets().stream().anyMatch(workers::contains))) {
        disruptions.add(
            new Disruption(
                fault.id(),
                specification.kind(),
                specification.formatDescription(),
                isOfNodes ? specification.targets() : List.of(),
                fault.computeStartMillis(),
                requireNonNullElse(fault.healedAtMillis(), NO_END)));
      }
    }
    for (String node : nodes) {
      for (NodeInterval interval : log.getNodeTimeline().listIntervals(node)) {
        if (interval.state() == NodeState.EXITED || interval.state() == NodeState.STOPPED) {
          disruptions.add(
              new Disruption(
                  null,
                  null,
                  node + " " + interval.reason(),
                  List.of(node),
                  period.startMillis() + interval.startMillis(),
                  interval.endMillis() == null
                      ? NO_END
                      : period.startMillis() + interval.endMillis()));
        }
      }
    }
    return disruptions;
  }

  /** Returns 0 if the disruption is active at {@code timeMillis}. */
  long measureDistanceMillis(long timeMillis) {
    return Math.max(0, Math.max(startMillis - timeMillis, timeMillis - endMillis));
  }
}
