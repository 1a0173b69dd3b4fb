package io.isoproof.coordinator.placement;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.Role;
import io.isoproof.api.Node;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.placement.Placement.Location;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.shape.Shape;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Assigns processes to the agents with the lowest load for each core. Owned by one thread. */
public final class PlacementPlanner {
  /** A night of the standard workload takes 16. The rest is room for unmerged logs. */
  private static final int HISTORY_BYTES_PER_TRANSACTION = 20;

  /** Several clusters have more keys and streams, which compress less. */
  private static final int MULTI_CLUSTER_BYTES_PER_TRANSACTION = 26;

  /** The checker's own files take up to 30, and its copy of the history 17. */
  private static final int SCRATCH_BYTES_PER_TRANSACTION = 47;

  /** A recorder serves all workers, so its load is a share of the whole run's. */
  private static final int PROCESSES_PER_RECORDER_LOAD = 10;

  private static final int MIN_RECORDER_LOAD = 3;

  /** A cluster's workers use a quarter of the CPU time of its nodes (journal/placement.md). */
  private static final int NODES_PER_WORKER_LOAD = 4;

  /** Further replicas add no work for the workers. */
  private static final int MAX_WORKER_LOAD = 2;

  private final TestConfiguration configuration;
  private final List<AgentDescription> agents;
  private final int missingAgentCount;
  private final Map<String, Integer> loadByAgent = new HashMap<>();

  public PlacementPlanner(TestConfiguration configuration, List<AgentDescription> agents) {
    this(configuration, agents, 0);
  }

  /**
   * Plans for a fleet in which {@code missingAgentCount} agents did not join. They may have been
   * meant for a minority of the recorders or for the checker, whose work other agents then do.
   */
  public PlacementPlanner(
      TestConfiguration configuration, List<AgentDescription> agents, int missingAgentCount) {
    this.configuration = configuration;
    this.missingAgentCount = missingAgentCount;
    this.agents = agents.stream().sorted(Comparator.comparing(AgentDescription::name)).toList();
  }

  /**
   * Places the recorders and the managed nodes.
   *
   * @param separateRecorders whether each recorder needs an agent of its own
   * @throws ConfigurationException if the agents lack the roles or the disk space, or the faults
   *     are too many
   */
  public Placement planPlacement(boolean separateRecorders, int portsPerNode) {
    if (agents.stream().noneMatch(agent -> agent.roles().contains(Role.WORKER))) {
      throw new ConfigurationException("no connected agent allows the role 'worker'.");
    }
    if (configuration
        .faults()
        .exceedsCellLimit(configuration.duration(), configuration.database().countClusters())) {
      throw new ConfigurationException(
          "one coordinator would have more than %d faults. Raise faults.interval, or on a fleet fleet.cells."
              .formatted(ScheduleOptions.MAX_CELL_FAULT_COUNT));
    }
    List<Location> recorders = placeRecorders(separateRecorders);
    requireCheckerAgent(recorders);
    if (estimateLoad(Role.WORKER) > 1) {
      // Larger loads come first. The processes are placed later, on the agents with fewer nodes.
      for (int index = 0; index < configuration.workload().processCount(); index++) {
        var _ = placeProcess(Role.WORKER);
      }
    }
    return new Placement(
        recorders, configuration.database().managesNodes() ? placeNodes(portsPerNode) : List.of());
  }

  /** Returns the disk space that one recorder needs, or 0 if the rate is unlimited. */
  public static long estimateHistoryBytes(TestConfiguration configuration) {
    double transactionCount =
        configuration.workload().rate() * configuration.duration().toSeconds();
    return Math.min(
        (long) (transactionCount * getBytesPerTransaction(configuration)),
        configuration.recording().maxBytes());
  }

  private static int getBytesPerTransaction(TestConfiguration configuration) {
    WorkloadOptions workload = configuration.workload().options();
    // The constants hold for 1 to 4 micro-operations. Each further one takes 2 bytes.
    double operationCount =
        workload.shapes().stream()
            .mapToDouble(Shape::estimateOperationCount)
            .average()
            .orElseThrow();
    int extraBytes = (int) Math.max(0, Math.round(2 * operationCount) - 5);
    return extraBytes
        + (configuration.database().countClusters() > 1
            ? MULTI_CLUSTER_BYTES_PER_TRANSACTION
            : HISTORY_BYTES_PER_TRANSACTION);
  }

