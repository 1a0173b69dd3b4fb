package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.recorder.ControlClient;
import io.isoproof.recorder.RecorderStatus;
import io.isoproof.recorder.WorkerStreams;
import io.isoproof.recorder.protocol.CrashVector;
import io.isoproof.recorder.protocol.RecorderPlacement;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.Keywords;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each recorder started on its current agent, and tracks their health. Owned by the event
 * loop.
 */
public final class RecorderSupervisor {
  private static final Duration POLL_PERIOD = Duration.ofMillis(250);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  /** How long a full disk may take to get free space again. */
  private static final Duration FULL_DISK_TIMEOUT = Duration.ofSeconds(20);

  /** Less than the time after which a standby takes over, and more than two status polls. */
  private static final long EPOCH_LEASE_MILLIS = 6_000;

  private record Poll(List<RecorderStatus> statuses, RecorderPlacement placement) {}

  private final RunContext context;
  private final ControlClient client;
  private final ExitMonitor exitMonitor;
  private final RecorderReplacer replacer;
  private final List<LowDiskSpace> shortages;
  private final long[] lastActiveMillis;
  private List<RecorderStatus> statuses;
  private long lastMajorityMillis;
  private long epochLeaseStartMillis = Long.MAX_VALUE;
  private long epochLeaseEndMillis = Long.MIN_VALUE;
  private BooleanSupplier isAnnouncementDue = () -> false;
  private boolean polling;

  public RecorderSupervisor(
      RunContext context, ControlClient client, ExitMonitor exitMonitor, boolean hasPredecessor) {
    this.context = context;
    this.client = client;
    lastMajorityMillis = context.getClockMillis();
    this.exitMonitor = exitMonitor;
    replacer = new RecorderReplacer(context, client, hasPredecessor);
    List<Placement.Location> locations = context.getPlacement().recorders();
    lastActiveMillis = locations.stream().mapToLong(_ -> lastMajorityMillis).toArray();
    long maxBytes = context.getConfiguration().recording().maxBytes();
    shortages = locations.stream().map(_ -> new LowDiskSpace(maxBytes, FULL_DISK_TIMEOUT)).toList();
    statuses =
        IntStream.range(0, locations.size()).mapToObj(RecorderStatus::createUnreachable).toList();
    IntStream.range(0, locations.size())
        .forEach(
            index -> {
              Throttle throttle = context.createThrottle(RunContext.RESTART_INTERVAL);
              context
                  .loop()
                  .addPeriodicTask(
                      RunContext.RECONCILE_PERIOD, () -> startRecorder(index, throttle));
            });
    context.loop().addPeriodicTask(POLL_PERIOD, this::pollStatuses);
    context.loop().addPeriodicTask(Duration.ZERO, this::pollAnnouncement);
  }

  /** Logs replacements of recorders, except those that {@code predecessorLog} has. */
  public void startLogging(RunLog predecessorLog) {
    replacer.startLogging(predecessorLog);
  }

  /** Notes that a majority has just answered, which the next status poll may not show yet. */
  public void recordMajorityContact() {
    lastMajorityMillis = context.getClockMillis();
  }

  /**
   * Stops the workload also in processes that no agent reaches, once the log so far is durable. The
   * announcement is final, so no successor may find the workload still running.
   */
  public void announceWorkloadEnd() {
    isAnnouncementDue = context.log().createDurabilityCondition();
  }

  /**
   * Makes the open invocations of {@code streamIds} indeterminate, as a kill of their processes
   * would.
   */
  public void closeWorkerStreams(Set<Integer> streamIds) {
    client.closeWorkerStreams(streamIds);
  }

  private void pollAnnouncement() {
    if (isAnnouncementDue.getAsBoolean()) {
      isAnnouncementDue = () -> false;
      client.announceWorkloadEnd();
    }
  }

  private Placement.Location getLocation(int index) {
    return context.getPlacement().recorders().get(index);
  }

  private @Nullable String findReplacementAgent(int index) {
    return getLocation(index).placementEpoch() == 0 ? null : getLocation(index).agent();
  }

  /** Also starts the recorder on an empty machine, where it catches up from its peers. */
  private void startRecorder(int index, Throttle throttle) {
    startProcess(index, getLocation(index), throttle);
    replacer
        .findNeededFirstLocation(index)
        .ifPresent(first -> startProcess(index, first, throttle));
  }

