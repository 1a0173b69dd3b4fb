package io.isoproof.recorder.replica;

import io.isoproof.history.batch.Batch;
import io.isoproof.recorder.protocol.Message.Fetch;
import io.isoproof.recorder.protocol.Message.FetchReply;
import io.isoproof.recorder.protocol.SealedLengths;
import io.isoproof.recorder.protocol.StreamCounts;
import java.util.function.Consumer;

/**
 * The disk as a {@link Replica} sees it. Methods are called, and callbacks run, on the replica's
 * thread. After any failure the storage and its replica are discarded, as in a crash.
 */
public interface Storage {
  /** Disk use; see {@link io.isoproof.recorder.RecorderStatus}. */
  record Usage(long usedBytes, long freeBytes, boolean lowSpace, boolean full) {}

  Usage getUsage();

  DurableState getState();

  /** Replaces the state, durably. */
  void saveState(DurableState state);

  /**
   * Sets the {@code lengths} that a reader of an unsealed run must find in the run's directories
   * before it counts this one, which may be an old copy, as intact. Unlike damage, this does not
   * outlast the incarnation.
   */
  void setRequiredLengths(StreamCounts lengths);

  /** Returns the lengths that were last set, also by an earlier incarnation. */
  StreamCounts getRequiredLengths();

  /** Returns the number of consecutive batches of {@code stream}, from sequence number 0. */
  long getLength(int stream);

  StreamCounts getLengths();

  /** Returns the total of {@link #getLengths}, in constant time. */
  long getBatchCount();

  /** Returns each stream's number of invocations up to its last stored batch, recorded or not. */
  StreamCounts getInvocationCounts();

  /** Returns whether to accept batches of {@code stream} from its writer. */
  boolean hasSpaceFor(int stream);

  /** Returns the work that the seal and the checker wait for. */
  CompactionBacklog getCompactionBacklog();

  /**
   * Returns whether to copy batches of {@code stream} from peers for a restart or the seal, which
   * may use reserved space.
   */
  boolean hasSpaceToCatchUp(int stream);

  /**
   * Stores {@code batch} if it is the next of its stream. It is durable after {@link #sync}.
   *
   * @return the weight that this added to the log, or 0 if the batch was not stored
   */
  long append(Batch batch);

  void sync();

  /** Reads some of the requested batches. */
  void read(Fetch fetch, Consumer<FetchReply> onRead);

  /** Stores those batches of {@code reply} that extend their streams. */
  void install(FetchReply reply, Runnable onInstalled);

  /** Completes pending compactions, then stores {@code seal} durably for readers of the history. */
  void storeSeal(SealedLengths seal, Runnable onStored);

  /** Returns the number of batches by which the streams are shorter than {@code lengths}. */
  default long countMissing(StreamCounts lengths) {
    long missingCount = 0;
    for (int i = 0; i < lengths.size(); i++) {
      missingCount += Math.max(0, lengths.getCountAt(i) - getLength(lengths.getStreamAt(i)));
    }
    return missingCount;
  }
}
