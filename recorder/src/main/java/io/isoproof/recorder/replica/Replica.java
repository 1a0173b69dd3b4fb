package io.isoproof.recorder.replica;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.recorder.RecorderStatus;
import io.isoproof.recorder.RecorderStatus.State;
import io.isoproof.recorder.protocol.ClosedStreams;
import io.isoproof.recorder.protocol.CrashVector;
import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Environment;
import io.isoproof.recorder.protocol.FlowControl;
import io.isoproof.recorder.protocol.GroupState;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.Message.Acknowledgement;
import io.isoproof.recorder.protocol.Message.Append;
import io.isoproof.recorder.protocol.Message.ControlRequest;
import io.isoproof.recorder.protocol.Message.Fetch;
import io.isoproof.recorder.protocol.Message.FetchReply;
import io.isoproof.recorder.protocol.Message.MergedAcknowledgements;
import io.isoproof.recorder.protocol.Message.MergedAcknowledgements.StreamReply;
import io.isoproof.recorder.protocol.Message.Summary;
import io.isoproof.recorder.protocol.RecorderReplacedException;
import io.isoproof.recorder.protocol.SealedLengths;
import io.isoproof.recorder.protocol.StateMachine;
import io.isoproof.recorder.protocol.StreamCounts;
import io.isoproof.recorder.protocol.StreamIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The protocol of one recorder. Events change the storage and queue replies; {@link #flush} is the
 * group commit, which syncs the storage once and only then sends them. Owned by one thread.
 */
public final class Replica implements StateMachine {
  static final long SUMMARY_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long COUNT_SAVE_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

  private record PendingReply(
      Endpoint sender,
      boolean relayed,
      Message.AppendResult result,
      int attempt,
      long sendStamp,
      long arrivalReading) {}

  private final int index;
  private final int placementEpoch;
  private final List<? extends Endpoint> recorders;
  private final Storage storage;
  private final VoteWatermark watermark;
  private final Environment environment;
  private final RequiredLengths requiredLengths;
  private final Recovery recovery;
  private final CatchUp catchUp;
  private final WriterCounter writers;
  private final AdmissionControl admission;
  private final ReportedInvocations invocations = new ReportedInvocations();

  /** Acknowledgements are cumulative, so each stream gets one for each group commit. */
  private final Map<Integer, PendingReply> pendingReplies = new LinkedHashMap<>();

  private final Set<Endpoint> summaryRecipients = new LinkedHashSet<>();
  private final FirstReplacements firstReplacements = new FirstReplacements();

  /** Leads to the {@link ReplacedDiskSource} of this recorder, once that has sent a summary. */
  private Endpoint replacedDisk = _ -> {};

  private GroupState group;
  private boolean complete;

  /** Whether the disk holds every batch that this recorder has acknowledged, if it is complete. */
  private boolean verified;

  private boolean workloadEnded;
  private State progress = State.WAITING_FOR_PEERS;
  private long progressNanos;
  private int requestedSealEpoch;
  private int storedSealEpoch;
  private long summaryNanos;
  private long saveNanos;
  private long batchIntervalNanosPerWriter;

  /** Starts a new incarnation. The endpoint at {@code index} in {@code recorders} is not used. */
  public Replica(
      int index,
      int placementEpoch,
      List<? extends Endpoint> recorders,
      Storage storage,
      VoteWatermark watermark,
      Environment environment) {
    this.placementEpoch = placementEpoch;
    this.index = index;
    this.recorders = recorders;
    this.storage = storage;
    this.watermark = watermark;
    this.environment = environment;
    requiredLengths = new RequiredLengths(storage);
    recovery = new Recovery(index, recorders.size(), storage, requiredLengths);
    List<Endpoint> sources = new ArrayList<>(recorders);
    sources.set(index, message -> replacedDisk.send(message));
    catchUp = new CatchUp(index, sources, storage, environment);
    writers = new WriterCounter(environment.readTimerNanos());
    admission = new AdmissionControl(storage::getCompactionBacklog, environment.timer());
    group = storage.getState().group();
    requireCurrentPlacement();
    // The directory of an earlier placement lacks what the machines in between acknowledged.
    complete =
        watermark.confirmsCompleteDisk(index, storage)
            && getKnownPlacementEpoch() == placementEpoch;
    invocations.updateStreams(storage.getState().invocations());
    verified = complete && watermark.readValue().isPresent();
    saveStateIfChanged();
    updateWatermark();
    startIncarnation();
  }

  @Override
  public void onMessage(Message message, Endpoint sender) {
    switch (message) {
      case Append append -> onAppend(append, sender, /* relayed= */ false);
      case Message.MergedAppends merged ->
          merged.appends().forEach(append -> onAppend(append, sender, /* relayed= */ true));
      case Summary summary when summary.recorder() == index ->
          onReplacedDiskSummary(summary, sender);
      case Summary summary -> onSummary(summary);
      case ControlRequest request -> onControlRequest(request, sender);
      case Fetch fetch -> storage.read(fetch, sender::send);
      case FetchReply reply -> catchUp.onReply(reply, this::updateProgress);
      case Acknowledgement _,
          MergedAcknowledgements _,
          Message.RelayRequest _,
          Message.RelayReply _,
          Message.PlacementGossip _ -> {}
    }
  }

  @Override
  public void onTick() {
    catchUp.onTick();
    updateProgress();
    storage.setRequiredLengths(
        isDiskSuspect() ? requiredLengths.getMissingLengths() : StreamCounts.EMPTY);
    if (environment.readTimerNanos() - summaryNanos >= SUMMARY_INTERVAL_NANOS) {
      queueSummaryForPeers();
    }
  }

  @Override
  public void flush() {
    storage.sync();
    saveStateIfChanged();
    updateWatermark();
    sendAcknowledgements();
    if (!summaryRecipients.isEmpty()) {
      Summary summary = createSummary();
      summaryRecipients.forEach(recipient -> recipient.send(summary));
      summaryRecipients.clear();
    }
  }

  public Map<Integer, Long> getWorkerStreamLengths() {
    Map<Integer, Long> lengths = storage.getLengths().toMap();
    lengths.keySet().removeIf(StreamIds::isControl);
    return lengths;
  }

  public long countMissing(StreamCounts lengths) {
    return storage.countMissing(lengths);
  }

  /** Makes each later acknowledgement tell its writer. It is not stored, but repeated. */
  public void markWorkloadEnded() {
    workloadEnded = true;
  }

  /** Asks the writers to send, all together, at most one batch in {@code interval}. */
  public void setBatchInterval(Duration interval) {
    batchIntervalNanosPerWriter = interval.toNanos();
  }

  public CrashVector getVector() {
    return group.vector();
  }

  public RecorderStatus getStatus() {
    Storage.Usage usage = storage.getUsage();
    StreamCounts lengths = storage.getLengths();
    return new RecorderStatus(
        index,
        getReportedState(),
        group.vector().getIncarnation(index),
        group.established() ? group.fence().epoch() : 0,
        complete && !isDiskSuspect(),
        isDiskVerified(),
        isSealStored(),
        lengths.size(),
        lengths.getTotal(),
        catchUp.countMissing(),
        countKnownInvocations().computeSum(),
        usage.usedBytes(),
        usage.freeBytes(),
        usage.lowSpace(),
        usage.full());
  }

  /** Returns upper bounds of the counts that any writer was told. */
  public InvocationCounts countKnownInvocations() {
    return invocations.computeUpperBounds(storage.getInvocationCounts());
  }

  /** During a first start, outdated summaries can briefly look like a lost majority. */
  private State getReportedState() {
    boolean confirmed =
        switch (progress) {
          case ACTIVE -> isActive();
          case MAJORITY_LOST ->
              environment.readTimerNanos() - progressNanos > 6 * SUMMARY_INTERVAL_NANOS;
          default -> true;
        };
    return confirmed ? progress : State.WAITING_FOR_PEERS;
  }

  private void onAppend(Append append, Endpoint sender, boolean relayed) {
    if (!append.vector().equals(group.vector())) {
      mergeGroup(group.withVector(append.vector()));
    }
    requiredLengths.addLength(append.stream(), append.firstRetainedSequence());
    // Without space, the message counts as lost: a later probe finds the gap.
    if (isActive() && storage.hasSpaceFor(append.stream())) {
      long arrivalReading = environment.readStamp();
      writers.addMessage(append.stream(), environment.readTimerNanos());
      pendingReplies.put(
          append.stream(),
          new PendingReply(
              sender,
              relayed,
              storeBatches(append),
              append.attempt(),
              append.sendStamp(),
              arrivalReading));
    }
  }

  private Message.AppendResult storeBatches(Append append) {
    if (group.isClosed(append.stream())) {
      return Message.AppendResult.FENCED;
    }
    catchUp.onWriterMessage(append.stream(), append.firstRetainedSequence());
    if (append.firstSequence() > storage.getLength(append.stream())) {
      return Message.AppendResult.GAP;
    }
    long sequence = append.firstSequence();
    for (byte[] payload : append.batches()) {
      long weight = storage.append(new Batch(append.stream(), sequence++, payload));
      if (!StreamIds.isControl(append.stream())) {
        admission.addBatch(append.stream(), weight);
      }
    }
    invocations.updateStream(append.stream(), append.invocationCounts());
    return Message.AppendResult.STORED;
  }

  private void onSummary(Summary summary) {
    mergeGroup(summary.group());
    invocations.updateStreams(summary.invocations());
    if (summary.isCurrent(group.vector())) {
      recovery.onSummary(summary);
      catchUp.onSummary(summary, !isActive() || group.fence().sealEpoch() > 0);
      updateProgress();
    }
  }

  private void onReplacedDiskSummary(Summary summary, Endpoint sender) {
    mergeGroup(summary.group());
    if (!complete) {
      replacedDisk = sender;
      summaryRecipients.add(sender);
      invocations.updateStreams(summary.invocations());
      if (recovery.offerReplacedDisk(summary, group.vector())) {
        catchUp.onSummary(summary, /* urgent= */ true);
      }
      updateProgress();
    }
  }

  private void onControlRequest(ControlRequest request, Endpoint coordinator) {
    GroupState requested = request.group();
    // A fenced coordinator must not end the worker processes of its successor.
    mergeGroup(
        requested.fence().epoch() < group.fence().epoch()
            ? requested.withClosedStreams(ClosedStreams.NONE)
            : requested);
    updateProgress();
    summaryRecipients.add(coordinator);
  }

  private void mergeGroup(GroupState other) {
    GroupState previous = group;
    group = previous.merge(other);
    firstReplacements.updateMask(previous.vector(), group.vector(), progress == State.ACTIVE);
    if (group.vector().getIncarnation(index) > previous.vector().getIncarnation(index)) {
      // The disk had forgotten an earlier start, or another machine runs this recorder.
      requireCurrentPlacement();
      verified = false;
      startIncarnation();
    } else if (!group.equals(previous)) {
      queueSummaryForPeers();
    }
  }

  private void queueSummaryForPeers() {
    summaryNanos = environment.readTimerNanos();
    summaryRecipients.addAll(recorders);
    summaryRecipients.remove(recorders.get(index));
  }

  private int getKnownPlacementEpoch() {
    return CrashVector.getPlacementEpoch(group.vector().getIncarnation(index));
  }

  private void requireCurrentPlacement() {
    if (getKnownPlacementEpoch() > placementEpoch) {
      throw new RecorderReplacedException(index, getKnownPlacementEpoch());
    }
  }

  private void startIncarnation() {
    group =
        group.withVector(
            group.vector().withNextIncarnation(index, placementEpoch, environment.random()));
    progress = State.WAITING_FOR_PEERS;
    pendingReplies.clear();
    queueSummaryForPeers();
  }

  private void updateProgress() {
    State current = progress;
    if (recovery.detectLoss(group.vector())) {
      current = State.MAJORITY_LOST;
      // This is durable, and makes readers of the directory report a gap.
      complete = false;
    } else if (progress != State.ACTIVE) {
      current = recovery.evaluateProgress(group, complete);
    }
    if (current != progress) {
      progress = current;
      progressNanos = environment.readTimerNanos();
      complete |= progress == State.ACTIVE;
      verified |= progress == State.ACTIVE;
      queueSummaryForPeers();
    }
    if (!group.established() && recovery.isMajorityComplete(complete)) {
      mergeGroup(group.withEstablished());
    }
    SealedLengths seal = group.seal();
    if (seal.epoch() > requestedSealEpoch && storage.countMissing(seal.lengths()) == 0) {
      requestedSealEpoch = seal.epoch();
      storage.storeSeal(seal, () -> storedSealEpoch = seal.epoch());
    }
  }

  /** Returns whether this incarnation has caught up, and so acknowledges and votes. */
  public boolean isActive() {
    return progress == State.ACTIVE && group.established();
  }

  public boolean isDiskVerified() {
    return complete && verified;
  }

  /** Returns whether the disk may be old, and an unreachable peer have the only copy of a batch. */
  private boolean isDiskSuspect() {
    return !isActive() && !catchUp.canCopyFromPeers(requiredLengths.getMissingLengths());
  }

  private boolean isSealStored() {
    return storedSealEpoch > 0 && storedSealEpoch == group.seal().epoch();
  }

  private void saveStateIfChanged() {
    DurableState saved = storage.getState();
    boolean areCountsDue =
        environment.readTimerNanos() - saveNanos > COUNT_SAVE_INTERVAL_NANOS
            && invocations.getSum() != saved.invocations().sums().getTotal();
    if (areCountsDue || complete != saved.complete() || !group.equals(saved.group())) {
      storage.saveState(new DurableState(group, complete, invocations.copyStreams()));
      saveNanos = environment.readTimerNanos();
    }
  }

  /**
   * An old disk must not reach the watermark later by copying other batches. A stored seal proves
   * the disk by itself, and ends the run.
   */
  private void updateWatermark() {
    if (verified && !isSealStored()) {
      watermark.writeValue(
          new VoteWatermark.Value(group.vector().getIncarnation(index), storage.getBatchCount()));
    } else {
      watermark.deleteValue();
    }
  }

  private void sendAcknowledgements() {
    Map<Endpoint, List<StreamReply>> repliesByRelay = new LinkedHashMap<>();
    pendingReplies.forEach(
        (stream, pending) -> {
          Acknowledgement acknowledgement = createAcknowledgement(stream, pending);
          if (pending.relayed()) {
            repliesByRelay
                .computeIfAbsent(pending.sender(), _ -> new ArrayList<>())
                .add(new StreamReply(stream, acknowledgement));
          } else {
            pending.sender().send(acknowledgement);
          }
        });
    pendingReplies.clear();
    repliesByRelay.forEach((relay, replies) -> relay.send(new MergedAcknowledgements(replies)));
  }

  private Acknowledgement createAcknowledgement(int stream, PendingReply pending) {
    return new Acknowledgement(
        index,
        group.vector(),
        pending.result(),
        storage.getLength(stream),
        pending.attempt(),
        invocations.sumStreams(),
        new FlowControl(
            writers.getCount(),
            admission.computePauseNanos(stream),
            writers.getCount() * batchIntervalNanosPerWriter),
        pending.sendStamp(),
        pending.arrivalReading(),
        environment.readStamp(),
        workloadEnded);
  }

  private Summary createSummary() {
    return new Summary(
        index,
        group,
        complete,
        isActive(),
        isSealStored(),
        storage.getCompactionBacklog().computeFetchIntervalMillis(),
        firstReplacements.getMask(),
        storage.getLengths(),
        requiredLengths.getMissingLengths(),
        invocations.copyStreams());
  }
}
