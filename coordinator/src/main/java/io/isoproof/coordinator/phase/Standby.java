package io.isoproof.coordinator.phase;

import static java.util.Objects.requireNonNull;

import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.CoordinatorHost;
import io.isoproof.coordinator.status.StatusRequest;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.state.RunDescription;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Watches the fleet's other coordinators until none of them answers. Owned by one thread. */
final class Standby {
  static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Exceeds the time in which the failed coordinator's own machine restarts it. */
  private static final Duration TAKEOVER_DELAY = Duration.ofSeconds(10);

  /** Separates the takeovers of several standbys. */
  private static final Duration DELAY_PER_POSITION = Duration.ofSeconds(2);

  /**
   * After the workload, the verdict waits for a takeover. A coordinator whose machine does not even
   * refuse a request for this long, plus a second for each position, will not be restarted soon.
   */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(3);

  /** A request that fails sooner was refused. */
  private static final long MAX_REFUSAL_MILLIS = 1_000;

  private static final Duration PLACEMENT_INTERVAL = Duration.ofSeconds(2);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private final CoordinatorHost host;
  private final Throttle placementThrottle;
  private final EventLoop loop;
  private final RunManifest manifest;

  private @Nullable String runId;
  private boolean sawCoordinator;
  private @Nullable String activeAddress;

  /** The end of the workload on this process's clock, by the last status. */
  private long workloadEndMillis = Long.MAX_VALUE;

  /** When the silence of {@link #activeAddress} ends the wait, while it has one. */
  private long responseDeadlineMillis = Long.MAX_VALUE;

  /** {@code sawCoordinator} is true if this process has given way to another coordinator. */
  Standby(CoordinatorHost host, boolean sawCoordinator) {
    this.host = host;
    this.sawCoordinator = sawCoordinator;
    loop = new EventLoop(host.createScheduler());
    placementThrottle = loop.createThrottle(PLACEMENT_INTERVAL);
    manifest = host.getManifest();
    runId = manifest.standby() ? null : manifest.runId();
  }

  boolean hasSeenCoordinator() {
    return sawCoordinator;
  }

  /** Returns true if this process is to become active, or false after it has printed an outcome. */
  boolean awaitTakeover() throws IOException {
    boolean needsContact = manifest.standby();
    Duration contactTimeout = needsContact ? computeContactTimeout() : Duration.ZERO;
    long deadlineMillis =
        loop.getClockMillis()
            + (sawCoordinator ? computeTakeoverDelay() : contactTimeout).toMillis();
    while (true) {
      boolean knewRun = runId != null;
      Optional<RunStatus> status = pollCoordinators();
      host.printStatus(status.orElse(RunStatus.createIdle(manifest, null)));
      if (status.map(RunStatus::outcome).isPresent()) {
        return false;
      }
      // The coordinator can fail between its description of the run and its first status.
      boolean hasContact = status.isPresent() || (!knewRun && runId != null);
      if (host.isStopRequested()) {
        // A standby that knows the run keeps the stop, for the active coordinator or its takeover.
        if ((needsContact || sawCoordinator) && (runId == null || host.isStandbyExitRequested())) {
          printUnknownOutcome("This standby was stopped.");
          return false;
        }
        if (status.isPresent() && !host.isStandbyExitRequested()) {
          relayStop(status.get().runId());
        }
      }
      if (hasContact) {
        sawCoordinator = true;
        deadlineMillis = loop.getClockMillis() + computeTakeoverDelay().toMillis();
      } else if (loop.getClockMillis() >= Math.min(deadlineMillis, responseDeadlineMillis)) {
        if (needsContact && !sawCoordinator) {
          printUnknownOutcome(
              "No coordinator answered at " + manifest.listOtherCoordinators() + ".");
          return false;
        }
        return true;
      }
      loop.runUntil(() -> false, POLL_INTERVAL);
    }
  }

  /** Each poll repeats the request, so its result is not awaited. */
  private void relayStop(String activeRunId) {
    var _ =
        host.sendStatusRequest(
            requireNonNull(activeAddress), new StatusRequest.StopCell(activeRunId, true));
  }

