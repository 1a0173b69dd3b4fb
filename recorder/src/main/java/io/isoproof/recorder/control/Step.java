package io.isoproof.recorder.control;

import io.isoproof.recorder.protocol.Message;

/** One step of a coordinator's operation. Owned by the thread of its {@link ControlSession}. */
interface Step {
  /** Sends requests: once when the step starts, then on each tick, because any may be lost. */
  void sendRequests();

  /** Receives a reply. A summary has already been added to the {@link Votes}. */
  void onReply(Message reply);
}
