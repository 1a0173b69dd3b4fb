package io.isoproof.recorder.relay;

import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.Message.Append;
import io.isoproof.recorder.protocol.Message.MergedAcknowledgements;
import io.isoproof.recorder.protocol.Message.RelayRequest;
import io.isoproof.recorder.protocol.StateMachine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Merges the appends of many writers into one frame for each recorder, and the recorders'
 * acknowledgements into one frame for each writer. It never stores, resends or alters a message, so
 * to the protocol it is part of the network. Owned by one thread.
 */
public final class Relay implements StateMachine {
  /** A frame is sent early once its batches have this size. */
  private static final int FULL_FRAME_BYTES = 1 << 20;

  private final List<AppendQueue> queues;
  private final LongSupplier timer;
  private final Map<Integer, ReplyQueue> repliesByStream = new HashMap<>();

  /** Creates a relay whose {@code timer} gives monotonic nanoseconds. */
  public Relay(List<? extends Endpoint> recorders, LongSupplier timer) {
    queues = recorders.stream().map(AppendQueue::new).toList();
    this.timer = timer;
  }

  /** Sends the queued appends. The host calls this periodically, which sets the packet rate. */
  public void forwardAppends() {
    queues.forEach(AppendQueue::sendAppends);
  }

  @Override
  public void onMessage(Message message, Endpoint sender) {
    if (message instanceof RelayRequest request) {
      repliesByStream
          .computeIfAbsent(request.append().stream(), _ -> new ReplyQueue(queues.size(), timer))
          .setWriter(sender, request.route());
      for (RelayRequest.Target target : request.targets()) {
        queues.get(target.recorder()).addAppend(request.append().withAttempt(target.attempt()));
      }
    } else if (message instanceof MergedAcknowledgements merged) {
      for (MergedAcknowledgements.StreamReply reply : merged.replies()) {
        ReplyQueue replies = repliesByStream.get(reply.stream());
        if (replies != null) {
          replies.addAcknowledgement(reply.acknowledgement());
        }
      }
    }
  }

  @Override
  public void onTick() {
    repliesByStream.values().forEach(ReplyQueue::sendIfOverdue);
    repliesByStream.values().removeIf(ReplyQueue::isExpired);
  }

  @Override
  public void flush() {
    repliesByStream.values().forEach(ReplyQueue::sendIfReady);
  }

  /** The next frame to one recorder. */
  private static final class AppendQueue {
    private final Endpoint recorder;
    private final List<Append> appends = new ArrayList<>();
    private long byteCount;

    AppendQueue(Endpoint recorder) {
      this.recorder = recorder;
    }

    void addAppend(Append append) {
      appends.add(append);
      for (byte[] batch : append.batches()) {
        byteCount += batch.length;
      }
      if (byteCount >= FULL_FRAME_BYTES) {
        sendAppends();
      }
    }

    void sendAppends() {
      if (!appends.isEmpty()) {
        recorder.send(new Message.MergedAppends(List.copyOf(appends)));
        appends.clear();
        byteCount = 0;
      }
    }
  }
}
