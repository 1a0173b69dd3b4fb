package io.isoproof.recorder.control;

import io.isoproof.recorder.protocol.Fence;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.SealedLengths;
import io.isoproof.recorder.protocol.Votes;

/** Waits until a majority of recorders each hold the seal and every batch that it names. */
record StoreSealStep(Votes votes, Fence fence, SealedLengths seal, Runnable onStored)
    implements Step {
  @Override
  public void sendRequests() {
    votes.requestVotes(fence, seal);
  }

  @Override
  public void onReply(Message reply) {
    if (votes.findVotes(vote -> vote.sealStored() && vote.group().seal().equals(seal)).size()
        >= votes.getMajoritySize()) {
      onStored.run();
    }
  }
}
