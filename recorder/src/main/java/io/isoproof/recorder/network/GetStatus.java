package io.isoproof.recorder.network;

import io.isoproof.recorder.RecorderStatus;
import io.isoproof.transport.Request;
import java.util.List;

/**
 * Asks a recorder for its status, and tells it whether the workload has ended.
 *
 * @param epoch the sender's, or 0. A recorder that knows a higher one only replies
 */
record GetStatus(int epoch, boolean workloadEnded) implements Request<GetStatus.Reply> {
  record Reply(RecorderStatus status, List<Long> incarnations) implements IncarnationReply {
    @Override
    public int recorder() {
      return status.index();
    }
  }
}
