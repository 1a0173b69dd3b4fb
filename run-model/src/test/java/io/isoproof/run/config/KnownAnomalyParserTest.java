package io.isoproof.run.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.proof.AnomalyType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KnownAnomalyParserTest {
  @TempDir private Path directory;

  private TestConfiguration parseDeclarations(String model, String declarations)
      throws IOException {
    String text = "consistency-models: [%s]%nknown-anomalies:%n%s".formatted(model, declarations);
    return parseFile(text).configuration();
  }

  private TestFile parseFile(String text) throws IOException {
    return new TestFileParser()
        .parseTestFile(Files.writeString(directory.resolve("test.yaml"), text));
  }

  @Test
  void parsesDeclarationsInTheirOrderAndPassesThemToRerunsAndCells() throws IOException {
    TestConfiguration test =
        parseDeclarations(
            "snapshot-isolation",
            """
            - {type: lost-write, fault: partition, max-rate: 7%, issue: 1234}
            - {type: lost-write, max-rate: 1e-6, issue: DB-2}
            - type: g-single-item
              edge-kinds: [WW, rw]
              max-rate: 0.002
              issue: https://bugs.example/3
            """);

    assertThat(test.knownAnomalies())
        .containsExactly(
            new KnownAnomaly(AnomalyType.LOST_WRITE, List.of(), "partition", 0.07, "1234"),
            new KnownAnomaly(AnomalyType.LOST_WRITE, List.of(), null, 1e-6, "DB-2"),
            new KnownAnomaly(
                AnomalyType.G_SINGLE_ITEM,
                List.of("rw", "ww"),
                null,
                0.002,
                "https://bugs.example/3"));
    String rerun =
        TestFileFormatter.formatTest(test, 0, parseFile("").localSettings(), Map.of(), List.of());
    assertThat(parseFile(rerun).configuration().knownAnomalies()).isEqualTo(test.knownAnomalies());
    assertThat(new CellConfiguration(test, 0, 1, List.of()).createConfiguration().knownAnomalies())
        .isEqualTo(test.knownAnomalies());
  }

  @ParameterizedTest
  @ValueSource(strings = {"ISSUE", "NULL", "a: b, #1 {\"c\"}"})
  void parsesTheLineThatAReportPrints(String issue) throws IOException {
    KnownAnomaly declaration =
        new KnownAnomaly(AnomalyType.G_SINGLE, List.of("rw", "ww"), "crash", 2e-8, issue);

    assertThat(parseDeclarations("serializable", declaration.formatYaml()).knownAnomalies())
        .containsExactly(declaration);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {max-rate: 1, issue: x} | the key 'type' is missing
          {type: G1a, issue: x} | the key 'max-rate' is missing
          {type: G1a, max-rate: 1} | the key 'issue' is missing
          {type: G1a, max-rate: 1, issue: " "} | expected the URL
          {type: lost-updates, max-rate: 1, issue: x} | lost-update
          {type: G2-item, max-rate: 1, issue: x} | permit G2-item
          {type: G1a, max-rate: 0, issue: x} | expected a positive number
          {type: G1a, max-rate: 5/s, issue: x} | for each committed transaction
          {type: G1a, max-rate: 1e999, issue: x} | expected a positive number
          {type: G1a, max-rate: 1, issue: x, fault: partitions} | partition
          {type: G1a, max-rate: 1, issue: x, edge-kinds: [ww]} | is no cycle
          {type: G1c, max-rate: 1, issue: x, edge-kinds: [rw]} | has no rw edge
          {type: G1c, max-rate: 1, issue: x, edge-kinds: [realtime]} | has no realtime edge
          {type: G1c, max-rate: 1, issue: x, edges: [ww]} | unknown key
          {type: G1a, max-rate: 1, issue: x}, {type: G1a, fault: crash, max-rate: 2, issue: y} | already covers G1a at crash
          """)
  void refusesADeclarationThatCannotApply(String declarations, String expectedMessage) {
    assertThatThrownBy(() -> parseDeclarations("snapshot-isolation", "  [" + declarations + "]"))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("test.yaml:3: known-anomalies", expectedMessage);
  }

  @Test
  void refusesAModelThatPermitsDirtyReads() {
    assertThatThrownBy(
            () -> parseDeclarations("read-uncommitted", "- {type: G0, max-rate: 1, issue: x}"))
        .hasMessageContaining("must include read-committed");
  }
}
