package io.isoproof.run.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.run.config.TestMatrix.Combination;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TestMatrixTest {
  private final TestFileParser parser = new TestFileParser();
  @TempDir private Path directory;

  @Test
  void overridesOfEachCombinationGiveItsTestToRun() throws IOException {
    Path file =
        writeFile(
            """
            seed: 1
            matrix:
              database.options.settings: [18.10, "a: 'b' #c\\n", "null", ""]
              faults: [none, {random: [crash, {kind: pause, target: [n1, n2]}], interval: }]
            """);

    List<Combination> combinations = TestMatrix.parseCombinations(parser, file);

    assertThat(combinations)
        .extracting(item -> item.test().configuration().database().options().get("settings"))
        .containsExactly("18.10", "18.10", "a: 'b' #c\n", "a: 'b' #c\n", "null", "null", "", "");
    assertThat(combinations.getFirst().labels())
        .containsExactly(
            Map.entry("database.options.settings", "18.10"), Map.entry("faults", "none"));
    for (Combination combination : combinations) {
      TestFileParser runParser = new TestFileParser();
      combination.overrides().forEach((key, text) -> runParser.addOverride("--set", key, text));
      assertThat(runParser.parseTestFile(file)).isEqualTo(combination.test());
      assertThat(combination.declaresSeed()).isTrue();
    }
  }

  @Test
  void runNeedsValueForEachKey() throws IOException {
    Path file = writeFile("matrix: {database.nodes: [3, 5], duration: [1s, 2s]}");
    parser.addOverride("--set", "duration", "9s");

    assertThatThrownBy(() -> parser.parseTestFile(file))
        .hasMessageEndingWith(
            "'isoproof campaign', or choose one with --set database.nodes=VALUE.");
  }

  @Test
  void commandLineFixesAndAddsKeys() throws IOException {
    Path file = writeFile("matrix: {database.nodes: [3, 5]}");
    parser.addOverride("--set", "database.nodes", "7");
    parser.addOverride("--set", "matrix.workload.rate", "[10, 20]");

    assertThat(TestMatrix.parseCombinations(parser, file))
        .allMatch(item -> item.test().configuration().database().nodeCount() == 7)
        .noneMatch(Combination::declaresSeed)
        .extracting(Combination::labels)
        .containsExactly(Map.of("workload.rate", "10"), Map.of("workload.rate", "20"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          database.options.program | [hunter2, hunter3]
          database.options         | [{program: hunter2}, {program: hunter3}]
          database                 | [{options: {program: hunter2}}, {options: {program: hunter3}}]
          """)
  void labelsOmitLocalOptions(String key, String values) throws IOException {
    Path file = writeFile("matrix: {%s: %s}".formatted(key, values));

    assertThat(TestMatrix.parseCombinations(parser, file))
        .extracting(Combination::labels)
        .containsExactly(Map.of(key, "#1"), Map.of(key, "#2"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {database.nodes: [3, many]}   | test.yaml:1: database.nodes: expected a number
          {database.node: [3]}          | unknown key 'node'
          {database: {nodes: [3]}}      | Join nested keys with dots
          {database.nodes: []}          | at least one value
          {database.nodes: [3, 3]}      | value 2 repeats an earlier one
          {database.nodes: [3, null]}   | a value is empty
          {seed: [1], seed: [2]}        | duplicate key 'seed'
          {faults: [&a [*a]]}           | a value contains itself
          {workload.shapes.weight: [1, 2], database.nodes: [3, 5]} | all values of workload.shapes.weight give the same test
          [database.nodes]              | expected a list of values for each key
          {seed: &a [1,2,3,4,5,6], name: *a, workload.rate: *a, workload.workers: *a} | more than 1000 combinations
          """)
  void refusesMistakes(String matrix, String message) throws IOException {
    Path file = writeFile("matrix: " + matrix);

    assertThatThrownBy(() -> TestMatrix.parseCombinations(parser, file))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(message);
  }

  private Path writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("test.yaml"), text);
  }
}
