package io.isoproof.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.Role;
import io.isoproof.run.config.FakePlugin;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.placement.Placement.Location;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlacementPlannerTest {
  private static final List<Role> ALL_ROLES =
      List.of(Role.NODE, Role.RECORDER, Role.WORKER, Role.CHECKER);
  private final List<AgentDescription> agents = new ArrayList<>();
  private long freeDiskBytes = 24L << 30;
  private Long freeScratchBytes;

  private void addAgent(String name, String host, List<Role> roles) {
    agents.add(
        new AgentDescription(
            name,
            "1",
            host,
            7_000 + agents.size(),
            false,
            roles,
            1,
            4L << 30,
            freeDiskBytes,
            freeScratchBytes,
            Map.of(),
            "/data",
            null,
            0,
            AgentDescription.Availability.AVAILABLE));
  }

  private void addAgents(String prefix, int count, List<Role> roles) {
    IntStream.range(0, count).forEach(index -> addAgent(prefix + index, prefix + index, roles));
  }

  private Placement planFleet(String... overrides) {
    return new PlacementPlanner(FakePlugin.createConfiguration(overrides), agents)
        .planPlacement(true, 3);
  }

  @Test
  void largeFleetPacksNodesEvenlyAndLeavesRecordersAlone() {
    addAgents("machine", 1_000, ALL_ROLES);
    Placement placement =
        planFleet("database.nodes=2985", "recording.recorders=5", "workload.processes=2");
    Map<String, Long> nodeCounts =
        placement.nodes().stream()
            .collect(Collectors.groupingBy(Location::agent, Collectors.counting()));
    assertThat(nodeCounts.values()).hasSize(995).containsOnly(3L);
    assertThat(placement.recorders())
        .map(Location::agent)
        .doesNotHaveDuplicates()
        .noneMatch(nodeCounts::containsKey);
    assertThat(placement.nodes()).map(Location::formatAddress).doesNotHaveDuplicates();
  }

  @Test
  void agentWithTheWorkersOfAWholeClusterGetsFewerNodes() {
    addAgents("log", 3, List.of(Role.RECORDER, Role.CHECKER));
    addAgents("machine", 88, List.of(Role.NODE, Role.WORKER));
    var configuration =
        FakePlugin.createConfiguration(
            "database.nodes=9", "database.clusters=32", "workload.workers=19200");
    Placement placement = new PlacementPlanner(configuration, agents).planPlacement(true, 3);
    PlacementPlanner workerPlanner = new PlacementPlanner(configuration, agents);
    workerPlanner.addPlacement(placement);

    List<String> workerAgents =
        Stream.generate(() -> workerPlanner.placeProcess(Role.WORKER).orElseThrow().name())
            .limit(32)
            .toList();

    assertThat(workerAgents).doesNotHaveDuplicates();
    assertThat(
            placement.nodes().stream()
                .collect(Collectors.groupingBy(Location::agent, Collectors.counting())))
        .hasSize(88)
        .allSatisfy(
            (agent, count) -> assertThat(count).isEqualTo(workerAgents.contains(agent) ? 2 : 4));
  }

  @Test
  void faultLimitAppliesToEachCoordinator() {
    addAgents("machine", 100, ALL_ROLES);
    String[] settings = {"duration=2h", "workload.rate=100", "workload.workers=1000"};

    assertThat(planClusters(10, settings).nodes()).isNotEmpty();
    assertThatThrownBy(() -> planClusters(100, settings))
        .hasMessageContaining("one coordinator would have more than 100000 faults");
    assertThatThrownBy(() -> planClusters(1_000, settings))
        .hasMessageContaining("the run would have more than 1000000 faults");
  }

  private Placement planClusters(int clusterCount, String... overrides) {
    return planFleet(
        Stream.concat(Stream.of("database.clusters=" + clusterCount), Stream.of(overrides))
            .toArray(String[]::new));
  }

  @Test
  void minorityOfRecordersBecomesGuestsOnlyForAgentsThatDidNotJoin() {
    addAgents("machine", 3, ALL_ROLES);
    var configuration = FakePlugin.createConfiguration("recording.recorders=5");

    assertThat(new PlacementPlanner(configuration, agents, 2).planPlacement(true, 3).recorders())
        .map(Location::placementEpoch)
        .containsExactly(0, 0, 0, 1, 1);
    assertThatThrownBy(() -> new PlacementPlanner(configuration, agents, 1).planPlacement(true, 3))
        .hasMessageContaining("recorders need an agent each");
    agents.removeLast();
    assertThatThrownBy(() -> new PlacementPlanner(configuration, agents, 3).planPlacement(true, 3))
        .hasMessageContaining("recorders need an agent each");
  }

  @Test
  void rolesRestrictPlacementAndPortsFollowTheConfiguredOne() {
    addAgents("db", 2, List.of(Role.NODE, Role.WORKER));
    addAgents("log", 3, List.of(Role.RECORDER, Role.CHECKER));
    Placement placement = planFleet("database.port=5000");
    assertThat(placement.recorders()).map(Location::agent).containsExactly("log0", "log1", "log2");
    assertThat(placement.nodes())
        .map(Location::formatAddress)
        .containsExactly("db0:5000", "db1:5000", "db0:5003");
  }

  @Test
  void recordersAvoidAgentsThatShareAHost() {
    List.of("x", "x", "x", "y", "z")
        .forEach(host -> addAgent("agent" + agents.size(), host, ALL_ROLES));
    assertThat(planFleet().recorders())
        .map(Location::host)
        .containsExactlyInAnyOrder("x", "y", "z");
  }

  @Test
  void checkerNeedsScratchSpaceOnOneMachine() {
    freeDiskBytes = 8L << 30;
    addAgents("machine", 3, ALL_ROLES);
    assertThatThrownBy(() -> planFleet("duration=2h", "workload.rate=50000"))
        .hasMessageContaining("the live checker needs");

    freeScratchBytes = 16L << 30;
    addAgent("two-disks", "two-disks", ALL_ROLES);

    assertThat(planFleet("duration=2h", "workload.rate=50000").recorders())
        .map(Location::agent)
        .containsExactly("machine0", "machine1", "machine2");
  }

  @Test
  void severalClustersOrLongerTransactionsNeedMoreSpace() {
    freeDiskBytes = 8L << 30;
    freeScratchBytes = 32L << 30;
    addAgents("machine", 3, ALL_ROLES);

    assertThat(planFleet("duration=2h", "workload.rate=50000").recorders()).hasSize(3);
    for (String setting : List.of("database.clusters=2", "workload.max-operations=12")) {
      assertThatThrownBy(() -> planFleet("duration=2h", "workload.rate=50000", setting))
          .hasMessageContaining("of free disk on each of 3 machines");
    }
  }

  @Test
  void tooFewAgentsOrTooLittleDiskIsRefused() {
    addAgents("machine", 3, ALL_ROLES);
    assertThatThrownBy(() -> planFleet("recording.recorders=5"))
        .hasMessageContaining("5 recorders need an agent each, but only 3");
    assertThatThrownBy(() -> planFleet("duration=8h", "workload.rate=50000"))
        .hasMessageContaining("of free disk on each of 3 machines, but only 0");
    assertThat(planFleet("duration=2h", "workload.rate=50000").recorders()).hasSize(3);
  }

  @Test
  void packedClustersHaveEachNodeOnAnotherMachine() {
    addAgents("machine", 17, ALL_ROLES);
    List<Location> nodes =
        planFleet("database.nodes=9", "database.clusters=12", "recording.recorders=5").nodes();
    assertThat(nodes)
        .map(node -> node.name().replaceFirst("n.*", " ") + node.agent())
        .hasSize(108)
        .doesNotHaveDuplicates();
    assertThat(nodes).map(Location::formatAddress).doesNotHaveDuplicates();
    assertThat(
            nodes.stream()
                .collect(Collectors.groupingBy(Location::agent, Collectors.counting()))
                .values())
        .allMatch(count -> count <= 10);
  }
}
