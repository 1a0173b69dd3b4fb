package io.isoproof.run.config;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.api.FaultType;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.core.fault.PartitionShape;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keeps the JSON Schema and the reference page in step with the parser. */
class TestFileSchemaTest {
  private static final Path DOCS = Path.of(System.getProperty("isoproof.home"), "docs");
  private JsonNode schema;

  @BeforeEach
  void readSchema() throws IOException {
    schema = Json.MAPPER.readTree(DOCS.resolve("test-file.schema.json").toFile());
  }

  @Test
  void schemaAndPageListTheParsersKeys() throws IOException {
    String page = Files.readString(DOCS.resolve("test-file.md"));
    Map.ofEntries(
            Map.entry("", TestFileParser.ROOT_KEYS),
            Map.entry("/properties/database", DatabaseParser.KEYS),
            Map.entry("/properties/workload", WorkloadParser.KEYS),
            Map.entry("/$defs/shape", WorkloadParser.SHAPE_KEYS),
            Map.entry("/properties/recording", TestFileParser.RECORDING_KEYS),
            Map.entry("/properties/timeouts", TestFileParser.TIMEOUT_KEYS),
            Map.entry("/properties/fleet", TestFileParser.FLEET_KEYS),
            Map.entry("/properties/faults/anyOf/1", FaultsParser.KEYS),
            Map.entry("/$defs/fault", FaultsParser.listFaultKeys(FaultTypes.BUILT_IN)),
            Map.entry(
                "/$defs/scheduledFault", FaultsParser.listScheduledFaultKeys(FaultTypes.BUILT_IN)),
            Map.entry("/$defs/commandFault", FaultCatalog.COMMAND_FAULT_KEYS),
            Map.entry("/$defs/secret", DatabaseParser.SECRET_KEYS),
            Map.entry("/$defs/clockFault", ClockFaultsParser.KEYS),
            Map.entry("/properties/known-anomalies/items", KnownAnomalyParser.KEYS),
            Map.entry("/properties/health", HealthSection.KEYS))
        .forEach(
            (pointer, keys) -> {
              assertThat(schema.at(pointer + "/properties").fieldNames())
                  .toIterable()
                  .containsExactlyInAnyOrderElementsOf(keys);
              assertThat(keys).allMatch(key -> page.contains("`" + key + "`"), "is on the page");
            });
  }

  @Test
  void schemaListsTheKeywords() {
    assertThat(schema.at("/$defs/clockFault/properties").fieldNames())
        .toIterable()
        .containsExactlyElementsOf(ClockFaultsParser.KEYS);
    assertThat(schema.at("/$defs/faultKind/enum"))
        .isEqualTo(
            Json.MAPPER.valueToTree(FaultTypes.BUILT_IN.stream().map(FaultType::getName).toList()));
    assertThat(schema.at("/$defs/fault/properties/role/enum"))
        .isEqualTo(Json.MAPPER.valueToTree(TargetRole.values()));
    assertThat(schema.at("/$defs/fault/properties/shape/enum"))
        .isEqualTo(Json.MAPPER.valueToTree(PartitionShape.values()));
    assertThat(schema.at("/$defs/model/enum"))
        .containsAll(Json.MAPPER.<JsonNode>valueToTree(ConsistencyModel.values()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"database", "workload", "timeouts", "health"})
  void schemaStatesTheParsersDefaults(String section) {
    TestConfiguration defaults = FakePlugin.createConfiguration("seed=1");
    assertThat(schema.at("/properties/" + section + "/properties").properties())
        .filteredOn(key -> key.getValue().has("default"))
        .isNotEmpty()
        .allSatisfy(
            key ->
                assertThat(
                        FakePlugin.createConfiguration(
                            "seed=1",
                            section + "." + key.getKey() + "=" + key.getValue().get("default")))
                    .isEqualTo(defaults));
  }
}
