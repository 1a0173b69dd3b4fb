package io.isoproof.recorder.network;

import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.transport.Request;
import java.util.List;
import java.util.Map;

/** Asks a recorder how many batches of each worker stream it has. */
record GetWorkerStreamLengths() implements Request<GetWorkerStreamLengths.Reply> {
  /**
   * The answer.
   *
   * @param active false if the recorder may lack batches that it acknowledged before its restart
   */
  record Reply(
      int recorder,
      List<Long> incarnations,
      boolean active,
      Map<Integer, Long> lengths,
      InvocationCounts invocationCounts)
      implements IncarnationReply {}
}
