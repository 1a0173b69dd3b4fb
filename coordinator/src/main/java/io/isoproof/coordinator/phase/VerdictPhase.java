package io.isoproof.coordinator.phase;

import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.CheckerMessage;
import io.isoproof.coordinator.supervisor.RecorderSupervisor;
import io.isoproof.coordinator.supervisor.Supervisors;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Placement;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Seals the history, and gets its verdict from a checker. Owned by the event loop. */
record VerdictPhase(
    RunContext context, Supervisors supervisors, PhaseLog phases, VerdictTimer timer) {
  /** Leaves the history unsealed if {@code sweepPrevented}, unless an anomaly is proven. */
  RunOutcome finishRun(boolean sweepPrevented) {
    long sealStartMillis = context.getClockMillis();
    boolean sealDeferred = sweepPrevented && !hasProvenAnomaly();
    Map<Integer, Long> sealedLengths =
        context.log().getEpoch() > 0 ? sealHistory(sealDeferred) : null;
    timer.endPhase("seal");
    phases.setPhase(RunPhase.CHECKING);
    Optional<CheckerMessage.CheckFinished> check = finishCheck(sealedLengths);
    if (sealDeferred && hasProvenAnomaly() && supervisors.recorders().hasMajority()) {
      sealedLengths = sealHistory(/* deferred= */ false);
      if (sealedLengths != null) {
        supervisors.checker().restartCheckers();
        check = finishCheck(sealedLengths);
      }
    }
    context.printMessage(
        "sealing and checking took "
            + Quantities.formatMillis(context.getClockMillis() - sealStartMillis));
    Path directory = context.host().getRunDirectory();
    RunOutcome outcome;
    if (check.isPresent()) {
      timer.endPhase("check");
      timer.addToResults();
      String summary = check.get().summary().replace(check.get().directory(), directory.toString());
      if (lacksProofs(check.get())) {
        summary +=
            "Proofs may be missing from %1$s/proofs. 'isoproof heal %1$s' repeats the check.%n"
                .formatted(directory);
      }
      if (isPassWithoutResults(check.get())) {
        summary +=
            "The history is valid, but its results could not be stored. Free some disk space, then run 'isoproof heal %s'.%n"
                .formatted(directory);
      }
      outcome = new RunOutcome(check.get().kind(), summary);
    } else {
      outcome =
          RunOutcome.createUnknown(
              "No checker finished. Read its log, then run 'isoproof heal " + directory + "'.");
    }
    return new RunOutcome(
        outcome.kind(),
        outcome.summary(),
        // A seal can complete after its timeout. This result lacks it, so the run needs a heal.
        sealedLengths == null ? List.of() : awaitCompleteRecorders(outcome.kind()),
        check.map(result -> lacksProofs(result) || isPassWithoutResults(result)).orElse(true),
        sealedLengths == null);
  }

  /**
   * A local run has its history at hand for {@code isoproof check}, and a cell's root has another
   * machine repeat such a check.
   */
  private boolean lacksProofs(CheckerMessage.CheckFinished check) {
    return check.kind() == RunOutcome.Kind.INVALID
        && !check.filesWritten()
        && context.host().getManifest().usesFleet()
        && !context.getConfiguration().database().belongsToCell();
  }

  /** A cell's root detects the missing files itself. */
  private boolean isPassWithoutResults(CheckerMessage.CheckFinished check) {
    return check.kind().isPassing()
        && !check.filesWritten()
        && !context.getConfiguration().database().belongsToCell();
  }

  private Optional<CheckerMessage.CheckFinished> finishCheck(
      @Nullable Map<Integer, Long> sealedLengths) {
    return supervisors
        .checker()
        .finishCheck(sealedLengths, context.host().getManifest().usesFleet());
  }

  private boolean hasProvenAnomaly() {
    return !supervisors.checker().listAnomalyTypes().isEmpty();
  }

  private List<String> awaitCompleteRecorders(RunOutcome.Kind kind) {
    if (kind == RunOutcome.Kind.UNKNOWN) {
      // Without a recorder that is known to have the seal, this outcome would count as unsealed.
      context
          .loop()
          .runUntil(() -> !listCompleteRecorders().isEmpty(), context.getTimeouts().agent());
    }
    return listCompleteRecorders();
  }

  private List<String> listCompleteRecorders() {
    return supervisors.recorders().listRecorders(RecorderSupervisor::hasWholeHistory).stream()
        .map(Placement.Location::name)
        .toList();
  }

  /** Returns the sealed stream lengths, or null if the history cannot be sealed. */
  private @Nullable Map<Integer, Long> sealHistory(boolean deferred) {
    supervisors.sampler().stopSampling();
    phases.enterPhase(RunPhase.SEALING);
    RecorderSupervisor recorders = supervisors.recorders();
    Duration timeout = context.getTimeouts().recorderMajority();
    context.loop().runUntil(() -> recorders.hasMajority() || recorders.isMajorityLost(), timeout);
    boolean hasMajority = recorders.hasMajority();
    // Until a majority is active, a recorder's replacement may need the workers' recorded lengths.
    // The statuses can predate a failure, so the majority must also acknowledge the log.
    boolean isLogDurable = hasMajority && phases.awaitDurableLog();
    supervisors.workers().stopProcesses();
    if (!hasMajority) {
      context.printMessage("cannot seal the history: " + recorders.formatStates());
      return null;
    }
    if (deferred) {
      context.printMessage("the history stays unsealed, so that 'isoproof heal' can sweep it");
      return null;
    }
    if (!isLogDurable) {
      context.printMessage(
          "cannot seal the history: no majority of the recorders acknowledged the run log within "
              + Quantities.formatMillis(timeout.toMillis()));
      return null;
    }
    try {
      return context.log().sealRun(timeout);
    } catch (ExecutionException e) {
      context.printMessage("cannot seal the history: " + EventLoop.describeError(e));
      return null;
    }
  }
}
