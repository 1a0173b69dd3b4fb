package io.isoproof.recorder.control;

import io.isoproof.history.batch.Batch;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.RecordingException.Reason;
import io.isoproof.recorder.protocol.ClosedStreams;
import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Environment;
import io.isoproof.recorder.protocol.Fence;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.Message.Summary;
import io.isoproof.recorder.protocol.SealedLengths;
import io.isoproof.recorder.protocol.StateMachine;
import io.isoproof.recorder.protocol.StreamCounts;
import io.isoproof.recorder.protocol.StreamIds;
import io.isoproof.recorder.protocol.Votes;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The protocol of one coordinator incarnation: it acquires one epoch, appends to that epoch's
 * control stream, and seals at most once. Operations retry without limit; calling one again returns
 * the same future. Owned by one thread.
 */
public final class ControlSession implements StateMachine {
  /**
   * An acquired epoch.
   *
   * @param batches the control batches of all earlier epochs, in epoch and sequence order
   */
  public record Acquisition(int epoch, List<Batch> batches, boolean workerStreamsClosed) {}

  private static final Comparator<Batch> EPOCH_ORDER =
      Comparator.comparingInt((Batch batch) -> StreamIds.getEpoch(batch.stream()))
          .thenComparingLong(Batch::sequence);

  private final List<? extends Endpoint> recorders;
  private final Environment environment;
  private final Votes votes;
  private Fence fence = Fence.NONE;
  private StreamCounts earlierLengths = StreamCounts.EMPTY;
  private @Nullable Step step;
  private @Nullable ControlStream stream;
  private @Nullable WorkerStreamCloser closer;
  private @Nullable CompletableFuture<Acquisition> acquisition;
  private @Nullable CompletableFuture<SealedLengths> sealing;

  public ControlSession(List<? extends Endpoint> recorders, Environment environment) {
    this.recorders = recorders;
    this.environment = environment;
    this.votes = new Votes(recorders);
  }

  public CompletableFuture<Acquisition> acquireEpoch() {
    if (acquisition == null) {
      long owner = environment.random().nextLong(1, Long.MAX_VALUE);
      acquisition =
          this.<Fence>runStep(done -> new AcquireEpochStep(votes, owner, done))
              .thenCompose(this::closeStreams)
              .thenCompose(this::readStreams)
              .thenApply(this::openControlStream);
    }
    return acquisition;
  }

  public CompletableFuture<Void> append(byte[] payload) {
    return requireStream().append(payload);
  }

  /**
   * Returns a new map with the length of each control stream that this session read or recorded.
   */
  public Map<Integer, Long> getRecordedLengths() {
    Map<Integer, Long> lengths = earlierLengths.toMap();
    lengths.put(StreamIds.getControlStream(fence.epoch()), requireStream().getRecordedLength());
    return lengths;
  }

  /** Begins to close {@code streamIds}. Requires an epoch. */
  public void closeWorkerStreams(Set<Integer> streamIds) {
    if (closer == null) {
      throw new IllegalStateException("acquireEpoch has not completed");
    }
    closer.closeStreams(streamIds);
  }

  /** Completes once a majority has the final length of each closed worker stream. */
  public CompletableFuture<ClosedStreams> awaitClosedStreams() {
    return closer == null
        ? CompletableFuture.completedFuture(votes.getClosedStreams())
        : closer.awaitFinalLengths().thenApply(_ -> votes.getClosedStreams());
  }

  public CompletableFuture<SealedLengths> sealRun() {
    if (sealing == null) {
      sealing =
          requireStream()
              .close()
              .thenCompose(
                  _ -> closeStreams(new Fence(fence.epoch(), fence.owner(), fence.epoch())))
              .thenCompose(lengths -> storeSeal(createSeal(lengths)));
    }
    return sealing;
  }

  @Override
  public void onMessage(Message message, Endpoint sender) {
    if (message instanceof Summary summary) {
      votes.add(summary);
      abortSealingIfFenced();
    }
    if (step != null) {
      step.onReply(message);
    }
    if (closer != null) {
      closer.onReply(message);
    }
    if (stream != null) {
      stream.getWriter().onMessage(message, sender);
    }
  }

  @Override
  public void onTick() {
    if (step != null) {
      step.sendRequests();
    }
    if (closer != null) {
      closer.sendRequests();
    }
    if (stream != null) {
      stream.getWriter().onTick();
    }
  }

  @Override
  public void flush() {
    if (stream != null) {
      stream.getWriter().flush();
    }
  }

  private CompletableFuture<StreamCounts> closeStreams(Fence newFence) {
    fence = newFence;
    return runStep(done -> new CloseStreamsStep(votes, newFence, done));
  }

  private CompletableFuture<List<Batch>> readStreams(StreamCounts lengths) {
    earlierLengths = lengths;
    return runStep(done -> new ReadStreamsStep(recorders, environment, lengths, done));
  }

  private Acquisition openControlStream(List<Batch> earlierBatches) {
    stream = new ControlStream(fence.epoch(), recorders, environment);
    closer = new WorkerStreamCloser(votes, fence, environment);
    return new Acquisition(
        fence.epoch(),
        earlierBatches.stream().sorted(EPOCH_ORDER).toList(),
        votes.getHighestFence().sealEpoch() > 0);
  }

  /**
   * Keeps the worker streams of an earlier seal, so that a verdict for it stays right. Recorders
   * may since have copied batches that it left out, none of which was acknowledged.
   */
  private SealedLengths createSeal(StreamCounts closedLengths) {
    SealedLengths earlier = votes.getHighestSeal();
    Map<Integer, Long> lengths = closedLengths.toMap();
    if (earlier.epoch() > 0) {
      lengths.keySet().removeIf(streamId -> !StreamIds.isControl(streamId));
      earlier.lengths().toMap().forEach(lengths::putIfAbsent);
    }
    return new SealedLengths(fence.epoch(), StreamCounts.copyOf(lengths));
  }

  private CompletableFuture<SealedLengths> storeSeal(SealedLengths seal) {
    return runStep(done -> new StoreSealStep(votes, fence, seal, () -> done.accept(seal)));
  }

  private <T> CompletableFuture<T> runStep(Function<Consumer<T>, Step> createStep) {
    CompletableFuture<T> result = new CompletableFuture<>();
    step =
        createStep.apply(
            value -> {
              step = null;
              result.complete(value);
            });
    step.sendRequests();
    return result;
  }

  private void abortSealingIfFenced() {
    int highestEpoch = votes.getHighestFence().epoch();
    if (sealing != null && highestEpoch > fence.epoch()) {
      step = null;
      sealing.completeExceptionally(
          new RecordingException(
              Reason.FENCED, "epoch " + fence.epoch() + " was fenced by epoch " + highestEpoch));
    }
  }

  private ControlStream requireStream() {
    if (stream == null) {
      throw new IllegalStateException("acquireEpoch has not completed");
    }
    return stream;
  }
}
