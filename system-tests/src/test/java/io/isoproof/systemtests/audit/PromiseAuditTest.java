package io.isoproof.systemtests.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.RunPhase;
import io.isoproof.systemtests.ExtendedTest;
import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.systemtests.TestRun;
import io.isoproof.systemtests.audit.FailureInjector.Failure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Audits P1 to P5 while the database and the harness fail under load. See docs/guarantees.md. */
class PromiseAuditTest {
  private static final int ROUND_COUNT = Integer.getInteger("isoproof.audit.rounds", 1);
  static final List<Failure> KILLS =
      List.of(
          Failure.KILL_RECORDER_MINORITY,
          Failure.KILL_ALL_RECORDERS,
          Failure.KILL_WORKER,
          Failure.KILL_AGENT,
          Failure.KILL_CHECKER,
          Failure.KILL_COORDINATOR);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  static LongStream listSeeds() {
    return Pattern.compile(",")
        .splitAsStream(System.getProperty("isoproof.audit.seeds", "1"))
        .mapToLong(Long::parseLong);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void promisesHoldWhileEachRoleFails(long seed) throws Exception {
    try (AuditedRun audit = new AuditedRun(directory, seed, AuditedRun.formatRotationOption(1))) {
      audit.awaitWorkload();
      injectFailures(
          audit,
          new Random(seed),
          List.of(
              Failure.ROLL_BACK_RECORDER_MINORITY,
              Failure.PAUSE_RECORDER_MAJORITY,
              Failure.KILL_AGENT,
              Failure.KILL_CHECKER,
              Failure.KILL_COORDINATOR));
      audit.awaitEachEffectKind();
      audit.getRun().awaitCoverage();
      audit.getRun().requestStop();

      verifyPromises(audit.collectEvidence());
      audit.getRun().awaitExit(0);
    }
  }

  @ExtendedTest
  @ParameterizedTest
  @MethodSource("listSeeds")
  void promisesHoldUnderEveryFailureInEveryPhase(long seed) throws Exception {
    Random random = new Random(seed);
    try (AuditedRun audit = new AuditedRun(directory, seed, 5)) {
      audit.awaitWorkload();
      for (int round = 0; round < ROUND_COUNT; round++) {
        injectFailures(audit, random, List.of(Failure.values()));
      }
      audit.awaitEachEffectKind();
      audit.getRun().awaitCoverage();
      audit.getRun().requestStop();
      for (RunPhase phase : List.of(RunPhase.HEALING, RunPhase.SWEEPING, RunPhase.SEALING)) {
        IsoproofProcess.waitUntil(
            "the run is " + phase, () -> audit.getRun().readProgress().contains(" " + phase));
        Thread.sleep(random.nextInt(500));
        audit.getInjector().injectFailure(KILLS.get(random.nextInt(KILLS.size())));
      }

      verifyPromises(audit.collectEvidence());
      audit.getRun().awaitExit(0);
    }
  }

  @ExtendedTest
  @ParameterizedTest
  @MethodSource("listSeeds")
  void promisesHoldAfterAllProcessesDieAndAMinorityOfDisksIsLost(long seed) throws Exception {
    try (AuditedRun audit = new AuditedRun(directory, seed)) {
      audit.awaitWorkload();
      injectFailures(audit, new Random(seed), List.of(Failure.ERASE_RECORDER_MINORITY));
      audit.awaitEachEffectKind();
      audit.getRun().awaitStatus("a fault is open", status -> !status.faults().isEmpty());
      audit.stopObserving();
      TestRun.killMarkedProcesses(audit.getRun().getDirectory());
      RecorderDisks disks = audit.getDisks();
      disks.replaceDisk(disks.listNames().get(Math.floorMod(seed, 3)), disks.createEmptyDisk());

      audit.collectEvidence().verifyHistory();
      assertThat(audit.getRun().runCommand("check").exitCode()).as("without a sweep").isEqualTo(2);
      IsoproofProcess.Result heal = audit.getRun().runCommand("heal");
      assertThat(heal.exitCode()).as("%s", heal).isZero();
      audit.getRun().verifyOnlyDurationFallsShort();
      verifyPromises(audit.collectEvidence());
    }
  }

  @ExtendedTest
  @ParameterizedTest
  @MethodSource("listSeeds")
  void proofsOfADefectiveStoreMatchWhatClientsSaw(long seed) throws Exception {
    List<String> bugs =
        List.of("long-fork", "read-skew", "lost-update", "dirty-read", "stale-read");
    String bug = bugs.get(Math.floorMod(seed, bugs.size()));
    try (AuditedRun audit = new AuditedRun(directory, seed, "--set=database.options.bug=" + bug)) {
      audit.awaitWorkload();
      injectFailures(audit, new Random(seed), KILLS);
      audit.getRun().requestStop();
      audit.getRun().awaitExit(1);

      Evidence evidence = audit.collectEvidence();
      verifyPromises(evidence);
      evidence.verifyProofs();
    }
  }

  @ExtendedTest
  @Test
  void promisesHoldForASweepWithDigests() throws Exception {
    try (AuditedRun audit =
        new AuditedRun(
            directory, 1, "--set=workload.appends-per-key=2", "--set=workload.rate=2000")) {
      audit.awaitWorkload();
      injectFailures(audit, new Random(1), List.of(Failure.KILL_WORKER));
      audit.awaitEachEffectKind();
      audit.getRun().awaitCoverage();
      audit.awaitCallCount(30_000);
      audit.getRun().requestStop();

      Evidence evidence = audit.collectEvidence();
      assertThat(evidence.countDigests()).isPositive();
      verifyPromises(evidence);
      audit.getRun().awaitExit(0);
    }
  }

  @ExtendedTest
  @Test
  void databaseThatLosesItsDataWhenAllProcessesDieIsNotValid() throws Exception {
    // With this many keys, few reads precede the sweep, so only the sweep can show the loss.
    String testFile =
        """
        duration: 1h
        workload: {workers: 8, rate: 200, live-keys: 50000, key-distribution: uniform}
        faults: none
        """;
    try (TestRun run = new TestRun(directory.resolve("run"), testFile)) {
      run.awaitCommits();
      TestRun.killMarkedProcesses(run.getDirectory());
      for (Path node : Directories.listFiles(run.getDirectory().resolve("nodes"))) {
        Files.move(node, directory.resolve(node.getFileName()));
        Files.createDirectory(node);
      }

      IsoproofProcess.Result heal = run.runCommand("heal");

      assertThat(heal.standardError()).contains("the final sweep took");
      assertThat(run.runCommand("check").exitCode()).as("check after %s", heal).isIn(1, 2);
      assertThat(run.readResults().get("gaps")).isEmpty();
    }
  }

  static void injectFailures(AuditedRun audit, Random random, List<Failure> failures)
      throws Exception {
    List<Failure> shuffled = new ArrayList<>(failures);
    Collections.shuffle(shuffled, random);
    for (Failure failure : shuffled) {
      audit.getInjector().injectFailure(failure);
      audit.awaitRecovery();
    }
  }

  static void verifyPromises(Evidence evidence) throws Exception {
    evidence.verifyHistory();
    evidence.verifyMajorityOfCopies();
    evidence.verifySweep();
    evidence.verifyFaults();
    evidence.verifyGapIsUnknown();
  }
}
