package io.isoproof.coordinator.supervisor;

import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.recorder.ControlClient;
import io.isoproof.recorder.RecorderStatus;
import io.isoproof.run.log.ControlRecord.WorkerAssigned;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Proves that a failed recorder does not have the only copy of a recorded operation, although
 * restarted peers may have old disks. Owned by the event loop.
 */
final class RecorderCopyVerifier {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  /** More than two status polls. */
  private static final long MAX_REPLY_AGE_MILLIS = 6_000;

  private final RunContext context;
  private final ControlClient client;
  private final RecordedLengthTracker lengthTracker;
  private final Throttle readingThrottle;

  /** Until when a majority's copies count, by the index of the excluded recorder. */
  private final Map<Integer, Long> deadlineMillisByIndex = new HashMap<>();

  RecorderCopyVerifier(RunContext context, ControlClient client) {
    this.context = context;
    this.client = client;
    lengthTracker = new RecordedLengthTracker(context);
    readingThrottle = context.createThrottle(REQUEST_TIMEOUT);
  }

  void addAssignments(List<WorkerAssigned> loggedAssignments) {
    lengthTracker.addAssignments(loggedAssignments);
  }

  /** Reads the lengths of exited workers' streams. Call it while a majority is active. */
  void readFinalLengths() {
    if (readingThrottle.tryAcquire()) {
      lengthTracker
          .prepareReading()
          .ifPresent(
              consumer ->
                  context
                      .loop()
                      .handleCompletion(
                          client.getWorkerStreams(REQUEST_TIMEOUT),
                          streams -> consumer.accept(streams.lengths()),
                          _ -> {}));
    }
  }

  /**
   * Returns whether the recorders other than {@code index} are known to hold every recorded
   * operation. A call may start a request whose reply serves the next calls.
   */
  boolean pollVerification(int index, List<RecorderStatus> statuses) {
    if (statuses.stream().anyMatch(peer -> peer.index() != index && peer.sealed())) {
      return true;
    }
    long nowMillis = context.getClockMillis();
    lengthTracker
        .findRecordedLengths()
        .ifPresent(
            lengths ->
                context
                    .loop()
                    .handleCompletion(
                        client.verifyCopies(index, lengths, REQUEST_TIMEOUT),
                        verified -> {
                          if (verified) {
                            deadlineMillisByIndex.put(index, nowMillis + MAX_REPLY_AGE_MILLIS);
                          }
                        },
                        _ -> {}));
    return nowMillis < deadlineMillisByIndex.getOrDefault(index, nowMillis);
  }
}
