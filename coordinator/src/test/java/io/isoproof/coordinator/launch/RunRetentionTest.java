package io.isoproof.coordinator.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.LocalAgent;
import io.isoproof.run.config.FakePlugin;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RunRetentionTest {
  private static final RunOutcome INVALID =
      new RunOutcome(RunOutcome.Kind.INVALID, "", List.of("r1"));

  @TempDir Path parent;
  @TempDir Path suites;

  private final List<String> messages = new ArrayList<>();
  private LocalSettings.FleetSection fleet;
  private int runCount;

  private RunFiles createRun(String name, RunOutcome outcome, String... overrides)
      throws IOException {
    RunFiles files = new RunFiles(Files.createDirectory(parent.resolve(name)));
    files.writeManifest(
        new RunManifest(
            "run_" + runCount++,
            FakePlugin.createConfiguration(overrides),
            new LocalSettings(List.of(), Map.of(), null, List.of(), Map.of(), false, fleet, 0),
            null,
            null,
            false));
    files.writeTestFilePath(createTestFile("suite-a"));
    files.writeStatus(RunStatus.createIdle(files.readManifest(), outcome));
    return files;
  }

  private Path createTestFile(String suite) throws IOException {
    return Files.writeString(
        Files.createDirectories(suites.resolve(suite)).resolve("test.yaml"), "");
  }

  private void endRun(String name, RunOutcome outcome, int retainedRunCount) throws IOException {
    new RunRetention(
            createRun(name, outcome, "recording.keep-runs=" + retainedRunCount), messages::add)
        .deleteExpiredRuns();
  }

  /** Refused, unsealed, stopped before the workload, and without an outcome. */
  static RunOutcome[] listOutcomesWithoutResult() {
    return new RunOutcome[] {
      new RunOutcome(RunOutcome.Kind.BAD_INPUT, ""),
      RunOutcome.createUnknown(""),
      new RunOutcome(RunOutcome.Kind.UNKNOWN, "", List.of("r1")),
      null
    };
  }

  @Test
  void deletesOnlyOldFinishedRunsOfTheSameTest() throws IOException {
    createRun("other-name", INVALID, "name=other");
    createRun("other-file", INVALID).writeTestFilePath(createTestFile("suite-b"));
    createRun("oldest", INVALID);
    createRun("newer", INVALID);
    Files.createDirectory(parent.resolve("unrelated"));

    endRun("current", INVALID, 2);

    assertThat(parent.toFile().list())
        .containsExactlyInAnyOrder("other-name", "other-file", "newer", "unrelated", "current");
  }

  @ParameterizedTest
  @MethodSource("listOutcomesWithoutResult")
  void runWithoutAResultNeitherDeletesNorCountsNorIsDeleted(RunOutcome outcome) throws IOException {
    createRun("finished", INVALID);

    endRun("failed", outcome, 1);
    endRun("second", INVALID, 2);
    assertThat(parent.resolve("finished")).exists();

    endRun("third", INVALID, 1);
    assertThat(parent.toFile().list()).containsExactlyInAnyOrder("failed", "third");
  }

  @Test
  void symbolicLinkToAnExpiredRunIsDeletedWithIt() throws IOException {
    createRun("a-oldest", INVALID);
    Files.createSymbolicLink(parent.resolve("latest"), createRun("b-newer", INVALID).directory());

    endRun("current", INVALID, 1);

    assertThat(parent.toFile().list()).containsExactly("current");
  }

  @Test
  void healedOldRunDeletesNoNewerOne() throws IOException {
    RunFiles old = createRun("old", INVALID, "recording.keep-runs=1");
    createRun("newer", INVALID);

    assertThat(new RunRetention(old, messages::add).deleteExpiredRuns()).isFalse();
  }

  @Test
  void localRunStaysWhileItsAgentHasLeftovers() throws IOException {
    Path state = LocalAgent.resolveStateDirectory(createRun("left", INVALID).directory());
    Path savedRun = Files.createFile(Files.createDirectories(state).resolve("run.json"));

    endRun("second", INVALID, 1);
    assertThat(savedRun).exists();
    assertThat(messages)
        .singleElement()
        .asString()
        .contains("isoproof heal " + parent.resolve("left"));

    Files.delete(savedRun);
    endRun("third", INVALID, 1);
    assertThat(parent.toFile().list()).containsExactly("third");
  }

  @Test
  void fleetRunWithAnOpenFaultStaysUntilItIsHealed() throws IOException {
    fleet = new LocalSettings.FleetSection(List.of("127.0.0.1:1"), null, 1, Duration.ZERO);
    RunFiles stuck = createRun("stuck", INVALID);
    FaultRecord fault =
        FaultRecord.createIntent(
            1,
            stuck.readManifest().configuration().faults().randomFaults().getFirst(),
            List.of("a1"),
            0);
    stuck.writeStatus(
        new RunStatus(
            "", RunPhase.FINISHED, 1, 1, 1, 1, null, null, List.of(fault), List.of(), INVALID));

    endRun("second", INVALID, 1);
    assertThat(stuck.directory()).exists();

    stuck.markHealed();
    endRun("third", INVALID, 1);
    assertThat(parent.toFile().list()).containsExactly("third");
  }
}
