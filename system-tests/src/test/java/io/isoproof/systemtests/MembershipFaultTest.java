package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.FaultRecord;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The faults {@code remove-member} and {@code wipe} on real databases. */
class MembershipFaultTest {
  private static final List<String> KINDS = List.of("remove-member", "wipe");
  private static final String SETTINGS =
      """
      duration: 1h
      workload: {workers: 8, rate: 50}
      recording: {recorders: 1}
      timeouts: {heal: 2m, recovery: 3m}
      faults:
        interval: 3s
        duration: 1s
        random: [{kind: remove-member, target: primaries}, {kind: wipe, target: [n2]}]
      """;

  @TempDir private Path directory;

  @Test
  @ExtendedTest
  void referenceStoreStaysValidAndTheWipedNodeLosesAllButItsIdentity() throws Exception {
    try (TestRun run = new TestRun(directory.resolve("run"), SETTINGS)) {
      Path nodeDirectory = run.getDirectory().resolve("nodes/n2");
      run.awaitCommits();
      Path file = Files.createFile(nodeDirectory.resolve("old-data"));

      run.awaitStatus("n2 is wiped", _ -> !Files.exists(file));

      try (Stream<Path> files = Files.list(nodeDirectory)) {
        assertThat(files).anyMatch(entry -> entry.toString().contains("/.isoproof-"));
      }
      verifyRun(run, KINDS);
    }
  }

  @Test
  @ExtendedTest
  void mongoDbStaysValid() throws Exception {
    InstalledDatabases.assumeInstalled("mongodb-8.0");
    try (TestRun run =
        new TestRun(directory.resolve("run"), SETTINGS + "database: {plugin: mongodb}")) {
      verifyRun(run, KINDS);
    }
  }

  @Test
  @ExtendedTest
  void etcdExampleStaysValid() throws Exception {
    InstalledDatabases.assumeInstalled("etcd-3.4");
    Path runDirectory = directory.resolve("run");
    try (TestRun run =
        new TestRun(
            runDirectory,
            IsoproofProcess.createBuilder(
                "run",
                IsoproofProcess.HOME.resolve("examples/etcd/membership.yaml"),
                "--directory=" + runDirectory,
                "--duration=1h",
                "--set=workload.rate=50",
                "--set=recording.recorders=1",
                "--set=timeouts={heal: 2m, recovery: 3m}",
                "--set=faults.interval=6s"))) {
      verifyRun(run, List.of("remove-member", "wipe", "compact"));
    }
  }

  private static void verifyRun(TestRun run, List<String> kinds) throws Exception {
    run.awaitStatus(
        "a fault of each kind is healed",
        _ -> kinds.stream().allMatch(kind -> run.readProgress().contains(" healed: " + kind)));
    run.stopAfterCoverage();

    assertThat(run.awaitExit(0).standardOutput())
        .contains(" 0 stuck", "Health: node-exits passed, convergence passed");
    assertThat(run.readLog().getFaults())
        .filteredOn(FaultRecord::effective)
        .map(fault -> fault.specification().kind())
        .containsAll(kinds);
    assertThat(run.getDirectory().resolve("logs/agent.log"))
        .content()
        .containsPattern("a later append is on n. and n., and its directory was emptied");
  }
}