  /** Returns the disk space that the live checker needs, or 0 if the rate is unlimited. */
  public static long estimateScratchBytes(TestConfiguration configuration) {
    return (long)
        ((double) estimateHistoryBytes(configuration)
            / getBytesPerTransaction(configuration)
            * SCRATCH_BYTES_PER_TRANSACTION);
  }

  /** Returns whether {@code agent} has the disk space for a checker beside its recorders. */
  public static boolean hasSpaceForChecker(
      TestConfiguration configuration, List<Location> recorders, AgentDescription agent) {
    long copyCount =
        recorders.stream().filter(recorder -> recorder.agent().equals(agent.name())).count();
    return agent.hasDiskSpace(
        copyCount * estimateHistoryBytes(configuration), estimateScratchBytes(configuration));
  }

  /** Counts the processes of an earlier placement as load. */
  public void addPlacement(Placement placement) {
    placement.recorders().forEach(recorder -> addLoad(recorder.agent(), Role.RECORDER));
    placement.nodes().forEach(node -> addLoad(node.agent(), Role.NODE));
  }

  public void addLoad(String agentName, Role role) {
    loadByAgent.merge(agentName, estimateLoad(role), Integer::sum);
  }

  /** Returns the load of one process, as a multiple of a node's. */
  private int estimateLoad(Role role) {
    TestConfiguration.DatabaseSection database = configuration.database();
    int nodeCount = database.nodeCount() * database.countClusters();
    int clusterWorkerLoad = Math.min(MAX_WORKER_LOAD, database.nodeCount() / NODES_PER_WORKER_LOAD);
    int workerProcessCount = configuration.workload().processCount();
    return switch (role) {
      case RECORDER ->
          Math.max(
              MIN_RECORDER_LOAD, (nodeCount + workerProcessCount) / PROCESSES_PER_RECORDER_LOAD);
      case WORKER -> Math.max(1, clusterWorkerLoad * database.countClusters() / workerProcessCount);
      default -> 1;
    };
  }

  /** Places one process, or returns empty if no agent allows {@code role}. */
  public Optional<AgentDescription> placeProcess(Role role) {
    return placeProcess(role, _ -> 0);
  }

  /** An agent with a lower {@code rank} takes precedence, whatever its load. */
  private Optional<AgentDescription> placeProcess(
      Role role, ToLongFunction<AgentDescription> rank) {
    Optional<AgentDescription> choice =
        agents.stream()
            .filter(agent -> agent.roles().contains(role))
            .min(
                Comparator.comparingLong(rank)
                    .thenComparingDouble(this::computeLoadPerCore)
                    .thenComparingInt(agent -> agent.roles().size()));
    choice.ifPresent(agent -> addLoad(agent.name(), role));
    return choice;
  }

  private double computeLoadPerCore(AgentDescription agent) {
    return loadByAgent.getOrDefault(agent.name(), 0) / (double) agent.coreCount();
  }

  private List<Location> placeRecorders(boolean separate) {
    List<String> names = configuration.listProcessNames(TargetRole.RECORDER);
    List<AgentDescription> candidates =
        separate
            ? listRecorderCandidates(
                names.size() - Math.min(missingAgentCount, (names.size() - 1) / 2), 1)
            : listRecorderCandidates(1, names.size());
    AgentDescription temporaryAgent = candidates.getFirst();
    List<Location> recorders = new ArrayList<>();
    for (String name : names) {
      if (candidates.isEmpty()) {
        // A later placement epoch makes it a guest, which moves when a spare joins.
        recorders.add(
            new Location(
                name,
                temporaryAgent.name(),
                temporaryAgent.host(),
                temporaryAgent.firstPort() + recorders.size(),
                1));
        continue;
      }
      // Agents can share a machine, so an unused host takes precedence over the candidates' order.
      AgentDescription agent =
          Collections.min(
              candidates,
              Comparator.comparingLong(
                  candidate ->
                      recorders.stream()
                          .filter(recorder -> recorder.host().equals(candidate.host()))
                          .count()));
      recorders.add(
          new Location(name, agent.name(), agent.host(), agent.firstPort() + recorders.size()));
      addLoad(agent.name(), Role.RECORDER);
      if (separate) {
        candidates.remove(agent);
      }
    }
    return recorders;
  }