  private void startProcess(int index, Placement.Location location, Throttle throttle) {
    List<Placement.Location> locations = new ArrayList<>(context.getPlacement().recorders());
    locations.set(index, location);
    TestConfiguration.RecordingSection recording = context.getConfiguration().recording();
    context
        .fleet()
        .findReadyAgent(location.agent())
        .filter(
            agent ->
                agent.needsStart(location.name())
                    && !replacer.isSuspended(index)
                    && throttle.tryAcquire())
        .ifPresent(
            agent ->
                exitMonitor.startProcess(
                    agent,
                    new AgentRequest.StartRecorder(
                        location.name(),
                        index,
                        new Placement(locations, List.of()).listRecorderAddresses(),
                        recording.maxBytes(),
                        recording.getClockFault(location.name()))));
  }

  private void pollStatuses() {
    if (polling) {
      return;
    }
    polling = true;
    long startMillis = context.getClockMillis();
    context
        .loop()
        .handleCompletion(
            client
                .mergePlacement(context.getPlacement().toRecorderPlacement())
                .thenCombine(
                    client.getStatuses(STATUS_TIMEOUT),
                    (placement, replies) -> new Poll(replies, placement)),
            poll -> processPoll(poll, startMillis),
            _ -> polling = false);
  }

  private void processPoll(Poll poll, long startMillis) {
    polling = false;
    replacer.learnPlacement(poll.placement());
    statuses = poll.statuses().stream().map(this::discardIfReplaced).toList();
    statuses.forEach(replacer::trackLostMajority);
    statuses.forEach(
        status -> shortages.get(status.index()).addStatus(status, context.getClockMillis()));
    statuses.stream()
        .filter(RecorderSupervisor::isActive)
        .forEach(status -> lastActiveMillis[status.index()] = context.getClockMillis());
    if (holdsForMajority(
        status -> isActive(status) && status.epoch() <= context.log().getEpoch())) {
      epochLeaseEndMillis = startMillis + EPOCH_LEASE_MILLIS;
    }
    if (hasMajority()) {
      lastMajorityMillis = context.getClockMillis();
    }
    // After a longer poll, a successor may have recorded and replaced recorders since the replies.
    if (context.getClockMillis() - startMillis < EPOCH_LEASE_MILLIS) {
      replacer.replaceFailedRecorders(statuses);
    }
  }

  private RecorderStatus discardIfReplaced(RecorderStatus status) {
    return CrashVector.getPlacementEpoch(status.incarnation())
            < getLocation(status.index()).placementEpoch()
        ? RecorderStatus.createUnreachable(status.index())
        : status;
  }

  /**
   * Returns a supplier of the run's invocation counts, once a majority has answered after this
   * call. Until then, its calls repeat the request.
   */
  public Supplier<Optional<InvocationCounts>> requestInvocationCounts() {
    Throttle throttle = context.createThrottle(POLL_PERIOD);
    CompletableFuture<Optional<InvocationCounts>> counts = new CompletableFuture<>();
    Supplier<Optional<InvocationCounts>> poller =
        () -> {
          if (!counts.isDone() && throttle.tryAcquire()) {
            requestWorkerStreams(
                streams -> counts.complete(Optional.of(streams.invocationCounts())));
          }
          return counts.getNow(Optional.empty());
        };
    var _ = poller.get();
    return poller;
  }

  /** Passes bounds that cover every recorded batch to {@code consumer}, if a majority answers. */
  void requestWorkerStreams(Consumer<WorkerStreams> consumer) {
    context.loop().handleCompletion(client.getWorkerStreams(STATUS_TIMEOUT), consumer, _ -> {});
  }

  /** Returns why a recorder has failed to start, if one has on every recorder agent. */
  public Optional<String> findStartFailure() {
    return context
        .fleet()
        .findFailureOnAllAgents(
            agent -> agent.roles().contains(Role.RECORDER),
            agent ->
                context.getPlacement().recorders().stream()
                    .flatMap(recorder -> agent.findRepeatedFailure(recorder.name()).stream())
                    .findFirst());
  }

  public boolean areAllActive() {
    return statuses.stream().allMatch(RecorderSupervisor::isActive);
  }

  public boolean hasMajority() {
    return holdsForMajority(RecorderSupervisor::isActive);
  }

