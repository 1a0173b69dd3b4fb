package io.isoproof.recorder.control;

import io.isoproof.recorder.protocol.ClosedStreams;
import io.isoproof.recorder.protocol.Environment;
import io.isoproof.recorder.protocol.Fence;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.Message.Summary;
import io.isoproof.recorder.protocol.Votes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Closes single worker streams, in two rounds. A majority first stores the closure, and reports its
 * copies, from which the final length is decided as for a seal. A majority then stores that length.
 *
 * <p>Readers cannot read a stream between the rounds, so this also completes the closures that an
 * earlier coordinator began. It runs beside the session's other steps, on the same thread.
 */
final class WorkerStreamCloser implements Step {
  private static final long IDLE_POLL_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Votes votes;
  private final Fence fence;
  private final Environment environment;

  /** The streams whose final length no majority is known to have stored. */
  private final Set<Integer> pendingStreamIds = new TreeSet<>();

  private final Set<Integer> finishedStreamIds = new HashSet<>();
  private final List<CompletableFuture<Void>> waiters = new ArrayList<>();
  private ClosedStreams closures = ClosedStreams.NONE;
  private long requestNanos;

  /** Requires that this coordinator has acquired the epoch of {@code fence}. */
  WorkerStreamCloser(Votes votes, Fence fence, Environment environment) {
    this.votes = votes;
    this.fence = fence;
    this.environment = environment;
    requestNanos = environment.readTimerNanos();
    addClosures(votes.getClosedStreams());
  }

  void closeStreams(Collection<Integer> streamIds) {
    if (addClosures(ClosedStreams.createUndecided(streamIds))) {
      sendRequests();
    }
  }

  /** Completes once a majority has the final length of each closed stream. */
  CompletableFuture<Void> awaitFinalLengths() {
    if (pendingStreamIds.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    waiters.add(new CompletableFuture<>());
    return waiters.getLast();
  }

  @Override
  public void sendRequests() {
    long nowNanos = environment.readTimerNanos();
    if (!pendingStreamIds.isEmpty() || nowNanos - requestNanos >= IDLE_POLL_INTERVAL_NANOS) {
      requestNanos = nowNanos;
      votes.requestClosure(fence, closures);
    }
  }

  @Override
  public void onReply(Message reply) {
    if (!(reply instanceof Summary)) {
      return;
    }
    addClosures(votes.getClosedStreams());
    Map<Integer, Long> decidedLengths = new TreeMap<>();
    for (int stream : List.copyOf(pendingStreamIds)) {
      if (closures.findFinalLength(stream).isEmpty()) {
        CloseStreamsStep.decideLength(findClosedCopies(stream), votes.getMajoritySize(), stream)
            .ifPresent(length -> decidedLengths.put(stream, length));
      } else if (hasMajorityStoredFinalLength(stream)) {
        pendingStreamIds.remove(stream);
        finishedStreamIds.add(stream);
      }
    }
    if (addClosures(ClosedStreams.createDecided(decidedLengths))) {
      sendRequests();
    }
    while (pendingStreamIds.isEmpty() && !waiters.isEmpty()) {
      waiters.removeFirst().complete(null);
    }
  }

  /** Returns whether {@code added} has a closure or a final length that was not known. */
  private boolean addClosures(ClosedStreams added) {
    ClosedStreams previous = closures;
    closures = previous.merge(added);
    if (closures.equals(previous)) {
      return false;
    }
    pendingStreamIds.addAll(closures.listStreamIds());
    pendingStreamIds.removeAll(finishedStreamIds);
    return true;
  }

  /** A fenced coordinator gets no majority, so it cannot raise a successor's final length. */
  private List<Summary> findClosedCopies(int stream) {
    return votes.findVotes(
        vote ->
            vote.group().fence().epoch() == fence.epoch()
                && vote.group().closedStreams().isClosed(stream));
  }

  private boolean hasMajorityStoredFinalLength(int stream) {
    return votes
            .findVotes(vote -> vote.group().closedStreams().findFinalLength(stream).isPresent())
            .size()
        >= votes.getMajoritySize();
  }
}
