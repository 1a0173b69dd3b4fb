package io.isoproof.recorder.network;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.recorder.ClockFault;
import io.isoproof.recorder.ControlClient;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.RecorderStatus;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.RecordingException.Reason;
import io.isoproof.recorder.StampClock;
import io.isoproof.recorder.WorkerStreams;
import io.isoproof.recorder.control.ControlSession;
import io.isoproof.recorder.protocol.ClosedStreams;
import io.isoproof.recorder.protocol.Environment;
import io.isoproof.recorder.protocol.PlacementTracker;
import io.isoproof.recorder.protocol.Quorums;
import io.isoproof.recorder.protocol.RecorderLocation;
import io.isoproof.recorder.protocol.RecorderPlacement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** A {@link ControlSession} on an event loop of its own, with a timeout on each operation. */
public final class NetworkControlClient implements ControlClient {
  private static final Duration ANNOUNCEMENT_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration PROPOSAL_REPLY_DELAY = Duration.ofMillis(100);

  private final ProtocolLoop loop;
  private final ControlSession session;
  private final Queue<CompletableFuture<?>> pendingResults = new ConcurrentLinkedQueue<>();
  private volatile int epoch;
  private volatile boolean workloadEnded;

  /** Opens a client without waiting for connections. */
  public NetworkControlClient(RecorderGroup group) {
    loop = new ProtocolLoop(group);
    session =
        new ControlSession(
            loop.getLinks(), Environment.createSystem(new StampClock(ClockFault.NONE)::readNanos));
    var _ = loop.getFailure().thenRun(this::failPendingResults);
    loop.start(session);
  }

  @Override
  public CompletableFuture<Takeover> acquireEpoch(Duration timeout) {
    return startOperation(
        "acquiring an epoch",
        timeout,
        () ->
            session
                .acquireEpoch()
                .thenApply(
                    acquisition -> {
                      epoch = acquisition.epoch();
                      return decodeRecords(acquisition);
                    }));
  }

  @Override
  public CompletableFuture<Void> appendRecord(String json, Duration timeout) {
    byte[] payload = BatchEncoder.encodeControlRecord(json);
    ByteReader.checkBound("control record length", payload.length, Batch.MAX_PAYLOAD_BYTES);
    return startOperation("appending a control record", timeout, () -> session.append(payload));
  }

  @Override
  public CompletableFuture<Map<Integer, Long>> sealRun(Duration timeout) {
    return startOperation(
        "sealing the run",
        timeout,
        () -> session.sealRun().thenApply(seal -> seal.lengths().toMap()));
  }

