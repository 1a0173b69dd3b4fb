package io.isoproof.run.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.proof.ConsistencyModel;
import io.isoproof.recorder.ClockFault;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.transport.Json;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.shape.Shape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TestFileParserTest {
  @TempDir Path directory;
  private final TestFileParser parser = new TestFileParser();

  private TestFile parseText(String text) throws IOException {
    return parser.parseTestFile(Files.writeString(directory.resolve("test.yaml"), text));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "# a comment\n", "---\n", "database:\nfaults:\n"})
  void emptyFileGivesTheDefaults(String text) throws IOException {
    TestFile test = parseText(text);
    assertThat(test.configuration().duration()).hasSeconds(60);
    assertThat(test.configuration().sweepAllNodes()).isTrue();
    assertThat(test.configuration().faults()).isEqualTo(ScheduleOptions.DEFAULT);
    assertThat(test.configuration().database().options()).isEqualTo(Map.of("bug", "none"));
    assertThat(test.localSettings().fleet()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"partition, worker, true", "pause, worker, false", "partition, database, false"})
  void recognizesAPartitionOfWorkers(String kind, String role, boolean expected)
      throws IOException {
    TestFile test = parseText("faults: {random: [{kind: %s, role: %s}]}".formatted(kind, role));

    assertThat(test.configuration().faults().partitionsWorkers()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"''|3|1", "''|14|2", "''|1000|200", ", max-lost: 0|1000|0", ", max-lost: 7|9|7"})
  void maxLostDefaultsToAFifthOfTheNodeMachinesAndAtLeastOne(
      String entry, int machineCount, int expectedCount) throws IOException {
    TestFile test = parseText("fleet: {coordinators: ['127.0.0.1:7000'], agents: 5" + entry + "}");

    assertThat(test.configuration().resolveMaxLostCount(machineCount)).isEqualTo(expectedCount);
  }

  @Test
  void fleetKeepsNoLauncherOptionOfTheTestFile() throws IOException {
    String text = "database: {options: {program: server}}\n";
    assertThat(parseText(text).localSettings().pluginOptions()).containsEntry("program", "server");

    LocalSettings settings =
        parseText(text + "fleet: {coordinators: ['127.0.0.1:7000'], agents: 5}").localSettings();

    assertThat(settings.pluginOptions()).isEmpty();
    assertThat(settings.ignoredOptionNames()).containsExactly("program");
  }

  @Test
  void lineEndsByteOrderMarkAndLetterCaseChangeNothing() throws IOException {
    assertThat(
            parseText(
                "\uFEFFseed: 1\r\n\r\nduration: 1H30M\r\nfail-fast: True\r\nworkload:\r\n  key-distribution: Uniform\r\n  rate: 50_000\r\n"))
        .isEqualTo(
            parseText(
                "seed: 1\nduration: 90m\nfail-fast: true\nworkload: {key-distribution: uniform, rate: 50000}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      seed: 1;duraton: 5s                     | 2: unknown key 'duraton'. Did you mean 'duration'?
      seed: 1;seed: 2                         | 2: duplicate key 'seed'
      duration: 60                            | 1: duration: '60' is not a duration
      duration: 0s                            | 1: duration: expected a duration of at least 1ms
      duration: [1s]                          | 1: duration: expected a single value
      seed: x                                 | 1: seed: expected a 64-bit integer
      workload:;  workers: 0                  | 2: workload.workers: expected a number from 1 to
      workload:;  workers: 1.5                | 2: workload.workers: expected an integer
      workload: 5                             | 1: workload: expected 'key: value' lines
      seed: 1;  rate: 5                       | 2: invalid YAML
      consistency-models: [serialisable]      | 1: consistency-models: unknown value 'serialisable'. Did you mean 'serializable'?
      database:;  plugin: refrence            | 2: database.plugin: unknown value 'refrence'. Did you mean 'reference'?
      database:;  options:;    bug: zzz       | 3: database.options.bug: unknown value 'zzz'. Expected one of: none, lost-update.
      database: {attach: ['a:1'], nodes: 2}   | 1: database.nodes: 'attach' already lists the nodes
      database: {attach: 'a:1', options: {program: x}} | 1: database.options.program: this option is for nodes that the run starts
      database: {attach: [a]}                 | 1: database.attach: expected an address in host:port form
      fleet: {agents: 3}                      | 1: fleet: list the host:port
      faults: [crash]                         | 1: faults: expected 'none' or a mapping
      faults:;  random:;  - crash;  - paus    | 4: faults.random: unknown value 'paus'. Did you mean 'pause'?
      faults: {schedule: [{kind: crash}]}     | 1: faults.schedule: the key 'at' is missing
      faults: {random: {kind: crash, target: [n1, n4]}}     | 1: faults.random.target: unknown value 'n4'
      faults: {random: {kind: crash, shape: ring}}          | 1: faults.random.shape: only kind partition
      faults: {random: {kind: partition, shape: ring}}      | 1: faults.random.shape: shape ring needs at least 4 nodes
      faults: {random: {kind: pause, role: agent}}          | 1: faults.random.kind: role agent supports only [crash]
      database: {attach: 'a:1'};faults: {random: crash}     | 2: faults.random: faults need nodes that agents start
      duration: 9d;faults: {interval: 1ms, duration: 1ms}   | 2: faults.interval: the run would have more than
      """)
  void errorIsReportedWithItsLine(String lines, String expectedMessage) {
    assertThatThrownBy(() -> parseText(lines.replace(';', '\n')))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("test.yaml:" + expectedMessage);
  }

  @Test
  void clockFaultsAreAssignedByProcessName() throws IOException {
    var recording =
        parseText(
                "recording: {clock-faults: {r2: {offset: -1ms, drift-ppm: 2, period: 3s, step: -4ms, freeze: 5ms, send-delay: 6ms, receive-delay: 7ms}}}")
            .configuration()
            .recording();
    assertThat(recording.getClockFault("r2")).isEqualTo(new ClockFault(-1, 2, 3_000, -4, 5, 6, 7));
    assertThat(recording.getClockFault("w1")).isEqualTo(ClockFault.NONE);
    assertThatThrownBy(() -> parseText("recording: {clock-faults: {w1: {step: 1s}}}"))
        .hasMessageContaining("need a 'period'");
  }

  @Test
  void deeplyNestedFileIsRefused() {
    assertThatThrownBy(() -> parseText("- ".repeat(200_000)))
        .isInstanceOf(ConfigurationException.class);
  }

  @Test
  void optionOverridesTheFileAndIsNamedInErrors() throws IOException {
    parser.addOverride("--workers", "workload.workers", "8");
    assertThat(parseText("workload: {workers: 400, rate: 7}").configuration().workload())
        .isEqualTo(
            new TestConfiguration.WorkloadSection(
                8,
                1,
                7,
                new WorkloadOptions(
                    Shape.listBuiltInShapes(8), WorkloadOptions.ADAPTIVE_LOOKAHEAD, 2_000)));
    parser.addOverride("--set", "databse.nodes", "5");
    assertThatThrownBy(() -> parseText(""))
        .hasMessage("--set: unknown key 'databse'. Did you mean 'database'?");
  }

  @Test
  void passwordInsideAStoredOptionIsRefusedWithoutBeingQuoted() {
    assertThatThrownBy(
            () -> parseText("database: {options: {settings: 'ssl=true&sslpassword=hunter2'}}"))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("database.options.settings: the secret of 'sslpassword'")
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void commandIsNotSerializedAndIsRestoredFromItsSource() throws IOException {
    LocalSettings stored = storeSettings("database: {options: {program: 'mysql -phunter2'}}");
    String plugin = new FakePlugin().getName();
    assertThat(new TestFileParser().restoreLocalOptions(plugin, stored))
        .containsExactly(Map.entry("program", "mysql -phunter2"));

    parser.addOverride("--set", "database.options.program", "redis-cli -a hunter2");
    LocalSettings overridden = storeSettings("database: {options: {program: mysql}}");
    assertThatThrownBy(() -> new TestFileParser().restoreLocalOptions(plugin, overridden))
        .hasMessageContaining("Add --set database.options.program=VALUE");
    assertThat(parser.restoreLocalOptions(plugin, overridden))
        .containsExactly(Map.entry("program", "redis-cli -a hunter2"));
  }

  @Test
  void editedCommandIsRestoredOnlyIfTheCommandLineGivesIt() throws IOException {
    LocalSettings stored = storeSettings("database: {options: {program: stop-a}}");
    String plugin = new FakePlugin().getName();
    parseText("{duration: 5s, database: {options: {program: stop-a}}}");
    assertThat(new TestFileParser().restoreLocalOptions(plugin, stored)).containsValue("stop-a");

    for (String edit : List.of("database: {options: {program: stop-b}}", "duration: 5s")) {
      parseText(edit);
      assertThatThrownBy(() -> new TestFileParser().restoreLocalOptions(plugin, stored))
          .hasMessageContainingAll("'program' in", "has changed since the run started");
    }
    parseText("database: {options: {program: stop-b}}");
    assertThat(new TestFileParser().restoreLocalOptions(plugin, stored, _ -> {})).isEmpty();
    parser.addOverride("--set", "database.options.program", "stop-c");
    assertThat(parser.restoreLocalOptions(plugin, stored)).containsValue("stop-c");
  }

  private LocalSettings storeSettings(String text) throws IOException {
    String json = Json.MAPPER.writeValueAsString(parseText(text).localSettings());
    assertThat(json).doesNotContain("hunter2");
    return Json.MAPPER.readValue(json, LocalSettings.class);
  }

  @Test
  void secretsAndCommandsStayOutOfTheConfiguration() throws IOException {
    Files.writeString(directory.resolve("secret.txt"), "hunter2\r\n");
    TestFile test =
        parseText(
            "database: {options: {password: {file: secret.txt}, program: '${TEST_DIRECTORY}/db'}}");
    assertThat(test.localSettings().secrets().get("password").readSecret()).isEqualTo("hunter2");
    assertThat(test.localSettings().pluginOptions()).containsEntry("program", directory + "/db");
    assertThat(test.configuration().database().options()).containsOnlyKeys("bug");
    assertThat(Json.MAPPER.writeValueAsString(test)).doesNotContain("hunter2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "hunter2 | must not be in the test file",
        "[hunter2 | invalid YAML",
        "{env: ISOPROOF_UNSET} | ISOPROOF_UNSET is not set"
      })
  void invalidSecretIsRefusedWithoutBeingQuoted(String value, String expectedMessage) {
    assertThatThrownBy(() -> parseText("database:\n  options:\n    password: " + value))
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void printedScheduleReplaysExactly() throws IOException {
    TestConfiguration original =
        parseText(
                """
        duration: 10m
        database: {nodes: 9}
        faults:
          random:
            - crash
            - {kind: partition, shape: ring}
            - {kind: packet-loss, loss-percent: 35, target: majority}
            - {kind: clock-offset, offset: -250ms, target: all}
            - {kind: partition, role: worker}
            - {kind: crash, role: agent}
          schedule:
            - {at: 0, kind: crash, role: coordinator}
        """)
            .configuration();
    parser.addScheduleFile(
        Files.writeString(
            directory.resolve("schedule.yaml"), ScheduleFormatter.formatSchedule(original)));
    TestConfiguration replay = parseText("database: {nodes: 9}").configuration();
    assertThat(replay.generateSchedule())
        .hasSizeGreaterThan(80)
        .isEqualTo(original.generateSchedule());
    assertThat(replay.seed()).isEqualTo(original.seed());
    assertThat(
            Json.MAPPER.readValue(
                Json.MAPPER.writeValueAsString(original), TestConfiguration.class))
        .isEqualTo(original);
  }

  @Test
  void eachClusterHasItsOwnScheduleAndAReplayRepeatsThem() throws IOException {
    String database = "database: {nodes: 5, clusters: 12}\n";
    TestConfiguration original =
        parseText(
                database
                    + """
    faults:
      random: [crash, partition, {kind: crash, role: worker}]
      schedule: [{at: 0, kind: pause, target: n4, cluster: 11}]
    """)
            .configuration();
    List<ScheduledFault> schedule = original.generateSchedule();
    assertThat(schedule)
        .filteredOn(fault -> fault.startMillis() == 0)
        .flatMap(fault -> fault.specification().targets())
        .containsExactly("c11n4");
    Map<Integer, List<Long>> startTimesByCluster =
        schedule.stream()
            .collect(
                Collectors.groupingBy(
                    fault -> fault.specification().cluster(),
                    Collectors.mapping(ScheduledFault::startMillis, Collectors.toList())));
    assertThat(startTimesByCluster.values()).hasSize(13).doesNotHaveDuplicates();
    parser.addScheduleFile(
        Files.writeString(
            directory.resolve("schedule.yaml"), ScheduleFormatter.formatSchedule(original)));
    assertThat(parseText(database).configuration().generateSchedule()).isEqualTo(schedule);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{database: {clusters: 2, attach: 'db:1'}} | database.clusters",
        "{database: {clusters: 2, cluster-options: {c3: {}}}} | unknown key 'c3'",
        "{database: {clusters: 2}, faults: {random: [{kind: crash, cluster: 3}]}} | from 1 to 2",
        "{database: {clusters: 4}, workload: {workers: 3}} | workload.workers"
      })
  void inconsistentClusterSettingIsRejected(String text, String expectedMessage) {
    assertThatThrownBy(() -> parseText(text))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {clusters: 2, cluster-options: {c1: {settings: read-committed}, c2: {settings: read-committed}}} | read-committed | false
      {nodes: 2, options: {settings: serializable}} | snapshot-isolation | false
      {attach: ['a:1'], options: {settings: serializable}} | serializable | false
      {attach: ['a:1', 'b:1'], options: {settings: serializable}} | serializable | true
      {attach: ['a:1', 'b:1'], options: {settings: read-committed}} | read-committed | false
      """)
  void defaultModelFollowsTheClustersOptionsAndPrimaries(
      String database, String expectedModel, boolean requiresOnePrimary) throws IOException {
    TestConfiguration configuration = parseText("database: " + database).configuration();

    assertThat(configuration.consistencyModels())
        .containsExactly(ConsistencyModel.parseName(expectedModel));
    assertThat(configuration.database().requiresOnePrimary()).isEqualTo(requiresOnePrimary);
  }

  @Test
  void clustersWithDifferentDefaultModelsNeedAnExplicitModel() throws IOException {
    String text = "database: {clusters: 2, cluster-options: {c2: {settings: read-committed}}}\n";

    assertThatThrownBy(() -> parseText(text))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("Set 'consistency-models'");
    assertThat(
            parseText(text + "consistency-models: [read-committed]")
                .configuration()
                .consistencyModels())
        .containsExactly(ConsistencyModel.READ_COMMITTED);
  }
}