  /** Returns the agents with room for {@code copyCount} histories, the most specialized first. */
  private List<AgentDescription> listRecorderCandidates(int requiredCount, int copyCount) {
    List<AgentDescription> candidates =
        agents.stream()
            .filter(agent -> agent.roles().contains(Role.RECORDER))
            .collect(Collectors.toCollection(ArrayList::new));
    if (candidates.size() < requiredCount) {
      throw new ConfigurationException(
          "%d recorders need an agent each, but only %d connected agents allow the role 'recorder'. Start more agents, or lower recording.recorders."
              .formatted(requiredCount, candidates.size()));
    }
    long requiredBytes = copyCount * estimateHistoryBytes(configuration);
    candidates.removeIf(agent -> !agent.hasDiskSpace(requiredBytes, 0));
    if (candidates.size() < requiredCount) {
      throw new ConfigurationException(
          "the history needs %s of free disk%s. Delete old runs, or lower the duration or the rate."
              .formatted(
                  Quantities.formatSize(requiredBytes),
                  requiredCount == 1
                      ? ""
                      : " on each of %d machines, but only %d have it"
                          .formatted(requiredCount, candidates.size())));
    }
    candidates.sort(
        Comparator.<AgentDescription>comparingInt(agent -> agent.roles().size())
            .thenComparingLong(agent -> -agent.freeDiskBytes()));
    return candidates;
  }

  private void requireCheckerAgent(List<Location> recorders) {
    if (missingAgentCount == 0
        && agents.stream().noneMatch(agent -> agent.roles().contains(Role.CHECKER))) {
      throw new ConfigurationException("no connected agent allows the role 'checker'.");
    }
    if (agents.stream().noneMatch(agent -> hasSpaceForChecker(configuration, recorders, agent))) {
      throw new ConfigurationException(
          "the live checker needs %s of free disk, in addition to %s for each recorder on its machine. Delete old runs, lower the duration or the rate, or set scratch-directory on a fleet's agents."
              .formatted(
                  Quantities.formatSize(estimateScratchBytes(configuration)),
                  Quantities.formatSize(estimateHistoryBytes(configuration))));
    }
  }

  /**
   * Places one node of each cluster in turn, so that machines with adjacent names, which often fail
   * together, have nodes of different clusters.
   */
  private List<Location> placeNodes(int portsPerNode) {
    TestConfiguration.DatabaseSection database = configuration.database();
    List<String> names = configuration.listProcessNames(TargetRole.DATABASE);
    Map<Integer, ClusterSpread> spreadByCluster = new HashMap<>();
    Map<String, Integer> nodeCountByHost = new HashMap<>();
    SortedMap<Integer, Location> nodes = new TreeMap<>();
    for (int turn = 0; turn < names.size(); turn++) {
      int clusterIndex = turn % database.countClusters();
      int index = clusterIndex * database.nodeCount() + turn / database.countClusters();
      ClusterSpread spread =
          spreadByCluster.computeIfAbsent(clusterIndex, _ -> new ClusterSpread(database));
      AgentDescription agent =
          placeProcess(Role.NODE, spread::rankAgent)
              .orElseThrow(
                  () -> new ConfigurationException("no connected agent allows the role 'node'."));
      spread.addNode(agent);
      Node node = agent.createNode(index, names.get(index), portsPerNode);
      int indexOnHost = nodeCountByHost.merge(node.host(), 1, Integer::sum) - 1;
      nodes.put(
          index,
          new Location(
              node.name(),
              agent.name(),
              node.host(),
              database.firstPort() == 0
                  ? node.port()
                  : database.firstPort() + indexOnHost * portsPerNode));
    }
    return List.copyOf(nodes.values());
  }
}
