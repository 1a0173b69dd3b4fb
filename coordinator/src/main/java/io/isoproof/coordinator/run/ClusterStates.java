package io.isoproof.coordinator.run;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.run.log.ClusterStartEnded;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.ServerDescribed;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** How far the start-up of each cluster has come. Owned by the event loop. */
public final class ClusterStates {
  private final RunContext context;
  private final BitSet startedIndexes = new BitSet();
  private final Map<Integer, String> failuresByIndex = new HashMap<>();

  ClusterStates(RunContext context) {
    this.context = context;
  }

  /** Adopts the start-ups that {@code predecessorLog} shows as ended. */
  public void restoreStates(RunLog predecessorLog) {
    for (int index = 0; index < context.countClusters(); index++) {
      int clusterIndex = index;
      startedIndexes.set(index, predecessorLog.isClusterStarted(index));
      predecessorLog
          .findStartFailure(index)
          .ifPresent(failure -> failuresByIndex.put(clusterIndex, failure));
    }
  }

  /** Returns whether the cluster takes part in the workload, the faults and the sweep. */
  public boolean isStarted(int clusterIndex) {
    return startedIndexes.get(clusterIndex);
  }

  public boolean isAnyStarted() {
    return !startedIndexes.isEmpty();
  }

  public boolean hasFailed(int clusterIndex) {
    return failuresByIndex.containsKey(clusterIndex);
  }

  public Optional<String> findFailure(int clusterIndex) {
    return Optional.ofNullable(failuresByIndex.get(clusterIndex));
  }

  /** Takes effect once it is durable, so that no successor sets up a cluster that has data. */
  public void logStart(int clusterIndex) {
    context
        .log()
        .appendRecord(
            new ClusterStartEnded(context.getWallTimeMillis(), clusterIndex, null),
            () -> startedIndexes.set(clusterIndex, !hasFailed(clusterIndex)));
    context
        .loop()
        .handleCompletion(
            context.database().describeServer(clusterIndex, listNodeAgents(clusterIndex)),
            facts ->
                context
                    .log()
                    .appendRecord(
                        new ServerDescribed(context.getWallTimeMillis(), clusterIndex, facts)),
            error ->
                context.printMessage(
                    "the report will lack the database's version: "
                        + context.database().redactSecrets(EventLoop.describeError(error))));
  }

  /** Returns none for a local run, whose agent has the coordinator's options. */
  private List<AgentDescription> listNodeAgents(int clusterIndex) {
    if (!context.host().getManifest().usesFleet()) {
      return List.of();
    }
    return context.listNodeLocations(clusterIndex).stream()
        .map(node -> node.agent())
        .distinct()
        .flatMap(name -> context.fleet().findAgent(name).stream())
        .map(AgentSession::getDescription)
        .toList();
  }

  public void logFailure(int clusterIndex, String failure) {
    String reason = context.database().redactSecrets(failure);
    failuresByIndex.put(clusterIndex, reason);
    context
        .log()
        .appendRecord(new ClusterStartEnded(context.getWallTimeMillis(), clusterIndex, reason));
  }
}
