package io.isoproof.run.placement;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of a large run that is a run of its own, with its own agents, clusters and history.
 *
 * @param name such as {@code cell2}
 * @param firstClusterIndex the run-wide index of the first of its consecutive clusters
 * @param coordinators the cell's coordinator, then its standby
 * @param agents the names of all of the cell's agents
 * @param missingAgentCount the agents that did not join the run, if the cell lacks their roles
 * @param placement the one with which each of the cell's coordinators starts, so that any can
 *     replace the first. Null in a stored run whose cells placed themselves
 */
public record Cell(
    String name,
    String runId,
    int firstClusterIndex,
    int clusterCount,
    List<Placement.Location> coordinators,
    List<String> agents,
    int missingAgentCount,
    @Nullable Placement placement) {
  public Cell(
      String name,
      String runId,
      int firstClusterIndex,
      int clusterCount,
      List<Placement.Location> coordinators,
      List<String> agents) {
    this(name, runId, firstClusterIndex, clusterCount, coordinators, agents, 0, null);
  }

  public List<String> listCoordinatorAddresses() {
    return coordinators.stream().map(Placement.Location::formatAddress).toList();
  }
}
