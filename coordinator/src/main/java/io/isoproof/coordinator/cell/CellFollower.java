package io.isoproof.coordinator.cell;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.run.CoordinatorHost;
import io.isoproof.coordinator.status.StatusRequest;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.Keywords;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunStatus;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Starts one cell's coordinators, mirrors its status, and collects its result. Only the cell's own
 * fencing decides which of them runs it. Owned by the event loop.
 */
final class CellFollower {
  private static final int MAX_START_COUNT = 3;
  private static final int MAX_TRANSFER_COUNT = 3;

  private final EventLoop loop;
  private final CoordinatorHost host;
  private final Cell cell;
  private final CellDirectory directory;
  private final List<RemoteCoordinator> coordinators;
  private RunStatus status;
  private int startCount;
  private int transferCount;
  private boolean transferPending;
  private boolean missing;

  /** An invalid outcome that a coordinator has reported. No later outcome replaces it. */
  private @Nullable RunOutcome provenOutcome;

  /** Whether this process is {@code isoproof heal}, and has not yet resumed an unsealed cell. */
  private boolean resumesUnsealedRun;

  CellFollower(EventLoop loop, Fleet fleet, CoordinatorHost host, Cell cell, Duration joinTimeout)
      throws IOException {
    this.loop = loop;
    this.host = host;
    this.cell = cell;
    directory = new CellDirectory(new RunFiles(host.getRunDirectory()), host.getManifest(), cell);
    coordinators =
        cell.coordinators().stream()
            .map(
                location ->
                    new RemoteCoordinator(
                        loop, fleet, host, cell.runId(), location, joinTimeout, this::printMessage))
            .toList();
    resumesUnsealedRun = host.isFinishRequested();
    status = directory.readStatus();
    if (status.outcome() == null || status.outcome().lacksSealedHistory()) {
      status = CellDirectory.replaceOutcome(status, null);
    }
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

  void addObservedTime(long millis) {
    coordinators.forEach(coordinator -> coordinator.addObservedTime(millis));
  }

  /** Passes a request to end the workload to whichever coordinator is active. */
  void requestStop(boolean byUser) {
    if (!isFinished()) {
      coordinators.forEach(
          coordinator ->
              coordinator.sendDirectRequest(new StatusRequest.StopCell(cell.runId(), byUser)));
    }
  }

  void pollProgress() {
    if (isFinished()) {
      return;
    }
    mirrorStatus();
    if (!transferPending) {
      boolean wasMissing = missing;
      missing = !collectSealedResult() && !hasLiveCoordinator() && !startCoordinators();
      if (missing && !wasMissing) {
        printMessage("cannot continue: its " + describeCoordinators());
      }
    }
    coordinators.forEach(RemoteCoordinator::pollState);
  }

  private void mirrorStatus() {
    coordinators.stream()
        .flatMap(coordinator -> coordinator.findStatus().map(RunStatus::outcome).stream())
        .filter(outcome -> outcome.kind() == RunOutcome.Kind.INVALID)
        .forEach(outcome -> provenOutcome = outcome);
    coordinators.stream()
        .flatMap(coordinator -> coordinator.findStatus().stream())
        .filter(known -> known.epoch() >= status.epoch())
        .max(
            Comparator.comparingInt(RunStatus::epoch)
                .thenComparing(RunStatus::phase)
                .thenComparingLong(RunStatus::elapsedMillis))
        .ifPresent(latest -> status = CellDirectory.replaceOutcome(latest, null));
    try {
      for (RemoteCoordinator coordinator : coordinators) {
        Optional<Placement> placement = coordinator.findPlacement();
        if (placement.isPresent()) {
          directory.updatePlacement(placement.get());
        }
      }
      directory.getFiles().writeStatus(status);
    } catch (IOException _) {
      // The next poll writes again, and the final status reports its failure.
    }
  }

  /** Starts the transfer of a result that no other coordinator can improve, if there is one. */
  private boolean collectSealedResult() {
    for (RemoteCoordinator coordinator : coordinators) {
      boolean isFinal =
          coordinator
              .findFinalOutcome()
              .filter(
                  outcome ->
                      outcome.kind() == RunOutcome.Kind.BAD_INPUT
                          || (coordinator.hasResults() && !outcome.lacksSealedHistory()))
              .isPresent();
      if (isFinal && !coordinator.hasTimedOut() && transferCount < MAX_TRANSFER_COUNT) {
        coordinator.findAgent().ifPresent(agent -> collectResult(coordinator, agent));
        return true;
      }
    }
    return false;
  }

  /** A standby that has not learned the placement cannot take over. */
  private boolean canRunCell(RemoteCoordinator coordinator) {
    return coordinators.indexOf(coordinator) == 0
        || !coordinator.hasState()
        || coordinator.findPlacement().isPresent();
  }

  private boolean hasLiveCoordinator() {
    return coordinators.stream()
        .anyMatch(
            coordinator ->
                coordinator.isRunning() && !coordinator.hasTimedOut() && canRunCell(coordinator));
  }

  /**
   * Starts both coordinators of a new cell, or one to resume it. Returns whether it did. If the
   * results of a sealed history are lost with their machine, that coordinator checks the history
   * again.
   */
  private boolean startCoordinators() {
    boolean placed =
        coordinators.stream().anyMatch(coordinator -> coordinator.findPlacement().isPresent());
    boolean hasFailed =
        coordinators.stream()
            .flatMap(coordinator -> coordinator.findFinalOutcome().stream())
            .anyMatch(
                outcome ->
                    outcome.kind() == RunOutcome.Kind.BAD_INPUT
                        || (outcome.lacksSealedHistory() && !resumesUnsealedRun));
    List<RemoteCoordinator> candidates =
        coordinators.stream()
            .filter(coordinator -> coordinator.canStart() && !coordinator.hasTimedOut())
            .filter(coordinator -> !placed || coordinator.findPlacement().isPresent())
            .limit(placed ? 1 : coordinators.size())
            .toList();
    if (hasFailed
        || transferCount >= MAX_TRANSFER_COUNT
        || startCount >= MAX_START_COUNT
        || (!placed && host.isStopRequested())
        || candidates.stream().noneMatch(this::canRunCell)) {
      return false;
    }
    startCount++;
    resumesUnsealedRun = false;
    try {
      for (RemoteCoordinator coordinator : candidates) {
        coordinator.startProcess(
            new AgentRequest.StartCoordinator(
                cell.runId(),
                Json.MAPPER.valueToTree(
                    directory.createManifest(coordinators.indexOf(coordinator))),
                RootCoordinator.readSecrets(host.getManifest()),
                host.isFinishRequested()));
      }
    } catch (ConfigurationException e) {
      printMessage("cannot start the coordinator: " + e.getMessage());
    }
    return true;
  }

  private void collectResult(RemoteCoordinator coordinator, AgentSession agent) {
    RunStatus finalStatus = coordinator.findStatus().orElseThrow();
    RunOutcome remote = coordinator.findFinalOutcome().orElseThrow();
    RunOutcome outcome =
        new RunOutcome(
            remote.kind(),
            remote
                .summary()
                .replace(
                    coordinator.findDirectory().orElseThrow(),
                    directory.getFiles().directory().toString()),
            remote.completeRecorders());
    transferCount++;
    transferPending = true;
    deleteResults();
    loop.handleCompletion(
        directory.fetchFiles(agent),
        _ -> {
          transferPending = false;
          finishCell(finalStatus, outcome);
        },
        error -> {
          transferPending = false;
          printMessage(
              "cannot fetch the results from %s: %s"
                  .formatted(agent.getName(), EventLoop.describeError(error)));
          deleteResults();
        });
  }

  private void deleteResults() {
    try {
      directory.deleteResults();
    } catch (IOException e) {
      printMessage("cannot delete earlier results: " + e);
    }
  }

  /** Finishes the cell with what is left of it, at once or after a transfer. */
  void collectRemains() {
    if (isFinished() || transferPending) {
      return;
    }
    Optional<RemoteCoordinator> best =
        coordinators.stream()
            .filter(coordinator -> coordinator.findFinalOutcome().isPresent())
            .max(
                Comparator.comparing(
                        (RemoteCoordinator coordinator) ->
                            !coordinator.findFinalOutcome().orElseThrow().lacksSealedHistory())
                    .thenComparing(RemoteCoordinator::hasResults)
                    .thenComparingInt(
                        coordinator -> coordinator.findStatus().orElseThrow().epoch()));
    Optional<AgentSession> agent =
        best.filter(coordinator -> !coordinator.hasTimedOut() && transferCount < MAX_TRANSFER_COUNT)
            .flatMap(RemoteCoordinator::findAgent);
    if (agent.isPresent()) {
      collectResult(best.orElseThrow(), agent.get());
    } else {
      finishCell(status, createMissingOutcome());
    }
  }

  private RunOutcome createMissingOutcome() {
    return RunOutcome.createUnknown(
        "Its %s. If its machines return, run 'isoproof heal %s'."
            .formatted(describeCoordinators(), host.getRunDirectory()));
  }

  private String describeCoordinators() {
    return coordinators.stream()
        .map(
            coordinator ->
                (coordinators.indexOf(coordinator) == 0 ? "coordinator on " : "standby on ")
                    + coordinator.getLocation().agent()
                    + (coordinator.hasTimedOut() || !coordinator.hasState()
                        ? " does not answer"
                        : coordinator.isRunning() ? " is waiting" : " has exited"))
        .collect(Collectors.joining(", and its "));
  }

  /** An outcome that says the history is valid counts only together with its results. */
  private void finishCell(RunStatus lastStatus, RunOutcome outcome) {
    boolean isCredible =
        switch (outcome.kind()) {
          case VALID, STUCK_FAULT, UNHEALTHY -> directory.hasResults();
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
