package io.isoproof.coordinator.cell;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.placement.PlacementPlanner;
import io.isoproof.run.config.TestConfiguration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Divides a fleet's agents among cells, and a cell's agents among the roles. */
final class AgentDivision {
  private static final Set<Role> DEFAULT_ROLES =
      Set.of(Role.NODE, Role.RECORDER, Role.WORKER, Role.CHECKER);
  private static final int COORDINATOR_COUNT = 2;
  private static final int CHECKER_COUNT = 2;
  private static final int SPARE_COUNT = 2;

  private AgentDivision() {}

  /** Returns how many of a cell's agents run neither nodes nor workers, if it has enough. */
  static int countDedicatedAgents(TestConfiguration configuration) {
    return COORDINATOR_COUNT
        + configuration.recording().recorderCount()
        + CHECKER_COUNT
        + SPARE_COUNT;
  }

  /**
   * Returns the size from which a cell has dedicated agents, and one for each node of a cluster.
   */
  static int computeMinCellSize(TestConfiguration configuration) {
    return countDedicatedAgents(configuration) + configuration.database().nodeCount();
  }

  /**
   * Deals out the agents of each set of roles in name order, so that machines with adjacent names,
   * which often fail together, are in different cells. Agents for nodes and workers follow {@code
   * clusterCounts}, and every cell gets equally many of the others.
   */
  static List<List<AgentDescription>> divideAgents(
      TestConfiguration configuration, List<AgentDescription> agents, List<Integer> clusterCounts) {
    List<List<AgentDescription>> cells = new ArrayList<>();
    clusterCounts.forEach(_ -> cells.add(new ArrayList<>()));
    Map<Set<Role>, List<AgentDescription>> groups =
        agents.stream()
            .sorted(Comparator.comparing(AgentDescription::name))
            .collect(
                Collectors.groupingBy(
                    agent -> Set.copyOf(agent.roles()), LinkedHashMap::new, Collectors.toList()));
    groups.forEach(
        (roles, group) -> {
          int equalCount = countEquallyDividedAgents(configuration, roles);
          int[] counts = new int[cells.size()];
          Comparator<Integer> order =
              Comparator.<Integer>comparingInt(index -> Math.min(counts[index], equalCount))
                  .thenComparingDouble(
                      index ->
                          counts[index] < equalCount
                              ? 0
                              : (counts[index] - equalCount + 0.5) / clusterCounts.get(index))
                  .thenComparingInt(index -> cells.get(index).size());
          for (AgentDescription agent : group) {
            int index = IntStream.range(0, cells.size()).boxed().min(order).orElseThrow();
            counts[index]++;
            cells.get(index).add(agent);
          }
        });
    return cells;
  }

  private static int countEquallyDividedAgents(TestConfiguration configuration, Set<Role> roles) {
    if (Collections.disjoint(roles, List.of(Role.NODE, Role.WORKER))) {
      return Integer.MAX_VALUE;
    }
    return roles.contains(Role.RECORDER) ? countDedicatedAgents(configuration) : 1;
  }

  /** Returns the agents for a cell's coordinator and standby, on different hosts if possible. */
  static List<AgentDescription> selectCoordinators(List<AgentDescription> agents) {
    List<AgentDescription> selected = new ArrayList<>();
    for (int index = 0; index < Math.min(COORDINATOR_COUNT, agents.size()); index++) {
      List<AgentDescription> candidates = new ArrayList<>(agents);
      Collections.rotate(candidates, -index * agents.size() / COORDINATOR_COUNT);
      candidates.removeAll(selected);
      selected.add(
          Collections.min(
              candidates,
              Comparator.comparing(
                      (AgentDescription agent) ->
                          selected.stream().anyMatch(other -> other.host().equals(agent.host())))
                  .thenComparing(agent -> agent.roles().contains(Role.NODE))
                  .thenComparing(agent -> agent.roles().contains(Role.RECORDER))));
    }
    return selected;
  }

  /**
   * Returns a cell's agents with the roles that they offer in it. They keep their own, unless all
   * have the default roles and are enough for dedicated ones.
   */
  static List<AgentDescription> assignRoles(
      TestConfiguration configuration,
      List<AgentDescription> agents,
      List<AgentDescription> coordinators) {
    if (agents.size() < computeMinCellSize(configuration)
        || !agents.stream().allMatch(agent -> agent.roles().containsAll(DEFAULT_ROLES))) {
      return agents;
    }
    Map<String, List<Role>> rolesByAgent = new HashMap<>();
    coordinators.forEach(agent -> rolesByAgent.put(agent.name(), List.of()));
    long historyBytes = PlacementPlanner.estimateHistoryBytes(configuration);
    Predicate<AgentDescription> fitsChecker =
        agent -> PlacementPlanner.hasSpaceForChecker(configuration, List.of(), agent);
    dedicateAgents(agents, CHECKER_COUNT, List.of(Role.CHECKER), fitsChecker, rolesByAgent);
    dedicateAgents(
        agents,
        configuration.recording().recorderCount(),
        List.of(Role.RECORDER),
        agent -> agent.hasDiskSpace(historyBytes, 0),
        rolesByAgent);
    dedicateAgents(
        agents, SPARE_COUNT, List.of(Role.RECORDER, Role.CHECKER), fitsChecker, rolesByAgent);
    return agents.stream()
        .map(
            agent ->
                agent.restrictRoles(
                    rolesByAgent.getOrDefault(agent.name(), List.of(Role.NODE, Role.WORKER))))
        .toList();
  }

  /** Gives {@code roles} to {@code count} further agents that are spread over {@code agents}. */
  private static void dedicateAgents(
      List<AgentDescription> agents,
      int count,
      List<Role> roles,
      Predicate<AgentDescription> hasDiskSpace,
      Map<String, List<Role>> rolesByAgent) {
    for (int index = 0; index < count; index++) {
      List<AgentDescription> candidates = new ArrayList<>(agents);
      Collections.rotate(candidates, -index * agents.size() / count);
      candidates.removeIf(agent -> rolesByAgent.containsKey(agent.name()));
      rolesByAgent.put(
          candidates.stream().filter(hasDiskSpace).findFirst().orElse(candidates.getFirst()).name(),
          roles);
    }
  }
}
