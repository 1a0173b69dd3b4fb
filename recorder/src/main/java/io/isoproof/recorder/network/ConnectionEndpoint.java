package io.isoproof.recorder.network;

import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.MessageCodec;
import io.isoproof.transport.Connection;
import io.netty.buffer.ByteBuf;
import io.netty.channel.WriteBufferWaterMark;

/** Sends messages over one connection, and drops them while the peer is too slow to read. */
record ConnectionEndpoint(Connection connection) implements Endpoint {
  /** Above a writer's send window plus a fetch reply, so only a stalled peer loses messages. */
  static final WriteBufferWaterMark BUFFER_LIMITS = new WriteBufferWaterMark(8 << 20, 16 << 20);

  @Override
  public void send(Message message) {
    if (connection.getChannel().isWritable()) {
      ByteBuf frame = connection.getChannel().alloc().ioBuffer();
      MessageCodec.encode(message, frame);
      connection.sendFrame(frame);
    }
  }
}
