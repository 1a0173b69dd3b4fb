package io.isoproof.coordinator.cell;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.coordinator.placement.PlacementPlanner;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.run.config.CellConfiguration;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.RunManifest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Decides how many cells a run has, and what each gets. It does no I/O. */
public record CellPlanner(RunManifest manifest, List<AgentDescription> agents, int portsPerNode) {
  /** What one coordinator on one core serves well (journal/cells.md). */
  private static final int AGENTS_PER_CELL = 100;

  /**
   * Two thirds of the rate at which a checker on one core falls behind the default shapes.
   * Recorders on one core sustain more (journal/placement.md).
   */
  private static final int MAX_RATE_PER_CELL = 130_000;

  /** A coordinator listens on the port of the last possible recorder. */
  private static final int COORDINATOR_PORT_OFFSET = RecorderGroup.MAX_RECORDER_COUNT - 1;

  /**
   * One cell, as its coordinator will find it.
   *
   * @param agents with the roles that they offer in the cell
   */
  record PlannedCell(Cell cell, List<AgentDescription> agents) {
    Placement placement() {
      return requireNonNull(cell.placement());
    }
  }

  /** Returns {@code fleet.cells}, or the count that {@code agentCount} and the rate call for. */
  public static int estimateCellCount(RunManifest manifest, int agentCount) {
    LocalSettings.FleetSection fleet = manifest.localSettings().fleet();
    if (fleet == null || fleet.cellCount() > 0) {
      return fleet == null ? 1 : fleet.cellCount();
    }
    long count =
        Math.max(
            Math.round(agentCount / (double) AGENTS_PER_CELL),
            (long) Math.ceil(manifest.configuration().workload().rate() / MAX_RATE_PER_CELL));
    return Math.clamp(count, 1, computeMaxCellCount(manifest.configuration(), agentCount));
  }

  private static int computeMaxCellCount(TestConfiguration configuration, int agentCount) {
    return Math.clamp(
        agentCount / AgentDivision.computeMinCellSize(configuration),
        1,
        configuration.database().countClusters());
  }

  /**
   * Returns {@code fleet.cells}. Its default is the first count that can be placed: from the
   * estimate upwards, for lack of disk space, and then downwards, for lack of roles.
   */
  public int countCells() {
    int estimate = estimateCellCount(manifest, agents.size());
    int maxCount = computeMaxCellCount(manifest.configuration(), agents.size());
    LocalSettings.FleetSection fleet = manifest.localSettings().fleet();
    if (fleet == null || fleet.cellCount() > 0 || maxCount == 1) {
      return estimate;
    }
    return IntStream.concat(
            IntStream.rangeClosed(estimate, maxCount),
            IntStream.iterate(estimate - 1, count -> count > 1, count -> count - 1))
        .filter(this::canPlace)
        .findFirst()
        .orElse(1);
  }

  private boolean canPlace(int cellCount) {
    try {
      if (cellCount == 1) {
        new PlacementPlanner(manifest.configuration(), agents, countMissingAgents())
            .planPlacement(true, portsPerNode);
      } else {
        planCells(cellCount, 0);
      }
      return true;
    } catch (ConfigurationException _) {
      return false;
    }
  }

  private int countMissingAgents() {
    return Math.max(
        0, requireNonNull(manifest.localSettings().fleet()).agentCount() - agents.size());
  }

  /**
   * Divides the agents and the clusters.
   *
   * @throws ConfigurationException if a cell's coordinator would refuse its part
   */
  List<PlannedCell> planCells(int cellCount) {
    return planCells(cellCount, countMissingAgents());
  }

  private List<PlannedCell> planCells(int cellCount, int missingAgentCount) {
    TestConfiguration run = manifest.configuration();
    if (run.recording().recorderCount() > COORDINATOR_PORT_OFFSET) {
      throw new ConfigurationException(
          "a run with cells has at most %d recorders in each. Lower recording.recorders."
              .formatted(COORDINATOR_PORT_OFFSET));
    }
    int clusterCount = run.database().countClusters();
    List<Integer> clusterCounts =
        IntStream.range(0, cellCount)
            .mapToObj(index -> Math.ceilDiv(clusterCount - index, cellCount))
            .toList();
    List<List<AgentDescription>> groups = AgentDivision.divideAgents(run, agents, clusterCounts);
    List<PlannedCell> cells = new ArrayList<>();
    int firstClusterIndex = 0;
    for (int index = 0; index < cellCount; index++) {
      List<String> names = groups.get(index).stream().map(AgentDescription::name).toList();
      cells.add(
          planCell(
              index + 1,
              new CellConfiguration(run, firstClusterIndex, clusterCounts.get(index), names),
              groups.get(index),
              missingAgentCount));
      firstClusterIndex += clusterCounts.get(index);
    }
    rejectSharedAddress(cells);
    return cells;
  }

  private PlannedCell planCell(
      int number, CellConfiguration part, List<AgentDescription> group, int missingAgentCount) {
    String name = "cell" + number;
    TestConfiguration configuration = part.createConfiguration();
    List<AgentDescription> coordinators = AgentDivision.selectCoordinators(group);
    List<AgentDescription> members = AgentDivision.assignRoles(configuration, group, coordinators);
    // A cell waits for missing agents only if it cannot be placed without an allowance for them.
    for (int allowance = 0; ; allowance = missingAgentCount) {
      try {
        return new PlannedCell(
            new Cell(
                name,
                manifest.runId() + "_" + number,
                part.firstClusterIndex(),
                part.clusterCount(),
                coordinators.stream().map(CellPlanner::locateCoordinator).toList(),
                part.agents(),
                allowance,
                new PlacementPlanner(configuration, members, allowance)
                    .planPlacement(true, portsPerNode)),
            members);
      } catch (ConfigurationException e) {
        if (allowance == missingAgentCount) {
          throw new ConfigurationException(
              "%s, with %d of the %d agents: %s"
                  .formatted(name, group.size(), agents.size(), e.getMessage()),
              e);
        }
      }
    }
  }

  static Placement.Location locateCoordinator(AgentDescription agent) {
    return new Placement.Location(
        TestConfiguration.COORDINATOR_NAME,
        agent.name(),
        agent.host(),
        agent.firstPort() + COORDINATOR_PORT_OFFSET);
  }

  private void rejectSharedAddress(List<PlannedCell> cells) {
    Set<String> addresses = new HashSet<>();
    for (PlannedCell cell : cells) {
      for (Placement.Location node : cell.placement().nodes()) {
        if (!addresses.add(node.formatAddress())) {
          throw new ConfigurationException(
              "two nodes would listen on %s. Remove database.first-port, or give the agents of one host distinct port ranges."
                  .formatted(node.formatAddress()));
        }
      }
    }
  }
}
