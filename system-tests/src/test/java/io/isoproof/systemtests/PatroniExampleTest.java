package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the examples of a real supervisor, which stops and starts its server in each failover. */
class PatroniExampleTest {
  @TempDir private Path directory;

  @BeforeEach
  void assumeInstalled() {
    InstalledDatabases.assumeInstalled("patroni-3.0");
  }

  @Test
  void synchronousClusterStaysHealthyThroughADemotionAndARestart() throws Exception {
    try (TestRun run =
        startExample(
            "synchronous",
            "--duration=1h",
            "--set=faults={schedule: [{at: 3s, duration: 15s, kind: partition, target: primaries},"
                + " {at: 35s, duration: 3s, kind: restart, target: primaries}]}")) {
      run.awaitStatus("the last heal", _ -> run.readProgress().contains("fault 2 healed"));
      run.stopAfterCoverage();

      assertThat(run.awaitExit(0).standardOutput()).contains("node-exits passed");
      JsonNode results = run.readResults();
      assertThat(results.get("process-exits")).isEmpty();
      assertThat(results.get("health").toString()).contains("supervisor");
      String primary = results.at("/faults/0/specification/targets/0").asText();
      assertThat(run.getDirectory().resolve("logs/" + primary + ".log"))
          .content()
          .contains("Demoting self");
    }
  }

  @Test
  @ExtendedTest
  void asynchronousReplicationLosesAWrite() throws Exception {
    try (TestRun run = startExample("asynchronous", "--set=timeouts.reread=5s")) {
      assertThat(run.awaitExit(1).standardOutput()).contains("node-exits passed");
      assertThat(run.getDirectory().resolve("proofs/lost-write-1.json")).exists();
    }
  }

  private TestRun startExample(String name, String... options) throws IOException {
    Path testFile = IsoproofProcess.HOME.resolve("examples/patroni/" + name + ".yaml");
    ProcessBuilder command = IsoproofProcess.createBuilder("run", testFile, "--directory=run");
    command.command().addAll(List.of(options));
    return new TestRun(directory.resolve("run"), command);
  }
}
