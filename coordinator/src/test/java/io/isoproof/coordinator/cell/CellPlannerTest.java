package io.isoproof.coordinator.cell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.cell.CellPlanner.PlannedCell;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.FakePlugin;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.placement.Placement.Location;
import io.isoproof.run.state.RunManifest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CellPlannerTest {
  private static final Role[] DEFAULT_ROLES = {Role.NODE, Role.RECORDER, Role.WORKER, Role.CHECKER};

  private final List<AgentDescription> agents = new ArrayList<>();
  private int missingAgentCount;

  private void addAgents(int count, Role... roles) {
    for (int index = 0; index < count; index++) {
      String name = "m%04d".formatted(agents.size());
      agents.add(
          new AgentDescription(
              name,
              "1",
              name,
              7_100,
              false,
              List.of(roles),
              1,
              4L << 30,
              24_000_000_000L,
              null,
              Map.of(),
              "/data",
              null,
              0,
              AgentDescription.Availability.AVAILABLE));
    }
  }

  private CellPlanner createPlanner(int clusterCount, String... overrides) {
    LocalSettings.FleetSection fleet =
        new LocalSettings.FleetSection(
            List.of("root:7000"), null, agents.size() + missingAgentCount, Duration.ofMinutes(1));
    Stream<String> defaults =
        Stream.of("database.nodes=9", "recording.recorders=5", "database.clusters=" + clusterCount);
    return new CellPlanner(
        new RunManifest(
            "run",
            FakePlugin.createConfiguration(
                Stream.concat(defaults, Stream.of(overrides)).toArray(String[]::new)),
            new LocalSettings(List.of(), Map.of(), null, List.of(), Map.of(), false, fleet, 0),
            "root:7000",
            null,
            false),
        agents,
        2);
  }

  @ParameterizedTest
  @CsvSource({
    "109, 10, 50000, 12m, 1",
    "1000, 100, 500000, 12m, 10",
    "1000, 1, 500000, 1m, 1",
    "1000, 4, 1000, 1m, 4",
    "500, 170, 1020000, 6m, 8",
    "100, 10, 120000, 1m, 1",
    "100, 10, 300000, 1m, 3",
    "30, 10, 600000, 1m, 1",
    "100, 10, 50000, 4h, 2"
  })
  void defaultCountFollowsAgentsRateAndDiskSpace(
      int agentCount, int clusterCount, int rate, String duration, int expectedCount) {
    addAgents(agentCount, DEFAULT_ROLES);

    assertThat(
            createPlanner(clusterCount, "workload.rate=" + rate, "duration=" + duration)
                .countCells())
        .isEqualTo(expectedCount);
  }

  @Test
  void fleetWithOneGroupOfRecordersStaysOneCell() {
    addAgents(7, Role.RECORDER);
    addAgents(2, Role.CHECKER);
    addAgents(291, Role.NODE, Role.WORKER);
    missingAgentCount = 3;

    assertThat(createPlanner(30).countCells()).isEqualTo(1);
    assertThatThrownBy(() -> createPlanner(30).planCells(4))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("cell1", "recorder");
  }

  @Test
  void defaultRolesGiveTheHarnessMachinesOfItsOwn() {
    addAgents(1_000, DEFAULT_ROLES);

    List<PlannedCell> cells = createPlanner(95).planCells(10);

    assertThat(cells.stream().flatMap(cell -> cell.cell().agents().stream()))
        .hasSize(1_000)
        .doesNotHaveDuplicates();
    assertThat(cells.stream().flatMap(cell -> cell.placement().nodes().stream()))
        .map(Location::name)
        .hasSize(95 * 9)
        .doesNotHaveDuplicates()
        .startsWith("c1n1")
        .endsWith("c95n9");
    for (PlannedCell cell : cells) {
      assertThat(listAgents(cell))
          .containsExactlyInAnyOrderElementsOf(
              cell.cell().coordinators().stream().map(Location::agent).toList())
          .hasSize(2);
      assertThat(cell.placement().recorders())
          .map(Location::agent)
          .containsExactlyInAnyOrderElementsOf(listAgents(cell, Role.RECORDER));
      assertThat(listAgents(cell, Role.CHECKER)).hasSize(2);
      assertThat(listAgents(cell, Role.RECORDER, Role.CHECKER)).hasSize(2);
      assertThat(
              listAgents(cell, Role.NODE, Role.WORKER).size() / (double) cell.cell().clusterCount())
          .isBetween(9.2, 9.5);
    }
  }

  private static List<String> listAgents(PlannedCell cell, Role... roles) {
    return cell.agents().stream()
        .filter(agent -> agent.roles().equals(List.of(roles)))
        .map(AgentDescription::name)
        .toList();
  }

  @Test
  void onlyTheCellThatLacksARecorderAllowsForTheMissingAgent() {
    addAgents(9, Role.RECORDER);
    addAgents(4, Role.CHECKER);
    addAgents(20, Role.NODE, Role.WORKER);
    missingAgentCount = 1;

    List<PlannedCell> cells = createPlanner(2).planCells(2);

    assertThat(cells).map(cell -> cell.cell().missingAgentCount()).containsExactly(0, 1);
    assertThat(cells).map(cell -> listAgents(cell, Role.CHECKER).size()).containsOnly(2);
  }
}
