package io.isoproof.recorder.replica;

import io.isoproof.recorder.protocol.GroupState;
import io.isoproof.recorder.protocol.StreamInvocations;

/**
 * What a recorder keeps on disk besides batches.
 *
 * @param complete the disk has been caught up at some time and has shown no damage since
 */
public record DurableState(GroupState group, boolean complete, StreamInvocations invocations) {
  public static DurableState createInitial(int recorderCount) {
    return new DurableState(
        GroupState.createInitial(recorderCount), false, StreamInvocations.EMPTY);
  }

  public DurableState withDamage() {
    return new DurableState(group, false, invocations);
  }
}
