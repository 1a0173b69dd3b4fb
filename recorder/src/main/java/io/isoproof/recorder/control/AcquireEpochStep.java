package io.isoproof.recorder.control;

import io.isoproof.recorder.protocol.Fence;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.SealedLengths;
import io.isoproof.recorder.protocol.Votes;
import java.util.function.Consumer;

/**
 * Claims an epoch on a majority, which fences all lower epochs. A recorder names at most one owner
 * for an epoch, so no two coordinators acquire the same one.
 */
final class AcquireEpochStep implements Step {
  private final Votes votes;
  private final Consumer<Fence> onAcquired;
  private Fence claim;

  AcquireEpochStep(Votes votes, long owner, Consumer<Fence> onAcquired) {
    this.votes = votes;
    this.onAcquired = onAcquired;
    this.claim = createClaim(votes, owner);
  }

  private static Fence createClaim(Votes votes, long owner) {
    return new Fence(votes.getHighestFence().epoch() + 1, owner, 0);
  }

  @Override
  public void sendRequests() {
    if (!grantsClaim(votes.getHighestFence().merge(claim))) {
      claim = createClaim(votes, claim.owner());
    }
    votes.requestVotes(claim, SealedLengths.NONE);
  }

  @Override
  public void onReply(Message reply) {
    if (votes.findVotes(vote -> grantsClaim(vote.group().fence())).size()
        >= votes.getMajoritySize()) {
      onAcquired.accept(claim);
    }
  }

  private boolean grantsClaim(Fence fence) {
    return fence.epoch() == claim.epoch() && fence.owner() == claim.owner();
  }
}
