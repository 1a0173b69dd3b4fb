package io.isoproof.coordinator.simulation;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.api.Node;
import io.isoproof.coordinator.run.DatabaseAccess;
import io.isoproof.core.config.RunAssignment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A coordinator's plugin calls. Some readiness checks of a node that is not ready never return. */
record SimulatedDatabaseAccess(
    SimulatedProcess coordinator, List<SimulatedDatabase> databases, RunAssignment assignment)
    implements DatabaseAccess {
  /** The plugin declares an exit with this output normal, whatever its code. */
  static final String NORMAL_EXIT_OUTPUT = "the donor has left";

  @Override
  public RunAssignment getAssignment() {
    return assignment;
  }

  @Override
  public String redactSecrets(String text) {
    return text;
  }

  @Override
  public boolean isNormalExit(String node, int exitCode, String description) {
    return exitCode == SimulatedDatabase.NORMAL_EXIT_CODE
        || description.contains(NORMAL_EXIT_OUTPUT);
  }

  @Override
  public List<String> getCrashLogPatterns(String node) {
    return coordinator.machine.fleet.runsById.get(assignment.runId()).hasCrashPatterns
        ? List.of("signal 11")
        : List.of();
  }

  @Override
  public Duration getStopTimeout(String node) {
    return Duration.ofSeconds(20);
  }

  @Override
  public List<List<String>> getVoterGroups(int clusterIndex) {
    return List.of(assignment.listNodes(clusterIndex).stream().map(Node::name).toList());
  }

  @Override
  public CompletableFuture<List<String>> findUnreadableNodes(int clusterIndex) {
    return answerLater(
        assignment.listNodes(clusterIndex).stream()
            .filter(
                node ->
                    databases
                        .get(clusterIndex)
                        .isUnreadable(assignment.toClusterNode(node).index()))
            .map(Node::name)
            .toList());
  }

  @Override
  public CompletableFuture<Boolean> checkReadiness(Node node) {
    SimulatedDatabase database = databases.get(assignment.computeClusterIndex(node));
    boolean ready = database.checkReadiness(coordinator, assignment.toClusterNode(node).index());
    boolean hangs = !ready && coordinator.simulator.drawBoolean(0.01);
    database.hungChecks.addSample(coordinator.simulator.getNowMillis(), hangs);
    return hangs ? new CompletableFuture<>() : answerLater(ready);
  }

  @Override
  public CompletableFuture<Boolean> setUpCluster(int clusterIndex) {
    return databases.get(clusterIndex).setUpTables(coordinator)
        ? answerLater(true)
        : coordinator.simulator.failLater(100);
  }

  @Override
  public CompletableFuture<Map<String, String>> describeServer(
      int clusterIndex, List<AgentDescription> nodeAgents) {
    return new CompletableFuture<>(); // No step of a run may wait for it.
  }

  @Override
  public CompletableFuture<Boolean> tearDownDatabase() {
    return answerLater(true);
  }

  @Override
  public CompletableFuture<List<String>> findPrimaries(int clusterIndex) {
    int index = databases.get(clusterIndex).findPrimary(coordinator);
    return answerLater(
        coordinator.machine.openRoute(),
        index < 0 ? List.of() : List.of(assignment.listNodes(clusterIndex).get(index).name()));
  }

  @Override
  public CompletableFuture<Boolean> closeDatabase() {
    return CompletableFuture.completedFuture(true);
  }

  private <T> CompletableFuture<T> answerLater(T value) {
    return answerLater(0, value);
  }

  private <T> CompletableFuture<T> answerLater(long extraDelayMillis, T value) {
    return coordinator.simulator.completeLater(
        extraDelayMillis + coordinator.simulator.drawInteger(1, 50), value);
  }
}
