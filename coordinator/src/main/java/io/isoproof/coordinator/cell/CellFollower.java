package io.isoproof.coordinator.cell;

import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.run.CoordinatorHost;
import io.isoproof.report.output.ReportDirectory;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.Keywords;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Mirrors one cell's status, and collects its result. Owned by the event loop. */
final class CellFollower {
  private final EventLoop loop;
  private final CoordinatorHost host;
  private final Cell cell;
  private final CellDirectory directory;
  private final CellCoordinators coordinators;

  /** Whether an earlier root has stored an invalid outcome, which no mirrored status replaces. */
  private final boolean keepsStoredStatus;

  private RunStatus status;
  private boolean transferPending;
  private boolean missing;

  /** An invalid outcome that a coordinator has reported. No later outcome replaces it. */
  private @Nullable RunOutcome provenOutcome;

  CellFollower(EventLoop loop, Fleet fleet, CoordinatorHost host, Cell cell) throws IOException {
    this.loop = loop;
    this.host = host;
    this.cell = cell;
    directory = new CellDirectory(new RunFiles(host.getRunDirectory()), host.getManifest(), cell);
    coordinators = new CellCoordinators(loop, fleet, host, cell, directory, this::printMessage);
    status = directory.readStatus();
    if (!directory.getFiles().hasFinalResult()) {
      recordProvenOutcome(status);
      status = CellDirectory.replaceOutcome(status, null);
    }
    keepsStoredStatus = provenOutcome != null;
  }

  Cell getCell() {
    return cell;
  }

  /** Returns the last known status. It has an outcome once the cell's directory is final. */
  RunStatus getStatus() {
    return status;
  }

  /** Returns whether no coordinator is left that could deliver a sealed result. */
  boolean isMissing() {
    return missing && status.outcome() == null;
  }

  boolean isFinished() {
    return status.outcome() != null;
  }

  boolean hasFinalResult() {
    try {
      return directory.getFiles().hasFinalResult();
    } catch (IOException _) {
      return false;
    }
  }

  void addObservedTime(long millis) {
    coordinators.listUsed().forEach(coordinator -> coordinator.addObservedTime(millis));
  }

  /** Passes a request to end the workload to whichever coordinator is active. */
  void requestStop(boolean byUser) {
    if (!isFinished()) {
      coordinators.requestStop(byUser);
    }
  }

  void pollProgress() {
    if (isFinished()) {
      return;
    }
    mirrorStatus();
    if (!transferPending) {
      boolean wasMissing = missing;
      missing = !collectSealedResult() && !coordinators.ensureCoordinator();
      if (missing && !wasMissing) {
        printMessage("cannot continue: its " + coordinators.describeCoordinators());
      }
    }
    coordinators.pollStates();
  }

  private void recordProvenOutcome(RunStatus known) {
    RunOutcome outcome = known.outcome();
    if (outcome != null && outcome.kind() == RunOutcome.Kind.INVALID) {
      provenOutcome = localizePaths(outcome);
    }
  }

  /**
   * Replaces the coordinators' directories in the summary of {@code remote} with the root's copy.
   */
  private RunOutcome localizePaths(RunOutcome remote) {
    String summary = remote.summary();
    for (String remoteDirectory :
        coordinators.listUsed().stream()
            .flatMap(coordinator -> coordinator.findDirectory().stream())
            .distinct()
            .toList()) {
      summary = summary.replace(remoteDirectory, directory.getFiles().directory().toString());
    }
    return new RunOutcome(
        remote.kind(),
        summary,
        remote.completeRecorders(),
        remote.checkUnfinished(),
        remote.unsealed());
  }

  private void mirrorStatus() {
    List<RunStatus> statuses =
        coordinators.listUsed().stream()
            .flatMap(coordinator -> coordinator.findStatus().stream())
            .toList();
    statuses.forEach(this::recordProvenOutcome);
    statuses.stream()
        .filter(known -> known.epoch() >= status.epoch())
        .filter(known -> known.epoch() > 0 || known.outcome() == null)
        .max(
            Comparator.comparingInt(RunStatus::epoch)
                .thenComparing(RunStatus::phase)
                .thenComparingLong(RunStatus::elapsedMillis))
        .ifPresent(latest -> status = CellDirectory.replaceOutcome(latest, null));
    coordinators.recordStatus(status);
    try {
      for (RemoteCoordinator coordinator : coordinators.listUsed()) {
        Optional<Placement> placement = coordinator.findPlacement();
        if (placement.isPresent()) {
          directory.updatePlacement(placement.get());
        }
      }
      if (!keepsStoredStatus) {
        directory.getFiles().writeStatus(status);
      }
    } catch (IOException _) {
      // The next poll writes again, and the final status reports its failure.
    }
  }

  /** Returns the coordinators that have exited with an outcome of the cell, and may deliver it. */
  private Stream<RemoteCoordinator> streamResultSources() {
    return coordinators.listUsed().stream()
        .filter(coordinator -> coordinator.findFinalOutcome().isPresent())
        .filter(coordinator -> coordinator.canTransfer() && !coordinators.hasRefused(coordinator));
  }

