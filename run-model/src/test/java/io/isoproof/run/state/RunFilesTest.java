package io.isoproof.run.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.run.config.FakePlugin;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Placement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunFilesTest {
  @TempDir Path parent;

  private RunFiles createRun(String name, Placement placement) throws IOException {
    RunFiles files = new RunFiles(Files.createDirectory(parent.resolve(name)));
    files.writeManifest(
        new RunManifest(
            name,
            FakePlugin.createConfiguration(),
            new LocalSettings(List.of(), Map.of(), null, List.of(), Map.of(), false, null, 0),
            null,
            placement,
            false));
    return files;
  }

  @Test
  void errorOfADamagedManifestNamesItsFile() throws IOException {
    RunFiles run = createRun("1", null);
    Path file = Files.writeString(run.directory().resolve("run.json"), "{\"runId\": ");

    assertThatThrownBy(run::readManifest).hasMessageStartingWith("Cannot read " + file);
  }

  @Test
  void refusalAfterTheWorkloadHasStartedIsNotFinal() throws IOException {
    RunFiles run = createRun("1", new Placement(List.of(), List.of()));
    RunOutcome refusal = new RunOutcome(RunOutcome.Kind.BAD_INPUT, "the port is in use");
    assertThat(endAttempt(run, refusal)).isEqualTo(refusal);
    assertThat(run.needsHeal()).isFalse();

    Files.delete(run.directory().resolve("status.json"));
    Files.createFile(run.directory().resolve("workload-started"));

    assertThat(endAttempt(run, refusal)).isEqualTo(refusal);
    assertThat(run.needsHeal()).isTrue();
  }

  @Test
  void failedAttemptKeepsAnInvalidOutcome() throws IOException {
    RunFiles run = createRun("1", new Placement(List.of(), List.of()));
    Files.createFile(run.directory().resolve("workload-started"));
    RunOutcome invalid = new RunOutcome(RunOutcome.Kind.INVALID, "no proofs", List.of("r1"), true);
    endAttempt(run, invalid);

    assertThat(endAttempt(run, RunOutcome.createUnknown("No checker finished.")))
        .isEqualTo(invalid);
    endAttempt(run, new RunOutcome(RunOutcome.Kind.BAD_INPUT, "the port is in use"));
    assertThat(run.readOutcome()).contains(invalid);

    RunOutcome proven = new RunOutcome(RunOutcome.Kind.INVALID, "proofs", List.of("r1"));
    assertThat(endAttempt(run, proven)).isEqualTo(proven);
    assertThat(run.needsHeal()).isFalse();
  }

  @Test
  void killedAttemptKeepsAnInvalidOutcome() throws IOException {
    RunFiles run = createRun("1", new Placement(List.of(), List.of()));
    Files.createFile(run.directory().resolve("workload-started"));
    RunOutcome invalid = new RunOutcome(RunOutcome.Kind.INVALID, "no proofs", List.of("r1"), true);
    endAttempt(run, invalid);

    // The killed attempt has written only its progress.
    var _ = StatusBackup.createBackup(run);
    run.writeStatus(RunStatus.createIdle(run.readManifest(), null));

    assertThat(run.readOutcome()).contains(invalid);
    assertThat(run.needsHeal()).isTrue();
    assertThat(endAttempt(run, RunOutcome.createUnknown("No checker finished.")))
        .isEqualTo(invalid);
    assertThat(run.directory().resolve("status-backup.json")).doesNotExist();

    // This attempt is killed after it has written its outcome.
    var _ = StatusBackup.createBackup(run);
    RunOutcome proven = new RunOutcome(RunOutcome.Kind.INVALID, "proofs", List.of("r1"));
    run.writeStatus(RunStatus.createIdle(run.readManifest(), proven));

    assertThat(run.readOutcome()).contains(proven);
  }

  private static RunOutcome endAttempt(RunFiles run, RunOutcome outcome) throws IOException {
    StatusBackup backup = StatusBackup.createBackup(run);
    run.writeStatus(RunStatus.createIdle(run.readManifest(), outcome));
    return backup.restoreAfterFailure(outcome);
  }

  @Test
  void refusedRunHidesNeitherAnActiveRunNorOneToHeal() throws IOException {
    RunFiles started = createRun("1", new Placement(List.of(), List.of()));
    RunFiles refused = createRun("2", null);

    try (var _ = started.lockRun()) {
      assertThat(RunFiles.selectRun(parent, _ -> true)).isEqualTo(started);
    }
    assertThat(RunFiles.selectRun(parent, RunFiles::hasStarted)).isEqualTo(started);
    assertThat(RunFiles.selectRun(parent, _ -> true)).isEqualTo(refused);
  }

  @Test
  void runThatWasRefusedAfterItsPlacementIsSkippedUnlessItHasLeftProcesses() throws IOException {
    Placement placement = new Placement(List.of(), List.of());
    RunFiles started = createRun("1", placement);
    RunFiles refused = createRun("2", placement);
    endAttempt(refused, new RunOutcome(RunOutcome.Kind.BAD_INPUT, "the port is in use"));

    assertThat(RunFiles.selectRun(parent, RunFiles::hasStarted)).isEqualTo(started);

    Files.createFile(
        Files.createDirectories(refused.directory().resolve("agents/agent")).resolve("run.json"));

    assertThat(RunFiles.selectRun(parent, RunFiles::hasStarted)).isEqualTo(refused);
  }

  @ParameterizedTest
  @ValueSource(strings = {"run.lock", "junit.xml"})
  void stopSelectsAnUnplacedRunOnlyWhileItIsStarting(String laterFile) throws IOException {
    RunFiles earlier = createRun("1", new Placement(List.of(), List.of()));
    RunFiles unplaced = createRun("2", null);

    assertThat(RunFiles.selectRun(parent, RunFiles::isStoppable)).isEqualTo(unplaced);

    Files.createFile(unplaced.directory().resolve(laterFile));

    assertThat(RunFiles.selectRun(parent, RunFiles::isStoppable)).isEqualTo(earlier);
  }

  @Test
  void unplacedRunThatBecomesActiveDuringTheSelectionIsStoppable() throws IOException {
    RunFiles unplaced = createRun("1", null);

    try (var _ = unplaced.lockRun()) {
      assertThat(unplaced.isStoppable()).isTrue();
    }
  }

  @Test
  void latestRunIsSelectedByStartTimeAndNotByName() throws IOException {
    Placement placement = new Placement(List.of(), List.of());
    Files.move(createRun("run_1", placement).directory(), parent.resolve("z-baseline"));
    RunFiles latest = createRun("run_2", placement);

    assertThat(RunFiles.selectRun(parent, _ -> true)).isEqualTo(latest);
    assertThat(RunFiles.selectRun(parent, RunFiles::hasStarted)).isEqualTo(latest);
  }

  @Test
  void damagedOldRunDoesNotHideTheActiveOne() throws IOException {
    Files.write(createRun("1", null).directory().resolve("run.json"), new byte[0]);
    RunFiles active = createRun("2", null);

    try (var _ = active.lockRun()) {
      assertThat(RunFiles.selectRun(parent, _ -> true)).isEqualTo(active);
    }
  }

  @Test
  void projectsThatLinkToOneParentDirectoryHaveDifferentTestFiles() throws IOException {
    Path shared = Files.createDirectory(parent.resolve("shared"));
    List<String> paths = new ArrayList<>();
    for (String name : List.of("a", "b")) {
      Path project = Files.createDirectory(parent.resolve(name));
      Path link = Files.createSymbolicLink(project.resolve("runs"), shared);
      RunFiles run = new RunFiles(Files.createDirectory(link.resolve(name)));
      run.writeTestFilePath(Files.createFile(project.resolve("test.yaml")));
      paths.add(run.readTestFilePath().orElseThrow());
    }

    assertThat(paths).containsExactly("../a/test.yaml\n", "../b/test.yaml\n");
  }

  @Test
  void deviceIdentifiesNoTestFile() throws IOException {
    RunFiles run = createRun("1", null);

    run.writeTestFilePath(Path.of("/dev/null"));

    assertThat(run.readTestFilePath()).isEmpty();
  }
}
