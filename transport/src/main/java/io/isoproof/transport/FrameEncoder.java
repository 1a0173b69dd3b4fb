package io.isoproof.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.MessageToMessageEncoder;
import java.util.List;

/** Prepends the length and the type to a payload without copying it. */
final class FrameEncoder extends MessageToMessageEncoder<Frame> {
  @Override
  protected void encode(ChannelHandlerContext context, Frame frame, List<Object> output) {
    ByteBuf header = context.alloc().ioBuffer(Connection.HEADER_LENGTH);
    output.add(header.writeInt(frame.content().readableBytes() + 1).writeByte(frame.type.code));
    output.add(frame.content().retain());
  }
}
