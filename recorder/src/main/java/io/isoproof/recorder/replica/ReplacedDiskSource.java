package io.isoproof.recorder.replica;

import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Environment;
import io.isoproof.recorder.protocol.GroupState;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.Message.Fetch;
import io.isoproof.recorder.protocol.Message.Summary;
import io.isoproof.recorder.protocol.StateMachine;
import io.isoproof.recorder.protocol.StreamCounts;

/**
 * Offers the disk of a recorder's first location to its replacement, which uses it if the majority
 * is otherwise lost. It never votes and stores no batch. Owned by one thread.
 */
public final class ReplacedDiskSource implements StateMachine {
  private final int index;
  private final Endpoint replacement;
  private final Storage storage;
  private final Environment environment;
  private final boolean complete;
  private GroupState group;
  private long summaryNanos;

  /** Requires that {@code replacement} follows the latest location of recorder {@code index}. */
  public ReplacedDiskSource(
      int index,
      Endpoint replacement,
      Storage storage,
      VoteWatermark watermark,
      Environment environment) {
    this.index = index;
    this.replacement = replacement;
    this.storage = storage;
    this.environment = environment;
    group = storage.getState().group();
    // After a reboot, nothing shows that the disk is not an old copy.
    complete = watermark.confirmsCompleteDisk(index, storage) && watermark.readValue().isPresent();
    summaryNanos = environment.readTimerNanos();
  }

  @Override
  public void onMessage(Message message, Endpoint sender) {
    if (message instanceof Summary summary) {
      group = group.merge(summary.group());
    } else if (message instanceof Fetch fetch) {
      storage.read(fetch, sender::send);
    }
  }

  @Override
  public void onTick() {
    if (complete && environment.readTimerNanos() - summaryNanos >= Replica.SUMMARY_INTERVAL_NANOS) {
      summaryNanos = environment.readTimerNanos();
      replacement.send(
          new Summary(
              index,
              group,
              /* complete= */ true,
              /* active= */ false,
              /* sealStored= */ false,
              /* fetchIntervalMillis= */ 0,
              /* firstReplacementMask= */ 0,
              storage.getLengths(),
              StreamCounts.EMPTY,
              storage.getState().invocations()));
    }
  }

  @Override
  public void flush() {}
}
