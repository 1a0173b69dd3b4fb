package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.FaultType;
import io.isoproof.api.NodeFaultType;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the life cycle does for a new kind of fault, which lasts from 10 s to 20 s on n1. */
class FaultTypeScenarioTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);
  private final List<Boolean> livenessSamples = new ArrayList<>();
  private SimulatedRun run;

  private interface Step {
    void runStep(FaultContext context) throws IOException;
  }

  private record NewFault(FaultEffect effect, Step application, Step undo)
      implements NodeFaultType {
    @Override
    public String getName() {
      return "new";
    }

    @Override
    public FaultEffect getEffect() {
      return effect;
    }

    @Override
    public String applyFault(FaultContext context) throws IOException {
      application.runStep(context);
      return "applied";
    }

    @Override
    public String undoFault(FaultContext context) throws IOException {
      undo.runStep(context);
      return "undone";
    }
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  private static ScheduledFault createFault(int startSecond, int endSecond, FaultType type) {
    return new ScheduledFault(
        1_000L * startSecond,
        1_000L * (endSecond - startSecond),
        new FaultSpecification(type, TargetRole.DATABASE, TargetSelector.NAMED)
            .withTargets(TargetSelector.NAMED, List.of("n1")));
  }

  private void startRun(NewFault type, ScheduledFault... otherFaults) {
    List<ScheduledFault> faults =
        Stream.concat(Stream.of(createFault(10, 20, type)), Stream.of(otherFaults)).toList();
    ScheduleOptions schedule = new ScheduleOptions(List.of(), Duration.ZERO, Duration.ZERO, faults);
    run =
        new SimulatedRun(
            fleet, SimulatedRun.createConfiguration(1, 60, 2, schedule, 1), DatabaseDefect.NONE);
    run.customFaultTypes.add(type);
    Stream.of(19, 35)
        .forEach(second -> scheduleAt(second, () -> livenessSamples.add(getNode().isAlive())));
  }

  private SimulatedNode getNode() {
    return run.databases.getFirst().getNode(0);
  }

  private void scheduleAt(int second, Runnable action) {
    run.scheduleInPhase(RunPhase.RUNNING, 1_000L * second, action);
  }

  private FaultRecord awaitFault(RunOutcome.Kind expectedKind) {
    run.awaitEnd();
    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(expectedKind);
    return run.readLog().getFaults().getFirst();
  }

  @ParameterizedTest
  @CsvSource({"12, VALID, false", "8, UNHEALTHY, true", "25, UNHEALTHY, true"})
  void exitIsAllowedOnlyDuringTheFaultWhichThenKeepsTheNodeDown(
      int exitSecond, RunOutcome.Kind expectedKind, boolean isAliveInFault) {
    startRun(
        new NewFault(FaultEffect.IMPAIRS_NODE, FaultContext::allowExits, _ -> {}),
        createFault(40, 41, FaultTypes.PAUSE));
    scheduleAt(exitSecond, () -> getNode().exitWithoutRequest(134));

    assertThat(awaitFault(expectedKind).state()).isEqualTo(FaultState.HEALED);
    assertThat(livenessSamples).containsExactly(isAliveInFault, true);
  }

  @Test
  void allowedExitWhileTheAgentIsDownIsNoFailure() {
    startRun(new NewFault(FaultEffect.IMPAIRS_NODE, FaultContext::allowExits, _ -> {}));
    scheduleAt(
        12,
        () -> {
          fleet.getMachine("node-1").getAgent().killProcess();
          getNode().exitWithoutRequest(134);
        });

    assertThat(awaitFault(RunOutcome.Kind.VALID).earlyEnds()).hasSize(1);
    assertThat(livenessSamples).endsWith(true);
  }

  @Test
  void crashThatEndsWhileExitsAreAllowedLeavesTheStartToTheLaterHeal() {
    startRun(
        new NewFault(FaultEffect.IMPAIRS_NODE, FaultContext::allowExits, _ -> {}),
        createFault(12, 13, FaultTypes.CRASH));

    awaitFault(RunOutcome.Kind.VALID);
    assertThat(livenessSamples).containsExactly(false, true);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, Integer.MAX_VALUE})
  void nodeIsStartedOnlyOnceTheUndoHasSucceeded(int failureCount) {
    List<Long> attempts = new ArrayList<>();
    Step undo =
        context -> {
          context.killNode();
          attempts.add(context.getFaultId());
          if (attempts.size() <= failureCount) {
            throw new IllegalStateException("the file is locked");
          }
        };
    startRun(new NewFault(FaultEffect.STOPS_NODE, FaultContext::stopNode, undo));
    boolean isStuck = failureCount == Integer.MAX_VALUE;

    FaultRecord fault = awaitFault(isStuck ? RunOutcome.Kind.STUCK_FAULT : RunOutcome.Kind.VALID);

    assertThat(livenessSamples).containsExactly(false, !isStuck);
    assertThat(fault.undoCommand() != null).isEqualTo(isStuck);
  }

  @Test
  void faultThatLacksItsDeclaredEffectDoesNotCount() {
    startRun(new NewFault(FaultEffect.STOPS_NODE, _ -> {}, _ -> {}));

    assertThat(awaitFault(RunOutcome.Kind.UNKNOWN).detail())
        .endsWith("new has the effect STOPS_NODE, but left the node running");
  }
}
