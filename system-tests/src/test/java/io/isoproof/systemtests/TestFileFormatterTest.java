package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.config.TestFile;
import io.isoproof.run.config.TestFileFormatter;
import io.isoproof.run.config.TestFileParser;
import io.isoproof.run.schedule.ScheduledFault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Parses the test files that {@code isoproof explain} writes, with the bundled plugins. */
class TestFileFormatterTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "name: \"a: #name\"",
        "database: {plugin: mongodb, nodes: 8, options: {shards: 2, version: '8.0', user: 'null'}}",
        "{database: {plugin: postgresql, attach: ['[::1]:5432']}, consistency-models: [serializable]}",
        """
        consistency-models: [serializable, strong-snapshot-isolation]
        durability: false
        database: {plugin: mariadb, nodes: 5, port: 9000, volume-size: 100m}
        workload:
          rate: 0.5
          lookahead: 0
          timeout: 1.5s
          shapes: [hot, {name: '1', key-distribution: exponential, group-size: 8, bucket-size: 2}]
        health: {max-outage: 1m, node-exits: false, log-patterns: ['a, "b" \\d+ #é']}
        timeouts: {recovery: 10m, reread: 1s}
        faults:
          concurrency: 2
          random: [pause, {kind: partition, shape: ring}, {kind: crash, target: minority}]
          schedule: [{at: 1s, kind: packet-loss, loss-percent: 5, target: [n1, n2]}]
        """
      })
  void formattedTestIsTheSameTest(String text) throws IOException {
    TestFile original = parseTest(text);

    TestConfiguration copy = parseTest(formatTest(original, 0, Map.of())).configuration();

    assertThat(copy)
        .usingRecursiveComparison()
        .ignoringFields("faults")
        .isEqualTo(original.configuration());
    assertThat(copy.generateSchedule()).isEqualTo(original.configuration().generateSchedule());
  }

  @Test
  void oneOfSeveralClustersKeepsItsOptionsItsShareAndItsFaults() throws IOException {
    TestFile original =
        parseTest(
            """
            database: {clusters: 3, cluster-options: {c2: {bug: stale-read}}}
            workload: {workers: 30, rate: 300}
            faults:
              schedule:
                - {at: 1s, kind: crash, target: n3, cluster: 2}
                - {at: 2s, kind: pause, target: n1, cluster: 3}
                - {at: 3s, kind: crash, role: worker, target: w3}
            """);

    TestConfiguration copy = parseTest(formatTest(original, 1, Map.of())).configuration();

    assertThat(copy.database().countClusters()).isOne();
    assertThat(copy.database().options()).containsEntry("bug", "stale-read");
    assertThat(copy.workload().workerCount()).isEqualTo(10);
    assertThat(copy.workload().rate()).isEqualTo(100);
    assertThat(copy.generateSchedule())
        .extracting(fault -> fault.specification().formatDescription())
        .containsExactly("crash n3");
  }

  @Test
  void unstoredOptionsBecomeComments() throws IOException {
    Files.writeString(directory.resolve("secret"), "hunter2");
    TestFile original =
        parseTest(
            """
            database:
              plugin: postgresql
              command-faults: [{kind: hiccup, effect: impairs-node}]
              options:
                password: {file: secret}
                server-arguments: --fsync=off
                hiccup-apply-command: apply-it
                hiccup-confirm-command: confirm-it
                hiccup-heal-command: heal-it
            faults: {random: [hiccup]}
            """);

    String text = formatTest(original, 0, Map.of("server-arguments", "--fsync=off"));

    assertThat(text).contains("# password: {env: VARIABLE}").doesNotContain("hunter2", "apply-it");
    TestFile completed = parseTest(text.replace("# hiccup-", "hiccup-"));
    assertThat(completed.localSettings().pluginOptions())
        .containsEntry("server-arguments", "--fsync=off");
    assertThat(completed.configuration().generateSchedule())
        .isEqualTo(original.configuration().generateSchedule());
  }

  @Test
  void rerunInAnotherDirectoryHasTheSameSecretsCommandsAndFleet() throws IOException {
    Files.writeString(directory.resolve("secret"), "hunter2");
    TestFile original =
        parseTest(
            """
            fail-fast: true
            all-models: false
            fleet: {coordinators: ['[::1]:7000'], credentials: ., agents: 4, join-timeout: 9s}
            recording: {recorders: 3}
            database:
              plugin: postgresql
              options:
                password: {file: secret}
                connection-parameters: sslrootcert=${TEST_DIRECTORY}/ca.pem
            """);

    String text =
        TestFileFormatter.formatRerun(
            original.configuration(),
            0,
            original.localSettings(),
            new TestFileFormatter.Extent(Duration.ofSeconds(7), 2, List.of("hot"), List.of()));

    Path file = Files.createDirectory(directory.resolve("other")).resolve("test.yaml");
    TestFile copy = new TestFileParser().parseTestFile(Files.writeString(file, text));
    assertThat(text).doesNotContain("hunter2");
    assertThat(copy.localSettings())
        .usingRecursiveComparison()
        .ignoringFields("optionSource")
        .isEqualTo(original.localSettings());
    assertThat(copy.configuration().recording()).isEqualTo(original.configuration().recording());
    assertThat(copy.configuration().failFast()).isFalse();
    assertThat(copy.configuration().skipsOtherModels()).isTrue();
    assertThat(copy.configuration().duration()).hasSeconds(7);
    assertThat(copy.configuration().database().nodeCount()).isEqualTo(2);
    assertThat(copy.configuration().workload().options().shapes()).hasSize(1);
  }

  private static String formatTest(TestFile test, int clusterIndex, Map<String, String> options) {
    List<ScheduledFault> faults =
        TestFileFormatter.listClusterFaults(test.configuration(), clusterIndex);
    return TestFileFormatter.formatTest(
        test.configuration(), clusterIndex, test.localSettings(), options, faults);
  }

  private TestFile parseTest(String text) throws IOException {
    return new TestFileParser()
        .parseTestFile(Files.writeString(directory.resolve("test.yaml"), text));
  }
}