  /** Starts the transfer of a result whose verdict is final, if there is one. Proofs come first. */
  private boolean collectSealedResult() {
    Optional<RemoteCoordinator> source =
        streamResultSources()
            .filter(
                coordinator -> {
                  RunOutcome outcome = coordinator.findFinalOutcome().orElseThrow();
                  // Without an epoch, a refusal is final only once no other coordinator runs.
                  // The same holds without results: a standby has no files, and can exit first.
                  return outcome.kind() == RunOutcome.Kind.BAD_INPUT
                      ? coordinator.findStatus().orElseThrow().epoch() > 0
                          || !coordinators.hasLiveCoordinator()
                      : (coordinator.hasResults()
                              || (coordinator.mayHaveProofs()
                                  && !coordinators.hasLiveCoordinator()))
                          && !outcome.needsHeal();
                })
            .max(
                Comparator.comparing(RemoteCoordinator::mayHaveProofs)
                    .thenComparing(RemoteCoordinator::hasResults));
    source.ifPresent(
        coordinator ->
            coordinator.findAgent().ifPresent(agent -> collectResult(coordinator, agent, false)));
    return source.isPresent();
  }

  /** Finishes the cell with the result of {@code coordinator}, if it is whole or the last one. */
  private void collectResult(RemoteCoordinator coordinator, AgentSession agent, boolean isLast) {
    RunStatus finalStatus = coordinator.findStatus().orElseThrow();
    RunOutcome outcome = localizePaths(coordinator.findFinalOutcome().orElseThrow());
    Consumer<Throwable> onFailure =
        error -> {
          transferPending = false;
          coordinator.recordFailedTransfer();
          printMessage(
              "cannot fetch the results from %s: %s"
                  .formatted(agent.getName(), EventLoop.describeError(error)));
        };
    transferPending = true;
    loop.handleCompletion(
        directory.fetchFiles(agent),
        _ -> {
          try {
            directory.installResults(
                /* proofsOnly= */ provenOutcome != null
                    && outcome.kind() != RunOutcome.Kind.INVALID);
          } catch (IOException e) {
            onFailure.accept(e);
            return;
          }
          transferPending = false;
          if (isLast
              || outcome.kind() == RunOutcome.Kind.BAD_INPUT
              || directory.hasResults(outcome.kind())
              || hasDeliveredAnnouncedProof(coordinator)) {
            finishCell(finalStatus, outcome);
          } else {
            printMessage("the results on " + agent.getName() + " are incomplete");
            coordinator.markResultsIncomplete();
          }
        },
        onFailure);
  }

  /**
   * Returns whether the check of {@code coordinator} ended with announced proofs only, and one has
   * arrived. A status from before this root's start does not count, so {@code isoproof heal}
   * repeats the check.
   */
  private boolean hasDeliveredAnnouncedProof(RemoteCoordinator coordinator) {
    return coordinator.mayHaveProofs()
        && !coordinator.hasResults()
        && coordinator.hasNewStatus()
        && ReportDirectory.hasAnnouncedProof(directory.getFiles().directory());
  }

  /** Finishes the cell with what is left of it, at once or after a transfer. */
  void collectRemains() {
    if (isFinished() || transferPending) {
      return;
    }
    streamResultSources()
        .filter(coordinator -> coordinator.findAgent().isPresent())
        .max(
            Comparator.comparing(
                    (RemoteCoordinator coordinator) ->
                        !coordinator.findFinalOutcome().orElseThrow().needsHeal())
                .thenComparing(RemoteCoordinator::hasResults)
                .thenComparingInt(coordinator -> coordinator.findStatus().orElseThrow().epoch()))
        .ifPresentOrElse(
            best -> collectResult(best, best.findAgent().orElseThrow(), true),
            () -> finishCell(status, createMissingOutcome()));
  }

  private RunOutcome createMissingOutcome() {
    return RunOutcome.createUnknown(
        "Its %s. If its machines return, run 'isoproof heal %s'."
            .formatted(coordinators.describeCoordinators(), host.getRunDirectory()));
  }

  /** An outcome that says the history is valid counts only together with its results. */
  private void finishCell(RunStatus lastStatus, RunOutcome outcome) {
    boolean isCredible =
        switch (outcome.kind()) {
          case VALID, KNOWN_ANOMALIES, STUCK_FAULT, UNHEALTHY ->
              directory.hasResults(outcome.kind());
          case INVALID, UNKNOWN, BAD_INPUT -> true;
        };
    RunOutcome finalOutcome = isCredible ? outcome : createMissingOutcome();
    if (provenOutcome != null && finalOutcome.kind() != RunOutcome.Kind.INVALID) {
      finalOutcome = provenOutcome;
    }
    status = CellDirectory.replaceOutcome(lastStatus, finalOutcome);
    printMessage("collected with the outcome " + Keywords.formatKeyword(finalOutcome.kind()));
    try {
      directory.getFiles().writeStatus(status);
    } catch (IOException e) {
      printMessage("cannot write the status: " + e);
    }
  }

  private void printMessage(String message) {
    host.printMessage(cell.name() + ": " + message);
  }
}
