package io.isoproof.systemtests.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.systemtests.LoopDevices;
import io.isoproof.systemtests.TestRun;
import io.isoproof.systemtests.audit.FailureInjector.Failure;
import io.isoproof.systemtests.audit.FailureInjector.Outage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Audits local runs with the default rotation of shapes and every kind of fault. */
@FullAuditTest
class LocalScenarioAuditTest {
  private static final String SEEDS = "io.isoproof.systemtests.audit.PromiseAuditTest#listSeeds";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @ParameterizedTest
  @MethodSource(SEEDS)
  void promisesHoldUnderConcurrentFaultsOfEveryKind(long seed) throws Exception {
    try (AuditedRun audit =
        startRun(
            seed,
            1,
            "--set=database.nodes=5",
            "--set=faults={interval: 2s, duration: 2500ms, concurrency: 2, random: %s}"
                .formatted(AuditedFaults.KINDS))) {
      audit.awaitWorkload(5);
      PromiseAuditTest.injectFailures(audit, new Random(seed), List.of(Failure.values()));
      for (String kind : AuditedFaults.KINDS) {
        audit
            .getRun()
            .awaitStatus(
                kind + " was applied",
                _ -> audit.getRun().readProgress().contains("applied: " + kind));
      }
      audit.getRun().stopAfterCoverage();

      verifyRun(audit, 0).verifyRotation();
    }
  }