  @Override
  public CompletableFuture<List<RecorderStatus>> getStatuses(Duration timeout) {
    return startOperation(
        () -> {
          List<CompletableFuture<GetStatus.Reply>> requests =
              loop.getLinks().stream()
                  .map(link -> link.sendRequest(new GetStatus(epoch, workloadEnded), timeout))
                  .toList();
          return CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new))
              .handle((_, _) -> collectStatuses(requests));
        });
  }

  @Override
  public void announceWorkloadEnd() {
    workloadEnded = true;
    var _ = getStatuses(ANNOUNCEMENT_TIMEOUT);
  }

  @Override
  public void closeWorkerStreams(Set<Integer> streamIds) {
    if (!streamIds.isEmpty()) {
      Set<Integer> copy = Set.copyOf(streamIds);
      loop.execute(() -> session.closeWorkerStreams(copy));
    }
  }

  @Override
  public CompletableFuture<RecorderPlacement> mergePlacement(RecorderPlacement placement) {
    return startOperation(() -> CompletableFuture.completedFuture(loop.mergePlacement(placement)));
  }

  @Override
  public CompletableFuture<RecorderPlacement> proposeLocation(
      int index, RecorderLocation location) {
    return startOperation(
        () -> {
          PlacementTracker tracker = loop.getPlacementTracker();
          tracker.proposeLocation(index, location);
          CompletableFuture<RecorderPlacement> placement = new CompletableFuture<>();
          loop.schedule(PROPOSAL_REPLY_DELAY, () -> placement.complete(tracker.getPlacement()));
          return placement;
        });
  }

  @Override
  public CompletableFuture<WorkerStreams> getWorkerStreams(Duration timeout) {
    return startOperation(
        "reading the stream lengths",
        timeout,
        () ->
            session
                .awaitClosedStreams()
                .thenCompose(closed -> requestLengthsFromMajority(closed, timeout)));
  }

  @Override
  public CompletableFuture<Boolean> verifyCopies(
      int excludedIndex, Map<Integer, Long> workerLengths, Duration timeout) {
    return startOperation(
        () -> {
          Map<Integer, Long> lengths = session.getRecordedLengths();
          lengths.putAll(workerLengths);
          return requestCopiesFromMajority(excludedIndex, lengths, timeout);
        });
  }

  @Override
  public void close() {
    loop.close();
  }

  /** A replaced recorder may still call itself active, so its reply counts as none. */
  private static List<RecorderStatus> collectStatuses(
      List<CompletableFuture<GetStatus.Reply>> requests) {
    RecorderStatus[] statuses = new RecorderStatus[requests.size()];
    Arrays.setAll(statuses, RecorderStatus::createUnreachable);
    List<GetStatus.Reply> replies =
        requests.stream()
            .filter(request -> !request.isCompletedExceptionally())
            .map(CompletableFuture::join)
            .toList();
    IncarnationReply.selectCurrent(replies)
        .forEach(reply -> statuses[reply.recorder()] = reply.status());
    return List.of(statuses);
  }

  /** Returns the maximum of each count once a majority of active recorders has answered. */
  private CompletableFuture<WorkerStreams> requestLengthsFromMajority(
      ClosedStreams closedStreams, Duration timeout) {
    CompletableFuture<WorkerStreams> result = new CompletableFuture<>();
    Map<Integer, Long> maxLengths = new ConcurrentHashMap<>();
    Queue<GetWorkerStreamLengths.Reply> replies = new ConcurrentLinkedQueue<>();
    for (RecorderLink link : loop.getLinks()) {
      var _ =
          link.sendRequest(new GetWorkerStreamLengths(), timeout)
              .thenAccept(
                  reply -> {
                    reply
                        .lengths()
                        .forEach((stream, length) -> maxLengths.merge(stream, length, Math::max));
                    replies.add(reply);
                    long voteCount =
                        IncarnationReply.selectCurrent(List.copyOf(replies)).stream()
                            .filter(GetWorkerStreamLengths.Reply::active)
                            .count();
                    if (voteCount >= Quorums.getMajoritySize(loop.getLinks().size())) {
                      InvocationCounts counts =
                          replies.stream()
                              .map(GetWorkerStreamLengths.Reply::invocationCounts)
                              .reduce(InvocationCounts.ZERO, InvocationCounts::mergeCounts);
                      result.complete(
                          new WorkerStreams(closedStreams.truncateLengths(maxLengths), counts));
                    }
                  });
    }
    return result;
  }

  private CompletableFuture<Boolean> requestCopiesFromMajority(
      int excludedIndex, Map<Integer, Long> lengths, Duration timeout) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    AtomicInteger copyCount = new AtomicInteger();
    List<RecorderLink> peers = new ArrayList<>(loop.getLinks());
    peers.remove(excludedIndex);
    for (RecorderLink peer : peers) {
      var _ =
          peer.sendRequest(new CountMissingBatches(lengths), timeout)
              .thenAccept(
                  reply -> {
                    if (reply.missingCount() == 0
                        && copyCount.incrementAndGet()
                            >= Quorums.getMajoritySize(loop.getLinks().size())) {
                      result.complete(true);
                    }
                  });
    }
    loop.schedule(timeout, () -> result.complete(false));
    return result;
  }

  private static Takeover decodeRecords(ControlSession.Acquisition acquisition) {
    List<String> records =
        acquisition.batches().stream()
            .flatMap(batch -> batch.readControlRecords().stream())
            .toList();
    return new Takeover(acquisition.epoch(), records, acquisition.workerStreamsClosed());
  }

  private <T> CompletableFuture<T> startOperation(
      String description, Duration timeout, Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = startOperation(operation);
    String message =
        "%s: no majority of the %d recorders answered within %d ms"
            .formatted(description, loop.getLinks().size(), timeout.toMillis());
    Runnable expire =
        () -> result.completeExceptionally(new RecordingException(Reason.NO_MAJORITY, message));
    loop.execute(
        () -> {
          Future<?> timer = loop.startTimer(timeout, expire);
          var _ = result.whenComplete((_, _) -> timer.cancel(false));
        });
    return result;
  }

  private <T> CompletableFuture<T> startOperation(Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    CompletableFuture<T> result = started.thenCompose(_ -> operation.get());
    pendingResults.removeIf(CompletableFuture::isDone);
    pendingResults.add(result);
    loop.execute(() -> started.complete(true));
    failPendingResults();
    return result;
  }

  private void failPendingResults() {
    if (loop.getFailure().isDone()) {
      pendingResults.forEach(result -> result.completeExceptionally(loop.getFailure().join()));
    }
  }
}
