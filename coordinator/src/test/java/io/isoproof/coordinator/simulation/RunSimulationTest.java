package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.coordinator.simulation.RandomSchedule.Dimensions;
import io.isoproof.run.log.RunPhase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunSimulationTest {
  private static final int SCHEDULE_COUNT = Integer.getInteger("isoproof.runScheduleCount", 1_000);
  private static final long FIRST_SEED = Long.getLong("isoproof.firstRunSeed", 0);

  private static final int MAX_VIOLATION_COUNT = 10;

  private record Failure(Victim victim, FailureKind kind, RunPhase phase) {}

  private record ScheduleResult(List<String> labels, AssertionError violation) {}

  @Test
  void everyScheduleKeepsTheInvariants() {
    Map<String, Integer> labelCounts = new TreeMap<>();
    List<AssertionError> violations = new ArrayList<>();
    LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULE_COUNT)
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                8 * Runtime.getRuntime().availableProcessors(),
                seed -> runSchedule(seed, RandomSchedule::runSchedule)))
        .takeWhile(_ -> violations.size() < MAX_VIOLATION_COUNT)
        .forEach(
            result -> {
              result.labels().forEach(label -> labelCounts.merge(label, 1, Integer::sum));
              if (result.violation() != null) {
                System.out.println(
                    result.violation().getMessage().lines().findFirst().orElseThrow());
                violations.add(result.violation());
              }
            });

    labelCounts.forEach(
        (label, count) -> {
          if (label.startsWith("outcome") || label.equals(RandomSchedule.SKIP_LIMIT_LABEL)) {
            System.out.println(label + ": " + count);
          }
        });
    if (!violations.isEmpty()) {
      throw violations.getFirst();
    }
  }

  /** Random schedules reach some of these combinations only once in tens of thousands. */
  @Test
  void everyFailureKeepsTheInvariantsInEveryPhase() {
    List<Failure> failures = new ArrayList<>();
    for (Victim victim : Victim.values()) {
      // Workers and nodes are stopped before the seal.
      boolean stopsEarly = victim == Victim.WORKER || victim == Victim.NODE;
      for (FailureKind kind : victim.listKinds()) {
        for (RunPhase phase : RunPhase.values()) {
          if (!stopsEarly || phase.compareTo(RunPhase.SEALING) < 0) {
            failures.add(new Failure(victim, kind, phase));
          }
        }
      }
    }

    assertThat(
            failures.parallelStream()
                .filter(
                    failure ->
                        LongStream.range(0, 500)
                            .noneMatch(
                                seed ->
                                    runFailure(
                                        seed, failure.victim(), failure.kind(), failure.phase())))
                .toList())
        .as("the failures that no schedule has")
        .isEmpty();
  }

  /** Returns whether the failure found a victim, and began in {@code phase}. */
  private static boolean runFailure(long seed, Victim victim, FailureKind kind, RunPhase phase) {
    String label = RandomSchedule.formatLabel(victim, kind, phase);
    ScheduleResult result =
        runSchedule(
            seed,
            schedule ->
                schedule.runSchedule(
                    (run, injector) ->
                        run.scheduleInPhase(
                            phase,
                            schedule.simulator.drawInteger(
                                0, phase == RunPhase.STARTING ? 6_000 : 100),
                            () ->
                                injector.injectFailure(
                                    victim, kind, FailureInjector.MAX_SHORT_MILLIS))));
    if (result.violation() != null) {
      throw new AssertionError(label, result.violation());
    }
    return result.labels().contains(label);
  }

  /** One host fails a read and then loses its worker process, and the other has a broken route. */
  @Test
  void transientReadFailureIsNoEvidenceAgainstANode() {
    assertNoViolation(567_901);
  }

  @ParameterizedTest
  @ValueSource(
      longs = {1_003_178, 1_004_277, 1_033_946, 1_047_159, 1_060_419, 2_006_966, 2_012_177})
  void faultThatItsLastAgentAppliesOutsideTheWorkloadIsNoCoverage(long seed) {
    assertNoViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_003_892, 1_005_654})
  void nodeWhoseHangARebootEndsInTimeDoesNotFailConvergence(long seed) {
    assertNoViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_087_953, 2_010_631})
  void nodeUnderAStuckPartitionIsNotRead(long seed) {
    assertNoViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_110_582})
  void machineWithBrokenRoutesToTwoOthersMayBeLost(long seed) {
    assertNoViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_088_593})
  void runThatIsReopenedBeforeItsWorkloadIsJudgedOnThatWorkload(long seed) {
    assertNoViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {2_004_495})
  void faultAfterAPauseOfThePlanIsOnTime(long seed) {
    assertNoViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_015_985, 1_034_482})
  void failedStandbyDelaysARunWithoutAnotherCoordinator(long seed) {
    assertNoViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {2_020_287})
  void faultIsNotSkippedForACheckThatPrecedesTheEndOfAPartition(long seed) {
    assertNoViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {2_050_725, 2_050_913, 2_062_287})
  void sweepThatAReturningMachineRestartsIsTimedFromThatReturn(long seed) {
    assertNoViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_105})
  void healLearnsAMissedMoveFromTheRecorders(long seed) {
    assertNoViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {2_029_051})
  void fullDiskEndsTheSweepOfAnInvalidRunBeforeANodeFails(long seed) {
    assertNoViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {2_060_968})
  void unpinnedReadsAwaitANodeThatNoAgentHasReported(long seed) {
    assertNoViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {2_050_865})
  void stopBeforeTheFirstSampleOfASuccessorEndsTheWorkload(long seed) {
    assertNoViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {2_041_478, 2_046_494})
  void eventsAfterTheResultsOfACoordinatorDoNotDateTheWorkload(long seed) {
    assertNoViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {2_044_795, 2_052_765})
  void nodesOfABrokenClusterWithALostMachineGetTheDocumentedStatuses(long seed) {
    assertNoViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {2_067_828})
  void inheritedIntentIsStuckOnAFullDisk(long seed) {
    assertNoViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {2_044_210})
  void faultIsSkippedWhileANodeRecoversFromAReboot(long seed) {
    assertNoViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {2_043_818})
  void intentWithoutAgentsSkipsNoFault(long seed) {
    assertNoViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {2_048_470})
  void faultOfAClusterThatIsStillStartingMayBeSkipped(long seed) {
    assertNoViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {2_078_368})
  void divergedReplicaThatIsLostAfterAnIncompleteReadIsLagging(long seed) {
    assertNoViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {2_100_273})
  void historyOmitsAMachineThatIsFoundLostAfterTheSealRequest(long seed) {
    assertNoViolation(seed);
  }

  @Test
  void hiddenIndeterminateAppendIsNoDefect() {
    assertNoVariedViolation(3_308_340);
  }

  @Test
  void rebootedNodeWhoseOnlyPeerHangsMayFailNodeExits() {
    assertNoVariedViolation(3_312_912);
  }

  @Test
  void onlyNodeThatNoWorkerMachineReachesLeavesTheSweepUnfinished() {
    assertNoVariedViolation(3_301_939);
  }

  @Test
  void stalledNodeWhoseFaultBecomesStuckIsLagging() {
    assertNoVariedViolation(3_319_682);
  }

  @Test
  void correctNodeWhoseFaultBecomesStuckAfterAnIncompleteReadIsLagging() {
    assertNoVariedViolation(3_564_084);
  }

  @Test
  void timelineAfterTheWorkloadOmitsTheTimeWithoutACoordinator() {
    assertNoVariedViolation(3_637_785);
  }

  @Test
  void timelineBeginsBeforeASuccessorStartsTheFirstWorker() {
    assertNoVariedViolation(3_656_480);
  }

  @Test
  void sweepAwaitsARebootedNodeWhoseAgentCannotReachTheStandby() {
    assertNoVariedViolation(3_641_170);
  }

  @Test
  void appendThatNoNodeReturnedBeforeTheSweepFailedIsNoLag() {
    assertNoVariedViolation(3_835_378);
  }

  @Test
  void sweepAwaitsAnUnreadableNodeThatNoAgentHasReported() {
    assertNoVariedViolation(3_663_933);
  }

  @Test
  void rebootThatEndsAHangLeavesUnreadableKeysAFailure() {
    assertNoVariedViolation(3_511_707);
  }

  @Test
  void hungNodeThatARebootRepairsInTheFinalStopIsNotChecked() {
    assertNoVariedViolation(3_324_882);
  }

  @Test
  void deletedLogOfAStuckNodeIsNoMissingEvidence() {
    assertNoVariedViolation(3_200_390);
  }

  @Test
  void recorderIsNotReplacedAtOnceWhileARebootedPeerAwaitsTheTakeover() {
    assertNoVariedViolation(3_310_033);
  }

  @Test
  void healThatRestartsAllRecordersLearnsAMissedMove() {
    assertNoVariedViolation(3_307_990);
  }

  @Test
  void probeMovesToAMachineThatWasCutOffFromTheRecorders() {
    assertNoVariedViolation(3_318_428);
  }

  @Test
  void invalidRunWithoutAWorkerMachineIsSealedWithoutASweep() {
    assertNoVariedViolation(3_417_668);
  }

  @Test
  void faultIsSkippedWhileAgentsCheckATargetBehindABrokenRoute() {
    assertNoVariedViolation(3_419_522);
  }

  @ParameterizedTest
  @ValueSource(longs = {3_561_181, 3_588_293})
  void localRunNeedsAHealIfThePartitionOfItsOnlyWorkerIsStuck(long seed) {
    assertNoVariedViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {3_512_751, 3_612_680, 4_427_295})
  void faultAwaitsTheRecoveryFromALateFault(long seed) {
    assertNoVariedViolation(seed);
  }

  @Test
  void faultAfterAPauseOfThePlanFollowsTheRecovery() {
    assertNoVariedViolation(3_576_182);
  }

  @Test
  void faultIsSkippedWhileAFullDiskBlocksTheHealOfAnUnansweredFault() {
    assertNoVariedViolation(3_562_552);
  }

  @Test
  void sweepAwaitsAClusterThatHasLostExactlyHalfOfItsNodes() {
    assertNoVariedViolation(3_511_295);
  }

  @ParameterizedTest
  @ValueSource(longs = {3_541_195, 3_575_374})
  void recorderThatHasJustRestartedIsNoPartOfAnActiveMajority(long seed) {
    assertNoVariedViolation(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {3_809_538, 3_816_800})
  void faultOfAHungDatabaseIsStuckOnATargetWithoutQuorum(long seed) {
    assertNoVariedViolation(seed);
  }

  @Test
  void probeAwaitsTheMoveOfAWorkerWithoutARouteToTheOnlyNode() {
    assertNoVariedViolation(3_881_854);
  }

  @ParameterizedTest
  @ValueSource(longs = {4_300_193, 4_301_791})
  void faultIsStuckIfARepeatedRecoveryExceedsItsTimeout(long seed) {
    assertNoVariedViolation(seed);
  }

  @Test
  void faultIsSkippedWhileASuccessorChecksATargetThroughAgents() {
    assertNoVariedViolation(4_301_139);
  }

  @Test
  void readAfterAConfirmedLossShowsNoLagOfAnotherNode() {
    assertNoVariedViolation(4_306_445);
  }

  @Test
  void faultAwaitsARestartedCoordinatorThatHangsBeforeItsTakeover() {
    assertNoVariedViolation(4_377_605);
  }

  @ParameterizedTest
  @ValueSource(longs = {4_517_298, 4_634_461})
  void healAfterTheFinalStopKeepsAFailedSweep(long seed) {
    assertNoVariedViolation(seed);
  }

  @Test
  void rebootRightAfterADelayedExitIsNoInterruption() {
    assertNoVariedViolation(4_614_831);
  }

  @Test
  void confirmedRestartCountsAlthoughAHungAgentAppliesItsPartLater() {
    assertNoVariedViolation(4_617_629);
  }

  @Test
  void failedStartsOfANodeThatWasNeverReadyDoNotFailNodeExits() {
    assertNoVariedViolation(4_625_339);
  }

  @Test
  void faultThatAwaitsARecoveryMayOverlapAFixedFault() {
    assertNoVariedViolation(4_843_255);
  }

  @Test
  void nodeThatLacksALostAppendIsNotDescribedAsComplete() {
    assertNoVariedViolation(4_842_658);
  }

  @ParameterizedTest
  @ValueSource(longs = {4_872_005, 4_880_471})
  void windowWithLessThanOneCommitPerSecondDoesNotCount(long seed) {
    assertNoVariedViolation(seed);
  }

  @Test
  void faultIsSkippedWhileAnAbsentWorkerAgentDelaysTheClustersStart() {
    assertNoVariedViolation(4_875_334);
  }

  @Test
  void faultIsSkippedWhileASuccessorRepeatsTheHealOfAnAppliedFault() {
    assertNoVariedViolation(4_883_560);
  }

  @Test
  void hungUnreadableNodeDoesNotPassIfItsAgentReturnsInTheFinalStop() {
    assertNoVariedViolation(4_919_025);
  }

  @Test
  void durationOfAHealedLongRunIncludesItsLastSeconds() {
    assertNoVariedViolation(4_922_842);
  }

  @Test
  void finalStopAwaitsTheRecoveryOfARestartedNode() {
    assertNoViolationWithAllDimensions(7_300_970);
  }

  @Test
  void successorWaitsForLostAppendsAgain() {
    assertThat(runSchedule(73_100_837, RandomSchedule::runSchedule).violation()).isNull();
  }

  @Test
  void nodeWhoseHangEndsWithItsMonitorDoesNotFailConvergence() {
    assertThat(runSchedule(73_100_741, RandomSchedule::runSchedule).violation()).isNull();
  }

  @Test
  void replacedWorkerProcessMayLoseItsLastCount() {
    assertNoViolationWithAllDimensions(13_002_309);
  }

  @Test
  void machineThatReturnsRightBeforeTheSealMayNotBeLost() {
    assertNoViolationWithAllDimensions(13_002_811);
  }

  @Test
  void nodeThatIsReadOnlyAfterTheConfirmationIsNotChecked() {
    assertNoViolationWithAllDimensions(13_004_397);
  }

  @Test
  void lossNeedsNoProofIfAnotherClustersAnomalyEndsItsSweep() {
    assertNoViolationWithAllDimensions(13_005_943);
  }

  @ParameterizedTest
  @ValueSource(
      longs = {42_001_907, 42_015_837, 42_016_432, 42_017_627, 42_022_907, 42_025_441, 42_025_812})
  void faultThatAwaitsItsTargetsAgentIsSkippedIfARecoveryBegins(long seed) {
    assertThat(runSchedule(seed, RandomSchedule::runSchedule).violation()).isNull();
  }

  @Test
  void faultIsMissedWhileASuccessorAwaitsTheLeaseOfARecorderFault() {
    assertThat(runSchedule(42_022_817, RandomSchedule::runSchedule).violation()).isNull();
  }

  @Test
  void nodeThatWasNeverReadyBeforeAnInheritedFinalStopIsNotChecked() {
    assertThat(runSchedule(42_010_077, RandomSchedule::runSchedule).violation()).isNull();
  }

  @Test
  void seedDeterminesEveryEvent() {
    for (long seed = 0; seed < 100; seed++) {
      assertThat(recordTrace(seed)).as("seed %d", seed).isEqualTo(recordTrace(seed));
    }
  }

  private static String recordTrace(long seed) {
    try (RandomSchedule schedule = new RandomSchedule(seed)) {
      schedule.runSchedule();
      return schedule.simulator.formatTrace() + "\n" + schedule.simulator.getEventCount();
    }
  }

  @ParameterizedTest
  @ValueSource(
      longs = {202562, 73100457, 73100807, 73101612, 73102417, 73102487, 73102557, 73102802})
  void overlappingClockOffsetAvoidsTheCrashedNode(long seed) {
    assertThat(
            runSchedule(seed, Dimensions.WITH_IMPAIRMENTS, RandomSchedule::runSchedule).violation())
        .isNull();
  }

  /** Runs {@code seed} without a {@link ScheduleVariation}. */
  private static void assertNoViolation(long seed) {
    assertThat(runSchedule(seed, Dimensions.BASIC, RandomSchedule::runSchedule).violation())
        .isNull();
  }

  private static void assertNoVariedViolation(long seed) {
    assertThat(runSchedule(seed, Dimensions.VARIED, RandomSchedule::runSchedule).violation())
        .isNull();
  }

  private static void assertNoViolationWithAllDimensions(long seed) {
    assertThat(runSchedule(seed, Dimensions.ALL, RandomSchedule::runSchedule).violation()).isNull();
  }

  private static ScheduleResult runSchedule(long seed, Consumer<RandomSchedule> runner) {
    return runSchedule(seed, Dimensions.WITH_SLOW_LINKS, runner);
  }

  private static ScheduleResult runSchedule(
      long seed, Dimensions dimensions, Consumer<RandomSchedule> runner) {
    RandomSchedule schedule = new RandomSchedule(seed, dimensions);
    try (schedule) {
      runner.accept(schedule);
      return new ScheduleResult(schedule.labels, null);
    } catch (AssertionError | RuntimeException e) {
      return new ScheduleResult(
          schedule.labels,
          new AssertionError(
              "seed %d: %s%n%s"
                  .formatted(
                      seed,
                      String.valueOf(e.getMessage()).strip(),
                      schedule.simulator.formatTrace()),
              e));
    }
  }
}
