package io.isoproof.agent.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.agent.protocol.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AgentConfigurationTest {
  @TempDir private Path directory;

  private AgentConfiguration loadText(String text, Map<String, ?> overrides) throws IOException {
    return AgentConfiguration.load(
        Files.writeString(directory.resolve("agent.yaml"), text), overrides);
  }

  @Test
  void defaultsDeleteNothingAndLeaveTheFirewallAlone() throws IOException {
    AgentConfiguration configuration = loadText("# no settings\n", Map.of());
    assertThat(configuration.retainedRunCount()).isNull();
    assertThat(configuration.firewall()).isFalse();
  }

  @Test
  void acceptsByteOrderMarkCrlfAndAnyLetterCase() throws IOException {
    AgentConfiguration configuration =
        loadText(
            "\uFEFFroles: Recorder\r\n\r\nname: file\r\njava-options:\r\n  worker: [-Xmx1g]\r\n",
            Map.of("name", "option"));
    assertThat(configuration.roles()).containsExactly(Role.RECORDER);
    assertThat(configuration.javaOptions()).isEqualTo(Map.of(Role.WORKER, List.of("-Xmx1g")));
    assertThat(configuration.name()).isEqualTo("option");
  }

  @Test
  void packagedExampleIsValid() throws IOException {
    Path file = Path.of(System.getProperty("isoproof.home"), "deploy/agent.yaml");
    assertThat(AgentConfiguration.load(file, Map.of()).coordinators()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "coordinator: a | unknown key 'coordinator'",
        "first-port: 0 | first-port must be between 1 and",
        "first-port: high | the value of 'first-port'",
        "roles: [database] | the value of 'roles'",
        "coordinators: [null] | the value of 'coordinators'",
        "retained-run-count: 0 | retained-run-count must be",
        "name: ../x | name must be",
        "just text | expected 'key: value' lines"
      })
  void errorIsNamed(String text, String expectedMessage) {
    assertThatThrownBy(() -> loadText(text, Map.of()))
        .hasMessageContaining("agent.yaml")
        .hasMessageContaining(expectedMessage);
  }
}
