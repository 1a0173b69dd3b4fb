package io.isoproof.run.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.FaultParameter;
import io.isoproof.api.NodeFaultType;
import io.isoproof.api.support.WipeFault;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.TargetSelector;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultCatalogTest {
  private static final String COMMAND_FAULT =
      """
      database:
        command-faults: {kind: evict, effect: stops-node}
        options: {evict-apply-command: secret-apply, evict-heal-command: secret-heal}
      faults: {random: evict}
      """;

  @TempDir private Path directory;

  /** A kind in a user's jar. */
  public static final class EvictFault implements NodeFaultType {
    @Override
    public String getName() {
      return "evict";
    }

    @Override
    public FaultEffect getEffect() {
      return FaultEffect.IMPAIRS_NODE;
    }

    @Override
    public List<FaultParameter> getParameters() {
      return List.of(
          new FaultParameter.IntegerRange("pages", 1, 9, 2),
          new FaultParameter.Choice("order", List.of("oldest", "newest")));
    }

    @Override
    public boolean targetsPrimaries() {
      return true;
    }

    @Override
    public String applyFault(FaultContext context) {
      return "evicted";
    }
  }

  private void createJar(Class<? extends NodeFaultType> type) throws IOException {
    Path services = Files.createDirectories(directory.resolve("jar/META-INF/services"));
    Files.writeString(services.resolve(NodeFaultType.class.getName()), type.getName());
  }

  private TestFile parseText(String text) throws IOException {
    return new TestFileParser()
        .parseTestFile(Files.writeString(directory.resolve("test.yaml"), text));
  }

  @Test
  void kindOfAJarHasItsParametersAndItsTargetInTheScheduleAndInItsReplay() throws IOException {
    createJar(EvictFault.class);
    TestConfiguration configuration =
        parseText("database: {plugin-jars: jar}\nfaults: {random: {kind: evict, order: Newest}}")
            .configuration();

    FaultSpecification fault = configuration.faults().randomFaults().getFirst();
    assertThat(fault.selector()).isEqualTo(TargetSelector.PRIMARIES);
    assertThat(fault.formatDescription()).startsWith("evict (order newest, pages 2)");
    assertThat(
            Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(fault), FaultSpecification.class))
        .isEqualTo(fault);
    TestFileParser replay = new TestFileParser();
    replay.addScheduleFile(
        Files.writeString(
            directory.resolve("schedule.yaml"), ScheduleFormatter.formatSchedule(configuration)));
    assertThat(
            replay.parseTestFile(directory.resolve("test.yaml")).configuration().generateSchedule())
        .isEqualTo(configuration.generateSchedule());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          nodes: 2 | one          | wipe needs at least 3 nodes
          nodes: 3 | majority     | wipe may hit only a minority
          nodes: 3 | all          | wipe may hit only a minority
          nodes: 3 | secondaries  | wipe may hit only a minority
          nodes: 4 | [n1, n2]     | at most 1 of the nodes
          """)
  void faultThatRemovesNodesIsRefusedUnlessItHitsAMinority(
      String database, String target, String message) throws IOException {
    createJar(WipeFault.class);

    assertThatThrownBy(
            () ->
                parseText(
                    "database: {plugin-jars: jar, %s}\nfaults: {random: {kind: wipe, target: %s}}"
                        .formatted(database, target)))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(message);
  }

  @Test
  void commandsAreLocalOptionsAndAFleetUsesOnlyItsAgents() throws IOException {
    TestFile test = parseText(COMMAND_FAULT);
    assertThat(test.localSettings().pluginOptions())
        .containsEntry("evict-heal-command", "secret-heal");
    assertThat(Json.MAPPER.writeValueAsString(test))
        .contains("STOPS_NODE")
        .doesNotContain("secret-");

    assertThat(
            parseText(COMMAND_FAULT + "fleet: {coordinators: '127.0.0.1:7000', agents: 5}")
                .localSettings()
                .pluginOptions())
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          , evict-heal-command: secret-heal | ''            | evict-heal-command is not set
          evict-apply-command               | apply-command | unknown key 'apply-command'
          stops-node                        | stops-link    | unknown value 'stops-link'
          evict                             | crash         | kind 'crash' exists already
          evict                             | Evict_1       | must be a lowercase letter
          """)
  void mistakeInACommandFaultIsNamed(String text, String replacement, String message) {
    assertThatThrownBy(() -> parseText(COMMAND_FAULT.replace(text, replacement)))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          delay, latency: 0             | expected a duration from 0.001s to 10s
          delay, latency: 50            | '50' is not a duration
          delay, jitter: 101ms          | the jitter of 0.101s exceeds the latency of 0.1s
          bandwidth, latency: 1s        | only kind delay has this key
          bandwidth, kbit-per-second: 0 | kbit-per-second
          """)
  void mistakeInASlowLinkIsNamed(String keys, String message) {
    assertThatThrownBy(() -> parseText("faults: {random: {kind: " + keys + "}}"))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource({
    "partition, IMPAIRS_LINKS, shape, ring",
    "packet-loss, IMPAIRS_LINKS, loss-percent, 30",
    "clock-offset, IMPAIRS_NODE, offset, -1.5s"
  })
  void specificationOfAnEarlierReleaseGetsItsEffectAndParameter(
      String kind, FaultEffect effect, String name, String value) throws IOException {
    FaultSpecification fault =
        Json.MAPPER.readValue(
            """
            {"kind": "%s", "role": "database", "selector": "all", "targets": [],
             "shape": "ring", "lossPercent": 30, "offsetMillis": -1500}
            """
                .formatted(kind),
            FaultSpecification.class);

    assertThat(fault.effect()).isEqualTo(effect);
    assertThat(fault.parameters()).isEqualTo(Map.of(name, value));
  }
}
