package io.isoproof.run.outcome;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Checker;
import io.isoproof.checker.Verdict;
import io.isoproof.history.jepsen.ExportFilter;
import io.isoproof.history.jepsen.JepsenExporter;
import io.isoproof.history.jepsen.JepsenFormat;
import io.isoproof.history.jepsen.JepsenHistory;
import io.isoproof.history.jepsen.JepsenImporter;
import io.isoproof.history.jepsen.JepsenOptions;
import io.isoproof.history.run.RunHistory;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.Proof;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.FakePlugin;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.ConvergenceSampled;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.MachineRecord;
import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.NodeChanged;
import io.isoproof.run.log.NodeState;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.workload.WorkerCounts;
import io.isoproof.workload.WorkerCounts.AppendSpan;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class CheckOutcomeTest {
  private static final ControlRecord NODE_EXIT =
      new ControlRecord.ProcessExited(0, TargetRole.DATABASE, "n2", "a1", "exited with code 139");
  private static final ControlRecord STUCK_FAULT =
      FaultRecord.createIntent(99, ScheduleOptions.DEFAULT.randomFaults().getFirst(), List.of(), 0)
          .toStuck("timeout", "undo");

  private static CheckOutcome decideOutcome(LoggedRun run, Verdict verdict, AnomalyType... types) {
    Map<AnomalyType, List<Proof>> proofs =
        Stream.of(types).collect(Collectors.toMap(type -> type, _ -> List.of()));
    CheckResult result =
        new CheckResult(
            verdict, "Checked.", List.of(), proofs, Map.of(), null, Map.of(), List.of(), null);
    return CheckOutcome.decideOutcome(result, run.createLog());
  }

  static CheckOutcome verifyOutcome(LoggedRun run, int expectedExitCode, String expectedReason) {
    CheckOutcome outcome = decideOutcome(run, Verdict.VALID);
    assertThat(outcome.kind().getExitCode()).as("%s", outcome).isEqualTo(expectedExitCode);
    assertThat(outcome.result().verdict())
        .isEqualTo(expectedExitCode == 2 ? Verdict.UNKNOWN : Verdict.VALID);
    assertThat(outcome.result().reason()).contains(expectedReason);
    assertThat(Finding.decideKind(outcome.findings())).isEqualTo(outcome.kind());
    return outcome;
  }

  static CheckOutcome verifyPass(LoggedRun run) {
    return verifyOutcome(run, 0, "Checked.");
  }

  @ParameterizedTest
  @CsvSource({
    "checker, one, UNKNOWN",
    "recorder, one, UNKNOWN",
    "recorder, all, VALID",
    "database, all, VALID"
  })
  void onlyAFaultThatCanStopCommitsExcusesAnOutage(
      String role, String target, RunOutcome.Kind expected) {
    LoggedRun run =
        new LoggedRun(
            "faults.schedule=[{at: 3s, duration: 34s, kind: pause, role: %s, target: %s}]"
                .formatted(role, target));
    run.appendsCommit = second -> second < 3 || second >= 37;

    assertThat(decideOutcome(run, Verdict.VALID).kind()).isEqualTo(expected);
  }

  @Test
  void historyOfEmptyTransactionsIsUnknown(@TempDir Path directory) throws IOException {
    String operations = "{:type :invoke, :value []} {:type :ok, :value []}";

    assertThat(
            checkExport(operations, new LoggedRun(), JepsenFormat.EDN, directory.resolve("import"))
                .verdict())
        .isEqualTo(Verdict.UNKNOWN);
  }

  @Test
  void workloadThatOutlastsItsCoordinatorCountsInFull() {
    LoggedRun run = new LoggedRun("faults=none");
    run.coordinatorRuns = second -> second < 10;

    verifyPass(run);
  }

  @ParameterizedTest
  @ValueSource(strings = {"4s", "7s"})
  void shortRunThatCommitsOnlyAtItsStartIsNoPass(String duration) {
    LoggedRun run = new LoggedRun("faults=none", "duration=" + duration);
    verifyPass(run);
    run.appendsCommit = second -> second >= (duration.equals("4s") ? 2 : 4);
    verifyPass(run);
    run.appendsCommit = second -> second < 1;
    verifyOutcome(run, 2, "in only 0 of the plan's 1 window");
  }

  @Test
  void windowWithoutACommittedReadCountsOnlyIfNoReadIsPlanned() {
    LoggedRun run = new LoggedRun();
    run.readsCommit = second -> second % 3 == 0;
    verifyPass(run);
    run.readsCommit = second -> second < 3;
    verifyOutcome(run, 2, "appends and reads in only 1 of");

    LoggedRun appendOnlyRun = new LoggedRun("workload.read-fraction=0");
    appendOnlyRun.readsCommit = _ -> false;
    verifyPass(appendOnlyRun);
  }

  @Test
  void commitsThatMayFollowTheFinalHealCoverNoWindow() {
    LoggedRun run =
        new LoggedRun("duration=16s", "faults.schedule=[{at: 1s, duration: 15s, kind: pause}]");
    run.appendsCommit = second -> second < 1;
    run.addRecord(createCounts(0, 15_500, 16_500, new AppendSpan(16_000, 16_500, 100)));
    verifyOutcome(run, 2, "appends and reads in only 1 of the plan's 2 windows");
  }

  @ParameterizedTest
  @CsvSource({"500, 0", "1000, 0", "2000, 0", "3000, 0", "6000, 2"})
  void commitsAfterTheWorkloadCountOnlyInAShortPlan(long durationMillis, int exitCode) {
    LoggedRun run = new LoggedRun("faults=none", "duration=" + durationMillis + "ms");
    run.appendsCommit = _ -> false;
    run.addRecord(
        createCounts(
            0,
            durationMillis - 500,
            durationMillis + 500,
            new AppendSpan(durationMillis, durationMillis + 500, 100)));
    verifyOutcome(run, exitCode, "Checked.");
  }

  @Test
  void workerThatIsSlowToStopDoesNotProlongAStoppedRun() {
    LoggedRun run = new LoggedRun("faults=none").endEarly(10, "a stop was requested", true);
    run.addRecord(createCounts(0, 10_000, 30_000));
    assertThat(run.createLog().getWorkloadMillis()).isEqualTo(10_000);
  }

  private static ControlRecord createCounts(
      int streamId, long startMillis, long endMillis, AppendSpan... spans) {
    long okCount = Stream.of(spans).mapToLong(AppendSpan::okCount).sum();
    return new ControlRecord.CountsRecorded(
        streamId,
        new WorkerCounts(
            startMillis,
            endMillis,
            endMillis - startMillis,
            okCount,
            okCount,
            List.of(spans),
            List.of(),
            List.of()));
  }

  @Test
  void firstOutcomeThatAppliesDecides() {
    LoggedRun run = new LoggedRun();
    verifyPass(run);
    verifyOutcome(run.addRecord(NODE_EXIT), 4, "node-exits failed");
    verifyOutcome(run.addRecord(STUCK_FAULT), 3, "is stuck");
    run.sweepFailure = "timeout";
    verifyOutcome(run, 2, "sweep did not finish (timeout)");
    assertThat(decideOutcome(run, Verdict.INVALID, AnomalyType.G0).kind())
        .isEqualTo(RunOutcome.Kind.INVALID);
    assertThat(decideOutcome(run, Verdict.UNKNOWN, AnomalyType.G0).kind())
        .isEqualTo(RunOutcome.Kind.UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({"STRICT_SERIALIZABLE, UNKNOWN", "SERIALIZABLE, VALID"})
  void announcedAnomalyWithoutAProofPassesOnlyModelsThatPermitIt(
      ConsistencyModel model, RunOutcome.Kind expected) {
    LoggedRun run =
        new LoggedRun().addRecord(new ControlRecord.AnomalyAnnounced(0, "G-single-item-realtime"));
    CheckResult result =
        new CheckResult(
            Verdict.VALID,
            "Checked.",
            List.of(model),
            Map.of(),
            Map.of(),
            null,
            Map.of(),
            List.of(),
            null);

    assertThat(CheckOutcome.decideOutcome(result, run.createLog()).kind()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"G_SINGLE_ITEM_REALTIME, UNKNOWN", "G0_REALTIME, VALID"})
  void announcedAnomalyWithoutAProofPassesOnlyExtraTypesThatPermitIt(
      AnomalyType extraType, RunOutcome.Kind expected) {
    assertThat(decideOutcomeWithoutAnnouncedProof(Set.of(extraType)).kind()).isEqualTo(expected);
  }

  @Test
  void announcedAnomalyWithoutAProofLeavesNoModelValidThatForbidsIt() {
    assertThat(decideOutcomeWithoutAnnouncedProof(Set.of()).result().modelVerdicts())
        .containsEntry(ConsistencyModel.SERIALIZABLE, Verdict.VALID)
        .containsEntry(ConsistencyModel.STRICT_SERIALIZABLE, Verdict.UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({
    // An announced anomaly without a proof, for the model or for the extra type.
    "'[:append 1 1]', G-single-item-realtime, , 60",
    "'[:append 1 1]', G-single-item-realtime, G_SINGLE_ITEM_REALTIME, 60",
    // Unread appends, which leave only some models undecided.
    "'[:append 1 1] [:append 2 1] [:r 3 []]; [:append 1 2] [:append 3 1] [:r 2 []]; [:r 2 [1]] [:r 3 [1]]', , , 60",
    // A read skew in a run with too few commits.
    "'[:append 1 1] [:append 2 1]; [:r 1 []] [:r 2 [1]]', , , 3"
  })
  void verdictOfEachModelEqualsThatOfItsOwnCheck(
      String transactions, String announcedType, AnomalyType extraType, int commitSeconds)
      throws IOException {
    LoggedRun run = new LoggedRun();
    run.appendsCommit = second -> second < commitSeconds;
    if (announcedType != null) {
      run.addRecord(new ControlRecord.AnomalyAnnounced(0, announcedType));
    }
    String operations =
        Stream.of(transactions.split(";"))
            .map(
                "{:type :invoke, :process 0, :value [%1$s]} {:type :ok, :process 0, :value [%1$s]}"
                    ::formatted)
            .collect(Collectors.joining());
    try (JepsenHistory history = readHistory(operations.getBytes(UTF_8))) {
      Function<ConsistencyModel, CheckResult> check =
          model -> {
            CheckOptions options =
                CheckOptions.forModels(model)
                    .withExtraAnomalyTypes(extraType == null ? Set.of() : Set.of(extraType))
                    .withAllModels(true);
            return CheckOutcome.decideOutcome(
                    Checker.checkTransactions(history, options), run.createLog())
                .result();
          };
      Map<ConsistencyModel, Verdict> expectedVerdicts =
          check.apply(ConsistencyModel.SERIALIZABLE).modelVerdicts().keySet().stream()
              .collect(Collectors.toMap(model -> model, model -> check.apply(model).verdict()));

      for (ConsistencyModel model : expectedVerdicts.keySet()) {
        assertThat(check.apply(model).modelVerdicts())
            .as("-c %s", model)
            .isEqualTo(expectedVerdicts);
      }
    }
  }

  private static CheckOutcome decideOutcomeWithoutAnnouncedProof(Set<AnomalyType> extraTypes) {
    LoggedRun run =
        new LoggedRun().addRecord(new ControlRecord.AnomalyAnnounced(0, "G-single-item-realtime"));
    CheckResult result =
        new CheckResult(
            Verdict.VALID,
            "Checked.",
            List.of(ConsistencyModel.SERIALIZABLE),
            extraTypes,
            Map.of(),
            Map.of(),
            null,
            Map.of(
                ConsistencyModel.SERIALIZABLE,
                Verdict.VALID,
                ConsistencyModel.STRICT_SERIALIZABLE,
                Verdict.VALID),
            List.of(),
            null,
            Map.of(0, Verdict.VALID),
            List.of(),
            null);
    return CheckOutcome.decideOutcome(result, run.createLog());
  }

  @Test
  void unfinishedRereadsProveNoAbsenceOfLossAndDiscardNoProof() {
    LoggedRun run = new LoggedRun();
    run.rereadFailure = "timeout";
    assertThat(decideOutcome(run, Verdict.INVALID, AnomalyType.LOST_WRITE).kind())
        .isEqualTo(RunOutcome.Kind.INVALID);
    verifyOutcome(run, 2, "sweep did not finish (timeout)");
  }

  @ParameterizedTest
  @CsvSource({"faults=none, 3", "faults=none, 29", "seed=1, 3", "seed=2, 25", "duration=2h, 3000"})
  void commitsThatEndEarlyAreNoPass(String override, int endSecond) {
    LoggedRun run = new LoggedRun(override);
    run.appendsCommit = second -> second < endSecond;
    verifyOutcome(run, 2, "committed appends and reads in only");
  }

  @Test
  void committedReadsAloneAreNoPass() {
    LoggedRun run = new LoggedRun();
    run.appendsCommit = _ -> false;
    verifyOutcome(run, 2, "committed appends and reads in only 0 of");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1s", "5s", "10s", "15s", "30s", "60s", "10m"})
  void databaseThatIsUnavailableDuringEachFaultPasses(String duration) {
    for (int seed = 0; seed < 20; seed++) {
      LoggedRun run = new LoggedRun("duration=" + duration, "seed=" + seed);
      run.appendsCommit = second -> !run.isDuringFault(second, 2_000);
      run.transactionsEnd = run.appendsCommit;
      verifyPass(run);
    }
  }

  @ParameterizedTest
  @CsvSource({"5s, 30s, 0", "5s, 40s, 0", "5s, 50s, 2", "1s, 59s, 2"})
  void timeUnderAFaultIsExcusedOnlyUpToHalfOfTheRun(String start, String duration, int exitCode) {
    LoggedRun run =
        new LoggedRun(
            "faults.schedule=[{at: %s, duration: %s, kind: crash, target: all}]"
                .formatted(start, duration));
    run.appendsCommit = second -> !run.isDuringFault(second, 2_000);
    run.transactionsEnd = run.appendsCommit;
    verifyOutcome(run, exitCode, "Checked.");
  }

  @ParameterizedTest
  @CsvSource({"100, 2", "0, 2", "1, 0"})
  void occasionalCommitsCountOnlyInAPlanOfThatRate(int plannedRate, int exitCode) {
    LoggedRun run =
        new LoggedRun(
            "workload.rate=" + plannedRate,
            "faults.schedule=[{at: 1s, duration: 59s, kind: pause}]");
    run.transactionCount = second -> second < 2 ? 100 : 1;
    run.appendsCommit = second -> second < 2 || second % 5 == 0;
    verifyOutcome(run, exitCode, "Checked.");
  }

  @Test
  void recoveryIsExcusedUntilTheNodeIsReady() {
    LoggedRun run = new LoggedRun("faults.schedule=[{at: 10s, duration: 1s, kind: crash}]");
    run.appendsCommit = second -> second < 10 || second >= 47;
    verifyOutcome(run, 2, "resumed only at 47s");
    run.addRecord(
            new NodeChanged(0, 10_000, "n1", "a1", NodeState.HELD, 1L, "crashed", false, false))
        .addRecord(
            new NodeChanged(0, 47_000, "n1", "a1", NodeState.UP, 2L, "is ready", false, false));
    verifyPass(run);
  }

  @Test
  void faultWithoutEffectExcusesNothing() {
    LoggedRun run =
        new LoggedRun(
            "faults.schedule=[{at: 3s, duration: 41s, kind: pause}, {at: 55s, duration: 1s, kind: pause}, {at: 50s, duration: 1s, kind: pause}]");
    run.appendsCommit = second -> second < 3 || second >= 47;
    verifyPass(run);
    run.takesEffect = fault -> fault.startMillis() > 3_000;
    verifyOutcome(run, 2, "stopped committing at 3s");
  }

  private static LoggedRun createRunWithPause(long latenessMillis, long healedMillis) {
    String schedule = "faults.schedule=[{at: 3s, duration: 41s, kind: pause}]";
    var fault = FakePlugin.createConfiguration(schedule).generateSchedule().getFirst();
    return new LoggedRun(schedule)
        .addRecord(
            FaultRecord.createIntent(1, fault.specification(), List.of(), 0)
                .toApplied(
                    3_000 + latenessMillis,
                    latenessMillis,
                    new FaultRecord.Timing(3_000, 0, latenessMillis),
                    true,
                    null)
                .toHealed(healedMillis));
  }

  @Test
  void faultExcusesNothingAfterItsHeal() {
    LoggedRun planned = createRunWithPause(0, 44_000);
    LoggedRun shortened = createRunWithPause(0, 5_000);
    planned.appendsCommit = second -> second < 3 || second >= 47;
    shortened.appendsCommit = planned.appendsCommit;
    verifyPass(planned);
    verifyOutcome(shortened, 2, "stopped committing");
    shortened.hasRulesVersion = false;
    verifyPass(shortened);
  }

  /** The successor's wall clock is {@code offsetMillis} ahead. It heals before its first sample. */
  private static LoggedRun createRunWithTakeover(
      long healedMillis, long offsetMillis, RunPhase phase) {
    LoggedRun run = createRunWithPause(0, 44_000);
    var log = run.createLog();
    var start = log.findRunStart().orElseThrow();
    MetricsSample last = log.getSamples().getLast();
    run.appendsCommit = second -> second < 3 || second >= 47;
    return run.addRecord(
            new ControlRecord.CoordinatorStarted(
                offsetMillis,
                2,
                start.runId(),
                start.configuration(),
                start.placement(),
                List.of()))
        .addRecord(new ControlRecord.PhaseStarted(offsetMillis, phase, null))
        .addRecord(log.getFaults().getFirst().toHealed(healedMillis + offsetMillis))
        .addRecord(
            new MetricsSample(
                last.timeMillis() + 1_000 + offsetMillis,
                last.elapsedMillis() + 1_000,
                1_000,
                0,
                0,
                0,
                last.recordedTotal(),
                last.transactionLatency(),
                last.recordingLatency(),
                List.of(),
                List.of(),
                last.clusters()))
        .addRecord(new ControlRecord.PhaseStarted(offsetMillis, RunPhase.SWEEPING, null));
  }

  @ParameterizedTest
  @ValueSource(longs = {-60_000, 0, 60_000})
  void wallClockOfASuccessorDoesNotChangeWhatAFaultExcuses(long offsetMillis) {
    verifyPass(createRunWithTakeover(44_000, offsetMillis, RunPhase.RUNNING));
    verifyOutcome(
        createRunWithTakeover(5_000, offsetMillis, RunPhase.RUNNING), 2, "stopped committing");
  }

  @Test
  void successorThatOnlyEndsTheRunDoesNotShortenAFault() {
    verifyPass(createRunWithTakeover(5_000, 0, RunPhase.HEALING));
  }

  @Test
  void faultThatIsAppliedAfterTheWorkloadIsNoCoverage() {
    LoggedRun run = createRunWithPause(70_000, 74_000);
    verifyOutcome(run, 2, "planned");
    run.hasRulesVersion = false;
    verifyPass(run);
  }

  @Test
  void reasonLeadsWithTheCause() {
    LoggedRun run =
        new LoggedRun(
            "faults.schedule=[{at: 2s, duration: 1s, kind: pause}, {at: 50s, duration: 2s, kind: crash}]");
    run.appendsCommit = second -> second < 50;
    run.sweepFailure = "timeout";
    assertThat(verifyOutcome(run, 2, "sweep did not finish").result().reason())
        .startsWith(
            "The database stopped committing after fault 2 (crash at 50s) and never resumed.");
    assertThat(decideOutcome(run, Verdict.VALID).findings().getFirst())
        .extracting(Finding::kind, Finding::cluster, Finding::fault, Finding::timeMillis)
        .containsExactly(FindingKind.UNFINISHED_SWEEP, "c1", 2, 50_000L);
  }

  @Test
  void everyPlannedKindMustTakeEffectEvenIfItWasSkipped() {
    LoggedRun run = new LoggedRun();
    run.takesEffect = fault -> !fault.specification().impairsLinks();
    verifyOutcome(run, 2, "No planned partition fault took effect");
    run.isSkipped = run.takesEffect.negate();
    verifyOutcome(run, 2, "No planned partition fault took effect");
    verifyOutcome(run, 2, "If it was skipped, raise faults.interval or duration.");
  }

  @Test
  void runThatSkipsEveryFaultIsNoPass() {
    LoggedRun run = new LoggedRun();
    run.isSkipped = _ -> true;
    verifyOutcome(run, 2, "more were skipped during a recovery");
  }

  @Test
  void singleSkippedFaultIsInTheSingular() {
    LoggedRun run = new LoggedRun("faults.schedule=[{at: 3s, kind: pause, skippable: true}]");
    run.isSkipped = _ -> true;
    verifyOutcome(run, 2, "1 more was skipped during a recovery");
  }

  @ParameterizedTest
  @CsvSource({"8m, 0", "12m, 2", "2h, 2"})
  void faultsLeaveThePlanOnlyUntilTheTimeoutsOfARecovery(String duration, int exitCode) {
    LoggedRun run = new LoggedRun("duration=" + duration);
    run.isSkipped = fault -> fault.startMillis() > 80_000;
    verifyOutcome(run, exitCode, "Checked.");
  }

  @ParameterizedTest
  @CsvSource({"12, 3, 0", "13, 3, 2", "50, 9, 2", "50, 10, 0"})
  void skipsMustLeaveAQuarterOfTheFaultsOrTen(int faultCount, int effectiveCount, int exitCode) {
    List<String> faults =
        IntStream.rangeClosed(1, faultCount)
            .mapToObj("{at: %ds, duration: 100ms, kind: pause}"::formatted)
            .toList();
    LoggedRun run = new LoggedRun("faults={schedule: " + faults + "}");
    run.isSkipped = fault -> fault.startMillis() > 1_000L * effectiveCount;
    verifyOutcome(run, exitCode, exitCode == 0 ? "Checked." : "A run needs a quarter");
  }

  @Test
  void oneOverdueRecoveryInALongRunPasses() {
    LoggedRun run = new LoggedRun("duration=1h");
    run.isSkipped = fault -> fault.startMillis() > 60_000 && fault.startMillis() < 1_200_000;
    verifyPass(run);
  }

  @ParameterizedTest
  @CsvSource({"false, 3", "true, 2"})
  void faultThatEndsStuckExplainsLaterSkipsUnlessItsMachineIsLost(boolean lost, int exitCode) {
    LoggedRun run = new LoggedRun("duration=1h");
    run.isSkipped = fault -> fault.startMillis() > 5_000;
    run.addRecord(createStuckFault(1, new FaultRecord.StuckPart("a1", List.of("n1"), lost, false)));
    verifyOutcome(run, exitCode, "Checked.");
  }

  @Test
  void lostMachinesAreRoutineUpToTheLimit() {
    var first = new MachineRecord.LostMachine("a1", "h1", List.of("n1"), List.of());
    var second = new MachineRecord.LostMachine("a2", "h2", List.of("n2"), List.of());
    LoggedRun run = new LoggedRun().addRecord(new MachineRecord.MachinesLost(0, List.of(first)));
    run.nodeLocations = List.of(locateNode("n1", 1), locateNode("n2", 2), locateNode("n3", 3));
    run.addRecord(
        createStuckFault(99, new FaultRecord.StuckPart("a1", List.of("n1"), true, false)));
    verifyPass(run);
    run.addRecord(
        createStuckFault(
            99,
            new FaultRecord.StuckPart("a1", List.of("n1"), true, false),
            new FaultRecord.StuckPart("a3", List.of("n3"), false, false)));
    verifyOutcome(run, 3, "is stuck");
    run.addRecord(new MachineRecord.MachinesLost(0, List.of(first, second)));
    verifyOutcome(run, 2, "2 node machines are lost (a1; a2), and fleet.max-lost is 1");
  }

  @Test
  void nodeWithoutItsDirectoryIsExcusedOnlyAsALostMachine() {
    LoggedRun run = new LoggedRun();
    run.addRecord(new NodeChanged(0, 5_000, "n1", "a1", NodeState.STOPPED, null, "", false, true));
    run.nodeLocations = List.of(locateNode("n1", 1), locateNode("n2", 2), locateNode("n3", 2));
    verifyPass(run);
    run.nodeLocations = List.of(locateNode("n1", 1), locateNode("n2", 1), locateNode("n3", 2));
    verifyOutcome(run, 2, "n1 has lost its directory");
  }

  @Test
  void nodeThatIsFirstReadyAfterADataLossIsNoEvidenceOfAnIntactDisk() {
    LoggedRun run = new LoggedRun();
    run.nodeLocations = List.of(locateNode("n1", 1), locateNode("n2", 1), locateNode("n3", 2));
    run.addRecord(new NodeChanged(0, 0, "n2", "a1", NodeState.UNOBSERVED, null, "", false, false));
    run.addRecord(new NodeChanged(0, 0, "n1", "a1", NodeState.STOPPED, null, "", false, true));
    run.addRecord(new NodeChanged(0, 0, "n2", "a1", NodeState.UP, 1L, "", false, false));
    verifyPass(run);
  }

  private static Placement.Location locateNode(String name, int machineNumber) {
    return new Placement.Location(name, "a" + machineNumber, "h" + machineNumber, 1);
  }

  private static FaultRecord createStuckFault(int id, FaultRecord.StuckPart... parts) {
    return new FaultRecord(
        id,
        ScheduleOptions.DEFAULT.randomFaults().getFirst(),
        List.of(),
        FaultState.STUCK,
        0,
        null,
        null,
        0,
        null,
        true,
        "timeout",
        null,
        List.of(parts),
        List.of());
  }

  @Test
  void faultsWithoutRunningWorkersAreNoPass() {
    LoggedRun run = new LoggedRun("faults.schedule=[{at: 20s, duration: 5s, kind: crash}]");
    verifyPass(run);
    run.workersRun = second -> !run.isDuringFault(second, 0);
    verifyOutcome(run, 2, "Only 0 of 1 planned database faults");
  }

  @Test
  void faultsWithIdleWorkersAreNoPass() {
    LoggedRun run = new LoggedRun("duration=10m", "faults.schedule=[{at: 20s, kind: crash}]");
    run.transactionsEnd = second -> second < 10 || second > 60;
    verifyOutcome(run, 2, "Only 0 of 1 planned database faults");
  }

  @Test
  void recorderCrashDoesNotReplaceDatabaseFaults() {
    LoggedRun run =
        new LoggedRun(
            "faults.random=[partition]", "faults.schedule=[{at: 3s, kind: crash, role: recorder}]");
    run.takesEffect = fault -> fault.specification().role() == TargetRole.RECORDER;
    verifyOutcome(run, 2, "planned database faults took effect");
  }

  @Test
  void onlyTheUsersStopShortensThePlan() {
    verifyOutcome(
        new LoggedRun("duration=2h").endEarly(6, "the disk is full", false),
        2,
        "only 6s of the planned 7200s, because the disk is full");
    CheckOutcome stopped = verifyPass(new LoggedRun("duration=2h").endEarly(6, "of a stop", true));
    assertThat(stopped.run().duration().formatSummary()).contains("judged on the time that it ran");
  }

  @Test
  void stoppedRunStillNeedsCommits() {
    LoggedRun run = new LoggedRun("duration=2h").endEarly(60, "of a stop", true);
    run.appendsCommit = second -> second < 3;
    verifyOutcome(run, 2, "committed appends and reads in only 1 of");
  }

  @Test
  void timeWithoutACoordinatorCountsOnlyIfWorkersContinued() {
    LoggedRun run = new LoggedRun("faults=none", "health.max-outage=2s");
    run.coordinatorRuns = second -> second < 5 || second >= 52;
    verifyPass(run);
    run.workersRun = run.coordinatorRuns;
    verifyOutcome(run, 2, "committed appends and reads in only");
  }

  @Test
  void timeWithoutReportsCountsOnlyIfWorkersRecordedCommits() {
    LoggedRun run = new LoggedRun();
    run.agentsReport = second -> second < 5;
    verifyPass(run);
    run.appendsCommit = run.agentsReport;
    verifyOutcome(run, 2, "committed appends and reads in only");
  }

  @Test
  void failuresWithoutACoordinatorDoNotCountAsCommits() {
    LoggedRun run = new LoggedRun("faults=none");
    run.coordinatorRuns = second -> second < 5 || second >= 52;
    run.appendsCommit = run.coordinatorRuns;
    verifyOutcome(run, 2, "committed appends and reads in only");
  }

  @Test
  void onlyAbnormalExitsOfNodesAreUnhealthy() {
    verifyPass(
        new LoggedRun()
            .addRecord(
                new ControlRecord.ProcessExited(
                    0, TargetRole.DATABASE, "n1", "a1", "lost its quorum", false, true))
            .addRecord(
                new ControlRecord.ProcessExited(0, TargetRole.AGENT, "a1", "a1", "unreachable")));
    verifyPass(new LoggedRun("health.node-exits=false").addRecord(NODE_EXIT));
  }

  @Test
  void nodeThatDoesNotConvergeIsUnhealthy() {
    ControlRecord sample =
        new ConvergenceSampled(
            0, 9, List.of(new ConvergenceSampled.NodeSample("n2", 3, "lacks key 7")), List.of());
    assertThat(
            verifyOutcome(new LoggedRun().addRecord(sample), 4, "convergence failed")
                .run()
                .health())
        .map(HealthCheck::detail)
        .contains("n2 lacks key 7");
    verifyPass(new LoggedRun("health.convergence=false").addRecord(sample));
  }

  @Test
  void outageIsTheTimeForWhichRunningWorkersCannotCommit() {
    LoggedRun run = new LoggedRun("faults=none", "health.max-outage=10s");
    run.appendsCommit = second -> second < 20 || second >= 30;
    verifyPass(run);
    run.appendsCommit = second -> second < 20 || second >= 31;
    verifyOutcome(run, 4, "max-outage failed");
    run.workersRun = run.appendsCommit;
    verifyPass(run);
  }

  @Test
  void samplesAreNoEvidenceOfCommits() {
    LoggedRun run = new LoggedRun();
    run.activityIsRecorded = _ -> false;
    verifyOutcome(run, 2, "committed appends and reads in only 0 of");
  }

  /** The second process is dead throughout. */
  @ParameterizedTest
  @CsvSource({"4400ms, 0", "4399ms, 4"})
  void outageLastsFromOneRecordedCommitToTheNext(String limit, int exitCode) {
    LoggedRun run =
        new LoggedRun("faults=none", "workload.processes=2", "health.max-outage=" + limit);
    run.appendsCommit = second -> second < 20 || second >= 25;
    run.addRecord(createCounts(0, 20_000, 21_000, new AppendSpan(20_000, 20_200, 20)));
    run.addRecord(createCounts(0, 24_000, 25_000, new AppendSpan(24_600, 25_000, 40)));

    verifyOutcome(run, exitCode, "Checked.");
  }

  @Test
  void outageBelowTheResolutionHasNoLength() {
    LoggedRun run = new LoggedRun("faults=none", "health.max-outage=2s");
    run.appendsCommit = second -> second != 20;
    run.addRecord(createCounts(0, 20_000, 21_000, new AppendSpan(20_008, 21_000, 100)));

    RunEvidence evidence = verifyPass(run).run();

    assertThat(evidence.coverage().formatSummary()).endsWith("longest outage under 1s");
    assertThat(evidence.health())
        .map(HealthCheck::detail)
        .contains("the longest outage took under 1s, and the limit is 2s");
  }

  /** The third of four windows starts at 11 s. The process is killed after its last record. */
  @ParameterizedTest
  @CsvSource({"10900, 2", "11100, 0"})
  void windowAfterTheLastCommitDoesNotCount(long lastCommitMillis, int expectedExitCode) {
    LoggedRun run = new LoggedRun("faults=none", "workload.processes=2", "duration=22s");
    run.activityIsRecorded = second -> second < 10;
    run.appendsCommit = second -> second <= 11;
    run.addRecord(createCounts(0, 10_500, 11_500, new AppendSpan(10_500, lastCommitMillis, 100)));

    verifyOutcome(run, expectedExitCode, "Checked.");
  }

  @Test
  void faultDuringTheOutageOfAnotherCounts() {
    LoggedRun run =
        new LoggedRun(
            "workload.timeout=2s",
            "faults.schedule=[{at: 3s, duration: 20s, kind: pause}, {at: 10s, duration: 2s, kind: crash}]");
    run.transactionsEnd = second -> second < 3 || second >= 23;
    verifyPass(run);

    run.takesEffect = fault -> fault.startMillis() == 10_000;
    verifyOutcome(run, 2, "Only 0 of 2 planned");
  }

  @Test
  void failedLogSearchIsUnknownUnlessAnotherNodeHasAMatch() {
    LoggedRun run = new LoggedRun("health.log-patterns=[PANIC]");
    List<String> errors = List.of("n2: timeout");
    verifyOutcome(
        run.addRecord(new ControlRecord.LogsSearched(0, 2, List.of(), errors)),
        2,
        "log-patterns did not finish (n2: timeout)");
    verifyOutcome(
        run.addRecord(new ControlRecord.LogsSearched(0, 2, List.of("n1: PANIC"), errors)),
        4,
        "log-patterns failed");
  }

  @Test
  void matchingLogLineIsUnhealthy() {
    LoggedRun run = new LoggedRun("health.log-patterns=[PANIC]");
    verifyPass(run.addRecord(new ControlRecord.LogsSearched(0, 3, List.of(), List.of())));
    verifyOutcome(
        run.addRecord(
            new ControlRecord.LogsSearched(0, 3, List.of("n1: n1.log:4: PANIC"), List.of())),
        4,
        "log-patterns failed");
    assertThatThrownBy(() -> new LoggedRun("health.log-patterns=['(']"))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("Unclosed group");
  }

  @ParameterizedTest
  @EnumSource
  void exportAndItsImportKeepTheVerdictOnDurability(JepsenFormat format, @TempDir Path directory)
      throws IOException {
    String append =
        "{:type :invoke, :process 0, :value [[:append 1 1]]} {:type :ok, :process 0, :value [[:append 1 1]]}";
    String loss =
        append
            + "{:type :invoke, :process 1, :value [[:r 1 nil]]} {:type :ok, :process 1, :value [[:r 1 []]], :isoproof :sweep}";
    LoggedRun unswept = new LoggedRun();
    unswept.sweepFailure = "a \"quoted\" timeout";

    assertThat(checkExport(append, new LoggedRun(), format, directory.resolve("1")).verdict())
        .isEqualTo(Verdict.VALID);
    assertThat(checkExport(loss, new LoggedRun(), format, directory.resolve("2")).verdict())
        .isEqualTo(Verdict.INVALID);
    assertThat(checkExport(loss, unswept, format, directory.resolve("3")).verdict())
        .isEqualTo(Verdict.INVALID);
    CheckResult result = checkExport(append, unswept, format, directory.resolve("4"));
    assertThat(result.verdict()).isEqualTo(Verdict.UNKNOWN);
    assertThat(result.reason()).contains("sweep did not finish (a \"quoted\" timeout)");
  }

  private static CheckResult checkExport(
      String operations, LoggedRun run, JepsenFormat format, Path importDirectory)
      throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JepsenHistory source = readHistory(operations.getBytes(UTF_8))) {
      JepsenExporter.exportHistory(
          source,
          ExportFilter.ALL,
          CheckOutcome.summarizeDurability(run.createLog()).map(ControlRecord::encodeJson).stream()
              .toList(),
          format,
          output);
    }
    CheckOptions options = CheckOptions.forModels(ConsistencyModel.SNAPSHOT_ISOLATION);
    try (JepsenHistory export = readHistory(output.toByteArray())) {
      CheckResult result = Checker.check(export, options);
      JepsenImporter.importHistory(export, importDirectory, 1);
      try (RunHistory imported = RunHistory.open(importDirectory)) {
        assertThat(Checker.check(imported, options).verdict()).isEqualTo(result.verdict());
      }
      return result;
    }
  }

  private static JepsenHistory readHistory(byte[] text) throws IOException {
    return JepsenHistory.readStream(new ByteArrayInputStream(text), new JepsenOptions(null, null));
  }

  @Test
  void storedRunIsJudgedWithoutTheFloorsThatItsReleaseLacked() {
    LoggedRun skipping = new LoggedRun("duration=5m");
    skipping.isSkipped = fault -> fault.startMillis() > 20_000;
    LoggedRun brief = new LoggedRun("faults=none", "duration=7s");
    brief.appendsCommit = second -> second < 1;
    verifyOutcome(skipping, 2, "A run needs a quarter");
    verifyOutcome(brief, 2, "in only 0 of");

    for (LoggedRun run : List.of(skipping, brief)) {
      run.hasRulesVersion = false;
      verifyPass(run);
    }
  }
}