  private void printUnknownOutcome(String reason) {
    host.printStatus(
        RunStatus.createIdle(
            manifest,
            RunOutcome.createUnknown(
                reason + " The active coordinator's run directory gets the verdict.")));
  }

  private Duration computeContactTimeout() {
    LocalSettings.FleetSection fleet = manifest.localSettings().fleet();
    return fleet == null
        ? Duration.ZERO
        : fleet.joinTimeout().plus(manifest.configuration().timeouts().startup());
  }

  private Duration computeTakeoverDelay() {
    return TAKEOVER_DELAY.plus(DELAY_PER_POSITION.multipliedBy(getPosition()));
  }

  private int getPosition() {
    return requireNonNull(manifest.localSettings().fleet())
        .coordinators()
        .indexOf(manifest.listenAddress());
  }

  private Optional<RunStatus> pollCoordinators() throws IOException {
    // A successor is looked for after the request that may time out.
    for (String address :
        manifest.listOtherCoordinators().stream()
            .sorted(Comparator.comparing(other -> !other.equals(activeAddress)))
            .toList()) {
      try {
        if (runId == null) {
          RunDescription run = sendRequest(address, new StatusRequest.DescribeRun());
          loop.awaitResult(host.adoptPrivateSettings(address, run.runId()), REQUEST_TIMEOUT);
          host.writeManifest(manifest.withRun(run));
          runId = run.runId();
          host.printMessage("standing by for run " + runId);
        }
        RunStatus status = sendRequest(address, new StatusRequest.GetRunStatus());
        if (status.runId().equals(runId)) {
          recordStatus(address, status);
          if (placementThrottle.tryAcquire() || status.outcome() != null) {
            updatePlacement(address);
          }
          return Optional.of(status);
        }
      } catch (ExecutionException e) {
        if (e.getCause() instanceof ConfigurationException disagreement) {
          throw disagreement;
        }
        // An address without an active coordinator is the normal case.
      }
    }
    return Optional.empty();
  }

  private void recordStatus(String address, RunStatus status) {
    activeAddress = address;
    responseDeadlineMillis = Long.MAX_VALUE;
    workloadEndMillis =
        switch (status.phase()) {
          case STARTING -> Long.MAX_VALUE;
          case RUNNING -> loop.getClockMillis() + status.durationMillis() - status.elapsedMillis();
          default -> loop.getClockMillis();
        };
  }

  /** Follows the replacements of recorders, for a takeover and for {@code isoproof fetch}. */
  private void updatePlacement(String address) {
    try {
      RunDescription run = sendRequest(address, new StatusRequest.DescribeRun());
      if (run.runId().equals(runId)) {
        RunManifest updated =
            host.getManifest().mergeRecorders(run.placement().toRecorderPlacement());
        if (!updated.equals(host.getManifest())) {
          host.writeManifest(updated);
        }
      }
    } catch (ExecutionException | IOException _) {
      // After a takeover, the agents and the recorders tell the placement.
    }
  }

  private <R> R sendRequest(String address, StatusRequest<R> request) throws ExecutionException {
    CompletableFuture<R> reply = host.sendStatusRequest(address, request);
    if (!address.equals(activeAddress)) {
      return loop.awaitResult(reply, REQUEST_TIMEOUT);
    }
    long startMillis = loop.getClockMillis();
    long endMillis = startMillis + SILENCE_TIMEOUT.plusSeconds(getPosition()).toMillis();
    responseDeadlineMillis =
        Math.min(responseDeadlineMillis, Math.max(endMillis, workloadEndMillis));
    try {
      return loop.awaitResult(
          reply,
          Duration.ofMillis(
              Math.min(REQUEST_TIMEOUT.toMillis(), responseDeadlineMillis - startMillis)));
    } finally {
      if (reply.state() == Future.State.SUCCESS
          || (reply.isDone() && loop.getClockMillis() - startMillis < MAX_REFUSAL_MILLIS)) {
        responseDeadlineMillis = Long.MAX_VALUE;
      }
    }
  }
}