  /**
   * Returns whether a majority recently knew of no later coordinator, and no earlier one can still
   * believe the same.
   */
  public boolean isEpochCurrent() {
    long nowMillis = context.getClockMillis();
    epochLeaseStartMillis =
        Math.min(
            epochLeaseStartMillis,
            nowMillis + (context.log().getEpoch() > 1 ? EPOCH_LEASE_MILLIS : 0));
    return nowMillis >= epochLeaseStartMillis && nowMillis < epochLeaseEndMillis;
  }

  public boolean acceptsWorkers() {
    return holdsForMajority(status -> isActive(status) && !status.full());
  }

  /** Returns whether a majority can no longer be expected to return. */
  public boolean isMajorityLost() {
    return holdsForMajority(
            status ->
                status.state() == RecorderStatus.State.MAJORITY_LOST
                    && replacer.findNeededFirstLocation(status.index()).isEmpty())
        || (!hasMajority()
            && context.getClockMillis() - lastMajorityMillis
                > context.getTimeouts().recorderMajority().toMillis());
  }

  /** Returns why no more transactions can be recorded, if that is so. */
  public Optional<String> findRecordingFailure() {
    if (isMajorityLost()) {
      return findLowDiskSpace(LowDiskSpace::wasLowAtLastAnswer)
          .or(() -> Optional.of("a majority of the recorders is lost"))
          .map(reason -> reason + ": " + formatStates());
    }
    return findLowDiskSpace(
        LowDiskSpace::endsRecording,
        LowDiskSpace::endsRecording,
        context.getTimeouts().recorderMajority());
  }

  /** Returns why the workload must end. Low space still leaves room for the final sweep. */
  public Optional<String> findWorkloadStopReason() {
    return findRecordingFailure()
        .or(
            () ->
                findLowDiskSpace(
                    LowDiskSpace::endsWorkload,
                    shortage -> !shortage.hasSpaceForWorkload(),
                    FULL_DISK_TIMEOUT));
  }

  /** Returns whether the test's {@code recording.max-size} leaves no space on a majority. */
  public boolean isAtSizeLimit() {
    return findLowDiskSpace(LowDiskSpace::isAtSizeLimit).isPresent();
  }

  private Optional<String> findLowDiskSpace(Predicate<LowDiskSpace> lacksSpace) {
    return findLowDiskSpace(lacksSpace, lacksSpace, Duration.ZERO);
  }

  /**
   * Finds a shortage if one recorder {@code isLasting}, and no majority has space.
   *
   * @param absenceTimeout how long a recorder that had space still counts after it was last active
   */
  private Optional<String> findLowDiskSpace(
      Predicate<LowDiskSpace> isLasting,
      Predicate<LowDiskSpace> lacksSpace,
      Duration absenceTimeout) {
    return shortages.stream().anyMatch(isLasting)
            && !holdsForMajority(
                status -> {
                  LowDiskSpace shortage = shortages.get(status.index());
                  return isActive(status)
                      ? !lacksSpace.test(shortage)
                      : !shortage.wasLowAtLastAnswer()
                          && context.getClockMillis() - lastActiveMillis[status.index()]
                              < absenceTimeout.toMillis();
                })
        ? Optional.of("the recorders are out of disk space")
        : Optional.empty();
  }

  /** Returns the recorders whose status satisfies {@code condition}. */
  public List<Placement.Location> listRecorders(Predicate<RecorderStatus> condition) {
    return statuses.stream().filter(condition).map(status -> getLocation(status.index())).toList();
  }

  List<MetricsSample.RecorderHealth> listHealth() {
    return statuses.stream()
        .map(
            status ->
                new MetricsSample.RecorderHealth(
                    getLocation(status.index()).name(),
                    isReachable(status),
                    isActive(status),
                    status.usedBytes(),
                    status.freeBytes(),
                    findReplacementAgent(status.index())))
        .toList();
  }

  public String formatStates() {
    return statuses.stream()
        .map(
            status ->
                getLocation(status.index()).name() + " " + Keywords.formatKeyword(status.state()))
        .collect(Collectors.joining(", "));
  }

  private boolean holdsForMajority(Predicate<RecorderStatus> condition) {
    return listRecorders(condition).size() > statuses.size() / 2;
  }

  static boolean isReachable(RecorderStatus status) {
    return status.state() != RecorderStatus.State.UNREACHABLE;
  }

  static boolean isActive(RecorderStatus status) {
    return status.state() == RecorderStatus.State.ACTIVE;
  }

  public static boolean hasWholeHistory(RecorderStatus status) {
    return status.sealed() && status.missingBatchCount() == 0;
  }
}