  /** Each group of faults is due while a majority of the recorders is paused, and outlasts that. */
  @ParameterizedTest
  @MethodSource(SEEDS)
  void noKindIsAppliedBeforeAMajorityHasLoggedIt(long seed) throws Exception {
    List<List<String>> groups =
        List.of(
            List.of(
                "disk-stall, target: n1",
                "delay, target: n2",
                "bandwidth, target: n3",
                "user-impair",
                "step-down"),
            List.of(
                "power-loss, target: n1",
                "disk-full, target: n2",
                "disk-error, target: n3",
                "user-stop, target: n4"),
            List.of("wipe, target: n1", "remove-member, target: n2"));
    List<String> schedule = new ArrayList<>();
    for (int index = 0; index < groups.size(); index++) {
      for (String fault : groups.get(index)) {
        schedule.add("{at: %ds, kind: %s}".formatted(computeDueSeconds(index), fault));
      }
    }
    try (AuditedRun audit =
        startRun(
            seed,
            1,
            "--set=database.nodes=5",
            "--set=faults={duration: 18s, schedule: %s}".formatted(schedule))) {
      audit.awaitWorkload(5);
      List<Outage> outages = new ArrayList<>();
      for (int index = 0; index < groups.size(); index++) {
        audit.getRun().awaitElapsedSeconds(computeDueSeconds(index) - 6);
        outages.add(
            audit.getInjector().pauseMajority(audit.getDisks().listNames(), Duration.ofSeconds(9)));
      }
      audit.getRun().awaitElapsedSeconds(computeDueSeconds(groups.size()) - 15);
      audit.getRun().stopAfterCoverage();

      List<JsonNode> observedFaults = verifyRun(audit, 0).verifyFaultReports();
      assertThat(observedFaults).hasSameSizeAs(schedule);
      for (JsonNode fault : observedFaults) {

        assertThat(outages)
            .as("outages around the due time of %s", fault)
            .anyMatch(outage -> outage.containsDueTime(fault));
      }
    }
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void faultWhoseHealFailsIsReportedAsStuck(long seed) throws Exception {
    try (AuditedRun audit =
        startRun(
            seed,
            1,
            "--set=timeouts.heal=5s",
            "--set=faults={schedule: [{at: 8s, kind: user-impair, target: n2}]}")) {
      Path blocker =
          Files.createFile(audit.getSharedFiles().directory().resolve(AuditedFaults.HEAL_BLOCKER));
      audit.awaitWorkload();
      audit.getRun().awaitElapsedSeconds(20);
      audit.getInjector().injectFailure(Failure.KILL_AGENT);
      audit.awaitRecovery();
      audit.getInjector().injectFailure(Failure.KILL_COORDINATOR);
      audit.awaitRecovery();
      audit.getRun().awaitElapsedSeconds(50);
      audit.getRun().requestStop();

      PromiseAuditTest.verifyPromises(audit.collectEvidence());
      audit.getRun().awaitExit(3);
      assertThat(audit.runHeal().exitCode()).isEqualTo(3);
      assertThat(MarkingFault.readEffects(audit.getSharedFiles().listFiles())).hasSize(1);
      Files.delete(blocker);
      assertThat(audit.runHeal().exitCode()).isZero();
      verifyNothingRemains(audit);
    }
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void healUndoesEachKindAfterTheHarnessIsKilled(long seed) throws Exception {
    String faults =
        """
        --set=faults={duration: 1h, schedule: [{at: 10s, kind: wipe, target: n5},
          {at: 20s, kind: disk-stall, target: n1}, {at: 20s, kind: disk-full, target: n2},
          {at: 20s, kind: disk-error, target: n3}, {at: 20s, kind: user-stop, target: n4},
          {at: 20s, kind: delay, target: n1}]}\
        """;
    try (AuditedRun audit = startRun(seed, 1, "--set=database.nodes=5", faults)) {
      audit.awaitWorkload(5);
      audit
          .getRun()
          .awaitStatus(
              "6 faults are applied",
              status -> status.faults().stream().filter(fault -> fault.effective()).count() == 6);
      audit.stopObserving();
      audit.getRun().killHarness();

      IsoproofProcess.Result heal = audit.runHeal();

      assertThat(heal.exitCode()).as("%s", heal).isZero();
      Evidence evidence = audit.collectEvidence();
      PromiseAuditTest.verifyPromises(evidence);
      evidence.verifyResults();
      audit.getRun().verifyOnlyDurationFallsShort();
      verifyNothingRemains(audit);
    }
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void countsAndOutcomesOfEachClusterMatchTheJournals(long seed) throws Exception {
    String bugs =
        """
        --set=database.cluster-options={c2: {bug: skipped-fsync},
          c3: {bug: lost-update, bug-probability: 0.2}, c4: {bug: expired-snapshot},
          c5: {bug: dirty-read, bug-probability: 0.05}}\
        """;
    try (AuditedRun audit =
        startRun(
            seed,
            5,
            "--set=database.nodes=1",
            bugs,
            "--set=timeouts.reread=3s",
            "--set=faults={duration: 2s, schedule: [{at: 10s, kind: power-loss, target: all}]}")) {
      audit.awaitWorkload(5);
      audit
          .getRun()
          .awaitStatus(
              "the power loss is over",
              status -> status.elapsedMillis() > 15_000 && status.faults().isEmpty());
      audit.awaitRecovery();
      PromiseAuditTest.injectFailures(audit, new Random(seed), PromiseAuditTest.KILLS);
      audit.getRun().stopAfterCoverage();

      Evidence evidence = verifyRun(audit, 1);
      evidence.verifyProofs();
      assertThat(collectOutcomes(evidence))
          .isEqualTo(
              Map.of(
                  "c1", "valid", "c2", "invalid", "c3", "invalid", "c4", "invalid", "c5",
                  "invalid"));
      JsonNode incident = evidence.readResults().at("/incidents/0");
      assertThat(incident.get("cluster").asText()).isEqualTo("c2");
      assertThat(incident.at("/anomalies/0/type").asText()).isEqualTo("lost-write");
      assertThat(incident.at("/fault/description").asText()).startsWith("power-loss");
    }
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void knownAnomaliesHideNoOtherBug(long seed) throws Exception {
    List<String> declarations = new ArrayList<>();
    for (String type : List.of("lost-update", "incompatible-order")) {
      declarations.add("{type: %s, max-rate: 50%%, issue: REF-1}".formatted(type));
    }
    for (String type :
        List.of("G-single", "G-single-item", "G-nonadjacent", "G-nonadjacent-item")) {
      for (String suffix : List.of("", "-process", "-realtime")) {
        declarations.add(
            "{type: %s, edge-kinds: [rw, ww], max-rate: 50%%, issue: REF-1}"
                .formatted(type + suffix));
      }
    }
    String bugs =
        """
        --set=database.cluster-options={c2: {bug: phantom, bug-probability: 0.05},
          c3: {bug: stale-index, bug-probability: 0.05}, c4: {bug: read-skew, bug-probability: 0.01},
          c5: {bug: expired-snapshot}}\
        """;
    try (AuditedRun audit =
        startRun(
            seed,
            5,
            "--set=database.nodes=1",
            bugs,
            "--set=database.options.lost-update-probability=0.1",
            "--set=known-anomalies=" + declarations,
            "--set=faults={interval: 12s, duration: 1s, random: [pause]}")) {
      audit.awaitWorkload(5);
      PromiseAuditTest.injectFailures(
          audit, new Random(seed), List.of(Failure.KILL_CHECKER, Failure.KILL_WORKER));
      audit.getRun().awaitElapsedSeconds(50);
      audit.getRun().stopAfterCoverage();

      Evidence evidence = verifyRun(audit, 1);
      evidence.verifyProofs();
      assertThat(collectOutcomes(evidence))
          .isEqualTo(
              Map.of(
                  "c1",
                  "known-anomalies",
                  "c2",
                  "invalid",
                  "c3",
                  "invalid",
                  "c4",
                  "invalid",
                  "c5",
                  "invalid"));
    }
  }

  private static int computeDueSeconds(int groupIndex) {
    return 25 + 45 * groupIndex;
  }

  private AuditedRun startRun(long seed, int clusterCount, String... options) throws Exception {
    List<String> allOptions = new ArrayList<>();
    allOptions.add(AuditedRun.formatRotationOption(clusterCount));
    allOptions.add("--set=database.clusters=" + clusterCount);
    allOptions.add("--set=database.volume-size=256m");
    allOptions.add("--set=database.command-faults=" + AuditedFaults.COMMAND_FAULTS);
    AuditedFaults.createCommandOptions(directory)
        .forEach(
            (name, command) ->
                allOptions.add("--set=database.options.%s='%s'".formatted(name, command)));
    allOptions.addAll(List.of(options));
    return new AuditedRun(directory, seed, allOptions.toArray(String[]::new));
  }

  private Evidence verifyRun(AuditedRun audit, int expectedExitCode) throws Exception {
    Evidence evidence = audit.collectEvidence();
    PromiseAuditTest.verifyPromises(evidence);
    evidence.verifyFaultReports();
    evidence.verifyResults();
    audit.getRun().awaitExit(expectedExitCode);
    verifyNothingRemains(audit);
    return evidence;
  }

  private void verifyNothingRemains(AuditedRun audit) throws Exception {
    assertThat(MarkingFault.readEffects(audit.getSharedFiles().listFiles())).isEmpty();
    assertThat(TestRun.listMarkedProcesses(audit.getRun().getDirectory())).isEmpty();
    assertThat(LoopDevices.listDevices(directory)).isEmpty();
  }

  private static Map<String, String> collectOutcomes(Evidence evidence) throws Exception {
    return evidence
        .readResults()
        .get("clusters")
        .valueStream()
        .collect(
            Collectors.toMap(
                cluster -> cluster.get("name").asText(),
                cluster -> cluster.get("outcome").asText()));
  }
}
