package io.isoproof.recorder.control;

import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.RecordingException.Reason;
import io.isoproof.recorder.StreamWriter;
import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Environment;
import io.isoproof.recorder.protocol.StateMachine;
import io.isoproof.recorder.protocol.StreamIds;
import io.isoproof.recorder.writer.BufferLimits;
import io.isoproof.recorder.writer.QuorumWriter;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The control stream of one epoch, with a future for each batch. Owned by one thread. */
final class ControlStream implements StreamWriter.Listener {
  private final QuorumWriter writer;
  private final NavigableMap<Long, CompletableFuture<Void>> pendingBySequence = new TreeMap<>();
  private long recordedLength;
  private @Nullable RecordingException failure;

  ControlStream(int epoch, List<? extends Endpoint> recorders, Environment environment) {
    writer =
        new QuorumWriter(
            StreamIds.getControlStream(epoch), recorders, BufferLimits.DEFAULT, environment, this);
  }

  StateMachine getWriter() {
    return writer;
  }

  long getRecordedLength() {
    return recordedLength;
  }

  CompletableFuture<Void> append(byte[] payload) {
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    CompletableFuture<Void> recorded = new CompletableFuture<>();
    pendingBySequence.put(writer.append(payload, InvocationCounts.ZERO), recorded);
    return recorded;
  }

  /** Refuses further batches. The future completes when the earlier ones are recorded. */
  CompletableFuture<Void> close() {
    if (failure == null) {
      failure = new RecordingException(Reason.FENCED, "the control stream is closed by the seal");
    }
    return CompletableFuture.allOf(pendingBySequence.values().toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public void onAcknowledged(long batchCount, InvocationCounts counts) {
    recordedLength = batchCount;
    while (!pendingBySequence.isEmpty() && pendingBySequence.firstKey() < batchCount) {
      pendingBySequence.pollFirstEntry().getValue().complete(null);
    }
  }

  @Override
  public void onFailed(RecordingException exception) {
    failure = exception;
    while (!pendingBySequence.isEmpty()) {
      pendingBySequence.pollFirstEntry().getValue().completeExceptionally(exception);
    }
  }
}
