package io.isoproof.recorder.writer;

import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.Message.Acknowledgement;

/** How much of a stream one recorder was sent and has confirmed. Owned by the writer's thread. */
final class RecorderProgress {
  final Endpoint endpoint;

  /** The stream's length on the disk of the recorder's latest known incarnation. */
  long confirmedLength;

  long nextSequence;
  int attempt;
  long sendNanos;

  /** The end of the pause that the recorder asked for. */
  long resumeNanos;

  /** Whether the recorder's last reply asked for a pause. */
  boolean isPaced;

  long batchIntervalNanos;

  /** The start of the send window, which survives the recorder's restart. */
  long reportedLength;

  RecorderProgress(Endpoint endpoint, long sendNanos) {
    this.endpoint = endpoint;
    this.sendNanos = sendNanos;
    resumeNanos = sendNanos;
  }

  /** Treats the unconfirmed batches from {@code sequence} on as not sent. */
  void rewindTo(long sequence) {
    attempt++;
    nextSequence = Math.min(nextSequence, Math.max(sequence, confirmedLength));
  }

  /** Applies a reply of the latest known incarnation. */
  void update(Acknowledgement reply, long nowNanos) {
    resumeNanos = nowNanos + reply.flowControl().pauseNanos();
    isPaced = reply.flowControl().pauseNanos() > 0;
    batchIntervalNanos = reply.flowControl().batchIntervalNanos();
    confirmedLength = Math.max(confirmedLength, reply.length());
    reportedLength = confirmedLength;
    nextSequence = Math.max(nextSequence, confirmedLength);
    // All messages behind a lost one report the same gap; only the first causes a retransmission.
    if (reply.result() == Message.AppendResult.GAP && reply.attempt() == attempt) {
      attempt++;
      nextSequence = confirmedLength;
    }
  }
}
