package io.isoproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.config.TestFileParser;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class ReplayCommandTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "-d out --label a --seed 3 | isoproof run --seed 7",
        "it's.yaml --bug=lost-write --fail-fast -c serializable | isoproof run 'it'\\''s.yaml' --bug lost-write --fail-fast --consistency-models serializable --seed 7",
        "--fail-fast=false | isoproof run --fail-fast=false --seed 7",
        "--set database.cluster-options.c1.bug=none | isoproof run --set database.cluster-options.c1.bug=none --seed 7",
        "--set database.nodes=5 --set database.options.bug=read-skew | isoproof run --set database.nodes=5 --set database.options.bug=read-skew --seed 7",
        "--set database.options.start-command=hunter2 | isoproof run --set database.options.start-command=VALUE --seed 7",
        "--set database.options={start-command:hunter2} | isoproof run --set database.options=VALUE --seed 7",
        "--set database={options:hunter2} | isoproof run --set database=VALUE --seed 7"
      })
  void commandHasTheTestsArgumentsWithoutLocalValues(String arguments, String expectedCommand)
      throws IOException {
    TestFileParser parser = new TestFileParser();
    parser.addOverride("--seed", "seed", "7");
    parser.addOverride("--bug", "database.options.bug", "read-skew");

    assertThat(
            ReplayCommand.formatCommand(
                new CommandLine(new RunCommand()).parseArgs(arguments.split(" ")),
                parser.parseTestFile(null).configuration()))
        .isEqualTo(expectedCommand);
  }
}
