package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.ScheduleFormatter;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.config.TestFileParser;
import io.isoproof.run.log.FaultRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UpgradeTest {
  private static final Pattern SERVER_VERSION =
      Pattern.compile("\"buildInfo\":\\{\"version\":\"(\\d+\\.\\d+)");

  @TempDir private Path directory;

  private static String formatTest(String plugin, String options, String faultKeys) {
    return """
    duration: 1m
    database: {plugin: %s, nodes: 3, options: {%s}}
    faults: {schedule: {at: 1s, kind: upgrade, %s}}
    """
        .formatted(plugin, options, faultKeys);
  }

  private TestConfiguration parseText(String text) throws IOException {
    return new TestFileParser()
        .parseTestFile(Files.writeString(directory.resolve("test.yaml"), text))
        .configuration();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          mongodb    | version: 7.0            | version: 8.0                   | n1 n2 n3
          mongodb    | version: 4.2.6          | version: 4.4, target: [n3, n1] | n3 n1
          mongodb    | version: 4.4, shards: 1 | version: 5.0                   | n2 n3 n1
          postgresql | version: 12.3           | version: 12.20                 | n1 n2 n3
          mariadb    | version: 10.11          | version: 10.11.9               | n1 n2 n3
          external   | version: old            | version: 2.0-rc1               | n1 n2 n3
          """)
  void upgradeBecomesOneFaultForEachNodeAlsoInAReplay(
      String plugin, String options, String faultKeys, String expectedOrder) throws IOException {
    TestConfiguration test = parseText(formatTest(plugin, options, faultKeys));

    List<String> nodes = List.of(expectedOrder.split(" "));
    assertThat(test.generateSchedule())
        .map(step -> step.startMillis() + " " + step.specification().targets())
        .isEqualTo(
            nodes.stream()
                .map(node -> 1_000 + 6_000 * nodes.indexOf(node) + " [" + node + "]")
                .toList());
    String replay =
        ScheduleFormatter.formatSchedule(test)
            + "database: {plugin: %s, options: {%s}}".formatted(plugin, options);
    assertThat(parseText(replay).generateSchedule()).isEqualTo(test.generateSchedule());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          reference  | ''                         | version: 2                      | has no rolling upgrade
          external   | ''                         | version: 2                      | the option version is not set
          external   | version: 1                 | version: ../2                   | expected one word
          mongodb    | version: 8.0               | version: 7.0                    | the versions are 8.0 and 7.0
          mongodb    | version: 6.0               | version: 8.0                    | the versions are 6.0 and 8.0
          mongodb    | version: 4.2               | version: 5.0                    | the versions are 4.2 and 5.0
          mongodb    | ''                         | version: next                   | must be a version number
          mongodb    | installation-directory: /x | version: 8.0                    | the same programs for every version
          mongodb    | ''                         | target: all                     | version
          mongodb    | ''                         | version: 8.0, target: primaries | write 'all' or a list of nodes
          mongodb    | ''                         | version: 8.0, skippable: true   | never skipped
          mongodb    | ''                         | version: 8.0, duration: 30s     | would reach n3 at 67s
          postgresql | version: 17                | version: 18                     | its own major version
          mariadb    | version: 10.6              | version: 10.11                  | needs mariadb-upgrade
          """)
  void impossibleUpgradeIsRefused(String plugin, String options, String keys, String message) {
    assertThatThrownBy(() -> parseText(formatTest(plugin, options, keys)))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(message);
  }

  @Test
  void randomUpgradeIsRefused() {
    assertThatThrownBy(() -> parseText("faults: {random: upgrade}"))
        .hasMessageContaining("Move it to faults.schedule");
  }

  @Test
  void missingInstallationIsNamedByDoctorAndBeforeTheWorkload() throws Exception {
    String text = formatTest("mongodb", "version: 8.0", "version: 8.0.999");
    String remedy = "bin/install-database mongodb-8.0.999";

    IsoproofProcess.Result doctor =
        IsoproofProcess.runCommand(
            directory, "doctor", Files.writeString(directory.resolve("planned.yaml"), text));

    assertThat(doctor.exitCode()).isOne();
    assertThat(doctor.standardOutput()).containsPattern("error +upgrade .*" + remedy);
    try (TestRun run = new TestRun(directory.resolve("run"), text)) {
      assertThat(run.awaitExit(254).standardError()).contains(remedy);
    }
  }

  @ExtendedTest
  @Test
  void mongoDbIsUpgradedThroughCrashesOfTheAgentAndTheCoordinator() throws Exception {
    InstalledDatabases.assumeInstalled("mongodb-7.0");
    InstalledDatabases.assumeInstalled("mongodb-8.0");
    try (TestRun run =
        new TestRun(
            directory.resolve("run"),
            """
            duration: 1h
            database: {plugin: mongodb, nodes: 3, options: {version: "7.0"}}
            workload: {workers: 4, rate: 50}
            recording: {recorders: 1}
            faults: {duration: 2s, schedule: {at: 2s, kind: upgrade, version: "8.0"}}
            """)) {
      run.awaitStatus("n2 is stopped", _ -> run.readProgress().contains("fault 2 applied"));
      TestRun.sendSignal("KILL", run.findProcesses("Main agent "));
      TestRun.sendSignal("KILL", run.findProcesses("Main coordinator --listen"));
      run.awaitStatus("n3 is ready", _ -> run.readProgress().contains("fault 3 healed"));
      // The workers die with the agent, so the second step may have had no load.
      run.awaitCommittingWindows();
      run.requestStop();

      assertThat(run.awaitExit(0).standardOutput()).contains("Versions: 7.0 to 8.0 (n1, n2, n3)");
      assertThat(run.readLog().getFaults()).hasSize(3).allMatch(FaultRecord::effective);
      for (String node : List.of("n1", "n2", "n3")) {
        assertThat(run.readResults().at("/clusters/0/versions/" + node))
            .map(JsonNode::asText)
            .containsExactly("7.0", "8.0");
        assertThat(listServerVersions(run, node)).containsExactly("7.0", "8.0");
      }
    }
  }

  /** Returns the release series that each start of the server has logged. */
  private static List<String> listServerVersions(TestRun run, String node) throws IOException {
    return SERVER_VERSION
        .matcher(Files.readString(run.getDirectory().resolve("logs/" + node + ".log")))
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
