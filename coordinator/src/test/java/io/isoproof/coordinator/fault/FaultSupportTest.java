package io.isoproof.coordinator.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.placement.PlacementPlanner;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.FakePlugin;
import io.isoproof.run.config.TestConfiguration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultSupportTest {
  private static final List<AgentDescription> AGENTS =
      List.of(
          new AgentDescription(
              "a1",
              "1",
              "127.0.0.1",
              7000,
              false,
              List.of(Role.values()),
              8,
              1L << 35,
              1L << 40,
              null,
              Map.of(FaultTypes.PARTITION.getName(), "no firewall"),
              "/runs",
              null,
              0,
              AgentDescription.Availability.AVAILABLE));

  private final List<String> messages = new ArrayList<>();

  private TestConfiguration restrictFaults(String faults) {
    TestConfiguration configuration =
        FakePlugin.createConfiguration("duration=1m", "database.nodes=3", "faults=" + faults);
    return new FaultSupport(
            AGENTS,
            new PlacementPlanner(configuration, AGENTS).planPlacement(false, 1),
            messages::add)
        .restrictFaults(configuration);
  }

  @Test
  void defaultPlanDropsAnUnsupportedKindWithANotice() {
    assertThat(restrictFaults("{}").generateSchedule())
        .extracting(fault -> fault.specification().kind())
        .containsOnly("crash", "restart", "pause");
    assertThat(messages).singleElement().asString().contains("a1", "partition", "no firewall");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{random: [crash, restart, pause, partition]}           | cannot apply partition",
        "{schedule: [{at: 1s, kind: partition, role: worker}]}  | cannot apply partition",
        "{schedule: [{at: 1s, kind: crash}, {at: 1m, kind: crash}]} | would never start",
        "{random: [crash], interval: 2m}                        | leaves no time"
      })
  void namedFaultThatCannotTakeEffectIsRefused(String faults, String expectedMessage) {
    assertThatThrownBy(() -> restrictFaults(faults))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedMessage);
  }
}
